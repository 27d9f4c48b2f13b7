package follow

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

// A transaction with the number n commits at second n, and lies between the positions 10n and 10n+5.
func transaction(n, rows int) (pieces []changes.Piece) {
	for ; rows > 0; rows -= 1000 {
		pieces = append(pieces, changes.Piece{Time: time.Unix(int64(n), 0), Reach: changes.LSN(10*n + 1), Rows: min(rows, 1000)})
	}
	pieces[len(pieces)-1].End = changes.LSN(10*n + 5)
	return pieces
}

func TestBatchesAreBoundedAndStopAtAScheduledTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stream []changes.Piece
		sizes := rapid.SliceOfN(rapid.SampledFrom([]int{1, 3000, 10_000, 10_001, 130_000}), 1, 8).Draw(t, "sizes")
		for i, rows := range sizes {
			stream = append(stream, transaction(i+1, rows)...)
		}
		last := rapid.IntRange(0, len(sizes)-1).Draw(t, "the last transaction that is due")
		due, at := time.Unix(int64(last), 5e8), place{position: 5}
		for arrived := 0; len(stream) > 0; {
			arrived = min(arrived+rapid.IntRange(1, 150).Draw(t, "arrivals"), len(stream))
			b := at.next(stream[:arrived], cutoff{time: due})
			switch sum := sizeOf(b.pieces); {
			case sum.exceeds(parallel), !b.split && (sum.exceeds(atomically) || b.after.inside):
				t.Fatalf("a batch has %v, and leads to %+v", sum, b.after)
			case !due.IsZero() && b.after.time.After(due), b.atDue && (b.after.inside || b.after.position != changes.LSN(10*last+5)):
				t.Fatalf("the time %v is passed or missed at %+v", due, b.after)
			case len(b.pieces) == 0 && !b.atDue && arrived == len(stream):
				t.Fatal("the stream is stuck")
			case b.atDue:
				due = time.Time{}
			}
			at, stream, arrived = b.after, stream[len(b.pieces):], arrived-len(b.pieces)
			at.split = at.inside
		}
		if !due.IsZero() {
			t.Fatal("no batch has ended at the scheduled time")
		}
	})
}

func TestTransactionsBeforeAGapAreAppliedFirst(t *testing.T) {
	stream := append(transaction(1, 5), transaction(2, 1500)...)
	stream[2].End, stream[2].Gap = 0, &changes.Gap{}
	first := place{position: 5}.next(stream, cutoff{})
	second := first.after.next(stream[1:], cutoff{})
	if len(first.pieces) != 1 || first.gap != nil || len(second.pieces) != 0 || second.gap == nil {
		t.Errorf("the batches are %+v and %+v", first, second)
	}
}
