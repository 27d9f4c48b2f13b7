package replica

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// mustHaveMarksAfterACrash checks that the observer's rows outlast a power cut, and with them a Seq of the leader's.
func (r *rig) mustHaveMarksAfterACrash(want string, seq uint64) {
	r.crash(exportNode)
	r.start(exportNode)
	must.Equal(r.t, "the observer's value", value(r.host(exportNode).Replica(firstRange), "b"), want)
	must.Equal(r.t, "it has a mark of that", r.host(exportNode).Log.Witnessed(1) >= seq, true)
}

func TestAnObserverSavesNoRowBeforeItsMarks(t *testing.T) {
	withObserver(t, func(_ *testing.T, r *rig, leader *Replica, _ rigFeed) {
		want, seq := "0", uint64(0)
		for range 3 {
			r.check(propose(leader, "b 1"))
			want, seq = want+"1", r.host(1).Log.Seq()
			r.awaitValue(exportNode, "b", want)
		}
		r.host(exportNode).Checkpoint()
		r.mustHaveMarksAfterACrash(want, seq)
	})
}

func TestASeedIsNotInstalledBeforeItsMarks(t *testing.T) {
	withRig(t, exportNode, 3, func(t *testing.T, r *rig) {
		r.check(propose(r.leader("b", 1), "b 0"))
		seq := r.host(1).Log.Seq()
		r.lose(func(from, _ base.NodeID, _ *wire.Message) bool { return from == exportNode })
		must.Equal(t, "a seed without marks is refused", r.host(1).sendSeed(firstRange, exportNode) != nil, true)
		r.heal()
		time.Sleep(time.Second)
		r.check(r.host(1).sendSeed(firstRange, exportNode))
		r.mustHaveMarksAfterACrash("0", seq)
	})
}
