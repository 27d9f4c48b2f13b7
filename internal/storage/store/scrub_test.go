package store

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// eachFlip calls check while one bit of a file is flipped, for each of its bytes.
func eachFlip(fs vfs.FS, path string, check func(at int)) {
	data, file := must.Get(readFile(fs, path)), must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer file.Close()
	for at, b := range data {
		must.Get(file.WriteAt([]byte{b ^ 1<<(at%8)}, int64(at)))
		check(at)
		must.Get(file.WriteAt([]byte{b}, int64(at)))
	}
}

func TestAScrubFindsAFlippedBitInEveryByteOfATableAndTheManifest(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s := must.Get(Open(func() Config { cfg := quietConfig(fs); cfg.Damaged = true; return cfg }())) // so that nothing else reads the file
	defer s.Close()
	b := s.NewBuffer()
	b.DeleteRange("ca", "cb")
	for i := range 20 {
		b.Set(fmt.Sprint("c", i), bytes.Repeat([]byte{byte(i)}, 1000))
	}
	b.Commit()
	s.Flush()
	table := s.TableFiles()[0]
	eachFlip(fs, s.pathOf(table), func(at int) {
		if err := s.ScrubTable(table, unpaced); !IsCorrupt(err) {
			t.Errorf("byte %d of the table: %v", at, err)
		}
	})
	eachFlip(fs, "store/MANIFEST-000001", func(at int) {
		if err := s.ScrubManifest(unpaced); !IsCorrupt(err) {
			t.Errorf("byte %d of the manifest: %v", at, err)
		}
	})
	must.Do(s.ScrubTable(table, unpaced))
	must.Do(s.ScrubManifest(unpaced))
}

func TestATableThatIsReplacedDuringAScrubPasses(t *testing.T) {
	s := open(t, vfs.NewMem())
	flushRound(s, 1)
	flushRound(s, 2)
	files := s.TableFiles()
	must.Do(s.ScrubTable(files[0], func(int) error { compactAll(t, s); return nil }))
	must.Do(s.ScrubTable(files[1], unpaced))
	must.Equal(t, "both were replaced", s.TableFiles()[0] > files[1], true)
}

// Pebble begins a new manifest at a start only if it finds its own empty log, which a power cut may have lost.
func TestAManifestThatOutlastsARestartIsScrubbed(t *testing.T) {
	im, _ := imageAfter(1)
	delete(im, "000002.log")
	read := 0
	must.Do(open(t, im.with("", "", nil)).ScrubManifest(func(bytes int) error { read += bytes; return nil }))
	must.Equal(t, "bytes read", read, len(im["MANIFEST-000001"]))
	must.Do(open(t, im.with(im.named("synced"), "", nil)).ScrubManifest(unpaced))
}

func TestAScrubFindsAMissingMarker(t *testing.T) {
	fs := vfs.NewMem()
	s, markers := open(t, fs), 0
	flushRound(s, 1)
	for _, name := range must.Get(fs.List("store")) {
		if strings.HasPrefix(name, "marker.") {
			must.Do(s.ScrubManifest(unpaced), fs.Rename("store/"+name, "away"))
			must.Equal(t, "the lack of "+name+" is damage", IsCorrupt(s.ScrubManifest(unpaced)), true)
			must.Do(fs.Rename("away", "store/"+name))
			markers++
		}
	}
	must.Equal(t, "markers", markers, 2)
}
