package supply

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

const (
	// A request has been overtaken once it has waited overtakenAfter for one observer, while fewer wait
	// for the other, and none of those for even 1/overtakingLead of that time. If both are slow, neither is.
	overtakenAfter = 2 * time.Second
	overtakingLead = 4
	overtakenEvery = 250 * time.Millisecond // how often that is checked from then on
	// For handicapFor after that, the slow one counts as having handicap more requests. Otherwise it would be asked again as soon as it had none.
	handicap    = 8
	handicapFor = 10 * time.Second
)

var errOvertaken = errors.New("the range's other observer is far less busy")

// awaited has, for each node, the requests that this node is waiting for. Partners
// write their copies in order, so without this a slow replica would set every partner's pace.
type awaited struct {
	mu   sync.Mutex
	from map[base.NodeID]*list.List // of the times at which they began, the earliest first
	past map[base.NodeID]backlog

	overtakenAt sync.Map // base.NodeID to time.Time
}

// at returns a node's requests. The caller holds a.mu.
func (a *awaited) at(node base.NodeID) *list.List {
	if a.from == nil {
		a.from, a.past = map[base.NodeID]*list.List{}, map[base.NodeID]backlog{}
	}
	if a.from[node] == nil {
		a.from[node] = list.New()
	}
	return a.from[node]
}

// begin notes a request to a node, until end is called.
func (a *awaited) begin(node base.NodeID) (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.settle(node, time.Now())
	request := a.at(node).PushBack(time.Now())
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.settle(node, time.Now())
		a.at(node).Remove(request)
	}
}

// settle brings a node's backlog up to date, before its count of requests changes. The caller holds a.mu.
func (a *awaited) settle(node base.NodeID, now time.Time) {
	requests := a.at(node).Len()
	a.past[node] = a.past[node].after(requests, now)
}

// backlogs returns how many requests have lately been awaited from each of some nodes, in the mean.
func (a *awaited) backlogs(nodes []meta.Node) map[base.NodeID]float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	means, now := make(map[base.NodeID]float64, len(nodes)), time.Now()
	for _, n := range nodes {
		a.settle(n.ID, now)
		means[n.ID] = a.past[n.ID].mean
	}
	return means
}

// sort puts the nodes with the fewest awaited requests first, and keeps the order of equals.
func (a *awaited) sort(nodes []meta.Node) {
	a.mu.Lock()
	defer a.mu.Unlock()
	load := func(n meta.Node) int {
		if a.wasOvertaken(n.ID) {
			return a.at(n.ID).Len() + handicap
		}
		return a.at(n.ID).Len()
	}
	slices.SortStableFunc(nodes, func(x, y meta.Node) int { return cmp.Compare(load(x), load(y)) })
}

func (a *awaited) wasOvertaken(node base.NodeID) bool {
	return lately(&a.overtakenAt, node, handicapFor)
}

// overtakes reports whether a request that has waited so long for one node would do better at another.
func (a *awaited) overtakes(other, asked base.NodeID, waited time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	oldest := a.at(other).Front()
	return oldest == nil || a.at(other).Len() < a.at(asked).Len() && time.Since(oldest.Value.(time.Time)) < waited/overtakingLead
}

// watch is for a request to one node that begins now. It calls turn whenever another has overtaken that, until turn reports true or ctx has ended.
func (a *awaited) watch(ctx context.Context, asked, other base.NodeID, turn func() bool) {
	began := time.Now()
	contain.Go(func() error {
		for timer := time.NewTimer(overtakenAfter); ; timer.Reset(overtakenEvery) {
			select {
			case <-ctx.Done():
				return nil
			case <-timer.C:
			}
			if !a.overtakes(other, asked, time.Since(began)) {
				continue
			}
			if turned := turn(); turned {
				return nil
			}
		}
	}, func(error) {})
}
