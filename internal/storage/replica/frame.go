package replica

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// A frame carries all that one node's groups have for another:
//
//	frame    sender (4 bytes), its log's sequence number (8), messages
//	message  range (8), kind (1), length (4), a Raft message
const (
	frameHeaderLen   = 12
	messageHeaderLen = 13
	fullFrameBytes   = 1 << 20
)

type kind uint8

const (
	plain          kind = iota // for Raft
	sleepNotice                // a heartbeat, after which the leader sends no more
	wakeUp                     // asks a sleeping leader for a heartbeat
	noReplica                  // the addressee of the last message is not on this node
	lagging                    // the answer to a heartbeat, from a follower that would be slow to lead, or is stopping
	hints                      // records that the leader has read, in place of entries; Raft never sees it
	tail                       // an observer's last entry; or, in answer, the entries that follow and the last that is applied
	tooOld                     // in answer to that: the log no longer has the entries that follow
	seed                       // asks for a snapshot for an observer
	tile                       // asks for some records of a still; or, in answer, has them
	dropStill                  // says that a still is no longer needed
	pinched                    // the answer to a heartbeat, from a follower whose store has no room for history
	pinchedLagging             // the same, from one that is lagging too
	lendStill                  // asks for a still of the range that holds a key; or, in answer, describes it
	renewStill                 // says that a still is needed for longer
	choked                     // like pinched, from one whose store is about to pass its limit
	chokedLagging              // the same, from one that is lagging too
	roster                     // asks which ranges count the sender as a member; or, in answer, lists them
	changes                    // asks which records of a still have changed since some entry; or, in answer, names them
	confirmation               // tells a replica that it is confirmed
	needed                     // a heartbeat for a follower without which the unconfirmed members leave no quorum
	vacancy                    // asks whether a member is still missing, and has no replica in its way; or, in answer, says so
	clues                      // asks for all versions of some records that a node can find; or, in answer, has them
	deputise                   // asks a follower to send a snapshot in the leader's place
	well                       // for no group: the sender is running, and has no trouble to report
)

type message struct {
	rangeID base.RangeID
	kind    kind
	raftpb.Message
}

// outbox gathers messages into one frame for each peer and lane. It belongs to one goroutine.
type outbox struct {
	host   *Host
	frames map[outlet][]byte
	due    []base.NodeID // whose frames the next flush sends
}

type outlet struct {
	to   base.NodeID
	lane transport.Lane
}

func newOutbox(h *Host) outbox { return outbox{host: h, frames: map[outlet][]byte{}} }

// add adds a message that has no rows.
func (o *outbox) add(id base.RangeID, k kind, m *raftpb.Message) { o.addOn(transport.Urgent, id, k, m) }

func (o *outbox) addOn(lane transport.Lane, id base.RangeID, k kind, m *raftpb.Message) {
	if to := base.ReplicaID(m.To).Node(); !slices.Contains(o.due, to) {
		o.due = append(o.due, to)
	}
	o.addQuietly(lane, id, k, m)
}

// addQuietly adds a message that is not worth a packet of its own.
func (o *outbox) addQuietly(lane transport.Lane, id base.RangeID, k kind, m *raftpb.Message) {
	out := outlet{base.ReplicaID(m.To).Node(), lane}
	frame := o.frames[out]
	if len(frame) == 0 {
		frame = o.host.newFrame(frame)
	}
	if o.frames[out] = appendMessage(frame, id, k, m); len(o.frames[out]) >= fullFrameBytes {
		o.send(out.to)
		o.frames[out] = nil
	}
}

// newFrame appends a frame's header to an empty slice.
func (h *Host) newFrame(empty []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(empty, uint32(h.Node)), h.Log.Seq())
}

func appendMessage(frame []byte, id base.RangeID, k kind, m *raftpb.Message) []byte {
	size := m.Size()
	frame = append(binary.BigEndian.AppendUint64(frame, uint64(id)), byte(k))
	frame = binary.BigEndian.AppendUint32(frame, uint32(size))
	frame = slices.Grow(frame, size)[:len(frame)+size]
	_, _ = m.MarshalToSizedBuffer(frame[len(frame)-size:]) // cannot fail with enough room
	return frame
}

// flush sends the frames. Raft copes with any that are lost.
func (o *outbox) flush() {
	for _, to := range o.due {
		o.send(to)
	}
	o.due = o.due[:0]
}

// send sends a peer's frames. The ordinary one goes first, since a group's heavy appends may follow on from its small ones.
func (o *outbox) send(to base.NodeID) {
	for _, lane := range [...]transport.Lane{transport.Ordinary, transport.Urgent, transport.Heavy} {
		if frame := o.frames[outlet{to, lane}]; len(frame) > 0 {
			o.host.Network.Send(to, lane, frame)
			o.frames[outlet{to, lane}] = frame[:0]
		}
	}
}

var errShortFrame = errors.New("the frame is cut short")

// spareMessages has slices to decode into. A Raft message is large, and these were a ninth of all allocation.
var spareMessages = sync.Pool{New: func() any { return new([]message) }}

// decodeFrame appends a frame's messages to a slice.
func decodeFrame(messages []message, frame []byte) (from base.NodeID, seq uint64, _ []message, err error) {
	if len(frame) < frameHeaderLen {
		return 0, 0, nil, errShortFrame
	}
	from, seq = base.NodeID(binary.BigEndian.Uint32(frame)), binary.BigEndian.Uint64(frame[4:])
	for rest := frame[frameHeaderLen:]; len(rest) > 0; {
		if len(rest) < messageHeaderLen {
			return 0, 0, nil, errShortFrame
		}
		messages = append(messages, message{rangeID: base.RangeID(binary.BigEndian.Uint64(rest)), kind: kind(rest[8])})
		size := int(binary.BigEndian.Uint32(rest[9:]))
		if rest = rest[messageHeaderLen:]; size > len(rest) {
			return 0, 0, nil, errShortFrame
		}
		if err := messages[len(messages)-1].Unmarshal(rest[:size]); err != nil {
			return 0, 0, nil, err
		}
		rest = rest[size:]
	}
	return from, seq, messages, nil
}

// Receive takes a frame from a peer. It does not block.
func (h *Host) Receive(frame []byte) {
	spare := spareMessages.Get().(*[]message)
	from, seq, messages, err := decodeFrame(*spare, frame)
	if err != nil {
		h.Logger.Warn("dropped a malformed frame", "error", err)
		return
	}
	h.Log.Witness(from, seq)
	h.steps.push(func() {
		for i := range messages {
			h.raft.deliver(&messages[i])
		}
		clear(messages)
		*spare = messages[:0]
		spareMessages.Put(spare)
	})
}
