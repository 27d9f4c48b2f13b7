package wire

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Outbox gathers messages into one frame for each peer and lane. It belongs to one goroutine.
type Outbox struct {
	from    Sender
	network Network
	frames  map[destination][]byte
	due     []base.NodeID // whose frames the next flush sends
}

type destination struct {
	to   base.NodeID
	lane transport.Lane
}

// Network carries frames.
type Network interface {
	// Send delivers a frame to a peer, or loses it. It copies the frame.
	Send(to base.NodeID, lane transport.Lane, frame []byte) bool
}

// NewOutbox returns an empty outbox.
func NewOutbox(from Sender, network Network) Outbox {
	return Outbox{from: from, network: network, frames: map[destination][]byte{}}
}

// Add adds a message that has no rows.
func (o *Outbox) Add(id base.RangeID, k Kind, m *raftpb.Message) { o.AddOn(transport.Urgent, id, k, m) }

// AddOn adds a message that the next flush sends.
func (o *Outbox) AddOn(lane transport.Lane, id base.RangeID, k Kind, m *raftpb.Message) {
	if to := base.ReplicaID(m.To).Node(); !slices.Contains(o.due, to) {
		o.due = append(o.due, to)
	}
	o.AddQuietly(lane, id, k, m)
}

// AddQuietly adds a message that is not worth a packet of its own.
func (o *Outbox) AddQuietly(lane transport.Lane, id base.RangeID, k Kind, m *raftpb.Message) {
	out := destination{base.ReplicaID(m.To).Node(), lane}
	frame := o.frames[out]
	if len(frame) == 0 {
		frame = o.from.NewFrame(frame)
	}
	o.frames[out] = Append(frame, id, k, m)
	if len(o.frames[out]) >= FullFrameBytes {
		o.send(out.to)
		o.frames[out] = nil
	}
}

// Flush sends the frames. Raft copes with any that are lost.
func (o *Outbox) Flush() {
	for _, to := range o.due {
		o.send(to)
	}
	o.due = o.due[:0]
}

// send sends a peer's frames. The ordinary one goes first, since a group's heavy appends may follow on from its small ones.
func (o *Outbox) send(to base.NodeID) {
	for _, lane := range [...]transport.Lane{transport.Ordinary, transport.Urgent, transport.Heavy} {
		if frame := o.frames[destination{to, lane}]; len(frame) > 0 {
			o.from.stamp(frame)
			o.network.Send(to, lane, frame)
			o.frames[destination{to, lane}] = frame[:0]
		}
	}
}
