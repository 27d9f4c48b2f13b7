package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// A client that gives up on one node sends its transaction to another, where it would join each line as the youngest.
// So a transaction that meets a locked row registers its age at the leader of its anchor, and takes that of the first copy to do so.
// Ages decide only who goes first, so one that is lost costs only time. See journal/overload.md.
const (
	agesKept     = 1 << 15
	registerTime = 500 * time.Millisecond
	// A question is a transaction's id and age, and its answer is an age.
	ageLen, ageQuestionLen = 8, 16
)

// firstAge implements [txn.Request.FirstAge].
func (m *member) firstAge(req txn.Request, own ranges.Age) ranges.Age {
	r, _ := m.node.ranges.Find(req.Ops[0].Key)
	if r.Leader == m.host.Node {
		return m.registerAge(identify(req), own)
	}
	var answer []byte
	if book := m.node.book; book.Alive(r.Leader) {
		question := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, identify(req)), uint64(own))
		within(registerTime, func(ctx context.Context) {
			answer, _ = book.Transport.Call(ctx, book.Addr(r.Leader), route.MethodAge, question) // without one it keeps its own age
		})
	}
	if len(answer) != ageLen {
		return own
	}
	return ranges.Age(binary.BigEndian.Uint64(answer))
}

func (m *member) serveAge(question []byte) ([]byte, error) {
	if len(question) != ageQuestionLen {
		return nil, fmt.Errorf("a question of %d bytes", len(question))
	}
	first := m.registerAge(binary.BigEndian.Uint64(question), ranges.Age(binary.BigEndian.Uint64(question[8:])))
	return binary.BigEndian.AppendUint64(nil, uint64(first)), nil
}

func (m *member) registerAge(id uint64, age ranges.Age) ranges.Age {
	if first, known, _ := m.ages.PeekOrAdd(id, age); known {
		return first
	}
	return age
}
