package ranges

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

// smallSegment is about twenty rows.
const smallSegment = 400

func newSmallRig(t testing.TB) *rig {
	return openRig(t, machinetest.NewStore(t), EmptyState(base.Descriptor{ID: 2, Span: base.TableSpan(1)}, definition, smallSegment))
}

// read scans a span of an instant as an export does, from a store that lacks whatever the range has not asked to have saved.
func (r *rig) read(ts base.Timestamp, span base.Span) (rows []string, totals base.Totals, passed int, vacant bool) {
	if r.unsaved {
		r.buffer.Commit()
		r.unsaved = false
	}
	instant, _ := r.At(ts)
	view := r.db.View()
	defer view.Close()
	reading := instant.Read(view, span)
	must.Do(reading.Scan(span, func(int) error { passed++; return nil }, func(_ base.Timestamp, row schema.Row) error {
		rows = append(rows, show(row))
		totals.Add(table.Measure(row))
		return nil
	}))
	return rows, totals, passed, reading.Vacant()
}

func (r *rig) pieces(ts base.Timestamp) []base.Extent {
	instant, _ := r.At(ts)
	return instant.Pieces(r.buffer, instant.Span)
}

func TestAScanDoesNotReadWhatWasInsertedAfterItsInstant(t *testing.T) {
	for name, id := range map[string]func(int) int{
		"ascending":  func(i int) int { return 1 + i },
		"descending": func(i int) int { return 9999 - i },
		"scattered":  func(i int) int { return 1 + i*7919%9999 },
	} {
		r := newSmallRig(t)
		r.write(10, put(0, 1), put(10000, 1), put(10001, 1))
		r.pinAt(100)
		for i := range 2000 {
			r.write(base.Timestamp(101+i), put(id(i), 2))
		}
		r.write(9000, put(10001, 3))
		rows, _, passed, vacant := r.read(100, r.span())
		must.Equal(t, name+": the rows", rows, []string{"0,1", "10000,1", "10001,1"})
		if vacant || passed > 60 {
			t.Errorf("%s: vacant is %v, and %d later rows were read", name, vacant, passed)
		}
		between := base.Span{Start: key(id(1000)), End: key(id(1000) + 100)}
		_, _, _, vacant = r.read(100, between)
		must.Equal(t, name+": the span between the rows is vacant", vacant, true)
	}
}

func TestALoadWhileAPinIsArmedMakesPiecesOfTheUsualSize(t *testing.T) {
	for _, cuts := range []bool{true, false} {
		r := newSmallRig(t)
		r.expect(OK, Command{Arm: 5000, Cuts: cuts})
		for i := range 1000 {
			r.write(base.Timestamp(1+i), put(i, 1))
		}
		r.expect(OK, Command{Seal: 5000})
		pieces := r.pieces(5000)
		if !cuts {
			must.Equal(t, "the pieces that an older log leads to", len(pieces), 1)
		} else if i := slices.IndexFunc(pieces, func(e base.Extent) bool { return e.Totals.In[base.NDJSON].Bytes > smallSegment }); i >= 0 {
			t.Errorf("piece %d of %d has the totals %v", i, len(pieces), pieces[i].Totals)
		}
	}
}

// Writes come on both sides of an armed pin's timestamp, in bursts that fill or empty a stretch of keys, with splits and releases between.
func TestInstantsReadTheSameWhateverIsWrittenAroundThem(t *testing.T) {
	quick.SkipUnlessLong(t)
	for seed := range uint64(6) {
		random, all := rand.New(rand.NewPCG(seed, 0)), []*rig{newSmallRig(t)}
		owner := func(id int) *rig {
			return all[slices.IndexFunc(all, func(r *rig) bool { return r.span().Contains(key(id)) })]
		}
		rows, seen := map[int]int64{}, map[base.Timestamp]map[int]int64{}
		// burst writes at ts, and the instant sees it unless that is nil.
		burst := func(ts base.Timestamp, instant map[int]int64) {
			first, step, deletes := random.IntN(1000), 1+random.IntN(3), random.IntN(4) == 0
			for id := first; id < first+random.IntN(300); id += step {
				w := put(id, int64(ts))
				if deletes {
					w = del(id)
				}
				if owner(id).apply(onePhase(ts, w)).Reply.(*Result).Status != OK {
					continue
				}
				for _, m := range []map[int]int64{rows, instant} {
					delete(m, id)
					if m != nil && !deletes {
						m[id] = int64(ts)
					}
				}
			}
		}
		for ts := base.Timestamp(100); ts <= 1500; ts += 100 {
			seen[ts] = maps.Clone(rows)
			for _, r := range all {
				r.expect(OK, Command{Arm: ts, Cuts: true})
			}
			for i := range base.Timestamp(4) {
				burst(ts-10+i, seen[ts])
				burst(ts+1+i, nil)
			}
			for _, r := range all {
				r.expect(OK, Command{Seal: ts})
			}
			for i := range base.Timestamp(8) {
				burst(ts+10+i, nil)
			}
			if id := random.IntN(1300); random.IntN(3) == 0 && owner(id).span().Start != key(id) {
				all = append(all, owner(id).splitAt(id))
				slices.SortFunc(all, func(a, b *rig) int { return cmp.Compare(a.span().Start, b.span().Start) })
			}
			if ended := base.Timestamp(100 * (1 + random.IntN(40))); ended < ts {
				delete(seen, ended)
				for _, r := range all {
					r.release(ended)
				}
			}
			for _, pin := range slices.Sorted(maps.Keys(seen)) {
				wantPieces(t, fmt.Sprintf("seed %d, %s at %s", seed, pin, ts), all, pin, seen[pin])
			}
		}
		for _, r := range all {
			r.release(slices.Collect(maps.Keys(seen))...)
		}
		must.Equal(t, "versions left", all[0].stored(statemachine.HistorySpace), 0)
	}
}

// wantPieces reads an instant piece by piece, from ranges in key order.
func wantPieces(t *testing.T, name string, all []*rig, ts base.Timestamp, rows map[int]int64) {
	t.Helper()
	var got, want []string
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		want = append(want, fmt.Sprint(id, ",", rows[id]))
	}
	for _, holder := range all {
		for _, piece := range holder.pieces(ts) {
			var sum base.Totals
			for _, r := range all {
				if !r.span().Overlaps(piece.Span) {
					continue
				}
				part, totals, _, vacant := r.read(ts, base.Span{Start: max(piece.Span.Start, r.span().Start), End: min(piece.Span.End, r.span().End)})
				got = append(got, part...)
				if vacant && len(part) > 0 {
					t.Fatalf("%s: a span with %d rows passed for vacant", name, len(part))
				}
				sum.Add(totals)
			}
			must.Equal(t, name+": a piece's totals", sum, piece.Totals)
			if sum.In[base.NDJSON].Bytes > 2*smallSegment {
				t.Fatalf("%s: a piece has the totals %v", name, sum)
			}
		}
	}
	must.Equal(t, name+": the rows", got, want)
}

func TestASplitLeavesEachHalfOnlyItsOwnHistory(t *testing.T) {
	const pins = 2 * fewPins
	for _, divide := range []bool{true, false} {
		left := newRig(t)
		left.write(10, put(1, 1), put(5, 1))
		for n := range base.Timestamp(pins) {
			left.pinAt(100 * (n + 1))
			left.write(100*(n+1)+1, put(1, 2))
		}
		left.write(9000, put(5, 2))
		empty := openRig(t, left.db, left.apply(Command{Key: key(9), Split: &Split{Right: 3, DivideHistory: divide}}).Child.State)
		if !divide {
			must.Equal(t, "the buckets that an older log leads to", len(empty.state.Buckets), pins+1)
			continue
		}
		must.Equal(t, "the buckets of a half without history", len(empty.state.Buckets), 0)
		right := left.splitAt(5)
		must.Equal(t, "buckets", []int{len(left.state.Buckets), len(right.state.Buckets)}, []int{pins, 1})
		must.Equal(t, "bytes", []int64{left.Report().HistoryBytes, right.Report().HistoryBytes}, []int64{pins * lineBytes, lineBytes})
		must.Equal(t, "the left half owns its shelf", left.state.owns(left.state.Buckets[pins-1].Shelf), true)
	}
}

func TestASplitSharesOutHistoryThatIsTooLongToMeasure(t *testing.T) {
	left := newSmallRig(t)
	for _, ts := range []base.Timestamp{10, 110} {
		for id := 1000; id < 2000; id++ {
			left.write(ts, put(id, 1))
		}
		left.pinAt(ts + 90)
	}
	whole := left.Report().HistoryBytes
	moved := left.splitAt(1250).Report().HistoryBytes
	if kept := left.Report().HistoryBytes; kept+moved != whole || moved < whole*74/100 || moved > whole*76/100 {
		t.Errorf("of %d bytes, a quarter of the rows have %d, and the rest %d", whole, kept, moved)
	}
}

// The store still has the old versions as current rows, and their copies in history are only in the buffer.
func TestASegmentIsPassedOverOnlyOnceItsHistoryIsSaved(t *testing.T) {
	r := newSmallRig(t)
	r.write(10, put(1, 1), put(2, 1))
	r.pinAt(100)
	r.read(100, r.span())
	for id := range 100 {
		r.write(110, put(id, 2))
	}
	rows, _, _, _ := r.read(100, r.span())
	must.Equal(t, "the rows", rows, []string{"1,1", "2,1"})
}
