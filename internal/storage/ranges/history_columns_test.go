package ranges

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestHistoryCountsTheDroppedColumnsThatItKeeps(t *testing.T) {
	const rows, width = 20, 1000
	for name, convertsBeforePin := range map[string]bool{"a column that was counted": true, "one that was added just before the instant": false} {
		r, ts := newRig(t), base.Timestamp(1)
		rewrite := func() {
			for id := range rows {
				ts++
				command := onePhase(ts, putAt(r.columns, id, strings.Repeat("x", width)))
				command.OnePhase.Revision = r.columns.Revision()
				r.expect(OK, command)
			}
		}
		r.expect(OK, Command{Alter: changed.At(2).History()})
		rewrite()
		if convertsBeforePin {
			r.expect(OK, Command{Convert: 1 << 30})
		}
		ts++
		r.expect(OK, Command{Arm: ts, Cuts: true, OneShelf: true, CountsDropped: true})
		r.expect(OK, Command{Alter: changed.At(3).History(), Convert: 1 << 30})
		rewrite()
		must.Equal(t, name+": the wide values that are counted", r.state.Buckets[0].Bytes/width, rows)
		left, right := r.state, r.state
		left.Descriptor.Span.End, right.Descriptor.Span.Start = key(5), key(5)
		lefts, rights := r.divideBuckets(&left, &right)
		must.Equal(t, name+": those of each half", []int64{lefts[0].Bytes / width, rights[0].Bytes / width}, []int64{5, rows - 5})
	}
}
