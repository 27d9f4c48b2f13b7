package replica

import (
	"errors"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// An observer's rows reach the store only once the log has marks of the voters that acknowledged them.
// So an export node can show any rollback of the rows that it has, however it was stopped.

const seedMarksTime = 2 * time.Second

// takeMarks notes the marks among some answers, and returns the others.
func (h *Host) takeMarks(answers []wire.Message) []wire.Message {
	for last := len(answers) - 1; last >= 0 && answers[last].Kind == wire.Marks; last-- {
		m := &answers[last]
		h.Log.Learn(base.NodeID(m.From), base.Mark{Run: m.Term, Seq: m.Index}, 0)
		answers = answers[:last]
	}
	return answers
}

// SaveMarks puts all that has been heard of other logs in this one. On a full disk it waits.
func (h *Host) SaveMarks() {
	_ = h.writer.Exclusively(func() { h.writer.Append(nil) }) // fails only when the host stops
}

// saveMarksOfSeed fetches and saves those of a member that has applied as far as a seed.
func (h *Host) saveMarksOfSeed(d base.Descriptor, applied uint64) error {
	for _, member := range d.Replicas {
		node := member.ID.Node()
		if !h.Network.Alive(node) {
			continue
		}
		answers, err := h.ask(node, wire.Append(h.sender.NewFrame(nil), d.ID, wire.Tail, &raftpb.Message{Index: math.MaxUint64, Reject: true}), seedMarksTime)
		if err == nil && len(answers) == 1 && answers[0].Commit >= applied {
			h.SaveMarks()
			return nil
		}
	}
	return errors.New("no member that has come as far as the seed gives its marks")
}
