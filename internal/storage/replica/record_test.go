package replica

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func kept(h *Host) (text string) {
	if rep := h.Replica(firstRange); rep != nil {
		rep.Inspect(func(m statemachine.Machine) { text = string(m.(*notebook).kept) })
	}
	return text
}

// storedParts counts the values that hold replicas' states, none of which may be long.
func storedParts(t *testing.T, h *Host) (count int) {
	view := h.Store.View()
	defer view.Close()
	view.Scan(record.PartKey(firstRange, 0), record.PartKey(secondRange, 0), func(key, value []byte) bool {
		count++
		if len(value) > record.HeaderLen+record.PartBytes {
			t.Errorf("%q has %d bytes", key, len(value))
		}
		return true
	})
	return count
}

func TestALargeStateIsStoredInParts(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		restart := func(id base.NodeID) {
			r.host(id).Checkpoint()
			r.crash(id)
			r.start(id)
			r.awaitConfirmed(id)
		}
		// Node 2 saves each state itself. Node 3 is down meanwhile, and so gets it as a snapshot, over the one before.
		for i, parts := range []int{4, 2, 1, 3} {
			text := strings.Repeat(string(rune('a'+i))+"123456", (parts*record.PartBytes-record.PartBytes/2)/7)
			r.crash(3)
			leader := r.leader("b", 1, 2)
			r.check(propose(leader, "keep "+text))
			r.outrun(leader, "b")
			r.start(3)
			r.awaitWhole(leader, i+1)
			for _, id := range []base.NodeID{2, 3} {
				restart(id)
				must.Equal(t, "the state is whole after a restart", kept(r.host(id)) == text, true)
				must.Equal(t, "parts", storedParts(t, r.host(id)), parts)
			}
		}
		h := r.host(3)
		r.isolate(3)
		h.Remove(h.Replica(firstRange))
		must.Equal(t, "parts of a removed replica", storedParts(t, h), 0)
	})
}
