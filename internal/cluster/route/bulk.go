package route

import (
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// Each node bounds the transactions that it sends, but any number of nodes may send to one leader.
// So a node also bounds the commands that weigh bulkBytes or more, that it has taken and not answered. The bound shrinks with its memory.
const bulkBytes, mostBulkBytes = 64 << 10, 64 << 20

// weigh returns a command's length, or the likely length of the rows that it replaces if that is more. An allowance is about twice that.
func weigh(c *ranges.Command, encoded []byte) int64 {
	var allowance int64
	if c.Prepare != nil {
		allowance = c.Prepare.Allowance
	} else if c.OnePhase != nil {
		allowance = c.OnePhase.Allowance
	}
	return max(int64(len(encoded)), allowance/2)
}

// bulkRoom counts the weight of those commands.
type bulkRoom struct {
	mu   sync.Mutex
	used int64
}

// take returns nil if there is no room. A command that is alone always has room. give may be called more than once.
func (b *bulkRoom) take(bytes, limit int64) (give func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used > 0 && b.used+bytes > limit {
		return nil
	}
	b.used += bytes
	return sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.used -= bytes
	})
}

func (r *Router) serveBulk(rep *replica.Replica, req *request, done replica.Done) {
	rep.Requests.Add(writeCost)
	if !rep.Leads() {
		rep.Propose(req.Body, false, done) // it refuses, and wakes a range whose leader may have gone
		return
	}
	give := r.bulk.take(req.Weight, r.host.Memory.Bytes(mostBulkBytes))
	if give == nil {
		done(nil, txn.ErrSwamped)
		return
	}
	overdue := time.AfterFunc(commandTime, give) // a range that has lost its majority may never answer
	rep.Propose(req.Body, false, func(reply []byte, err error) {
		overdue.Stop()
		give()
		done(reply, err)
	})
}
