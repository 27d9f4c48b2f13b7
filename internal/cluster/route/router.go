package route

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/delays"
	"github.com/quarrytide/tidemark/internal/system/lanes"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	minPause = time.Millisecond
	maxPause = 25 * time.Millisecond
	// mostTries is how many nodes a harmless call may be waiting for at once.
	mostTries = 4
)

// Router sends this node's requests, and serves those that come to it.
type Router struct {
	Map     *Map
	Outages Outages
	// Workers may be replaced before the first call. It runs the reads that have to wait, whose lookups need a deep stack.
	Workers *wait.Workers
	// OnRound, if set, is told how long a leader took to answer a transaction's first command, which waits for Raft and for no other transaction.
	OnRound func(leader base.NodeID, of base.RangeID, took time.Duration)

	reserver *reserver
	host     *replica.Host
	book     *Book

	reading  *semaphore.Weighted
	looking  *semaphore.Weighted
	bulk     bulkRoom
	silences silences
	serving  serving

	forwarded, inDoubtReads readLanes
}

type readLanes = lanes.Lanes[base.Key, Reading]

// New returns a router.
func New(ranges *Map, host *replica.Host, book *Book) *Router {
	waiting := host.Memory.Count(waitingPerRange)
	return &Router{
		Map: ranges, Workers: new(wait.Workers), host: host, book: book, bulk: newBulkRoom(host.Memory), reserver: newReserver(host.Node, ranges, book, host.Memory),
		reading: semaphore.NewWeighted(readSlots), looking: semaphore.NewWeighted(querySlots),
		forwarded:    readLanes{Limits: lanes.Limits{Fetches: readsPerRange, FetchesOfKey: readsPerKey, Waiting: waiting, Patience: readPatience}},
		inDoubtReads: readLanes{Limits: lanes.Limits{Fetches: readsPerRange, FetchesOfKey: 1, Waiting: waiting, Patience: readPatience}},
	}
}

// call is one request on its way to a range.
type call struct {
	request
	// timeout bounds one try. Only a call that is harmless goes on after a try with no answer, or beside one.
	timeout  time.Duration
	harmless bool
	begins   bool // it is a transaction's first command

	asked   base.NodeID  // on the last try, or on the one that was answered
	rangeID base.RangeID // as of the last try
	guesses int
}

func (c *call) method() transport.Method {
	switch c.Action {
	case actRead, actQuery:
		return MethodRead
	case actUnhurried:
		return MethodUnhurried
	default:
		return MethodRange
	}
}

// pick returns the node to ask next: the leader, unless that was just tried, or else each replica in turn.
func (r *Router) pick(c *call) base.NodeID {
	entry, ok := r.Map.Find(c.Key)
	c.rangeID, c.Generation, c.Era = entry.Descriptor.ID, entry.Descriptor.Generation, entry.Descriptor.Era()
	switch {
	case !ok:
		c.asked = 0
	case entry.Leader != 0 && entry.Leader != c.asked:
		c.asked = entry.Leader
	default:
		c.guesses++
		c.Generation = 0
		c.asked = entry.Descriptor.Replicas[c.guesses%len(entry.Descriptor.Replicas)].ID.Node()
	}
	return c.asked
}

// ask sends a call to one node, and calls done once with its response.
func (r *Router) ask(node base.NodeID, c *call, done func(response)) {
	began := time.Now()
	learn := func(resp response) {
		if c.begins {
			took := time.Since(began)
			r.host.Delays.Note(delays.Prepare, took, node, c.rangeID)
			if resp.Status == answered && r.OnRound != nil {
				r.OnRound(node, c.rangeID, took)
			}
		} else if c.Action == actPreview {
			r.host.Delays.Note(delays.Show, time.Since(began), node, c.rangeID)
		}
		if resp.Status == answered && c.method() == MethodRead {
			r.serving.note(node)
		}
		if resp.Hint != nil {
			r.Map.Update(*resp.Hint)
		}
		done(resp)
	}
	if node == r.host.Node {
		r.serve(new(c.request), learn)
		return
	}
	addr := r.book.Addr(node)
	if addr == "" {
		done(response{Status: elsewhere})
		return
	}
	encoded := scratch.Get().(*[]byte)
	defer recycle(encoded)
	*encoded = statemachine.Encode(*encoded, &c.request)
	r.book.Transport.Go(addr, c.method(), *encoded, c.timeout, func(body []byte, err error) {
		var resp response
		if err == nil {
			_, err = resp.UnmarshalMsg(body)
		}
		switch unsent := errors.Is(err, transport.ErrNotSent); {
		case errors.Is(err, transport.ErrTooLarge) && (c.harmless || unsent):
			resp = response{Status: tooLarge, Body: []byte(err.Error())}
		case unsent:
			resp = response{Status: elsewhere}
		case err != nil:
			resp = response{Status: failed, Body: []byte(err.Error())}
		}
		learn(resp)
	})
}

// scratch has buffers in which to encode what the transport will copy.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func recycle(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	if cap(*buffer) <= transport.HeavyBytes {
		scratch.Put(buffer)
	}
}

// do tries until some replica takes the call, its table is purged, or patience runs out.
//
// A harmless call waits readTime for a node, and then asks others too. It still takes
// that node's answer, so a slow link costs time, and a node that has hung costs little.
// While the leader that has a read is serving others, the read asks around only once in each readTime.
func (r *Router) do(ctx context.Context, c *call, patience time.Duration) ([]byte, error) {
	type try struct {
		node base.NodeID
		resp response
	}
	began, ended := time.Now(), make(chan try, mostTries)
	var open []base.NodeID // asked, and yet to respond
	next := time.NewTimer(0)
	defer next.Stop()
	var pause time.Duration
	rest := func() {
		next.Reset(pause)
		pause = min(max(2*pause, minPause), maxPause)
	}
	for first := true; ctx.Err() == nil || len(open) > 0; first = false {
		if !first {
			select {
			case <-ctx.Done():
				if len(open) > 0 {
					return nil, fmt.Errorf("no answer from node %d: %w", open[0], ctx.Err())
				}
				continue
			case t := <-ended:
				open = slices.DeleteFunc(open, func(n base.NodeID) bool { return n == t.node })
				if body, final, err := c.outcome(t.resp); final {
					c.asked = t.node
					return body, err
				}
				if r.awaitsBusyLeader(c, open) {
					next.Reset(readTime)
				} else {
					rest()
				}
				continue
			case <-next.C:
			}
		}
		switch waited := time.Since(began); {
		case r.Map.purged(c.Key):
			return nil, &txn.PurgedError{Table: c.Key.Table()}
		case !first && waited > patience && (len(open) == 0 || waited > c.timeout):
			return nil, txn.ErrNotApplied
		}
		node := r.pick(c)
		if len(open) == mostTries || slices.Contains(open, node) {
			rest()
			continue
		}
		open = append(open, node)
		if c.harmless {
			next.Reset(readTime)
		} else {
			next.Stop()
		}
		r.ask(node, c, func(resp response) { ended <- try{node, resp} })
	}
	return nil, txn.ErrNotApplied
}

func (c *call) outcome(resp response) (body []byte, final bool, err error) {
	switch {
	case resp.Status == answered:
		return resp.Body, true, nil
	case resp.Status == inDoubt:
		return nil, true, errInDoubt
	case resp.Status == swamped && c.begins: // any other command finishes work that was taken on, and so waits for room
		return nil, true, txn.ErrSwamped
	case resp.Status == tooLarge:
		return nil, true, &txn.UnfitError{Refusal: base.Errorf(base.TooLarge, "%s", resp.Body)}
	case resp.Status == failed && !c.harmless:
		return nil, true, fmt.Errorf("node %d: %s", c.asked, resp.Body)
	}
	return nil, false, nil
}

// ChangeMembers has a range's leader make a change, and returns the range as it is afterwards.
func (r *Router) ChangeMembers(ctx context.Context, d base.Descriptor, change Members) (meta.Range, error) {
	const patience = 2 * time.Second
	change.Range = d.ID
	c := &call{request: request{Action: actMembers, Key: d.Span.Start, Body: statemachine.Encode(nil, &change)}, timeout: membersTime}
	_, err := r.do(ctx, c, patience)
	now, _ := r.Map.Find(d.Span.Start)
	return now, err
}
