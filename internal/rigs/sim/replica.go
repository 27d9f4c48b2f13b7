package sim

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// replica is one life of one copy of a group's state machine.
type replica struct {
	*group
	buffer  *buffer
	machine statemachine.Machine // nil until the parent on this disk has applied the split
	applied int
	waiters statemachine.Waiters[answer]

	inquiring bool
	following bool // it is due to apply more
	gone      bool // crashed or moved away

	saveBeforeScan bool
}

func (g *group) newReplica(d *disk) *replica {
	return &replica{group: g, buffer: &buffer{disk: d, writes: records{}}}
}

func (r *replica) open(state []byte) {
	if r.id == base.MetaRange {
		r.machine = must.Get(meta.Open(state, r.buffer))
	} else {
		r.machine = must.Get(ranges.Open(state, r.buffer))
	}
}

// install starts a replica durably.
func (r *replica) install(state []byte) {
	r.open(state)
	r.save()
	r.buffer.disk.flush()
}

// erase deletes a replica's records durably.
func (r *replica) erase() {
	for key := range r.records() {
		r.buffer.Delete(key)
	}
	r.buffer.Delete(r.stateKey())
	r.buffer.Delete(r.settledKey())
	r.buffer.commit()
	r.buffer.disk.flush()
}

func (r *replica) asRange() *ranges.Range { return r.machine.(*ranges.Range) }

func savedAt(applied int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(applied)) }

func (r *replica) save() {
	state, settled := statemachine.Layers(r.machine)
	r.buffer.Set(r.stateKey(), append(savedAt(r.applied), state...))
	if settled != nil {
		r.buffer.Set(r.settledKey(), settled)
	}
	r.buffer.commit()
	r.saveBeforeScan = false
}

func (r *replica) settledKey() string { return r.stateKey() + "+" }

func (r *replica) restore() {
	if saved := r.buffer.Get(r.stateKey()); saved != nil {
		r.applied = int(binary.BigEndian.Uint64(saved))
		r.open(slices.Concat(saved[8:], r.buffer.Get(r.settledKey())))
	}
}

// records returns all that the machine says is its own.
func (r *replica) records() records {
	all := records{}
	for _, in := range r.machine.Intervals() {
		maps.Copy(all, r.buffer.between(in.Start, in.End))
	}
	return all
}

func (r *replica) fingerprint(out statemachine.Outcome) uint64 {
	b := r.machine.AppendState(r.scratch[:0])
	if out.Reply != nil {
		b = statemachine.Encode(b, out.Reply)
	}
	r.scratch = b
	return uint64(crc32.ChecksumIEEE(b))
}

// follow has the replica apply what is committed, after a while.
func (r *replica) follow() {
	if r.following || r.machine == nil || r.applied == len(r.log) {
		return
	}
	r.following = true
	delay, upTo := r.latency(), len(r.log)
	if r != r.leader {
		delay = min(10*delay, longestStall)
	}
	r.after(delay, func() {
		r.following = false
		if !r.gone {
			r.applyUpTo(upTo)
			r.follow()
		}
	})
}

func (r *replica) catchUp() { r.applyUpTo(len(r.log)) }

func (r *replica) applyUpTo(end int) {
	for r.applied < end {
		r.applied++
		r.apply(r.log[r.applied-1])
	}
	r.poll()
	if r.chance(0.05) {
		r.save()
	}
	if r.chance(0.01) {
		r.buffer.disk.flush()
	}
}

func (r *replica) apply(e entry) {
	if e.command == nil {
		r.asRange().NewTerm()
		return
	}
	out := r.machine.Apply(e.term, e.command)
	if r.fingerprint(out) != e.fingerprint {
		failf("replicas of range %d differ after entry %d", r.id, r.applied)
	}
	switch {
	case out.Child != nil && r == r.observer:
		r.splitObserver(out.Child)
	case out.Child != nil:
		child := r.world.group(out.Child.Descriptor.ID).replicas[slices.Index(r.replicas[:], r)]
		r.buffer.Set(child.stateKey(), append(savedAt(0), out.Child.State...))
		r.save()
		child.restore()
		child.follow()
	case out.Save:
		r.save()
	case out.SaveBeforeScan:
		r.saveBeforeScan = true
	}
	if e.proposer == r {
		r.answer(out, e.done)
	}
}

func (r *replica) answer(out statemachine.Outcome, done answer) {
	if out.Reply != nil {
		done(statemachine.Encode(nil, out.Reply), nil)
	} else {
		r.waiters.Add(out, done)
	}
}

// poll answers the waiters that can be answered, and fails all once the replica does not lead.
func (r *replica) poll() {
	if r != r.leader {
		r.waiters.Drop(func(done answer) {
			r.mark("a waiter loses its leader")
			done(nil, errNotLeader)
		})
	}
	r.waiters.Poll(func(done answer, reply statemachine.Reply) { done(statemachine.Encode(nil, reply), nil) })
	if r.waiters.Overslept() {
		failf("range %d did not wake a command whose reply is there", r.id)
	}
	r.inquire()
}

// inquire asks about the blockers of the commits that wait here. Any replica of the meta group may answer.
func (r *replica) inquire() {
	if r.inquiring || r != r.leader || r.id == base.MetaRange {
		return
	}
	blockers := r.asRange().Blockers()
	r.inquiring = len(blockers) > 0
	if !r.inquiring {
		return
	}
	slices.SortFunc(blockers, func(a, b ranges.TxnID) int { return cmp.Compare(a.Serial, b.Serial) })
	again := func([]byte, error) { r.after(0, func() { r.inquiring = false; r.inquire() }) }
	r.after(r.latency(), func() {
		command := ranges.Command{Key: r.machine.Descriptor().Span.Start, Findings: &ranges.Findings{}}
		if source, ok := pick(r.world, r.metaGroup().replicas[:]...).machine.(*meta.Machine); ok {
			*command.Findings = source.Inquire(blockers)
		}
		r.after(r.latency(), func() { r.preview(statemachine.Encode(nil, &command), again) })
	})
}
