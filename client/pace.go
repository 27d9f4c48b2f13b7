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
)

// pace is what one download has learned about how long its pieces take.
type pace struct {
	mu    sync.Mutex
	usual time.Duration // a moving average
	slow  map[*node]time.Time
}

func newPace() *pace { return &pace{usual: time.Second, slow: make(map[*node]time.Time)} }

func (p *pace) record(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usual += (took - p.usual) / 4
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
