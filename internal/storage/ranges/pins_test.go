package ranges

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const lineBytes = int64(len(`{"id":1,"n":1}` + "\n"))

func TestAPinIsNotOneTickOff(t *testing.T) {
	r := newRig(t)
	r.write(10, put(1, 0), put(2, 0), put(3, 0))
	r.pinAt(50)
	r.expect(OK, Command{Arm: 100})
	r.write(101, put(3, 1))
	r.write(99, put(1, 1))
	r.write(100, put(2, 1))
	section := r.expect(OK, Command{Seal: 100}).Section
	r.wantInstant(100, "1,1", "2,1", "3,0")

	r.write(200, put(1, 2), put(2, 2), put(3, 2))
	r.release(50)
	r.wantInstant(100, "1,1", "2,1", "3,0")
	must.Equal(t, "versions kept", r.stored(statemachine.HistorySpace), 3)

	var want base.Totals
	for _, w := range []Write{put(1, 1), put(2, 1), put(3, 0)} {
		want.Add(table.Measure(w.Row))
	}
	must.Equal(t, "totals", section.Totals, want)
}

func TestASealWaitsForWhatWasPreparedBeforeIt(t *testing.T) {
	r := newRig(t)
	r.expect(OK, Command{Arm: 100})
	r.expect(OK, prepare(1, put(1, 1)))
	r.expect(OK, prepare(2, put(2, 1)))
	seal := r.apply(Command{Seal: 100})
	must.Equal(t, "the floor of a prepare after the seal", r.expect(OK, prepare(3, put(3, 1))).TS, 100)
	r.expect(Stale, onePhase(99, put(4, 1)))
	r.expect(Refused, Command{Key: key(2), Split: &Split{Right: 3}})

	r.expect(OK, commit(1, 101))
	must.Equal(t, "the seal's answer while one is undecided", seal.Poll(), nil)
	r.expect(OK, commit(2, 98))
	must.Equal(t, "rows", seal.Poll().(*Result).Section.Totals.Rows, 1)
	r.wantInstant(100, "2,1")
}

func TestALateArmIsRefused(t *testing.T) {
	r := newRig(t)
	r.pinAt(100)
	r.release(100)
	r.expect(Refused, Command{Arm: 100})
	r.expect(Refused, Command{Seal: 100})
	r.write(201, put(1, 1))
	r.expect(Refused, Command{Arm: 200})
}

func TestHistoryHoldsOnlyWhatPinsSee(t *testing.T) {
	r := newRig(t)
	r.write(10, put(1, 1), put(2, 1))
	r.pinAt(100)
	r.write(110, put(2, 2))
	r.write(120, put(2, 3)) // replaces a version that no pin sees
	r.pinAt(200)
	r.write(210, put(2, 4))
	r.pinAt(300)
	r.write(310, del(1), del(2))
	must.Equal(t, "held", r.Report().Pins, []PinReport{
		{TS: 100, Held: 2 * lineBytes, Alone: lineBytes},
		{TS: 200, Held: 2 * lineBytes, Alone: lineBytes},
		{TS: 300, Held: 2 * lineBytes, Alone: lineBytes},
	})

	r.release(200)
	must.Equal(t, "versions kept", r.stored(statemachine.HistorySpace), 3)
	r.wantInstant(100, "1,1", "2,1")
	r.release(100)
	must.Equal(t, "bytes kept", r.Report().HistoryBytes, 2*lineBytes)
	r.wantInstant(300, "1,1", "2,4")
	r.release(300)
	must.Equal(t, "records left", r.stored(statemachine.HistorySpace)+r.stored(statemachine.PieceSpace), 0)
}

// The first buckets go on the common shelf, and later ones on each range's own, before and after a split.
func TestBucketsOnEveryShelfStayJustAsLongAsTheirPins(t *testing.T) {
	const pins, rows, splitAfter = 2*fewPins + 4, 8, fewPins + 4
	type version struct{ id, value int }
	for seed := range uint64(10) {
		random, halves := rand.New(rand.NewPCG(seed, 0)), []*rig{newRig(t)}
		half := func(id int) *rig { return halves[min(id/(rows/2), len(halves)-1)] }
		var current [rows]int
		for id := range rows {
			halves[0].write(1, put(id, 0))
		}
		seen := map[base.Timestamp][rows]int{}
		for n := 1; n <= pins; n++ {
			ts := base.Timestamp(100 * n)
			for _, r := range halves {
				r.pinAt(ts)
			}
			seen[ts] = current
			for _, id := range random.Perm(rows)[:3] {
				half(id).write(ts+1, put(id, int64(n)))
				current[id] = n
			}
			if n == splitAfter {
				halves = append(halves, halves[0].splitAt(rows/2))
			}
		}

		for _, n := range random.Perm(pins) {
			delete(seen, base.Timestamp(100*(n+1)))
			for _, r := range halves {
				r.release(base.Timestamp(100 * (n + 1)))
				r.buffer.Commit()
			}
			needed := map[version]bool{}
			for ts, values := range seen {
				var want []string
				for id, value := range values {
					want = append(want, fmt.Sprint(id, ",", value))
					if value != current[id] {
						needed[version{id, value}] = true
					}
				}
				halves[0].wantInstant(ts, want[:rows/2]...)
				halves[1].wantInstant(ts, want[rows/2:]...)
			}
			must.Equal(t, fmt.Sprint("versions kept with seed ", seed), halves[0].stored(statemachine.HistorySpace), len(needed))
		}
	}
}

func TestCleanupStopsAtASplit(t *testing.T) {
	left := newRig(t)
	left.write(10, put(1, 1), put(5, 1))
	left.pinAt(100)
	left.write(110, put(1, 2), put(5, 2))
	right := left.splitAt(5)

	left.release(100) // decided on before the split, and applied after it
	right.wantInstant(100, "5,1")
	right.release(100)
	must.Equal(t, "versions kept", right.stored(statemachine.HistorySpace), 0)
	left.wantRow(1, "1,2@110")
	right.wantRow(5, "5,2@110")
}

func TestCleanupSparesARewriteOfTheSameKey(t *testing.T) {
	r := newRig(t)
	r.write(10, put(1, 1))
	r.pinAt(100)
	r.write(110, del(1))
	r.write(120, put(1, 2))
	r.pinAt(200)
	r.write(210, put(1, 3)) // still in the buffer when the cleanup comes
	r.release(100)
	r.wantRow(1, "1,3@210")
	r.wantInstant(200, "1,2")
	r.release(200)
	r.wantRow(1, "1,3@210")
}

func TestAScanCrosses100000DeletedKeys(t *testing.T) {
	quick.SkipUnlessLong(t)
	const gap = 100_000
	r := newRig(t)
	puts, deletes := make([]Write, gap), make([]Write, gap)
	for i := range gap {
		puts[i], deletes[i] = put(i+1, 0), del(i+1)
	}
	r.write(10, put(0, 1), put(gap+1, 1))
	r.write(20, puts...)
	r.buffer.Commit()
	r.db.Flush()
	r.write(30, deletes...)
	must.Equal(t, "rows", r.pinAt(100).Totals.Rows, 2)
	r.wantInstant(100, "0,1", "100001,1")

	// Now the gap is rows that are too new, and both ends are in history.
	r.write(110, puts...)
	r.write(120, del(0), del(gap+1))
	r.wantInstant(100, "0,1", "100001,1")
}

// The store can unlink a file unread only if all of its records are released.
func TestEveryNewBucketIsOnTheCommonShelf(t *testing.T) {
	const oldPins = fewPins + 2
	r := newRig(t)
	r.write(1, put(1, 0))
	for n := 1; n <= 2*oldPins; n++ {
		ts := base.Timestamp(100 * n)
		r.expect(OK, Command{Arm: ts, Cuts: true, OneShelf: n > oldPins})
		r.expect(OK, Command{Seal: ts})
		r.write(ts+1, put(1, int64(n)))
		bucket := r.state.Buckets[n-1]
		prefix, _ := statemachine.BucketOf(bucket.prefix() + string(key(1)))
		must.Equal(t, fmt.Sprint("the store knows bucket ", n), prefix == bucket.prefix(), n <= fewPins || n > oldPins)
	}
}

// A log of disk format 3 must put its buckets where that format did.
func TestWhatTheOldestOfManyPinsReleaseLiesBeforeAllThatStays(t *testing.T) {
	const pins = 2 * fewPins
	var shelves [pins][]Shelf // by newest pin
	for _, id := range []base.RangeID{7, 1 << 61} {
		s := State{Descriptor: base.Descriptor{ID: id}}
		for n := range pins {
			s.Pins = append(s.Pins, Pin{TS: base.Timestamp(100 * (n + 1))})
		}
		for n := 1; n < pins; n++ {
			shelf := s.shelfFor(Bucket{Oldest: s.Pins[1].TS, Newest: s.Pins[n].TS})
			must.Equal(t, "it owns the shelf", s.owns(shelf), true)
			shelves[n] = append(shelves[n], shelf)
		}
		must.Equal(t, "it owns release 0.1's shelf, and the common one", []bool{s.owns(shelfOf(id, 0)), s.owns(commonShelf)}, []bool{true, false})
	}
	must.Equal(t, "in order of their newest pins", slices.IsSorted(slices.Concat(shelves[:]...)), true)
}

// A replica may delete an ended instant's history before it saves its state. After a crash it then replays without that history.
func TestAReplayWithoutAnEndedInstantsHistoryComesToTheSameState(t *testing.T) {
	const rows, ts = 20, 100
	var states [2][]byte
	for i, released := range []bool{false, true} {
		r := newRig(t)
		for id := range rows {
			r.write(10, put(id, 0))
		}
		r.state.SegmentBytes = r.Report().Bytes
		r.expect(OK, Command{Arm: ts, Cuts: true})
		var late []Write
		for id := range 2 * rows {
			late = append(late, put(rows+id, 0))
		}
		r.expect(OK, prepare(1, late...))
		for id := range rows {
			r.write(ts+1, del(id))
		}
		if released {
			r.drop(r.state.Buckets[0].prefix())
		}
		r.buffer.Commit()
		r.expect(OK, commit(1, ts-1))
		r.expect(OK, Command{Seal: ts})
		r.release(ts)
		must.Equal(t, "the lists of pieces", r.stored(statemachine.PieceSpace), 0)
		states[i] = r.AppendState(nil)
	}
	must.Equal(t, "the state", states[1], states[0])
}
