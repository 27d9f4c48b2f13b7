package supply

import (
	"context"
	"encoding/binary"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// conditionPath is asked with a GET, and answers with a [condition]. A node of release 0.5 has none, and its condition counts as zero.
const conditionPath = "/export/v4/condition"

// conditionLife is how long a peer's condition is used before it is asked for again.
const conditionLife = 250 * time.Millisecond

// condition is what only a node itself knows of its fitness for more work. It chooses among nodes, and never bears on an answer's bytes.
// It is sent as its fields in order, big-endian.
type condition struct {
	// Missed is above every instant that was pinned before the node started. For those it has neither sorted batches nor logs.
	Missed base.Timestamp
	// Queued is how many ranks, from the last one down, would have to wait behind other work for its cores.
	Queued uint8
}

// conditions is what a node last heard of its peers'.
type conditions struct {
	missed atomic.Pointer[base.Timestamp] // its own; nil until it has had a view

	mu    sync.Mutex
	peers map[base.NodeID]*hearsay
}

// hearsay is what is known of one peer.
type hearsay struct {
	condition
	heardAt, dueAt time.Time
	asking         bool
}

// update changes what is known of a peer, and returns the result.
func (c *conditions) update(node base.NodeID, change func(*hearsay)) hearsay {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.peers == nil {
		c.peers = map[base.NodeID]*hearsay{}
	}
	if c.peers[node] == nil {
		c.peers[node] = new(hearsay)
	}
	change(c.peers[node])
	return *c.peers[node]
}

func (s *Supplier) ownCondition() (own condition) {
	if missed := s.conditions.missed.Load(); missed != nil {
		own.Missed = *missed
	} else if v, err := s.source.View(); err == nil {
		own.Missed = v.Ceiling
	} else {
		own.Missed = math.MaxUint64
	}
	if first, waits := s.renderer.Cores().FirstWaiting(); waits {
		own.Queued = uint8(wait.LastRank-first) + 1
	}
	return own
}

// noteConditions learns from the node's first view what it has missed. It takes it that export nodes which are down will start afresh, until they say otherwise.
// While there is an instant it keeps asking the others, since one request to a node that has restarted would set off many scans.
func (s *Supplier) noteConditions(v *meta.View) {
	s.conditions.missed.CompareAndSwap(nil, new(v.Ceiling))
	live := nodeList(s.source.LiveNodes())
	for _, node := range v.Nodes {
		switch {
		case node.Role != meta.ExportNode:
		case !live.has(node):
			s.conditions.update(node.ID, func(h *hearsay) { h.Missed = v.Ceiling })
		case len(v.Pins) > 0 && s.onExportNode():
			s.conditionOf(node)
		}
	}
}

// hasRoom reports whether the work under a context would be the next to get one of a node's cores, as far as is known of the last moment.
func (s *Supplier) hasRoom(ctx context.Context, node meta.Node) bool {
	known := s.conditionOf(node)
	return time.Since(known.heardAt) < firstPatience && wait.RankIn(ctx)+wait.Rank(known.Queued) <= wait.LastRank
}

// conditionOf returns the last that is known of a node's condition. It does not wait, but asks for a newer one if that is due.
func (s *Supplier) conditionOf(node meta.Node) hearsay {
	now := time.Now()
	if node.ID == s.source.Self() {
		return hearsay{condition: s.ownCondition(), heardAt: now}
	}
	return s.conditions.update(node.ID, func(h *hearsay) {
		if !h.asking && now.After(h.dueAt) {
			h.asking = true
			s.askCondition(node)
		}
	})
}

func (s *Supplier) askCondition(node meta.Node) {
	var heard condition
	contain.Go(func() (err error) {
		heard, err = s.peers.condition(s.open, node)
		return err
	}, func(err error) {
		s.logPanic(err)
		s.conditions.update(node.ID, func(h *hearsay) {
			h.asking, h.dueAt = false, time.Now().Add(conditionLife)
			if err == nil {
				h.condition, h.heardAt = heard, time.Now()
			}
		})
	})
}

func (p *peers) condition(ctx context.Context, node meta.Node) (c condition, _ error) {
	ctx, cancel := context.WithTimeout(ctx, firstPatience)
	defer cancel()
	get, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Addr+conditionPath, nil)
	if err != nil {
		return c, err
	}
	resp, err := p.client.Do(get)
	if err != nil {
		return c, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return c, nil
	}
	err = binary.Read(resp.Body, binary.BigEndian, &c)
	return c, err
}

func (s *Supplier) serveCondition(w http.ResponseWriter, _ *http.Request) {
	_ = binary.Write(w, binary.BigEndian, s.ownCondition()) // the peer asks again
}
