package raftlog

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func unpaced(int) error { return nil }

func TestAScrubFindsAFlippedBitInEveryByteThatWasWritten(t *testing.T) {
	fs := vfs.NewMem()
	l := openSmall(fs)
	defer l.Close()
	fill(l, 10)
	must.Equal(t, "segments", len(l.Extents()), 2)
	for _, e := range l.Extents() {
		path := segmentPath(e.header.id)
		for at, b := range readFile(fs, path)[:e.end] {
			must.Do(l.Scrub(e, unpaced))
			overwrite(fs, path, at, b^1<<(at%8))
			if err := l.Scrub(e, unpaced); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("byte %d of %s: %v", at, path, err)
			}
			overwrite(fs, path, at, b)
		}
	}
}

func TestASegmentThatIsReusedDuringAScrubPasses(t *testing.T) {
	l := openSmall(vfs.NewMem())
	defer l.Close()
	fill(l, 30)
	oldest := l.Extents()[0]
	must.Do(l.Scrub(oldest, func(int) error {
		must.Do(l.Trim(0, allDurable))
		l.files.janitor.Wait()
		fill(l, 30)
		return nil
	}))
	must.Equal(t, "it is still in the log", l.files.has(oldest.header.id), false)
}

func TestAScrubFindsAMissingSegment(t *testing.T) {
	fs := vfs.NewMem()
	l := openSmall(fs)
	defer l.Close()
	fill(l, 10)
	for _, e := range l.Extents() {
		must.Do(fs.Remove(segmentPath(e.header.id)))
		must.Equal(t, "it is damage", errors.Is(l.Scrub(e, unpaced), ErrCorrupt), true)
	}
}

func TestAScrubTakesAnErrorForDamageOnlyIfItLastsOnADiskThatWorks(t *testing.T) {
	for name, c := range map[string]struct {
		failedReads        int
		unreachable        bool
		fails, foundDamage bool
	}{"a passing error": {1, false, false, false}, "a disk that is gone": {100, true, true, false}, "a bad block": {100, false, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			scrubbing := false
			l := openSmall(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if scrubbing && (op.Kind == errorfs.OpFileReadAt && c.failedReads > 0 || op.Kind == errorfs.OpCreate && c.unreachable) {
					c.failedReads--
					return syscall.EIO
				}
				return nil
			})))
			defer l.Close()
			fill(l, 10)
			synctest.Wait()
			scrubbing = true
			err := l.Scrub(l.Extents()[0], unpaced)
			must.Equal(t, name, []bool{err != nil, errors.Is(err, ErrCorrupt)}, []bool{c.fails, c.foundDamage})
		})
	}
}
