package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// A frame carries all that one node's groups have for another:
//
//	frame    sender (4 bytes), its log's sequence number (8), messages
//	message  range (8), kind (1), length (4), a Raft message
const (
	frameHeaderLen   = 12
	messageHeaderLen = 13
)

// FullFrameBytes is the size at which a frame is sent without waiting for a flush.
const FullFrameBytes = 1 << 20

// PageBytes is about the most records that one answer has.
const PageBytes = 1 << 20

// Kind says what a message means.
type Kind uint8

// The kinds. The package comment gives the fields of each.
const (
	Plain            Kind = iota // for Raft
	SleepNotice                  // a heartbeat, after which the leader sends no more
	WakeUp                       // asks a sleeping leader for a heartbeat
	NoReplica                    // the addressee of the last message is not on this node
	Lagging                      // the answer to a heartbeat, from a follower that would be slow to lead, or is stopping
	Hints                        // records that the leader has read, in place of entries; Raft never sees it
	Tail                         // an observer's last entry; or, in answer, the entries that follow and the last that is applied
	TooOld                       // in answer to that: the log no longer has the entries that follow
	Seed                         // asks for a snapshot for an observer
	Page                         // asks for some records of a view; or, in answer, has them
	DropView                     // says that a view is no longer needed
	SoftLimit                    // the answer to a heartbeat, from a follower whose store has no room for history
	SoftLimitLagging             // the same, from one that is lagging too
	OpenView                     // asks for a view of the range that holds a key; or, in answer, describes it
	RenewView                    // says that a view is needed for longer
	HardLimit                    // like SoftLimit, from one whose store is about to pass its limit
	HardLimitLagging             // the same, from one that is lagging too
	Memberships                  // asks which ranges count the sender as a member; or, in answer, lists them
	_                            // a question of earlier releases, which do without an answer
	Confirmation                 // tells a replica that it is confirmed
	Needed                       // a heartbeat for a follower without which the unconfirmed members leave no quorum
	NeedsSnapshot                // asks whether a member is still missing, and has no replica in its way; or, in answer, says so
	Versions                     // asks for all versions of some records that a node can find; or, in answer, has them
	Delegate                     // asks a follower to send a snapshot in the leader's place
	NodeHeartbeat                // for no group: the sender is running, and has no trouble to report
	Marks                        // for no group: how far the logs of some ranges' voters had come, in an answer to an observer
	LongerLog                    // asks a member for the entries that follow the sender's, committed or not; or, in answer, has them
	Holder                       // asks for the generation of the replica that holds a key; or, in answer, has it
)

// Message is one message of a frame. Every kind borrows the fields of a Raft message.
type Message struct {
	Range base.RangeID
	Kind  Kind
	raftpb.Message
}

// Sender is the node that frames come from.
type Sender struct {
	Node base.NodeID
	Seq  func() uint64 // returns its log's sequence number
}

// NewFrame appends a frame's header to an empty slice.
func (s Sender) NewFrame(empty []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(empty, uint32(s.Node)), s.Seq())
}

// stamp brings a frame's Seq up to date, so that it covers every entry which the frame acknowledges.
func (s Sender) stamp(frame []byte) { binary.BigEndian.PutUint64(frame[4:], s.Seq()) }

// Append adds a message to a frame.
func Append(frame []byte, id base.RangeID, k Kind, m *raftpb.Message) []byte {
	size := m.Size()
	frame = append(binary.BigEndian.AppendUint64(frame, uint64(id)), byte(k))
	frame = binary.BigEndian.AppendUint32(frame, uint32(size))
	frame = slices.Grow(frame, size)[:len(frame)+size]
	_, _ = m.MarshalToSizedBuffer(frame[len(frame)-size:]) // cannot fail with enough room
	return frame
}

// ErrShortFrame means that a frame or a message lacks some part.
var ErrShortFrame = errors.New("the frame is cut short")

// Decode appends a frame's messages to a slice.
func Decode(messages []Message, frame []byte) (from base.NodeID, seq uint64, _ []Message, err error) {
	if len(frame) < frameHeaderLen {
		return 0, 0, nil, ErrShortFrame
	}
	from, seq = base.NodeID(binary.BigEndian.Uint32(frame)), binary.BigEndian.Uint64(frame[4:])
	for rest := frame[frameHeaderLen:]; len(rest) > 0; {
		if len(rest) < messageHeaderLen {
			return 0, 0, nil, ErrShortFrame
		}
		messages = append(messages, Message{Range: base.RangeID(binary.BigEndian.Uint64(rest)), Kind: Kind(rest[8])})
		size := int(binary.BigEndian.Uint32(rest[9:]))
		rest = rest[messageHeaderLen:]
		if size > len(rest) {
			return 0, 0, nil, ErrShortFrame
		}
		if err := messages[len(messages)-1].Unmarshal(rest[:size]); err != nil {
			return 0, 0, nil, err
		}
		rest = rest[size:]
	}
	return from, seq, messages, nil
}
