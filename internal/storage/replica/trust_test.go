package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// image copies a node's disk, as a power cut would leave it.
func (r *rig) image(id base.NodeID) *vfs.MemFS {
	synctest.Wait()
	return r.disks[id].CrashClone(vfs.CrashCloneCfg{})
}

// putBack restarts a node on an image.
func (r *rig) putBack(id base.NodeID, image *vfs.MemFS) {
	r.t.Helper()
	r.crash(id)
	r.disks[id] = image
	r.start(id)
}

func (r *rig) reboot(ids ...base.NodeID) {
	r.t.Helper()
	r.crash(ids...)
	for _, id := range ids {
		r.start(id)
	}
}

func (r *rig) awaitConfirmed(ids ...base.NodeID) {
	r.t.Helper()
	for _, id := range ids {
		r.await(fmt.Sprintf("node %d to be confirmed", id), func() bool { return len(r.host(id).Unconfirmed()) == 0 })
	}
	synctest.Wait()
}

// servesNothing requires that for a while no replica on some nodes confirms a read or commits a command.
func (r *rig) servesNothing(ids ...base.NodeID) {
	r.t.Helper()
	for range 5 {
		for _, id := range ids {
			for _, rep := range r.host(id).Replicas() {
				if confirm(rep) == nil || propose(rep, "erase nothing") == nil {
					r.t.Fatalf("node %d serves range %d without a quorum", id, rep.rangeID)
				}
			}
		}
		time.Sleep(2 * electionTicks * tick)
	}
}

// waits describes what a node's ranges wait for.
func (r *rig) waits(id base.NodeID) string {
	var all []string
	for _, w := range r.host(id).waits() {
		all = append(all, fmt.Sprintf("range %d: unconfirmed %v, for %v, vouching %t", w.Descriptor.ID, slices.Sorted(slices.Values(w.Unconfirmed)), w.For, w.Vouching))
	}
	return strings.Join(all, "; ")
}

func TestAnOldDiskMakesNoMajorityWithAStaleNode(t *testing.T) {
	for name, stale := range map[string]func(*rig){"that was down": func(r *rig) { r.crash(3) }, "that was cut off": func(r *rig) { r.isolate(3) }} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				stale(r)
				image := r.image(2)
				r.check(propose(r.leader("k", 1), "k 1"))
				r.crash(1)
				r.putBack(2, image)
				want := "range 2: unconfirmed [2], for [1], vouching true"
				r.heal()
				if r.host(3) == nil {
					r.start(3)
					want = "range 2: unconfirmed [2 3], for [1], vouching true"
				}
				r.servesNothing(2, 3)
				must.Equal(t, "what node 2 waits for", r.waits(2), want)
				must.Equal(t, "what node 3 waits for", r.waits(3), want)

				r.start(1)
				r.reads(r.leader("k", 1, 2, 3), "k", "1")
				r.awaitValue(2, "k", "1")
				r.awaitConfirmed(1, 2, 3)
				must.Equal(t, "what node 2 waits for in the end", r.waits(2), "")
			})
		})
	}
}

// Node 1 is deposed without knowing it, and then meets node 2, which has forgotten its successor.
func TestADeposedLeaderGetsNoHelpFromAnOldDisk(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		old := r.leader("k", 1)
		time.Sleep(2 * idleTicks * tick) // so that it sleeps through its deposal
		image := r.image(2)
		r.isolate(1)
		_ = confirm(r.host(3).Holding("k"))
		_ = confirm(r.host(2).Holding("k"))
		r.check(propose(r.leader("k", 2, 3), "k 1"))
		r.crash(2)
		r.isolate(3)
		must.Equal(t, "whether node 1 believes that it leads", old.Leads(), true)
		r.putBack(2, image)
		write := submit(old, "k 2")
		must.Equal(t, "the answer to a read", confirm(old), ErrNotLeader)
		must.Equal(t, "the answer to a write", <-write, ErrUnknown)
		r.heal()
		r.awaitConfirmed(2)
		r.reads(r.leader("k", 1, 2, 3), "k", "1")
	})
}

func TestANodeOnAnOldImageCatchesUp(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig, leader *Replica){
		"from the log":   func(*rig, *Replica) {},
		"while asleep":   func(*rig, *Replica) { time.Sleep(2 * idleTicks * tick) },
		"from snapshots": func(r *rig, leader *Replica) { r.outrun(leader, "c") },
		"after it led":   func(r *rig, leader *Replica) { r.check(leader.HandOver(r.t.Context(), 2)) },
	} {
		for _, trusted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, trusted %t", name, trusted), func(t *testing.T) {
				withRig(t, 3, 3, func(_ *testing.T, r *rig) {
					left, image := r.leader("b", 1), r.image(2)
					r.check(errors.Join(propose(left, "b 1"), propose(left, "split m"), propose(r.leader("x", 1), "x 1")))
					r.awaitValue(2, "x", "1")
					meanwhile(r, left)
					r.trusted = trusted
					r.putBack(2, image)
					for _, key := range []base.Key{"b", "x"} {
						r.await("a write", func() bool { return propose(r.leader(key, 1, 2, 3), "erase "+string(key)+"0") == nil })
						r.awaitValue(2, key, "1")
					}
					r.awaitConfirmed(2)
					time.Sleep(time.Second)
					r.crash(1)
					for _, key := range []base.Key{"b", "x"} {
						r.check(propose(r.leader(key, 2, 3), string(key)+" 2"))
						r.awaitValue(2, key, "12")
					}
				})
			})
		}
	}
}

// The image has an entry that was never committed, at an index that node 1 has since acknowledged for another.
func TestAHeartbeatCommitsNoEntryThatAnImageBroughtBack(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		first := r.leader("k", 1)
		r.isolate(1)
		for range 3 {
			submit(first, "k wrong")
		}
		image := r.image(1)
		r.check(propose(r.leader("k", 2, 3), "k 1"))
		r.heal()
		r.awaitValue(1, "k", "1")
		r.crash(1)
		r.lose(func(_, to base.NodeID, m *wire.Message) bool { return to == 1 && m.Type == raftpb.MsgApp })
		r.putBack(1, image)
		time.Sleep(time.Second)
		r.heal()
		r.awaitValue(1, "k", "1")
	})
}

func TestARestartIsConfirmedAtOnceAndKeepsTheLeader(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		time.Sleep(2 * idleTicks * tick)
		before := leader.Leadership()
		r.reboot(2)
		synctest.Wait()
		must.Equal(t, "the unconfirmed ranges", len(r.host(2).Unconfirmed()), 0)
		time.Sleep(livenessTicks * tick)
		must.Equal(t, "the members that have caught up", len(leader.CaughtUp()), 3)
		must.Equal(t, "the leadership", leader.Leadership(), before)
	})
}

func TestARestartIsConfirmedThoughItsFirstMessagesAreLost(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		time.Sleep(2 * idleTicks * tick)
		r.isolate(2)
		r.reboot(2)
		synctest.Wait()
		r.heal()
		must.Equal(t, "the unconfirmed ranges at first", len(r.host(2).Unconfirmed()), 1)
		time.Sleep(livenessTicks * tick)
		synctest.Wait()
		must.Equal(t, "the unconfirmed ranges", len(r.host(2).Unconfirmed()), 0)
	})
}

func TestAReplicaIsNotConfirmedUntilItHasCaughtUp(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.lose(func(_, to base.NodeID, m *wire.Message) bool { return to == 2 && m.Type == raftpb.MsgApp })
		r.reboot(2)
		time.Sleep(5 * time.Second)
		r.check(propose(leader, "k 1"))
		must.Equal(t, "whether it is confirmed", r.host(2).Holding("k").Confirmed(), false)
		var unconfirmed []base.NodeID
		r.check(leader.withGroup(func(g *group) {
			for _, member := range g.Descriptor().Replicas {
				if g.saidUnconfirmed(member.ID) {
					unconfirmed = append(unconfirmed, member.ID.Node())
				}
			}
		}))
		must.Equal(t, "the unconfirmed nodes", unconfirmed, []base.NodeID{2})
		must.Equal(t, "the nodes that are reported as behind", r.host(1).Standings([]*Replica{leader})[0].Behind, []base.NodeID{2})
		must.Equal(t, "the nodes that are reported as needed", r.host(1).Needed(), []base.NodeID{2, 3})
		must.Equal(t, "the ranges that node 2 reports as unconfirmed", len(r.host(2).Unconfirmed()), 1)
		r.heal()
		r.awaitConfirmed(2)
	})
}

func TestAGroupServesAfterAPowerCutOnceALargerSetIsBack(t *testing.T) {
	for voters, needs := range map[base.NodeID]base.NodeID{2: 2, 3: 3, 4: 3, 5: 4} {
		withRig(t, voters, voters, func(_ *testing.T, r *rig) {
			r.check(propose(r.leader("k", 1), "k 1"))
			nodes := append(r.peersOf(1), 1)
			r.crash(nodes...)
			for _, id := range nodes[:needs-1] {
				r.start(id)
			}
			r.servesNothing(nodes[:needs-1]...)
			r.start(nodes[needs-1])
			r.reads(r.leader("k", nodes[:needs]...), "k", "1")
			r.awaitConfirmed(nodes[:needs]...)
		})
	}
}

func TestAFullNodeTakesTheEntriesThatConfirmAnother(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		r.host(3).SetFull([]base.NodeID{3})
		r.check(propose(r.leader("k", 1), "k 1"))
		r.reboot(2)
		r.awaitConfirmed(2)
		r.check(propose(r.leader("k", 1), "k 2"))
	})
}

// Nobody restarts, so one node down must stop nothing.
func TestANewRangeBeginsConfirmed(t *testing.T) {
	t.Run("from a split that a snapshot skipped", func(t *testing.T) {
		withRig(t, 3, 3, func(_ *testing.T, r *rig) {
			left := r.leader("b", 1)
			r.isolate(3)
			r.check(errors.Join(propose(left, "split m"), propose(r.leader("x", 1), "x 1")))
			r.outrun(left, "b")
			r.crash(2)
			r.heal()
			r.await("a write", func() bool { return propose(r.leader("x", 1), "erase x0") == nil })
			r.awaitValue(3, "x", "1")
		})
	})
	for table, confirmed := range map[base.TableID]bool{lastTable: false, lastTable + 1: true} {
		t.Run(fmt.Sprintf("of table %d", table), func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				d := r.leader("k", 1).Descriptor()
				d.ID, d.Span = secondRange, base.TableSpan(table)
				for id := base.NodeID(2); id > 0; id-- {
					r.host(id).Bootstrap(d, statemachine.Encode(nil, &d))
				}
				r.crash(3)
				time.Sleep(5 * time.Second)
				must.Equal(t, "whether it has a leader", r.host(1).Replica(secondRange).Leadership().Node != 0, confirmed)
			})
		})
	}
}

// Node 2 is confirmed in the first range before it comes to a split whose other half it has forgotten.
func TestARangeThatAnImageLacksBeginsUnconfirmed(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		left, image := r.leader("b", 1), r.image(2)
		r.check(propose(left, "split m"))
		right := r.leader("x", 1)
		r.lose(func(_, to base.NodeID, m *wire.Message) bool { return to == 3 && m.Range == secondRange })
		r.check(propose(right, "x 1"))
		r.crash(2)
		r.lose(func(from, to base.NodeID, m *wire.Message) bool {
			return (from == 1 || to == 1) && m.Range == secondRange
		})
		r.putBack(2, image)
		r.await("the first range", func() bool { return r.host(2).Replica(firstRange).Confirmed() && r.host(2).Replica(secondRange) != nil })
		time.Sleep(5 * time.Second)
		for id := base.NodeID(2); id <= 3; id++ {
			must.Equal(t, "the answer to a read", confirm(r.host(id).Replica(secondRange)), ErrNotLeader)
		}
		r.heal()
		r.reads(r.leader("x", 1, 2, 3), "x", "1")
	})
}

// Node 2 is elected, and forgets that before anyone has its first entry.
func TestNoTermHasTheSameLeaderTwice(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		first, image := r.leader("k", 1), r.image(2)
		r.lose(func(from, _ base.NodeID, m *wire.Message) bool {
			return from == 2 && (m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat) || from != 2 && m.Type == raftpb.MsgPreVote
		})
		r.check(first.HandOver(t.Context(), 2))
		forgotten := r.leader("k", 2).Leadership().Term
		r.putBack(2, image)
		if term := r.leader("k", 2).Leadership().Term; term <= forgotten {
			t.Fatalf("it has led term %d, and now leads term %d", forgotten, term)
		}
	})
}

// The votes for node 2 arrive after it has gone back to a shorter log, and has begun to stand for the same term.
func TestVotesForAnEarlierRunElectNobody(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		first, image := r.leader("k", 1), r.image(2)
		r.check(propose(first, "k 1"))
		var late []wire.Message
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
			if m.Type == raftpb.MsgVoteResp && !m.Reject {
				late = append(late, *m)
			}
			return m.Type == raftpb.MsgVoteResp || m.Type == raftpb.MsgPreVote
		})
		r.check(first.HandOver(t.Context(), 2))
		synctest.Wait()
		r.isolate(2)
		must.Equal(t, "the votes on their way", len(late), 2)
		r.putBack(2, image)
		rep := r.host(2).Holding("k")
		r.check(rep.withGroup(func(g *group) {
			g.step(raftpb.Message{Type: raftpb.MsgTimeoutNow, From: uint64(first.id), Term: late[0].Term - 1})
		}))
		synctest.Wait()
		r.host(2).Receive(frameOf(1, r.host(1).Log.Seq(), late...))
		synctest.Wait()
		must.Equal(t, "whether it leads", rep.Leads(), false)
	})
}
