package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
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

func (g gate) Wait(context.Context, governor.Consumer, time.Duration) error {
	if g != nil {
		<-g
	}
	return nil
}
func (g gate) Store(ctx context.Context, p governor.Consumer, cost time.Duration) error {
	return g.Wait(ctx, p, cost)
}
func (gate) Send(context.Context, governor.Consumer, int64, func(from, to int64) error) error {
	return errors.ErrUnsupported
}
func (gate) Limited() bool     { return false }
func (gate) SharesCores() bool { return false }

func newTestCache(t testing.TB, g gate) *Cache {
	m := metrics.New(nil, nil, nil)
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
	hot.keep(e, first, 0)
	if !hot.lend(e, second) {
		t.Fatal("the piece was not kept")
	}
	first.Release()
	hot.drop(e)
	_ = append(piece.SpareFrames.Grow(nil, 0), "another"...) // this takes whatever memory has been given up
	must.Equal(t, "the piece", string(second.Frames), "a piece")
}

// fill gives a cache some instants of some pieces, and writes no file.
func fill(c *Cache, pieces, instants int) {
	for i := range pieces {
		file := newCacheFile(c.prefix, uint64(i))
		for ts := range base.Timestamp(instants) {
			req := piece.Request{TS: ts, Span: base.Span{Start: base.Key(fmt.Sprintf("%040d", i)), End: base.Key(fmt.Sprintf("%040d", i+1))}}
			e := must.Get(newEntry(req, piece.Result{}, new(piece.Buffer), nil, 0))
			e.file, file.users = file, file.users+1
			c.insert(e)
		}
	}
}

func TestACacheIsTooSmallOnlyIfWhatItEvictsIsMadeAgain(t *testing.T) {
	c := newTestCache(t, nil)
	frames := must.Get(piece.NewCodec()).AppendFrame(nil, []byte("1\n"))
	add := func(key base.Key) {
		c.Add(t.Context(), piece.Request{TS: 1, Span: base.Span{Start: key}}, piece.Result{}, &piece.Buffer{Frames: slices.Clone(frames)}, nil)
	}
	c.SetLimit(int64(len(frames)))
	add("a")
	add("b")
	must.Equal(t, "after one pass", c.TooSmall(), false)
	add("a")
	must.Equal(t, "in a second pass", c.TooSmall(), true)
}

func TestTheIndexForgetsTheOldestRenderingsWhenItIsFull(t *testing.T) {
	c := newTestCache(t, nil)
	c.mostEntries = 10
	fill(c, 4, 5)
	must.Equal(t, "the pieces and renderings", []int{len(c.pieces), c.recent.Len()}, []int{2, 10})
}

// BenchmarkPrune reports the memory of a full index, and for how long pruning it holds the lock at a time.
func BenchmarkPrune(b *testing.B) {
	c := newTestCache(b, nil)
	fill(c, 27_000, 40)
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	var holds []time.Duration
	for b.Loop() {
		walked, began := 0, time.Now()
		c.Retain(func(Info) bool {
			walked++
			switch walked {
			case 1:
				began = time.Now()
			case (walkStep + 39) / 40 * 40: // a step ends with the piece in which it reaches walkStep
				holds, walked = append(holds, time.Since(began)), 0
			}
			return true
		})
	}
	slices.Sort(holds)
	b.ReportMetric(float64(m.HeapAlloc)/1e6, "live-MB")
	b.ReportMetric(float64(holds[len(holds)/2].Microseconds()), "median-hold-µs")
	b.ReportMetric(float64(holds[len(holds)*999/1000].Microseconds()), "p99.9-hold-µs")
	b.ReportMetric(float64(holds[len(holds)-1].Microseconds()), "longest-hold-µs")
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
	c.Retain(func(Info) bool {
		walked++
		if walked == pieces {
			left = len(must.Get(filepath.Glob(c.prefix + "*")))
		}
		return false
	})
	must.Equal(t, "renderings walked over", walked, pieces)
	must.Equal(t, "files left at the last of them", left, walkStep)
	must.Equal(t, "bytes left", c.Size(), 0)
}
