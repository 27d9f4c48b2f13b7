package base

import "slices"

// ReplicaID is a replica's Raft id. It holds the generation that added the replica, followed by its node's id. So a message
// can be routed without a lookup, and a replica that returns to a node is never mistaken for the one that left it.
type ReplicaID uint64

// NewReplicaID returns the id of the replica that a generation adds on a node.
func NewReplicaID(generation uint32, node NodeID) ReplicaID {
	return ReplicaID(generation)<<32 | ReplicaID(node)
}

// Node returns the node that holds the replica.
func (r ReplicaID) Node() NodeID { return NodeID(r & (1<<32 - 1)) }

// Generation returns the generation that added the replica.
func (r ReplicaID) Generation() uint32 { return uint32(r >> 32) }

// Replica is one member of a range's Raft group.
type Replica struct {
	ID      ReplicaID
	Learner bool // it has no vote: it is still catching up, has been demoted, or waits for a second learner to join a lone voter with
	// Joining and Leaving mark the voters that a joint change is adding and removing.
	// Until that ends, a quorum needs a majority both of the voters from before it and of those from after it.
	Joining, Leaving bool
	// Demoted marks a learner that was a voter, and a leaving voter that will stay as a learner.
	Demoted bool
}

// Expulsion is the meta group's ruling that a replica will never count again. It lets the other voter of a pair go on.
type Expulsion struct {
	Range   RangeID
	Replica ReplicaID
}

// Descriptor says which keys a range owns and where it lives. Descriptors are
// shared, so Replicas is replaced and never changed in place.
type Descriptor struct {
	ID   RangeID
	Span Span // empty for the meta group
	// Generation rises with each split and change of members, and both halves of a split
	// inherit it. Of two descriptors that share a key, the higher generation is the newer.
	Generation uint32
	Replicas   []Replica
	// Observer and SecondObserver are as in [Observers].
	Observer       NodeID
	SecondObserver NodeID `since:"6"`
	// Founding is that of the range which took the place of retired ones, and is inherited in splits. It is zero for a table's first ranges, and for recovered ones.
	Founding Founding `since:"6"`
	// Frozen says that the range is empty, and will never change again. Another is about to take its place.
	Frozen bool `since:"6"`
	// Tied says that a joint change, which swaps one voter for another, is being kept up. The two then break a tie between the rest, even after a restart.
	Tied bool `since:"6"`
}

// Founding numbers, in order, the ranges that have taken the place of retired ones. Among the ranges of one founding, keys only ever pass on by splits.
type Founding uint64

// Succeeds reports whether a range has been retired, given a later one that has its first key.
func (d Descriptor) Succeeds(old Descriptor) bool { return d.Founding > old.Founding && d.Retires(old) }

// Observers names the export nodes that should keep a copy of a range. They are no members of its Raft group.
// Zero is none, and there is no second without a first.
type Observers struct{ First, Second NodeID }

// Has reports whether a node is one of the observers.
func (o Observers) Has(node NodeID) bool { return node != 0 && (node == o.First || node == o.Second) }

// Nodes lists the observers in order.
func (o Observers) Nodes() []NodeID {
	return slices.DeleteFunc([]NodeID{o.First, o.Second}, func(node NodeID) bool { return node == 0 })
}

// Observers returns the range's observers.
func (d Descriptor) Observers() Observers { return Observers{d.Observer, d.SecondObserver} }

// SetMembers changes the replicas and the observers.
func (d *Descriptor) SetMembers(replicas []Replica, o Observers) {
	d.Replicas, d.Observer, d.SecondObserver, d.Tied = replicas, o.First, o.Second, false
}

// FirstGeneration is the generation of a range that has never split or moved.
const FirstGeneration = 1

// On returns the range's replica on a node.
func (d Descriptor) On(node NodeID) (Replica, bool) {
	i := slices.IndexFunc(d.Replicas, func(r Replica) bool { return r.ID.Node() == node })
	if i < 0 {
		return Replica{}, false
	}
	return d.Replicas[i], true
}

// Voters returns how many of the range's replicas vote.
func (d Descriptor) Voters() (count int) {
	for _, r := range d.Replicas {
		if !r.Learner {
			count++
		}
	}
	return count
}

// IsJoint reports whether some voters are still joining or leaving.
func (d Descriptor) IsJoint() bool {
	return slices.ContainsFunc(d.Replicas, func(r Replica) bool { return r.Joining || r.Leaving })
}

// Settled returns the replicas that no change of their role awaits: the voters that are neither joining nor leaving, and the learner of a range on two nodes.
func (d Descriptor) Settled() []Replica {
	return slices.DeleteFunc(slices.Clone(d.Replicas), func(r Replica) bool { return r.Joining || r.Leaving || r.Demoted || r.Learner && len(d.Replicas) > 2 })
}

// HasQuorum reports whether the replicas on some nodes are a majority, which is enough to commit if they are confirmed.
func (d Descriptor) HasQuorum(counts func(NodeID) bool) bool {
	var before, after int // the voters that count, less those that do not
	for _, r := range d.Replicas {
		if r.Learner {
			continue
		}
		vote := -1
		if counts(r.ID.Node()) {
			vote = 1
		}
		if !r.Joining {
			before += vote
		}
		if !r.Leaving {
			after += vote
		}
	}
	return before > 0 && after > 0
}
