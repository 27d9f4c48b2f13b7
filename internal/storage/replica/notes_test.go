package replica

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

// notary stands for the meta group, in a rig whose nodes have all pledged.
type notary struct {
	mu        sync.Mutex
	down      bool
	notes     map[base.NodeID]base.Note
	uncovered map[base.NodeID]bool // until the node has made up for what it forgot
}

// pledge restarts every node with a pledge.
func (r *rig) pledge() {
	r.notary = &notary{notes: map[base.NodeID]base.Note{}, uncovered: map[base.NodeID]bool{}}
	r.reboot(r.peersOf(0)...)
	r.awaitConfirmed(r.peersOf(0)...)
}

func (n *notary) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

// beginRun returns the number of a node's next run, and whether its log reaches its notes.
func (n *notary) beginRun(id base.NodeID, log *raftlog.Log) (run uint64, covered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	note := n.notes[id]
	n.uncovered[id] = n.uncovered[id] || note.Seq > log.Seq() || log.Gaps().Hold(note.Seq)
	note.Node, note.Run = id, note.Run+1<<20
	n.notes[id] = note
	must.Do(log.BeginRun(note.Run))
	return note.Run, !n.uncovered[id]
}

func (n *notary) note(_ context.Context, notes []base.Note) (taken []base.Note, _ error) {
	time.Sleep(time.Millisecond)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.down {
		return nil, io.ErrClosedPipe
	}
	for _, note := range notes {
		if last := n.notes[note.Node]; note.Run == last.Run && note.Seq > last.Seq {
			n.notes[note.Node] = note
		}
		taken = append(taken, n.notes[note.Node])
	}
	return taken, nil
}

func TestAWriteNeedsAllThreeVotersOrANote(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.pledge()
		leader := r.leader("k", 1, 2, 3)
		r.notary.change(func() { r.notary.down = true })
		r.check(propose(leader, "k 1"))

		r.isolate(r.peersOf(leader.host.Node)[0])
		answer := submit(leader, "k 2")
		time.Sleep(3 * tick)
		must.Equal(t, "whether two voters commit without a note", isAnswered(answer), false)
		r.notary.change(func() { r.notary.down = false })
		time.Sleep(2 * straggleTime)
		must.Equal(t, "whether they do with one", isAnswered(answer), true)

		began := time.Now()
		for range 10 {
			r.check(propose(leader, "k 3"))
		}
		must.Equal(t, "whether later writes wait for more than their notes", time.Since(began) > 15*time.Millisecond, false)
	})
}

func TestAfterAPowerCutTwoVotersServeUnlessOneLacksItsNote(t *testing.T) {
	for name, oldDisk := range map[string]bool{"both disks are the latest": false, "one is old": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(_ *testing.T, r *rig) {
				r.pledge()
				r.isolate(3)
				leader, image := r.leader("k", 1, 2), r.image(2)
				r.check(propose(leader, "k 1"))
				r.crash(1, 2, 3)
				r.heal()
				if oldDisk {
					r.disks[2] = image
				}
				r.start(2)
				r.start(3)
				if oldDisk {
					r.servesNothing(2, 3)
					r.start(1)
				}
				r.awaitConfirmed(2, 3)
				r.awaitValue(3, "k", "1")
			})
		})
	}
}
