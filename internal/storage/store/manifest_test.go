package store

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// image is the files of a closed store, by name.
type image map[string][]byte

func imageOf(fs vfs.FS) image {
	im := image{}
	for _, name := range must.Get(fs.List("store")) {
		if !must.Get(fs.Stat("store/" + name)).IsDir() {
			im[name] = must.Get(readFile(fs, "store/"+name))
		}
	}
	return im
}

// with returns a disk on which one file has another name or other contents, or is missing if its new name is empty.
func (im image) with(old, name string, data []byte) vfs.FS {
	fs := vfs.NewMem()
	must.Do(fs.MkdirAll("store", 0o700))
	write := func(name string, data []byte) {
		file := must.Get(fs.Create("store/"+name, vfs.WriteCategoryUnspecified))
		must.Get(file.Write(bytes.Clone(data)))
		must.Do(file.Close())
	}
	for name, data := range im {
		if name != old {
			write(name, data)
		}
	}
	if name != "" {
		write(name, data)
	}
	return fs
}

func (im image) named(prefix string) (last string) {
	for name := range im {
		if strings.HasPrefix(name, prefix) {
			last = max(last, name)
		}
	}
	return last
}

func quietConfig(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "store", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}
}

// imageAfter makes a store that was started so many times. Each of its tables has a record of its own, and none is replaced.
func imageAfter(starts int) (im image, records []string) {
	fs := vfs.NewMem()
	for start := range starts {
		s := must.Get(Open(quietConfig(fs)))
		for flush := range 3 {
			b := s.NewBuffer()
			b.Set(fmt.Sprint("c", start, flush), []byte("row"))
			b.Commit()
			s.Flush()
		}
		records = scanStore(s)
		must.Do(s.Close())
	}
	return imageOf(fs), records
}

// startsWhole starts as a node with a nearly full disk does. It requires either all records, or a report of damage and all files.
func startsWhole(t *testing.T, what string, fs vfs.FS, records []string) bool {
	t.Helper()
	before, cfg := imageOf(fs), quietConfig(disktest.NewSmall(fs, 32<<20, nil))
	cfg.MustExist = true
	must.Do(MakeRoom(cfg.FS, cfg.Dir, cfg.Logger))
	s, err := Open(cfg)
	if err == nil {
		must.Equal(t, what+": the records", scanStore(s), records)
		must.Do(s.Close())
		return true
	}
	if !IsCorrupt(err) || !strings.Contains(err.Error(), "the store is damaged, and its files have been left as they are") {
		t.Fatalf("%s: the start failed with %v", what, err)
	}
	after := imageOf(fs)
	for name, data := range before {
		if kept, found := after[name]; !found || !bytes.Equal(kept, data) {
			t.Fatalf("%s: the start changed %s", what, name)
		}
	}
	return false
}

func TestNoDamageToAnyFileLosesARecordOrAFile(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 2))
	flip := func(data []byte, at int) []byte {
		data = bytes.Clone(data)
		data[at] ^= 1 << rng.IntN(8)
		return data
	}
	for starts := 1; starts <= 2; starts++ {
		im, records := imageAfter(starts)
		var names []string
		for name := range im {
			names = append(names, name)
		}
		slices.Sort(names)
		for _, name := range names {
			data := im[name]
			startsWhole(t, "without "+name, im.with(name, "", nil), records)
			for at := range len(name) {
				if other := string(flip([]byte(name), at)); !strings.Contains(other, "/") && im[other] == nil {
					startsWhole(t, name+" renamed to "+other, im.with(name, other, data), records)
				}
			}
			step := 1 + len(data)/300
			if isTable(name) {
				startsWhole(t, name+" cut", im.with(name, name, data[:rng.IntN(len(data))]), records)
				continue // a flipped bit there is a bad block, which a read finds
			}
			for at := rng.IntN(step); at < len(data); at += step {
				flipped := startsWhole(t, fmt.Sprint(name, " flipped at ", at), im.with(name, name, flip(data, at)), records)
				cut := startsWhole(t, fmt.Sprint(name, " cut at ", at), im.with(name, name, data[:at]), records)
				needed := name == im.named("MANIFEST")
				must.Equal(t, fmt.Sprint("starts after a flip and a cut of ", name, " at ", at), []bool{flipped, cut}, []bool{!needed, !needed})
			}
		}
	}
}

func TestAMarkerThatNamesAnEarlierManifestIsDamage(t *testing.T) {
	im, records := imageAfter(2)
	marker := im.named("marker.manifest")
	earlier := strings.Replace(marker, im.named("MANIFEST"), "MANIFEST-000001", 1)
	must.Equal(t, "it starts", startsWhole(t, earlier, im.with(marker, earlier, nil), records), false)
}

// A store of an earlier release has no note at its first start.
func TestEveryBadRecordIsDamageWithoutANote(t *testing.T) {
	im, records := imageAfter(1)
	delete(im, im.named("synced"))
	name := im.named("MANIFEST")
	for at := range im[name] {
		data := bytes.Clone(im[name])
		data[at] ^= 4
		must.Equal(t, "it starts", startsWhole(t, fmt.Sprint("flipped at ", at), im.with(name, name, data), records), false)
	}
}

func TestATornLastRecordIsNotDamage(t *testing.T) {
	im, records := imageAfter(1)
	name := im.named("MANIFEST")
	last := im[name][soundBytes(bytes.NewReader(im[name][:len(im[name])-1])):]
	for length := range len(last) {
		for _, tail := range [][]byte{last[:length], slices.Concat(make([]byte, length+1), last[length+1:], make([]byte, 40))} {
			must.Equal(t, "it starts", startsWhole(t, fmt.Sprintf("torn as %x", tail), im.with(name, name, slices.Concat(im[name], tail)), records), true)
		}
	}
}

func TestAPowerCutAtAnyMomentLeavesNoDamage(t *testing.T) {
	t.Parallel()
	fs, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
	var cuts []*vfs.MemFS
	var mu sync.Mutex // Pebble uses the disk from several goroutines
	for range 2 {
		s := must.Get(Open(quietConfig(vfs.WithLogging(fs, func(string, ...any) {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng}))
		}))))
		flushRound(s, 1)
		must.Do(s.Close())
	}
	for i, cut := range cuts {
		s, err := Open(quietConfig(cut))
		if err != nil {
			t.Fatalf("after a cut at step %d: %v", i, err)
		}
		must.Do(s.Close())
	}
}
