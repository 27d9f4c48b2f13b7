package txn

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

var documents = must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
	{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64}, {Name: "text", Type: schema.String},
}}))

// withDocuments returns a cluster with a row of a million bytes under each id from first up to end.
func withDocuments(t *testing.T, first, end int) *cluster {
	c := emptyCluster(t, documents, 1<<30)
	for id := first; id < end; id++ {
		must.Get(c.commit("", document(id, 1_000_000)))
	}
	return c
}

func document(id, bytes int) Op {
	row := fmt.Appendf(nil, `{"id":%d,"n":0,"text":"%s"}`, id, strings.Repeat("x", bytes))
	return Op{Kind: Put, Table: documents, Key: key(id), Row: must.Get(documents.ParseRow(nil, row))}
}

func eachOf(kind Kind, first, end int) (ops []Op) {
	for id := first; id < end; id++ {
		ops = append(ops, Op{Kind: kind, Table: documents, Key: key(id), Column: 1, Delta: schema.Number{Lo: 1}})
	}
	return ops
}

func (c *cluster) counterOf(id int) uint64 {
	n, _ := documents.Number(ranges.Current(c.buffer.Get, key(id)).Row, 1)
	return n.Lo
}

func TestTheRowsThatATransactionReplacesAreBounded(t *testing.T) {
	const fit = MaxRowBytes / 1_000_000
	for name, first := range map[string]int{"one range": away, "two ranges": away - fit/2, "mostly one range": away - 1} {
		t.Run(name, func(t *testing.T) {
			c := withDocuments(t, first, first+fit+1)
			for _, kind := range []Kind{Add, Delete} {
				_, err := c.commit("", eachOf(kind, first, first+fit+1)...)
				must.Equal(t, "one row too many", err, error(errRowsTooLong))
			}
			c.wantNothingInFlight()
			must.Get(c.commit("", eachOf(Add, first, first+fit)...))
			must.Equal(t, "the counters", []uint64{c.counterOf(first), c.counterOf(first + fit - 1), c.counterOf(first + fit)}, []uint64{1, 1, 0})
		})
	}
}

func TestATransactionAsksForRoomBeforeItHoldsLargeRows(t *testing.T) {
	c := withDocuments(t, away-2, away+2)
	c.deadline = c.now.Add(time.Minute)
	full := base.Errorf(base.Busy, "no room")
	for _, ops := range [][]Op{eachOf(Add, away, away+2), eachOf(Add, away-2, away+2)} {
		before := c.counterOf(away)
		_, err := c.Commit(t.Context(), Request{Ops: ops, MakeRoom: func(int64) error { return full }})
		must.Equal(t, "without room", err, error(full))
		c.wantNothingInFlight()

		var room int64
		must.Get(c.Commit(t.Context(), Request{Ops: ops, MakeRoom: func(bytes int64) error { room = bytes; return nil }}))
		must.Equal(t, "its room held its rows", room >= int64(len(ops))*1_000_000, true)
		must.Equal(t, "the counter", c.counterOf(away), before+1)
	}
	// Puts that replace rows of their own size have been counted already.
	must.Get(c.Commit(t.Context(), Request{Ops: []Op{document(away-1, 1_000_000), document(away, 1_000_000)}, MakeRoom: func(int64) error { return full }}))
}

func TestARepeatGetsItsCommitThoughItsRowsHaveGrownTooLarge(t *testing.T) {
	const end = away + 40
	c := withDocuments(t, 0, 0)
	for id := range end {
		must.Get(c.commit("", document(id, 1)))
	}
	ts := must.Get(c.commit("r", eachOf(Add, 0, end)...))
	for id := range end {
		must.Get(c.commit("", document(id, 1_000_000)))
	}
	must.Equal(t, "the repeat", must.Get(c.commit("r", eachOf(Add, 0, end)...)), ts)
}

func TestASwampedLeaderRefusesATransactionAsBusy(t *testing.T) {
	c := newCluster(t)
	refusals := 1
	c.network = func(command ranges.Command) Reply {
		if command.Key == key(away) && (command.Prepare != nil || command.OnePhase != nil) && refusals != 0 {
			refusals--
			return Reply{Err: ErrSwamped}
		}
		return c.apply(command)
	}
	must.Get(c.commit("", transfer...)) // its own first batch may have been in the way
	refusals = -1
	for _, ops := range [][]Op{transfer, transfer[1:]} {
		_, err := c.commit("", ops...)
		must.Equal(t, "code", base.CodeOf(err), base.Busy)
	}
	c.wantBalances("1,70 9,130")
	c.wantNothingInFlight()
}

func TestOnlyARefusalForSizeThatIsOnRecordIsSettled(t *testing.T) {
	const end = away + 40
	c := withDocuments(t, 0, end)
	settled := func(repeat string, ops []Op) bool {
		_, err := c.commit(repeat, ops...)
		must.Equal(t, "the code", base.CodeOf(err), base.TooLarge)
		_, is := errors.AsType[*SettledError](err)
		return is
	}
	for repeat, ops := range map[string][]Op{"one range": eachOf(Add, away, end), "two ranges": eachOf(Add, 0, end)} {
		must.Equal(t, "with no key, with one, and repeated", []bool{settled("", ops), settled(repeat, ops), settled(repeat, ops)}, []bool{false, true, true})
	}
}
