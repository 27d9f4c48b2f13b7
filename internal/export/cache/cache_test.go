package cache

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// gate is a governor that lets one piece of work go for each value that it is sent. A nil gate is always open.
type gate chan struct{}

func (g gate) Wait(context.Context, governor.Party, time.Duration) error {
	if g != nil {
		<-g
	}
	return nil
}
func (gate) Send(context.Context, governor.Party, int64, func(from, to int64) error) error {
	return errors.ErrUnsupported
}
func (gate) Limited() bool { return false }

func newTestCache(t *testing.T, g gate) *Cache {
	m := metrics.New(nil, nil)
	return must.Get(New(filepath.Join(t.TempDir(), "home-"), 1<<20, memory.Scale{}, pace.New(g, m), m, slog.Default()))
}

func TestFramesOfAnEarlierRunAreNotTakenForThisOnes(t *testing.T) {
	codec, prefix := must.Get(piece.NewCodec()), filepath.Join(t.TempDir(), "home-")
	disk := newTestCache(t, nil).disk
	b := &piece.Buffer{Frames: codec.AppendFrame(nil, []byte("1,old\n"))}
	layout := patch.Layout{{End: int64(len(b.Frames))}}
	firstFile := func() *cacheFile {
		return newCacheFile(must.Get(New(prefix, 1<<20, memory.Scale{}, nil, new(metrics.Set), nil)).prefix, 1)
	}
	check := func(f *cacheFile) error { return must.Get(f.readFrames(t.Context(), nil, layout, disk)).Check(6) }

	earlier, current := firstFile(), firstFile()
	must.Do(earlier.write(t.Context(), 0, b, disk))
	must.Equal(t, "checking frames in their own file", check(earlier), nil)
	must.Do(os.Rename(earlier.path, current.path))
	must.Equal(t, "checking them in this run's", check(current), piece.ErrDamaged)
}

func TestSharedPieceOutlastsItsPlaceInMemory(t *testing.T) {
	hot, buffers, e := must.Get(newHotSet(memory.Scale{})), piece.NewPool(2), new(Entry)
	first, second := buffers.TryGet(), buffers.TryGet()
	first.Frames = piece.Frames("a piece")
	if hot.keep(e, first); !hot.lend(e, second) {
		t.Fatal("the piece was not kept")
	}
	first.Release()
	hot.drop(e)
	_ = append(piece.SpareFrames.Grow(nil, 0), "another"...) // this takes whatever memory has been given up
	must.Equal(t, "the piece", string(second.Frames), "a piece")
}

func TestPruningLetsGoOfTheLockBetweenSteps(t *testing.T) {
	const pieces = 10 * walkStep
	c := newTestCache(t, nil)
	b := &piece.Buffer{Frames: must.Get(piece.NewCodec()).AppendFrame(nil, []byte("1\n"))}
	for i := range pieces {
		req := piece.Request{TS: 1, Span: base.Span{Start: base.Key(strconv.Itoa(i))}}
		must.Equal(t, "added", c.Add(t.Context(), req, piece.Result{}, &piece.Buffer{Frames: slices.Clone(b.Frames)}, nil), true)
	}
	// Files are removed only while the lock is free, so the walk sees them go as it proceeds.
	walked, left := 0, 0
	c.Retain(func(Standing) bool {
		if walked++; walked == pieces {
			left = len(must.Get(filepath.Glob(c.prefix + "*")))
		}
		return false
	})
	must.Equal(t, "renderings walked over", walked, pieces)
	must.Equal(t, "files left at the last of them", left, walkStep)
	must.Equal(t, "bytes left", c.Size(), 0)
}
