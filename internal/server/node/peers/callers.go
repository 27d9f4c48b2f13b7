package peers

import (
	"maps"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// mostCallers bounds the addresses that a node keeps to ask, and latestCallers those that a vouch asks again.
const mostCallers, latestCallers = 1024, 32

// callers holds the addresses of nodes that have called, and that this one is not connected to. They may have joined or moved while it was down.
type callers struct {
	mu     sync.Mutex
	addrs  map[string]bool
	latest []string // whether or not they have been taken
	called chan struct{}
}

// NoteCaller takes such an address. An empty store joins no caller unasked, since its machine may be meant for another cluster.
func (s *Service) NoteCaller(caller transport.Identity, addr string) {
	switch own := s.cfg.Folder.Identity(); {
	case caller.Cluster == "":
	case caller.Cluster == own.Cluster:
		s.callers.put(addr)
	case own.Cluster == "" && !slices.Contains(s.Addresses(own.Members), addr):
		s.cfg.Logger.Warn("a cluster expects a member at this address: if this node replaces it and does not join, name the caller in --join, and do not run init", "caller", addr)
	}
}

// TakeCallers returns the addresses that have been noted since the last call.
func (s *Service) TakeCallers() []string { return s.callers.take() }

// LatestCallers returns the last few addresses that were noted.
func (s *Service) LatestCallers() []string {
	s.callers.mu.Lock()
	defer s.callers.mu.Unlock()
	return slices.Clone(s.callers.latest)
}

// Called has a token once a caller has been noted.
func (s *Service) Called() <-chan struct{} { return s.callers.called }

func (c *callers) put(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.addrs == nil {
		c.addrs = map[string]bool{}
	}
	if len(c.addrs) < mostCallers {
		c.addrs[addr] = true
	}
	if !slices.Contains(c.latest, addr) {
		c.latest = append(c.latest[max(len(c.latest)+1-latestCallers, 0):], addr)
	}
	wait.Signal(c.called)
}

func (c *callers) take() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	addrs := slices.Collect(maps.Keys(c.addrs))
	c.addrs = nil
	return addrs
}

// movers holds the addresses of members that wait at new ones. They must find each other, and an operator's word must reach them, though nothing else is sent there yet.
type movers struct {
	mu    sync.Mutex
	addrs map[base.NodeID]string
}

func (m *movers) note(asker question) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.addrs == nil {
		m.addrs = map[base.NodeID]string{}
	}
	delete(m.addrs, asker.Node)
	if asker.Moving {
		m.addrs[asker.Node] = asker.Addr
	}
}

func (m *movers) addresses() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.addrs))
}

// addressOf returns where a member waits, or "".
func (m *movers) addressOf(node base.NodeID) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.addrs[node]
}
