package replica

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// ask sends a voter's node a frame of questions, and returns its answers.
func (h *Host) ask(node base.NodeID, frame []byte, timeout time.Duration) ([]wire.Message, error) {
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	answer, err := h.Network.Ask(ctx, node, frame)
	if err != nil || len(answer) == 0 {
		return nil, err
	}
	_, _, answers, err := wire.Decode(nil, answer)
	return h.takeMarks(answers), err
}

// Answer serves the frame that a peer passed to [Network.Ask]. It may block.
func (h *Host) Answer(frame []byte) ([]byte, error) {
	from, _, questions, err := wire.Decode(nil, frame)
	if err != nil {
		return nil, err
	}
	answer := h.sender.NewFrame(nil)
	for i := range questions {
		switch q := &questions[i]; q.Kind {
		case wire.Seed:
			if err := h.sendSeed(q.Range, from); err != nil {
				return nil, err
			}
		case wire.Tail:
			if kind, m := h.tail(q, len(answer) < batchBytes); kind != wire.Tail || m.Commit != q.Index || len(m.Responses) > 0 {
				answer = wire.Append(answer, q.Range, kind, &m)
			}
		case wire.Delegate:
			return nil, h.sendForLeader(q.Range, &q.Message)
		case wire.RenewView, wire.DropView:
			_, _ = h.answer(from, q.Range, q.Kind, &q.Message) // these have no answer, and cannot fail
		default:
			m, err := h.answer(from, q.Range, q.Kind, &q.Message)
			return wire.Append(answer, q.Range, q.Kind, &m), err
		}
	}
	return h.appendMarks(answer, questions), nil
}

// answer serves a question that comes by itself.
func (h *Host) answer(from base.NodeID, id base.RangeID, kind wire.Kind, q *raftpb.Message) (none raftpb.Message, _ error) {
	switch kind {
	case wire.NeedsSnapshot:
		return raftpb.Message{Reject: !h.lacksMember(q)}, nil
	case wire.Holder:
		return raftpb.Message{Index: uint64(h.generationAt(base.Key(q.Context)))}, nil
	case wire.OpenView:
		return h.openView(id, q)
	case wire.Page:
		return h.pageOfView(id, q)
	case wire.RenewView, wire.DropView:
		if v := h.renewView(id, q); v != nil && kind == wire.DropView {
			v.Drop()
		}
		return none, nil
	case wire.Versions:
		return h.versions(id, q)
	case wire.Memberships:
		return h.memberships(from, q), nil
	}
	return none, fmt.Errorf("a question of kind %d", kind)
}

// Query implements [peerview.Host].
func (s services) Query(to base.NodeID, id base.RangeID, kind wire.Kind, q *raftpb.Message) (raftpb.Message, error) {
	h := s.host
	if to == h.Node {
		return h.answer(to, id, kind, q)
	}
	answers, err := h.ask(to, wire.Append(h.sender.NewFrame(nil), id, kind, q), peerview.QueryTime)
	if err != nil || len(answers) != 1 {
		return raftpb.Message{}, cmp.Or(err, wire.ErrShortFrame)
	}
	return answers[0].Message, nil
}
