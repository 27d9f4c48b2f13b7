package follow

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

func TestNoTransactionIsPlacedOnTheWrongSideOfATime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const count = 6
		last := rapid.IntRange(0, count).Draw(t, "the last transaction that is due")
		c := cutoff{time: time.Unix(int64(last), 5e8)}
		var stream []changes.Piece
		for n := 1; n <= count; n++ {
			piece := transaction(n, 1)[0]
			piece.XID = uint32(n)
			if rapid.Bool().Draw(t, "replicated") {
				piece.Time = time.Time{}
			}
			stream = append(stream, piece)
		}
		for _, n := range rapid.SliceOfN(rapid.IntRange(0, count), 0, 3).Draw(t, "the transactions that a probe follows") {
			slack := time.Duration(rapid.IntRange(0, 20).Draw(t, "its slack")) * 100 * time.Millisecond
			read := time.Unix(int64(n), 1e8*rapid.Int64Range(1, 9).Draw(t, "its moment"))
			c.takeProbe(upstream.Probe{Logged: changes.LSN(10*n + 5), Time: read.Add(-slack), Until: read.Add(slack)})
		}
		c.takePieces(stream)
		for i, piece := range stream {
			later := i+1 > last
			if c.precedes(&piece) && !later || !c.precedes(&piece) && !c.cannotPlace(piece) && later {
				t.Fatalf("%+v misplaces %+v", c, piece)
			}
		}
	})
}

func TestATimeThatIsLearnedLateIsGivenUp(t *testing.T) {
	applied := time.Unix(10, 0)
	must.Equal(t, "a time before an undated transaction", cutoff{}.movedTo(time.Unix(9, 0), applied).passed, true)
	must.Equal(t, "a time after it", cutoff{}.movedTo(time.Unix(11, 0), applied).passed, false)
	must.Equal(t, "the time after one that was kept", cutoff{time: time.Unix(8, 0), from: 5, to: 6}.movedTo(time.Unix(9, 0), applied), cutoff{time: time.Unix(9, 0), from: 5})
}
