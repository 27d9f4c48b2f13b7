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

// raftTick bounds the wait of an unhurried command.
const raftTick = 100 * time.Millisecond

type answer func(reply []byte, err error)

type entry struct {
	term     uint64
	command  []byte // nil in the first entry of a range's term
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
	deferred []entry // unhurried commands that the leader has yet to propose
	replicas [3]*replica
	observer *replica // on the export node's disk; nil while it has none
	// witness applies each entry as it commits, and never fails. The checks and the
	// workload look at it to learn what is true; the protocol never does.
	witness *replica
	retired bool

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

func (w *world) metaGroup() *group   { return w.groups[0] }
func (w *world) meta() *meta.Machine { return w.metaGroup().witness.machine.(*meta.Machine) }

// rangeGroups returns a new list of the ranges that have not been retired.
func (w *world) rangeGroups() []*group {
	return slices.DeleteFunc(slices.Clone(w.groups[1:]), func(g *group) bool { return g.retired })
}

// owner returns the range that holds a key now.
func (w *world) owner(key base.Key) *group {
	all := w.groups[1:]
	return all[slices.IndexFunc(all, func(g *group) bool { return !g.retired && g.span().Contains(key) })]
}

func (g *group) span() base.Span { return g.witness.machine.Descriptor().Span }

func (g *group) propose(command []byte, done answer) {
	if g.leader == nil {
		done(nil, errNotLeader)
		return
	}
	g.deferred = append(g.deferred, entry{term: g.term, command: command, proposer: g.leader, done: done})
	g.proposeDeferred()
}

func (g *group) proposeUnhurried(command []byte, done answer) {
	if g.leader == nil {
		done(nil, errNotLeader)
		return
	}
	g.deferred = append(g.deferred, entry{term: g.term, command: command, proposer: g.leader, done: done})
	g.after(g.upTo(raftTick), g.proposeDeferred)
}

func (g *group) proposeDeferred() {
	term := g.term
	for range g.deferred {
		g.after(g.latency(), func() {
			if g.term == term {
				next := g.pending[0]
				g.pending = g.pending[1:]
				g.commit(next)
			}
		})
	}
	g.pending, g.deferred = append(g.pending, g.deferred...), nil
}

// preview has the leader answer from its memory, if it is ready to.
func (g *group) preview(command []byte, done answer) {
	if r := g.leader; g.leaderIsCurrent() && g.chance(0.95) {
		if out, ok := r.asRange().Preview(command); ok {
			g.tracef("range %d: a preview", g.id)
			if out.Reply == nil {
				g.mark("a preview waits for its turn")
			}
			r.answer(out, done)
			r.poll()
			if g.chance(g.weather.coups) {
				g.after(g.latency(), g.topple)
			}
			return
		}
		g.mark("a preview is left to the log")
	}
	g.propose(command, done)
}

// topple ends the term just after every row has been read, so that the next leader is held to all that this one showed.
func (g *group) topple() {
	for _, k := range g.keys {
		if v, ok := g.read(k.encoded); ok {
			g.history.reads = append(g.history.reads, read{k, g.moment(), g.moment(), v.TS, ndjson(v.Row)})
		}
	}
	g.elect()
}

func (g *group) leaderIsCurrent() bool { return g.leader != nil && g.leader.applied >= g.readFloor }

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
	kept := g.rand.IntN(len(pending) + 1)
	if len(g.deferred) > 0 {
		g.mark("an unhurried commit is lost with its leader")
	}
	pending = append(pending, g.deferred...)
	g.leader, g.pending, g.deferred = nil, nil, nil
	for _, e := range pending[:kept] {
		g.mark("a proposal outlives its leader")
		g.commit(e)
	}
	for _, e := range pending[kept:] {
		g.mark("a proposal is lost with its leader")
		if !e.proposer.gone {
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
		return
	}
	g.log, g.readFloor = append(g.log, entry{term: g.term}), len(g.log)+1
	for _, r := range g.replicas {
		r.follow()
	}
}

// read returns a row as the leader has it, if it may serve that key now.
func (g *group) read(key base.Key) (ranges.Version, bool) {
	r := g.leader
	if !g.leaderIsCurrent() || !r.machine.Descriptor().Span.Contains(key) || r.machine.Descriptor().Frozen {
		return ranges.Version{}, false
	}
	version, sure := r.asRange().Latest(r.buffer.Get, key)
	if !sure {
		g.mark("a read finds its row in doubt")
	} else if version.TS != ranges.Current(r.buffer.Get, key).TS {
		g.mark("a read is answered from a preview")
	}
	return version, sure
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
			r.restore()
			if r.machine == nil && old.machine != nil {
				w.mark("a crash undoes a split")
			}
			g.replace(slot, r)
		}
	}
}
