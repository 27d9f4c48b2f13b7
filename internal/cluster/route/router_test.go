package route

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
)

func TestACallTriesTheLeaderAndEveryReplica(t *testing.T) {
	entry := meta.Range{Descriptor: base.Descriptor{ID: 7, Span: base.TableSpan(1), Generation: 4}, Leader: 2, Term: 5}
	for _, node := range []base.NodeID{1, 2, 3} {
		entry.Descriptor.Replicas = append(entry.Descriptor.Replicas, base.Replica{ID: base.NewReplicaID(1, node)})
	}
	r := &Router{Map: &Map{}}
	c := newReadCall(actRead, base.RowKey(1, []byte("k")), nil)
	if node := r.pick(c); node != 0 {
		t.Fatalf("with an empty map, it asks node %d", node)
	}
	r.Map.Update(entry)
	if node := r.pick(c); node != 2 || c.Generation != 4 {
		t.Fatalf("it first asks node %d about generation %d", node, c.Generation)
	}
	var asked []base.NodeID
	for range 2 * len(entry.Descriptor.Replicas) {
		asked = append(asked, r.pick(c))
		if c.asked != 2 && c.Generation != 0 {
			t.Fatalf("a guess at node %d does not ask for a hint", c.asked)
		}
	}
	if !slices.Contains(asked, 1) || !slices.Contains(asked, 3) {
		t.Fatalf("it goes on to ask only %v", asked)
	}

	older := entry
	entry.Leader, entry.Term = 3, 6
	r.Map.Update(entry, older)
	if node := r.pick(newReadCall(actRead, c.Key, nil)); node != 3 {
		t.Fatalf("after an election and a late hint, it asks node %d", node)
	}
}

func TestACommandThatMayHaveRunIsNotSentAgain(t *testing.T) {
	for _, c := range []struct {
		harmless     bool
		status       status
		final, fails bool
	}{
		{false, answered, true, false}, {false, elsewhere, false, false}, {false, failed, true, true},
		{true, answered, true, false}, {true, elsewhere, false, false}, {true, failed, false, false},
	} {
		if _, final, err := (&call{harmless: c.harmless}).outcome(response{Status: c.status}); final != c.final || (err != nil) != c.fails {
			t.Errorf("%+v: final is %t, with the error %v", c, final, err)
		}
	}
}

func TestCallsForAPurgedTableAreNotTried(t *testing.T) {
	r := &Router{Map: &Map{}} // a try would find no host
	r.Map.Prune(&meta.Catalog{LastTable: 1})
	_, err := r.do(t.Context(), newReadCall(actRead, base.RowKey(1, []byte("k")), nil), time.Hour)
	if purged, is := errors.AsType[*txn.PurgedError](err); !is || purged.Table != 1 || !errors.Is(err, txn.ErrNotApplied) {
		t.Errorf("the call got %v", err)
	}
	if r.Map.purged("") || r.Map.purged(base.RowKey(2, []byte("k"))) {
		t.Error("the meta group, or a table that is newer than the catalog, counts as purged")
	}
}
