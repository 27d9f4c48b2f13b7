package pull

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

const partsPerNight = 6

type lake struct {
	*testing.T
	dir string
	partsFolder
}

// newLake returns a folder whose table "t" shows the first night.
func newLake(t *testing.T) lake {
	t.Parallel()
	dir := t.TempDir() + "/"
	must.Do(os.Mkdir(dir+"t", 0o777))
	l := lake{t, dir, partsIn(dir, "t")}
	must.Do(l.stage(1, noShard).carryOut(dir))
	return l
}

func partsOfNight(night int) (parts []client.ManifestPart, names []string) {
	for i := range partsPerNight {
		name := fmt.Sprintf("part-%07d-%d-0000abcd.parquet", i, night)
		parts, names = append(parts, client.ManifestPart{Name: name, Bytes: int64(len(name))}), append(names, name)
	}
	return parts, names
}

// stage returns the swap that a shard would plan once it has its parts of a night.
func (l lake) stage(night int, shard client.Shard) partsSwap {
	parts, _ := partsOfNight(night)
	for i, p := range parts {
		if shard.Has(i) {
			must.Do(l.inStaging(func() error { return os.WriteFile(l.staged(p.Name), []byte(p.Name), 0o666) }))
		}
	}
	return must.Get(swapTo(l.dir, "t", parts, shard))
}

func (l lake) wantOnly(night int, others ...string) {
	l.Helper()
	_, names := partsOfNight(night)
	must.Equal(l.T, "the table's files", must.Get(fs.Glob(os.DirFS(l.path), "*")), append(others, names...))
	must.Equal(l.T, "staging has gone", isAbsent(l.staging), true)
}

// read returns the files that a pattern finds, or nothing if a reader of them would fail.
func (l lake) read(pattern string) (names []string) {
	for _, path := range must.Get(filepath.Glob(l.dir + pattern)) {
		if text, err := os.ReadFile(path); err != nil || string(text) != filepath.Base(path) {
			return nil
		}
		names = append(names, filepath.Base(path))
	}
	return names
}

func TestAReaderOfATablesFolderNeverGetsAMixtureOrAPart(t *testing.T) {
	for name, show := range map[string]func(partsFolder, partsSwap) error{"by exchange": partsFolder.show, "in place": partsFolder.showInPlace} {
		t.Run(name, func(t *testing.T) {
			l := newLake(t)
			var done atomic.Bool
			var readers sync.WaitGroup
			for _, pattern := range []string{"t/*", "t/*.parquet", "*/*.parquet"} {
				readers.Go(func() {
					for !done.Load() {
						if names := l.read(pattern); names != nil {
							if _, want := partsOfNight(int(instantOfPart(names[0]))); !slices.Equal(names, want) {
								t.Errorf("%s gave %q", pattern, names)
								return
							}
						}
					}
				})
			}
			const nights = 30
			for night := 2; night <= nights; night++ {
				must.Do(show(l.partsFolder, l.stage(night, noShard)))
			}
			done.Store(true)
			readers.Wait()
			l.tidy()
			l.wantOnly(nights)
		})
	}
}

func TestAnExchangedFolderKeepsItsModeAndOtherProgramsFiles(t *testing.T) {
	l := newLake(t)
	const mode = 0o750 | fs.ModeSetgid
	must.Do(os.WriteFile(l.placed("_SUCCESS"), nil, 0o666), os.Chmod(l.path, mode))
	before := must.Get(os.Stat(l.path))
	must.Do(l.stage(2, noShard).carryOut(l.dir))
	l.wantOnly(2, "_SUCCESS")
	must.Equal(t, "the mode", must.Get(os.Stat(l.path)).Mode(), before.Mode())
}

func TestALinkedTableIsExchangedWhereItLies(t *testing.T) {
	l, elsewhere := newLake(t), t.TempDir()
	must.Do(os.Rename(l.dir+"t", elsewhere+"/real"), os.Symlink(elsewhere+"/real", l.dir+"t"))
	l.partsFolder = partsIn(l.dir, "t")
	must.Equal(t, "staging is beside the real folder", strings.HasSuffix(l.staging, "/.real.staged/"), true)
	must.Do(l.stage(2, noShard).carryOut(l.dir))
	l.wantOnly(2)
	must.Equal(t, "the link", must.Get(os.Readlink(l.dir+"t")), elsewhere+"/real")
}

func TestAnExchangeKeepsWhatOtherShardsHaveShownSinceItWasPlanned(t *testing.T) {
	l := newLake(t)
	early := l.stage(2, client.Shard{I: 1, N: 2})
	must.Do(l.stage(2, client.Shard{I: 2, N: 2}).carryOut(l.dir), early.carryOut(l.dir))
	l.wantOnly(2)

	must.Do(l.stage(3, noShard).carryOut(l.dir))
	must.Equal(t, "a plan that another night has overtaken fails", early.carryOut(l.dir) != nil, true)
	l.wantOnly(3)
}

func TestAnExchangeThatWasMadeJustBeforeAKillIsNotUndone(t *testing.T) {
	l := newLake(t)
	must.Do(os.WriteFile(l.placed("_SUCCESS"), nil, 0o666))
	s := l.stage(2, noShard)
	must.Do(l.fillSecond(must.Get(s.namesToShow(l.partsFolder))), durable.Exchange(l.second(), l.dir+"t"))
	must.Do(s.check(l.dir), s.carryOut(l.dir))
	l.wantOnly(2, "_SUCCESS")
}

// Releases up to 0.5 staged in the table's folder, and swapped the parts one by one.
func TestAnEarlierReleasesHalfSwapIsFinished(t *testing.T) {
	for steps := range 2*partsPerNight + 1 {
		t.Run(fmt.Sprint(steps), func(t *testing.T) {
			l := newLake(t)
			s := l.stage(2, noShard)
			for i, p := range s.Fresh {
				name := "." + p.Name + ".part"
				if i < steps-partsPerNight {
					name = p.Name
				}
				must.Do(os.Rename(l.staged(p.Name), l.placed(name)))
			}
			for _, name := range s.Stale[:min(steps, partsPerNight)] {
				must.Do(os.Remove(l.placed(name)))
			}
			l.tidy()
			must.Do(s.check(l.dir), s.carryOut(l.dir))
			l.wantOnly(2)
		})
	}
}

// A handle follows a folder as a container's mount of it does.
func TestAMountedFolderGetsEachNightEvenAfterAKill(t *testing.T) {
	l := newLake(t)
	mounted := must.Get(os.OpenRoot(l.path))
	defer mounted.Close()
	for night := 2; night <= 4; night++ {
		swap := l.stage(night, noShard)
		_, names := partsOfNight(night)
		if night > 2 { // a run was killed just after the first exchange
			must.Do(l.fillSecond(names), durable.Exchange(l.second(), l.dir+"t"))
		}
		if night > 3 { // and the next while it refilled the original
			must.Do(l.emptySecond())
			must.Equal(t, "what the mount shows meanwhile", must.Get(fs.Glob(mounted.FS(), "*")), []string{barrierName})
		}
		must.Do(swap.carryOut(l.dir))
		l.wantOnly(night)
		must.Equal(t, "what the mount shows", must.Get(fs.Glob(mounted.FS(), "*")), names)
	}
}
