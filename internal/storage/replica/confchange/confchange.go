// Package confchange translates between the members in a range's descriptor and Raft's configuration and its changes.
// Package wire gives the format.
package confchange

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// Promotion gives a learner its vote.
func Promotion(learner base.ReplicaID) raftpb.ConfChangeSingle {
	return raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode, NodeID: uint64(learner)}
}

// Demotion makes a learner of a voter.
func Demotion(voter base.ReplicaID) raftpb.ConfChangeSingle {
	return raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddLearnerNode, NodeID: uint64(voter)}
}

// Removal takes a voter out of its range.
func Removal(voter base.ReplicaID) raftpb.ConfChangeSingle {
	return raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode, NodeID: uint64(voter)}
}

// Context holds the generation that a change applies to (4 bytes), the range's first observer afterwards (4), and its second, if it has one (4).
func Context(d base.Descriptor, o base.Observers) []byte {
	b := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, d.Generation), uint32(o.First))
	if o.Second != 0 {
		b = binary.BigEndian.AppendUint32(b, uint32(o.Second))
	}
	return b
}

// ObserversAfter returns a range's observers after a change that [Decode] has returned.
func ObserversAfter(d base.Descriptor, change raftpb.ConfChangeV2) base.Observers {
	if len(change.Context) < 8 { // release 0.1 wrote only the generation
		return d.Observers()
	}
	o := base.Observers{First: base.NodeID(binary.BigEndian.Uint32(change.Context[4:]))}
	if len(change.Context) >= 12 {
		o.Second = base.NodeID(binary.BigEndian.Uint32(change.Context[8:]))
	}
	return o
}

// Decode returns the change in an entry, and its proposal's id, which it takes out of the context.
func Decode(e *raftpb.Entry) (change raftpb.ConfChangeV2, proposal uint64, err error) {
	if e.Type == raftpb.EntryConfChange {
		var single raftpb.ConfChange
		err = single.Unmarshal(e.Data)
		return single.AsV2(), single.ID, err
	}
	if err = change.Unmarshal(e.Data); err != nil {
		return change, 0, err
	}
	end := len(change.Context) - 8
	change.Context, proposal = change.Context[:end], binary.BigEndian.Uint64(change.Context[end:])
	return change, proposal, nil
}

// Apply returns the members after a change, in a new list. No change but the end of a joint one can come while that is under way.
// Logs of disk formats up to 3 also change voters without one.
func Apply(replicas []base.Replica, change raftpb.ConfChangeV2) []base.Replica {
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(m base.Replica) bool { return m.Leaving && !m.Demoted })
	for i, m := range replicas {
		replicas[i] = base.Replica{ID: m.ID, Learner: m.Learner || m.Demoted, Demoted: m.Demoted}
	}
	_, joint := change.EnterJoint()
	for _, c := range change.Changes {
		id, votes, learns := base.ReplicaID(c.NodeID), c.Type == raftpb.ConfChangeAddNode, c.Type == raftpb.ConfChangeAddLearnerNode
		replicas = slices.DeleteFunc(replicas, func(m base.Replica) bool { return m.ID == id })
		if joint {
			replicas = append(replicas, base.Replica{ID: id, Joining: votes, Leaving: !votes, Demoted: learns})
		} else if votes || learns {
			replicas = append(replicas, base.Replica{ID: id, Learner: learns})
		}
	}
	return replicas
}

// State returns a descriptor's members as Raft lists them.
func State(d base.Descriptor) raftpb.ConfState {
	var conf raftpb.ConfState
	for _, r := range d.Replicas {
		id := uint64(r.ID)
		if r.Learner {
			conf.Learners = append(conf.Learners, id)
			continue
		}
		if !r.Leaving {
			conf.Voters = append(conf.Voters, id)
		} else if r.Demoted {
			conf.LearnersNext = append(conf.LearnersNext, id)
		}
		if !r.Joining && d.IsJoint() {
			conf.VotersOutgoing = append(conf.VotersOutgoing, id)
		}
	}
	return conf
}
