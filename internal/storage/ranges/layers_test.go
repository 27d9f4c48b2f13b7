package ranges

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func TestTheLatestLayersOpenAsTheWholeState(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 0))
	var settled []byte
	var ts base.Timestamp
	somePin := func() base.Timestamp {
		if len(r.state.Pins) == 0 {
			return 1
		}
		return r.state.Pins[random.IntN(len(r.state.Pins))].TS
	}
	for range 3000 {
		ts += 10
		switch random.IntN(20) {
		case 0, 1:
			r.apply(Command{Arm: ts + 25}) // so that two writes come below it
		case 2, 3:
			r.apply(Command{Seal: r.state.LastArmed})
		case 4:
			r.apply(Command{Seal: somePin()})
		case 5, 6:
			r.release(somePin())
		default:
			r.apply(onePhase(ts, put(random.IntN(30), 1)))
		}
		changing, changed := r.Layers()
		if changed != nil {
			settled = changed
		}
		opened := openRig(t, r.db, slices.Concat(changing, settled))
		must.Equal(t, "the state", string(opened.AppendState(nil)), string(r.AppendState(nil)))
		must.Equal(t, "the report", r.Report(), opened.Report())
	}
}

func TestWritesLeaveMostOfFortyInstantsSettled(t *testing.T) {
	const pins = 40
	r := newRig(t)
	for n := range pins + 1 {
		ts := base.Timestamp(100 * (n + 1))
		for other := range pins + 1 {
			r.write(ts, put(min(n, other)*100+max(n, other), 1))
		}
		if n < pins {
			r.pinAt(ts + 50)
		}
	}
	must.Equal(t, "buckets", len(r.state.Buckets), 820)
	r.Layers()
	r.write(9000, put(0, 2))
	changing, settled := r.Layers()
	must.Equal(t, "the settled layer after a write", settled, nil)
	if whole := len(r.AppendState(nil)); len(changing) > whole/10 {
		t.Errorf("%d of %d bytes are saved again", len(changing), whole)
	}
	if _, err := Open(changing, r.buffer); err == nil {
		t.Error("a range opens without its settled layer")
	}
}

func TestASplitGivesEachHalfThePiecesThatStartInIt(t *testing.T) {
	left := openRig(t, machinetest.NewStore(t), EmptyState(base.Descriptor{ID: 2, Span: base.TableSpan(1)}, definition, 4*lineBytes))
	for id := range 10 {
		left.write(10, put(id, 1))
	}
	left.pinAt(100)
	must.Equal(t, "records of pieces", left.stored(statemachine.PieceSpace), 1)
	pieces := func(r *rig, span base.Span) []base.Extent {
		instant, _ := r.At(100)
		return instant.Pieces(r.buffer, span)
	}
	all := pieces(left, left.span())
	must.Equal(t, "the pieces tile the range", len(all) > 2 && base.Tile(all, left.span()), true)
	must.Equal(t, "the second piece", pieces(left, all[1].Span), all[1:2])

	must.Equal(t, "the split is inside the second piece", all[1].Span.Start < key(4) && key(4) < all[1].Span.End, true)
	right := left.splitAt(4)
	must.Equal(t, "the left half's", pieces(left, left.span()), all[:2])
	left.release(100)
	must.Equal(t, "the right half's", pieces(right, right.span()), all[2:])
}
