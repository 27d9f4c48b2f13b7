package route

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// Each node bounds the transactions that it sends, but any number of nodes may send to one leader.
// So a node also bounds the commands that weigh bulkBytes or more, that it has taken and not answered. The bound shrinks with its memory.
const bulkBytes, mostBulkBytes = 64 << 10, 64 << 20

// Beyond that, mostWaitingBytes of such commands wait in line, each for bulkWait at most. That bound shrinks too.
const mostWaitingBytes, bulkWait = 128 << 20, time.Second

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

// bulkRoom counts the weight of those commands. The ones that wait for it are in memory too, so they are bounded as well.
type bulkRoom struct{ taken, waiting *room }

func newBulkRoom(scale memory.Scale) bulkRoom {
	return bulkRoom{newRoom(scale.Bytes(mostBulkBytes)), newRoom(scale.Bytes(mostWaitingBytes))}
}

// admit calls then once a command has room, or with nil if it gets none. It does not block. give may be called more than once.
func (b bulkRoom) admit(weight int64, then func(give func())) {
	give := sync.OnceFunc(func() { b.taken.give(weight) })
	switch {
	case b.taken.tryTake(weight):
		then(give)
	case b.waiting.tryTake(weight):
		go func() {
			if !b.taken.take(context.Background(), weight, bulkWait) {
				give = nil
			}
			b.waiting.give(weight)
			then(give)
		}()
	default:
		then(nil)
	}
}

func (r *Router) serveBulk(rep *replica.Replica, req *request, done replica.Done) {
	rep.Requests.Add(req.Key, writeCost)
	if !rep.Leads() {
		rep.Propose(req.Body, false, done) // it refuses, and wakes a range whose leader may have gone
		return
	}
	r.bulk.admit(req.Weight, func(give func()) {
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
	})
}
