package client

import (
	"sync"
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
	sparedPieces        = 2 // for each one that a lagging node is still asked for
)

// pace is what one download has learned about how long its pieces take.
type pace struct {
	mu     sync.Mutex
	usual  time.Duration // a moving average
	slow   map[*node]time.Time
	last   map[*node]time.Duration // that a piece took
	asked  map[*node]int           // for pieces that have not arrived
	spared map[*node]int           // pieces in a row that went to a second choice
}

func newPace() *pace {
	return &pace{usual: time.Second, slow: map[*node]time.Time{}, last: map[*node]time.Duration{}, asked: map[*node]int{}, spared: map[*node]int{}}
}

// choose picks the node to ask for a piece, and counts the piece there until arrived is called.
//
// Pieces are written in order, so with no choice the node with the least room would set every partner's pace.
// All partners have the same second choice for a piece, so its home sends that node only one copy.
func (p *pace) choose(home, second *node) (n *node, arrived func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A lagging node still gets a few pieces, one at a time, which show when it has caught up.
	lags := p.last[second] > 0 && p.last[home] > max(lagFactor*p.last[second], lagFloor)
	if lags && (p.asked[home] > 0 || p.spared[home] < sparedPieces) {
		n = second
		p.spared[home]++
	} else {
		n, p.spared[home] = home, 0
	}
	p.asked[n]++
	return n, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.asked[n]--
	}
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
