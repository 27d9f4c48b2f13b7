package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

var (
	errNotLeader = errors.New("not the leader") // so sending the command again is harmless
	errNoAnswer  = errors.New("no answer")
)

type answer func(reply []byte, err error)

type entry struct {
	term     uint64
	command  []byte
	proposer *replica
	done     answer

	fingerprint uint64 // of the witness's reply and state after applying it
}

// group is what Raft promises: one log, which each replica applies at its own pace.
type group struct {
	*world
	id       base.RangeID
	log      []entry // committed
	pending  []entry
	replicas [3]*replica
	observer *replica // on the export node's disk; nil while it has none
	// witness applies each entry as it commits, and never fails. The checks and the
	// workload look at it to learn what is true; the protocol never does.
	witness *replica

	term      uint64
	leader    *replica // nil during an election
	host      *node    // does the leader's chores
	readFloor int      // the entries that a leader must have applied before it reads
}

func (w *world) newGroup(id base.RangeID, state []byte, disks [3]*disk) *group {
	g := &group{world: w, id: id}
	g.witness = g.newReplica(w.truth)
	g.witness.buffer.watch = w.history.sawWrite
	g.witness.open(state)
	for i, d := range disks {
		g.replicas[i] = g.newReplica(d)
	}
	w.groups = append(w.groups, g)
	g.elect()
	return g
}

func (w *world) group(id base.RangeID) *group {
	return w.groups[slices.IndexFunc(w.groups, func(g *group) bool { return g.id == id })]
}

func (w *world) metaGroup() *group     { return w.groups[0] }
func (w *world) rangeGroups() []*group { return w.groups[1:] }
func (w *world) meta() *meta.Machine   { return w.metaGroup().witness.machine.(*meta.Machine) }

// owner returns the range that holds a key now.
func (w *world) owner(key base.Key) *group {
	all := w.rangeGroups()
	return all[slices.IndexFunc(all, func(g *group) bool { return g.span().Contains(key) })]
}

func (g *group) span() base.Span { return g.witness.machine.Descriptor().Span }

func (g *group) propose(command []byte, done answer) {
	if g.leader == nil {
		done(nil, errNotLeader)
		return
	}
	g.pending = append(g.pending, entry{term: g.term, command: command, proposer: g.leader, done: done})
	term := g.term
	g.after(g.latency(), func() {
		if g.term == term {
			next := g.pending[0]
			g.pending = g.pending[1:]
			g.commit(next)
		}
	})
}

func (g *group) commit(e entry) {
	out := g.witness.machine.Apply(e.term, e.command)
	e.fingerprint = g.witness.fingerprint(out)
	g.witness.buffer.commit()
	g.truth.flush()
	g.log = append(g.log, e)
	g.digest = g.digest*31 + e.fingerprint + uint64(g.now)
	g.observe(g, e.command, out.Reply)

	if out.Child != nil {
		g.readFloor = len(g.log)
		var disks [3]*disk
		for i, r := range g.replicas {
			disks[i] = r.buffer.disk
		}
		g.newGroup(out.Child.Descriptor.ID, out.Child.State, disks)
	}
	for _, r := range g.replicas {
		r.follow()
	}
}

// elect ends the term. Some of its uncommitted proposals survive, and the rest are lost.
func (g *group) elect() {
	old, pending := g.leader, g.pending
	g.term++
	g.leader, g.pending = nil, nil
	kept := g.rand.IntN(len(pending) + 1)
	for _, e := range pending[:kept] {
		g.mark("a proposal outlives its leader")
		g.commit(e)
	}
	for _, e := range pending[kept:] {
		if g.mark("a proposal is lost with its leader"); !e.proposer.gone {
			e.done(nil, errNotLeader)
		}
	}
	if old != nil {
		old.poll()
	}
	term := g.term
	g.after(g.upTo(pick(g.world, 5*time.Millisecond, 50*time.Millisecond, 400*time.Millisecond)), func() {
		if g.term == term {
			g.becomeLeader(pick(g.world, g.replicas[:]...))
		}
	})
}

func (g *group) becomeLeader(r *replica) {
	if r.machine == nil {
		g.elect()
		return
	}
	g.leader, g.host, g.readFloor = r, pick(g.world, g.nodes...), len(g.log)
	if g.id == base.MetaRange {
		g.lead()
	}
}

// read returns a row as the leader has it, if it may serve that key now.
func (g *group) read(key base.Key) (ranges.Version, bool) {
	r := g.leader
	if r == nil || r.applied < g.readFloor || !r.machine.Descriptor().Span.Contains(key) {
		return ranges.Version{}, false
	}
	return ranges.Current(r.buffer.Get, key), true
}

// move replaces a replica by a copy of the leader on a new disk.
func (g *group) move(slot int) {
	old, source := g.replicas[slot], g.leader
	if source == nil || old.machine == nil {
		return
	}
	source.catchUp()
	old.catchUp() // so that its disk has the ranges that split off

	fresh := g.newReplica(newDisk())
	fresh.buffer.writes, fresh.applied = source.records(), source.applied
	fresh.install(source.machine.AppendState(nil))

	old.erase()
	g.replace(slot, fresh)
	g.mark("a replica moves")
}

func (g *group) replace(slot int, r *replica) {
	old := g.replicas[slot]
	old.gone, g.replicas[slot] = true, r
	if old == g.leader {
		g.elect()
	}
	r.follow()
}

func (g *group) stateKey() string { return fmt.Sprint(statemachine.StateSpace, g.id) }

// crash cuts a disk's power. Its replicas start again from what is left.
func (w *world) crash(d *disk) {
	survivors := w.rand.IntN(len(d.unflushed) + 1)
	if survivors < len(d.unflushed) {
		w.mark("a crash loses saved batches")
	}
	d.crash(survivors)
	if d == w.exportDisk {
		w.restoreObservers()
	}
	for _, g := range w.groups {
		for slot, old := range g.replicas {
			if old.buffer.disk != d {
				continue
			}
			r := g.newReplica(d)
			if r.restore(); r.machine == nil && old.machine != nil {
				w.mark("a crash undoes a split")
			}
			g.replace(slot, r)
		}
	}
}
