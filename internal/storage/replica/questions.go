package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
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
	return answers, err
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
			return nil, h.sendSeed(q.Range, from)
		case wire.Tail:
			if kind, m := h.tail(q, len(answer) < batchBytes); kind != wire.Tail || m.Commit != q.Index {
				answer = wire.Append(answer, q.Range, kind, &m)
			}
		case wire.Page:
			m, err := h.tile(q.Range, &q.Message)
			return wire.Append(answer, q.Range, wire.Page, &m), err
		case wire.RenewView, wire.DropView:
			h.tendStill(q.Range, q.Kind, &q.Message)
		case wire.OpenView:
			m, err := h.lendStill(q.Range, &q.Message)
			return wire.Append(answer, q.Range, wire.OpenView, &m), err
		case wire.Changes:
			m, err := h.changes(q.Range, &q.Message)
			return wire.Append(answer, q.Range, wire.Changes, &m), err
		case wire.Delegate:
			return nil, h.deputise(q.Range, &q.Message)
		case wire.NeedsSnapshot:
			return wire.Append(answer, q.Range, wire.NeedsSnapshot, &raftpb.Message{Reject: !h.hasVacancy(&q.Message)}), nil
		case wire.Versions:
			m, err := h.clues(q.Range, &q.Message)
			return wire.Append(answer, q.Range, wire.Versions, &m), err
		case wire.Memberships:
			return wire.Append(answer, q.Range, wire.Memberships, new(h.roster(from, &q.Message))), nil
		default:
			return nil, fmt.Errorf("a question of kind %d", q.Kind)
		}
	}
	return answer, nil
}
