package control

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A member that is marked as lost never votes again. So none is, unless the cluster can spare it or an operator has given it up.

// A store is told that it has been given up only by a catalog that has had its token. Any other may be from before the store joined.

var (
	errStranger = base.Errorf(base.NotFound, "the store is no member of the cluster")
	errNeverHad = base.Errorf(base.Forbidden, "the cluster that answers has no record of this node, and may have gone back to before it joined, so the node's data stays in place. "+
		"If the cluster was rolled back on purpose, move this node's folder aside and start it without. Keep that folder, which may have writes that no other has")
)

// disown returns nil if a store is a member, errStranger if it has been one, and errNeverHad otherwise.
func (l *Leader) disown(token string) *base.Error {
	if slices.ContainsFunc(l.members(), func(m meta.Node) bool { return m.Token == token && !m.Lost }) {
		return nil
	}
	refusal := errNeverHad
	l.inspect(func(m *meta.Machine) {
		if m.HasHad(token) {
			refusal = errStranger
		}
	})
	return refusal
}

// join admits a store, or records a member's new address. A new store takes the place of any member at its address.
func (l *Leader) join(ctx context.Context, n *meta.Node) (meta.Result, error) {
	members := l.members()
	known := slices.IndexFunc(members, func(m meta.Node) bool { return m.Token == n.Token })
	if known < 0 && n.ID != 0 {
		return meta.Result{Err: errStranger}, nil
	}
	if (known < 0 || members[known].Addr != n.Addr) && l.Occupant(ctx, n.Addr) != n.Token {
		return meta.Result{Err: base.Errorf(base.InUse, "the cluster does not reach this node at %s, so check its --advertise: that may name another machine", n.Addr)}, nil
	}
	command := &meta.Command{Join: n}
	displaced := slices.DeleteFunc(members, func(m meta.Node) bool { return known >= 0 || m.Lost || m.Addr != n.Addr })
	if len(displaced) == 0 {
		return l.command(ctx, command)
	}
	return l.giveUp(ctx, command, byHeartbeats, displaced...)
}

// retire marks a member as lost at its own request.
func (l *Leader) retire(ctx context.Context, r Retirement) (result meta.Result, err error) {
	if r.Node != 0 && l.disown(r.Token) == errNeverHad {
		return meta.Result{Err: errNeverHad}, nil
	}
	members := l.members()
	i := slices.IndexFunc(members, func(m meta.Node) bool { return m.ID == r.Node || r.Node == 0 && m.Addr == r.Addr && !m.Lost })
	if i >= 0 && !members[i].Lost {
		m := members[i]
		if itself := r.Running && r.Addr == m.Addr; !itself && l.Occupant(ctx, m.Addr) == m.Token {
			return meta.Result{Err: base.Errorf(base.InUse, "node %d is running at %s from another folder, so keep this one stopped", m.ID, m.Addr)}, nil
		}
		if r.Addr != m.Addr && m.Staying() && !l.isLongSilent(m) { // it may only be restarting
			return meta.Result{Err: base.Errorf(base.InUse, "node %d was at %s lately, and may have another folder there, so it is not given up before --dead-after", m.ID, m.Addr)}, nil
		}
		r.Node = m.ID
		result, err = l.giveUp(ctx, &meta.Command{Lose: m.ID}, proof(r.Readable), m)
	}
	result.Node = r.Node
	l.inspect(func(m *meta.Machine) { result.Removed = m.WasRemoved(r.Node) })
	return result, err
}

// readMetaWithout objects to giving up a damaged store that may have a record of the meta group's that no other has.
// The other members may count as sound only because nothing has read their bad blocks yet.
func (l *Leader) readMetaWithout(node base.NodeID) *base.Error {
	var err error
	if node == l.Host.Node {
		err = l.replica.TryCopy(node)
	} else if _, member := l.replica.Descriptor().On(node); member {
		err = l.replica.Restore()
	}
	if err != nil {
		return base.Errorf(base.InUse, "the cluster cannot spare the data of node %d until it has read the meta group without it: %v", node, err)
	}
	return nil
}

func (l *Leader) isLongSilent(n meta.Node) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.silence(n.ID) > l.deadAfter(n)
}

// giveUp applies a command that marks some members as lost, unless one of them is needed.
func (l *Leader) giveUp(ctx context.Context, c *meta.Command, by proof, members ...meta.Node) (meta.Result, error) {
	since, hopeful := l.callRollToSpare(ctx, members[0].ID, by), l.mayAnswer(members)
	if err := l.losing.Acquire(ctx, 1); err != nil {
		return meta.Result{}, err
	}
	defer l.losing.Release(1)
	for _, m := range members {
		refusal := l.objectToLoss(m.ID, since, by)
		if refusal == nil && by == byReading {
			refusal = l.readMetaWithout(m.ID)
		}
		if refusal != nil && hopeful[m.ID] {
			return meta.Result{Err: refusal}, nil
		}
	}
	return l.command(ctx, c)
}

// heardSince is when a roll call began.
type heardSince time.Time

// has reports whether a node has answered it.
func (since heardSince) has(r *nodeReport) bool { return r != nil && !r.heard.Before(time.Time(since)) }

// callRoll asks for heartbeats, and waits a while for enough of them. Earlier heartbeats prove too little, because nodes often fail together.
func (l *Leader) callRoll(ctx context.Context, enough func(heardSince) bool) heardSince {
	l.mu.Lock()
	since := heardSince(l.presence.now())
	l.mu.Unlock()
	l.requestHeartbeats()
	ctx, cancel := context.WithTimeout(ctx, downAfter)
	defer cancel()
	for !enough(since) && wait.For(ctx, placeEvery) == nil {
		continue
	}
	return since
}

// callRollToSpare waits for enough heartbeats to spare a node.
func (l *Leader) callRollToSpare(ctx context.Context, node base.NodeID, by proof) heardSince {
	return l.callRoll(ctx, func(since heardSince) bool { return l.objectToLoss(node, since, by) == nil })
}

// objectToSweep says why the data that was set aside for a node must not be deleted, if it must not.
func (l *Leader) objectToSweep(ctx context.Context, node base.NodeID) *base.Error {
	missed := false
	l.inspect(func(m *meta.Machine) { missed = m.Catalog.RecoveredWithout(node) })
	if missed {
		return base.Errorf(base.InUse, "a range was recovered without node %d, whose data may have writes that the cluster lacks: move its folder elsewhere, and read it with 'tidemark ranges rescue'", node)
	}
	return l.objectToLoss(node, l.callRollToSpare(ctx, node, byHeartbeats), byHeartbeats)
}

// objectToLoss says why a node cannot be spared, if it cannot. Without it, each of its ranges needs a quorum
// of voters that have been heard from since some time, and a [proof] that those have all of its records.
// Node zero may be any that has not been heard from.
func (l *Leader) objectToLoss(node base.NodeID, since heardSince, by proof) *base.Error {
	if l.recoveryNeeds(node) {
		return base.Errorf(base.InUse, "the cluster cannot spare the data of node %d until a lost range has been rebuilt from it", node)
	}
	s := l.situation()
	abandoned := l.abandonedRanges(s)
	l.mu.Lock()
	live, sound := l.livenessSince(s, since, node), map[base.NodeID]bool{}
	for _, n := range s.storage {
		sound[n.ID] = live.Up[n.ID] && !l.nodes[n.ID].load.Damaged
	}
	l.mu.Unlock()

	needy, wanted, untried := 0, []base.NodeID(nil), map[trial]base.Descriptor{}
	for _, r := range s.ranges {
		if _, member := r.Descriptor.On(node); !member && node != 0 {
			continue
		}
		if left := abandoned[r.Descriptor.ID]; left != nil && !left.pinned {
			continue
		} else if left != nil && slices.ContainsFunc(left.keepers, func(k base.Replica) bool { return k.ID.Node() == node }) {
			return base.Errorf(base.InUse, "the cluster cannot spare the data of node %d: it has the last replica of a range of a replaced table, which snapshots or exports still hold. "+
				"Start it with its data, or delete those. If that is gone for good, run 'tidemark nodes give-up %d'", node, node)
		}
		if live.Serves(r.Descriptor) {
			question := trial{node, r.Descriptor.ID, r.Descriptor.Generation, votersOn(r.Descriptor, live.Up)}
			if by == byHeartbeats && votersOn(r.Descriptor, sound) > 0 || l.trials.hasPassed(question) {
				continue
			}
			untried[question] = r.Descriptor
		}
		needy++
		for _, other := range r.Descriptor.Replicas {
			if id := other.ID.Node(); id != node && (!sound[id] || live.Unconfirmed[id][r.Descriptor.ID]) && !slices.Contains(wanted, id) {
				wanted = append(wanted, id)
			}
		}
	}
	if needy == 0 {
		return nil
	}
	slices.Sort(wanted)
	if len(untried) == needy {
		l.startTrials(node, untried)
		return base.Errorf(base.InUse, "the cluster cannot spare the data of node %d until it has read %d ranges without it, since the nodes %v are down or damaged", node, needy, wanted)
	}
	if node == 0 {
		return base.Errorf(base.InUse, "%d ranges may need the data, since the nodes %v are down or damaged", needy, wanted)
	}
	return base.Errorf(base.InUse, "the cluster cannot spare the data of node %d: %d ranges need it, since the nodes %v are down, damaged or unconfirmed. "+
		"Start those nodes, or this one, with their data. If that is gone for good, run 'tidemark nodes give-up %d'", node, needy, wanted, node)
}

// forgettings returns the commands that take out of the catalog the members which are leaving, and hold nothing but lost ranges of deleted or replaced tables.
// The range map may lag, so a move under way counts too, and a storage node that is up must itself say that it is empty.
func (l *Leader) forgettings() (commands []meta.Command) {
	var leavers []meta.Node
	hopeful, useless := l.mayAnswer(l.members()), map[base.NodeID]int{}
	l.inspect(func(m *meta.Machine) {
		leavers = slices.DeleteFunc(slices.Clone(m.Catalog.Nodes), func(n meta.Node) bool {
			if n.Staying() || m.Holds(n.ID) {
				return true
			}
			left := m.RangesOn(n.ID) // all are deserted
			useless[n.ID] = len(left)
			return slices.ContainsFunc(left, func(d base.Descriptor) bool { return mayServeAgain(d, hopeful) })
		})
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range leavers {
		r := l.nodes[n.ID]
		if holds := n.Role == meta.StorageNode && l.up(n) && (r == nil || r.load.Replicas > useless[n.ID]); !holds && !l.isMovingTo(n.ID) {
			commands = append(commands, meta.Command{Forget: n.ID, KeepOut: true})
		}
	}
	return commands
}

// isMovingTo reports whether a move under way gives a node a replica. The caller holds l.mu.
func (l *Leader) isMovingTo(node base.NodeID) bool {
	for _, r := range l.ranges {
		if r.moving != nil && slices.ContainsFunc(r.moving.Steps(), func(s placement.Step) bool { return s.Add == node }) {
			return true
		}
	}
	return false
}
