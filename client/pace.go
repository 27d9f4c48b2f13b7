package client

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A fetch is slow once it has taken slowFactor times the usual time, and at least slowFloor.
	// Comparing it with its peers keeps a thin link, or a cluster that holds every export back,
	// from looking like one slow node.
	slowFactor = 8
	slowFloor  = 1500 * time.Millisecond
	// avoidFor is how long a slow node is passed over.
	avoidFor = 5 * time.Second
	// A piece goes to its second choice if its home lags: the last piece from there took lagFactor
	// times as long as the second choice's, and longer than rendering does.
	lagFactor, lagFloor = 2, 300 * time.Millisecond
	sparedPieces        = 2 // pieces that go to the second choice, for each one that a lagging node is still asked for
)

// pace is what one download has learned about how long its pieces take.
type pace struct {
	mu     sync.Mutex
	usual  time.Duration // a moving average
	slow   map[*node]time.Time
	last   map[*node]time.Duration // how long each node's last piece took
	asked  map[*node]int           // how many pieces each node has been asked for and not delivered
	sent   map[*node]*atomic.Int64 // bytes
	spared map[*node]int           // pieces in a row that went to a second choice
}

func newPace() *pace {
	return &pace{
		usual: time.Second, slow: map[*node]time.Time{}, last: map[*node]time.Duration{},
		asked: map[*node]int{}, sent: map[*node]*atomic.Int64{}, spared: map[*node]int{},
	}
}

// bytesFrom returns the count of the bytes that a node has sent.
func (p *pace) bytesFrom(n *node) *atomic.Int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sent[n] == nil {
		p.sent[n] = new(atomic.Int64)
	}
	return p.sent[n]
}

// assignment counts a piece at the node that is asked for it. Its fields are guarded by the pace's mu.
type assignment struct {
	pace   *pace
	at     *node
	second *node // nil once the piece has arrived
}

// choose picks the node to ask for a piece.
//
// Pieces are written in order, so if each had to come from its home, the slowest node would set every partner's
// pace. All partners have the same second choice for a piece, so its home sends it to that node only once.
func (p *pace) choose(home, second *node) *assignment {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := &assignment{pace: p, at: home, second: second}
	// A lagging node still gets a few pieces, one at a time, which show when it has caught up.
	if p.outpaces(second, p.last[home]) && (p.asked[home] > 0 || p.spared[home] < sparedPieces) {
		e.at = second
		p.spared[home]++
	} else {
		p.spared[home] = 0
	}
	p.asked[e.at]++
	return e
}

func (p *pace) outpaces(n *node, took time.Duration) bool {
	return p.last[n] > 0 && took > max(lagFactor*p.last[n], lagFloor)
}

func (e *assignment) node() *node {
	e.pace.mu.Lock()
	defer e.pace.mu.Unlock()
	return e.at
}

// candidates returns the assigned node, the second choice, and then the other nodes that have been asked for pieces.
func (e *assignment) candidates() []*node {
	e.pace.mu.Lock()
	defer e.pace.mu.Unlock()
	return slices.AppendSeq([]*node{e.at, e.second}, maps.Keys(e.pace.asked))
}

// move hands the piece to its second choice, if that has nothing to do and would have delivered it by now.
// Partners move through a file together, so a queue can build up at a node after they have all chosen it.
func (e *assignment) move(waited time.Duration) bool {
	p := e.pace
	p.mu.Lock()
	defer p.mu.Unlock()
	if e.second == nil || p.asked[e.second] > 0 || !e.second.up.Load() || !p.outpaces(e.second, waited) {
		return false
	}
	p.last[e.at] = waited
	p.asked[e.at]--
	e.at = e.second
	p.asked[e.at]++
	return true
}

func (e *assignment) end() {
	e.pace.mu.Lock()
	defer e.pace.mu.Unlock()
	e.pace.asked[e.at]--
	e.second = nil
}

func (p *pace) record(n *node, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usual += (took - p.usual) / 4
	p.last[n] = took
}

// limit returns how long a fetch may take before it counts as slow.
func (p *pace) limit() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(slowFloor, slowFactor*p.usual)
}

func (p *pace) avoid(n *node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.slow[n] = time.Now()
}

// slowNodes returns a new slice of the nodes to pass over.
func (p *pace) slowNodes() []*node {
	p.mu.Lock()
	defer p.mu.Unlock()
	var nodes []*node
	for n, since := range p.slow {
		if time.Since(since) < avoidFor {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
