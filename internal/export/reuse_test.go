package export

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/ledger"
	"github.com/quarrytide/tidemark/internal/must"
)

func narrowRows(rows int64) ledger.Spec {
	return ledger.Spec{Seed: 1, Rows: rows, Width: 256, Key: ledger.IntKey}
}

func (l *liveTable) check(s *Service, p pinned, format base.Format) {
	l.t.Helper()
	if got, want := l.export(s, p.ts, format), l.want(p, format); !bytes.Equal(got, want) {
		l.t.Fatalf("the %v at %d has %d bytes, which are not the model's %d", format, p.ts, len(got), len(want))
	}
}

func (l *liveTable) remember(ts base.Timestamp) pinned { return pinned{ts, maps.Clone(l.rows)} }

// Instants are taken, read in any order and released, while rows come, go and change.
func TestEveryInstantMatchesTheModel(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			spec, segmentBytes := narrowRows(2000), int64(300<<10)
			spec.Key = []ledger.KeyShape{ledger.IntKey, ledger.StringKey, ledger.CompositeKey}[seed%3]
			if seed%4 == 3 {
				spec.Rows, spec.Width, segmentBytes = 100, 70_000, 1<<20 // a row is longer than a frame
			}
			cacheBytes := []int64{1 << 30, 1 << 30, 1 << 30, 1 << 30, 200 << 10}[seed%5]
			l := newLiveTable(t, spec, segmentBytes, cacheBytes)
			s := []*Service{l.holder, l.asker}[seed%2]

			change := func(id int64) { l.put(l.ledger.Row(id, random.Uint32())) }
			anyID := func() int64 { return random.Int64N(l.ledger.End() + 40) }
			var pins []pinned
			for range 15000 / int(max(spec.Rows/10, 100)) / (1 + spec.Width/10_000) {
				for range random.IntN(4) {
					switch id := anyID(); random.IntN(12) {
					case 0, 1:
						l.delete(id)
					case 2, 3:
						change(id | 31) // absent at the start
					case 4, 5: // the block keeps its number of rows
						l.delete(id)
						change(id | 31)
					case 6: // whole blocks go, or come back
						for i, gone := int64(0), random.IntN(2) == 0; i < spec.Rows/8; i++ {
							if gone {
								l.delete(id + i)
							} else {
								change(id + i)
							}
						}
					default:
						change(id)
					}
				}
				last := []func(){nil, func() { change(anyID()) }}[random.IntN(2)]
				pins = append(pins, l.remember(l.pin(last)))
				if l.rangeEnd = ""; random.IntN(8) == 0 {
					l.rangeEnd = l.key(anyID())
				}
				if random.IntN(2) == 0 {
					s.CoolCache()
				}
				l.check(s, pins[random.IntN(len(pins))], base.Format(seed/6))
				for len(pins) > random.IntN(8) {
					i := random.IntN(len(pins))
					l.unpin(pins[i].ts)
					pins = slices.Delete(pins, i, i+1)
				}
			}
			if onDisk := cacheOnDisk(t, s); onDisk != s.CacheBytes() || onDisk > cacheBytes {
				t.Errorf("%d bytes on disk, %d reported, and the limit is %d", onDisk, s.CacheBytes(), cacheBytes)
			}
			if s.DropCache(); s.CacheBytes() != 0 || cacheOnDisk(t, s) != 0 {
				t.Errorf("an emptied cache reports %d bytes", s.CacheBytes())
			}
		})
	}
}

func cacheFiles(s *Service) []string { return must.Get(filepath.Glob(s.cache.prefix + "*")) }

func cacheOnDisk(t *testing.T, s *Service) (total int64) {
	t.Helper()
	for _, name := range cacheFiles(s) {
		total += must.Get(os.Stat(name)).Size()
	}
	return total
}

func TestOneChangeCostsOneBlock(t *testing.T) {
	update := func(l *liveTable) { l.put(l.ledger.Row(1000, 1)) }
	insert := func(l *liveTable) { l.put(l.ledger.Row(1023, 1)) }
	remove := func(l *liveTable) { l.delete(1000) }
	for name, tc := range map[string]struct {
		change             func(*liveTable)
		released, backward bool
		mayScan            bool
	}{
		"update":           {change: update},
		"delete":           {change: remove},
		"insert":           {change: insert, mayScan: true},
		"update, released": {change: update, released: true, mayScan: true},
		"delete, released": {change: remove, released: true, mayScan: true},
		"insert, released": {change: insert, released: true, mayScan: true},
		"update, backward": {change: update, backward: true},
		"delete, backward": {change: remove, backward: true},
		"insert, backward": {change: insert, backward: true, mayScan: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLiveTable(t, narrowRows(3000), 1<<20, 1<<30)
			first := l.remember(l.pin(nil))
			tc.change(l)
			second := l.remember(l.pin(nil))
			if tc.backward {
				first, second = second, first
			}
			l.check(l.asker, first, base.NDJSON)
			if tc.released {
				l.unpin(first.ts)
			}
			cached, _ := l.asker.CacheBytes(), l.spent(rendering)
			l.check(l.asker, second, base.NDJSON)

			const oneBlock = blockBytes + 1000
			rendered, surveyed, written := l.spent(rendering), l.spent(surveying), l.asker.CacheBytes()-cached
			if rendered > oneBlock || written > oneBlock/2 || surveyed > oneBlock && !tc.mayScan {
				t.Errorf("rendered %d bytes, surveyed %d and wrote %d", rendered, surveyed, written)
			}
		})
	}
}

// A row's version cannot show that it has been replaced since.
func TestLaterInstantIsNoBaseOnceReleased(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(1000), 1<<20, 1<<30)
	early := l.remember(l.pin(nil))
	l.put(l.ledger.Row(500, 1))
	late := l.remember(l.pin(nil))
	l.check(l.holder, late, base.NDJSON)
	l.unpin(late.ts)
	l.check(l.holder, early, base.NDJSON)
}

func TestInstantsAskedForTogetherShareOneRendering(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(8000), 1<<20, 1<<30)
	var pins []pinned
	for i := range uint32(10) {
		l.put(l.ledger.Row(4000, i))
		pins = append(pins, l.remember(l.pin(nil)))
	}
	var partners sync.WaitGroup
	for _, p := range pins {
		partners.Go(func() {
			if !bytes.Equal(l.export(l.asker, p.ts, base.CSV), l.want(p, base.CSV)) {
				t.Errorf("the copy at %d is not the model's", p.ts)
			}
		})
	}
	partners.Wait()
	if got, most := l.spent(rendering), len(l.want(pins[0], base.CSV))+len(pins)*(blockBytes+1000); got > most {
		t.Errorf("rendered %d bytes, want %d at most", got, most)
	}
}

func TestDamagedRenderingIsNotBuiltOn(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(1000), 1<<20, 1<<30)
	l.check(l.holder, l.remember(l.pin(nil)), base.NDJSON)
	for _, name := range cacheFiles(l.holder) {
		content := must.Get(os.ReadFile(name))
		content[len(content)/2] ^= 1
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	l.put(l.ledger.Row(0, 1))
	l.check(l.holder, l.remember(l.pin(nil)), base.NDJSON)
}

func TestSharedPieceOutlastsTheCache(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(1000), 1<<20, 1<<30)
	s, p := l.holder, l.remember(l.pin(nil))
	req, first, second := l.requests(p.ts, base.NDJSON)[0], s.reading.tryGet(), s.reading.tryGet()
	must.Get(s.obtain(t.Context(), s.cache, s.fill, req, first, false))
	must.Get(s.obtain(t.Context(), s.cache, s.fill, req, second, false))
	if read := l.spent(fromCache); read > 0 {
		t.Errorf("read %d bytes from the disk for a piece that was in memory", read)
	}
	want := slices.Clone(second.frames)
	first.release()
	s.DropCache()
	l.check(s, p, base.CSV) // this takes whatever memory has been given up
	if !bytes.Equal(second.frames, want) {
		t.Error("a piece changed while it was being sent")
	}
}

// BenchmarkNextInstant times the rendering of a table when some rows have been written since the last one.
func BenchmarkNextInstant(b *testing.B) {
	const rows = 500_000
	l := newLiveTable(b, narrowRows(rows), 4<<20, 1<<30)
	random := rand.New(rand.NewPCG(1, 2))
	skews := map[string]func(n int64) int64{
		"uniform": random.Int64N,
		"zipf":    func(n int64) int64 { return int64(math.Pow(float64(n), random.Float64())) * 2_654_435_761 % n }, // exponent 1
	}
	render := func(ts base.Timestamp) (packed int) {
		for _, req := range l.requests(ts, base.NDJSON) {
			buf := l.holder.reading.tryGet()
			must.Get(l.holder.obtain(b.Context(), l.holder.cache, l.holder.fill, req, buf, false))
			packed += len(buf.frames)
			buf.release()
		}
		return packed
	}
	for _, writes := range []int{rows / 5000, rows / 1000, rows / 200} {
		for _, skew := range []string{"uniform", "zipf"} {
			for _, way := range []string{"afresh", "survey", "history"} {
				b.Run(fmt.Sprintf("%d writes/%s/%s", writes, skew, way), func(b *testing.B) {
					l.holder.DropCache()
					l.noHistory = way == "survey"
					last := l.pin(nil)
					packed := render(last)
					l.spent(rendering)
					for b.Loop() {
						b.StopTimer()
						for i := range writes { // one in twenty inserts, and one deletes
							switch transient := l.ledger.Transient(random.Int64N(l.ledger.Transients())); i % 20 {
							case 0:
								l.put(l.ledger.Row(transient|1, random.Uint32()))
							case 1:
								l.delete(transient &^ 1)
							default:
								l.put(l.ledger.Row(l.ledger.Account(skews[skew](l.ledger.Accounts())), random.Uint32()))
							}
						}
						ts := l.pin(nil)
						if way == "afresh" {
							l.holder.DropCache()
						}
						b.StartTimer()
						packed = render(ts)
						b.StopTimer()
						l.unpin(last)
						last = ts
						b.StartTimer()
					}
					l.unpin(last)
					b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
					b.ReportMetric(100*float64(l.spent(rendering))/float64(b.N)/(rows*256), "%rendered")
					b.ReportMetric(float64(packed)/rows, "packed-B/row")
				})
			}
		}
	}
}
