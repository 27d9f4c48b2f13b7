package route

import (
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// Each node bounds the transactions that it sends, but any number of nodes may send to one leader.
// So a node also bounds the commands of bulkBytes or more that it has taken and not answered. The bound shrinks with its memory.
const bulkBytes, mostBulkBytes = 64 << 10, 192 << 20

// bulkRoom counts the bytes of those commands.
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

func (r *Router) serveBulk(rep *replica.Replica, command []byte, done replica.Done) {
	if !rep.Leads() {
		done(nil, replica.ErrNotLeader)
		return
	}
	give := r.bulk.take(int64(len(command)), r.host.Memory.Bytes(mostBulkBytes))
	if give == nil {
		done(nil, txn.ErrSwamped)
		return
	}
	overdue := time.AfterFunc(commandTime, give) // a range that has lost its majority may never answer
	rep.Requests.Add(writeCost)
	rep.Propose(command, false, func(reply []byte, err error) {
		overdue.Stop()
		give()
		done(reply, err)
	})
}
