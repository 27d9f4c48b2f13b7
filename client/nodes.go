package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	probeTimeout  = 5 * time.Second
	firstProbeGap = 50 * time.Millisecond
	lastProbeGap  = 2 * time.Second
	shunFor       = time.Minute
	// A node that answers that it cannot serve may only lack a heartbeat, and until it is probed again the others pass its calls on.
	runningProbeGap = 250 * time.Millisecond
	// A connection that takes longer than longestHandshake has met a loss or a stall, and says nothing more of the distance.
	longestHandshake = time.Second
)

// node is one place to send requests to.
type node struct {
	url     *url.URL
	given   bool // named by the caller, not learned from the cluster
	learned time.Time
	room    *commitRoom

	up        atomic.Bool
	running   atomic.Bool // a node answered its last probe, if only to say that it cannot serve
	answered  atomic.Bool // a node has answered here at some time, if only a probe
	slow      atomic.Bool // its last answer said that it is far slower than the others
	foreign   atomic.Bool // its address leads, from here, to something other than this cluster
	claim     atomic.Pointer[claim]
	heard     atomic.Pointer[time.Time] // when it last answered a probe, or sent bytes of a download
	roundTrip atomic.Int64              // of the last probe, in nanoseconds
	handshake atomic.Int64              // the least time that a connection has taken, which stands for roundTrip until there is one
	commits   atomic.Int32              // the commits under way that were routed to it
	committed atomic.Int64              // how many changes it has acknowledged
	served    atomic.Int64              // how many reads and commits it has given an outcome

	own       atomic.Bool // the cluster gives this address as a node's own, so it is no load balancer's
	streaming atomic.Bool // a stream is open, or it is too soon to open another
	stream    atomic.Pointer[streamConn]

	mu        sync.Mutex
	probe     chan struct{} // non-nil while a probe runs; closed when it ends
	probeGap  time.Duration
	nextProbe time.Time
}

// quarantine keeps the node out of use for a while, however well it answers probes.
func (n *node) quarantine() {
	if !n.foreign.Swap(true) {
		time.AfterFunc(shunFor, func() { n.foreign.Store(false) })
	}
}

// noteAnswer records that the node has answered. It writes only the first time, since every call on every core comes here.
func (n *node) noteAnswer() {
	if !n.answered.Load() {
		n.answered.Store(true)
	}
}

// notePace records whether an answer says that its node is slow.
func (n *node) notePace(header http.Header) {
	if _, said := header[base.SlowHeader]; said != n.slow.Load() {
		n.slow.Store(said)
	}
}

func (n *node) noteLife() { n.heard.Store(new(time.Now())) }

// silence returns how long ago the node last gave a sign of life.
func (n *node) silence() time.Duration {
	if heard := n.heard.Load(); heard != nil {
		return time.Since(*heard)
	}
	return math.MaxInt64
}

// patience lengthens a time limit that suits a nearby node, to allow for this node's round trip.
func (n *node) patience(nearby time.Duration) time.Duration {
	return nearby + 2*time.Duration(cmp.Or(n.roundTrip.Load(), n.handshake.Load()))
}

// noteConnection records how long a new connection took. That is at least half of what a probe on one takes.
func (n *node) noteConnection(took time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.handshake.Store(min(int64(max(took, 1)), cmp.Or(n.handshake.Load(), int64(longestHandshake))))
}

// nodeSet tracks which nodes answer. A failure takes a node out of use at once, and only a probe of
// /healthz brings it back, so no caller's request is risked on a node that may still be down.
type nodeSet struct {
	ctx       context.Context
	transport http.RoundTripper
	given     int                    // how many URLs the caller named
	plaintext bool                   // some given URL is http, so learned ones may be too
	cluster   atomic.Pointer[string] // see [nodeSet.ownCluster]
	nearest   atomic.Int64           // see [nodeSet.leastRoundTrip]

	// reusing has the cancel function of each probe that is on a connection which had been idle.
	reusing sync.Map

	mu  sync.RWMutex
	all []*node // append only; the given nodes come first
}

func newNodeSet(ctx context.Context, transport http.RoundTripper, given []*url.URL) *nodeSet {
	s := &nodeSet{ctx: ctx, transport: transport, given: len(given)}
	for _, u := range given {
		n := &node{url: u, given: true, room: newCommitRoom()}
		n.up.Store(true)
		s.all = append(s.all, n)
		s.plaintext = s.plaintext || u.Scheme == "http"
	}
	return s
}

// splitDownloadURL returns the URL of a download's node, and the path that opens the export on any node.
// Both are empty if it is no download URL.
func splitDownloadURL(raw string) (root, path string) {
	at := strings.LastIndex(raw, "/download/") // the node's own path may have that segment too
	if at < 0 {
		return "", ""
	}
	return raw[:at], raw[at:]
}

// learn returns the node at a URL that the cluster mentioned, or nil if the API key must not be sent there.
func (s *nodeSet) learn(raw string) *node {
	u, err := base.ParseURL(raw)
	if err != nil || (u.Scheme == "http" && !s.plaintext) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.all {
		if *n.url == *u {
			return n
		}
	}
	n := &node{url: u, learned: time.Now(), room: newCommitRoom()}
	s.all = append(s.all, n)
	s.startProbe(n)
	return n
}

// pick chooses the node for an attempt: the preferred one if it is up and has not failed this
// call, else any such node, and a slow one last, else one that is up. If none is, it takes the preferred one or a given one, which may have recovered.
// The few given nodes must not get the calls of all others just when those are too busy to answer probes.
func (s *nodeSet) pick(preferred *node, failed []*node) *node {
	fresh := func(n *node) bool { return !slices.Contains(failed, n) }
	if preferred != nil && s.usable(preferred) && fresh(preferred) {
		return preferred
	}
	s.mu.RLock()
	all := s.all
	s.mu.RUnlock()

	var best *node
	bestRank, ties := 0, 0
	for _, n := range all {
		var rank int
		switch {
		case s.usable(n):
			rank = s.rankOfUsable(n, fresh(n))
		case n == preferred && fresh(n) && n.served.Load() > 0 && !n.foreign.Load() && s.isOurs(n, n.claimed().name):
			rank = 2
		case n.given:
			rank = 1
		default:
			continue
		}
		if fresh(n) {
			rank++
		}
		if rank > bestRank {
			bestRank, ties = rank, 0
		}
		if rank == bestRank {
			ties++
			if rand.IntN(ties) == 0 {
				best = n
			}
		}
	}
	return best
}

// rankOfUsable puts a slow node after the others, but before any that has failed the call. It is probed, so that it can say when it has recovered.
func (s *nodeSet) rankOfUsable(n *node, fresh bool) int {
	if n.slow.Load() {
		s.startProbe(n)
	} else if fresh {
		return 5
	}
	return 4
}

// hasOther reports whether some node is up that has not failed this call.
func (s *nodeSet) hasOther(failed []*node) bool {
	n := s.pick(nil, failed)
	return n.up.Load() && !slices.Contains(failed, n)
}

// usable reports whether n is up, in the client's cluster. If it is not, it is probed from time to time.
func (s *nodeSet) usable(n *node) bool {
	if n.foreign.Load() {
		return false
	}
	if n.up.Load() && s.isOurs(n, n.claimed().name) {
		return true
	}
	s.startProbe(n)
	return false
}

// suspect takes n out of use until it answers a probe.
func (s *nodeSet) suspect(n *node) {
	n.up.Store(false)
	s.startProbe(n)
}

// answers reports whether n passes a probe within the given time. Callers share probes.
func (s *nodeSet) answers(n *node, within time.Duration) bool {
	return s.isProbed(n, within) && n.up.Load()
}

// runs is [nodeSet.answers] for a call that needs no meta group.
func (s *nodeSet) runs(n *node, within time.Duration) bool {
	return s.isProbed(n, within) && n.running.Load()
}

func (s *nodeSet) isProbed(n *node, within time.Duration) bool {
	if done := s.startProbe(n); done != nil {
		select {
		case <-done:
		case <-time.After(within):
			return false
		}
	}
	return true
}

// awaitFirstProbe gives a node that has just been learned a moment to prove itself. n may be nil.
func (s *nodeSet) awaitFirstProbe(n *node, within time.Duration) {
	if n != nil && !n.up.Load() {
		if left := within - time.Since(n.learned); left > 0 {
			s.answers(n, left)
		}
	}
}

// startProbe returns a channel that is closed when the running probe of n ends.
// It returns nil if the last probe is too recent for another.
func (s *nodeSet) startProbe(n *node) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.probe == nil && time.Now().After(n.nextProbe) {
		n.probe = make(chan struct{})
		go s.runProbe(n)
	}
	return n.probe
}

func (s *nodeSet) runProbe(n *node) {
	start := time.Now()
	healthy := s.healthy(n)

	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case healthy:
		n.roundTrip.Store(int64(time.Since(start)))
		n.probeGap = firstProbeGap
		if n.slow.Load() {
			n.probeGap = runningProbeGap
		}
		n.noteLife()
	case n.running.Load():
		n.probeGap = min(max(2*n.probeGap, firstProbeGap), runningProbeGap)
	default:
		n.probeGap = min(max(2*n.probeGap, firstProbeGap), lastProbeGap)
	}
	n.up.Store(healthy)
	n.nextProbe = time.Now().Add(n.probeGap)
	close(n.probe)
	n.probe = nil
}

// contacted reports whether a node has ever answered.
func (s *nodeSet) contacted() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.all, func(n *node) bool { return n.answered.Load() })
}

// restartProbes has those on old connections begin again, since the link may have forgotten those connections.
func (s *nodeSet) restartProbes() {
	for _, restart := range s.reusing.Range {
		restart.(context.CancelCauseFunc)(errStalled)
	}
}

func (s *nodeSet) healthy(n *node) bool {
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	ctx, restart := context.WithCancelCause(ctx)
	defer restart(nil)
	var connected atomic.Pointer[time.Time]
	defer s.reusing.Delete(&connected)
	connected.Store(new(time.Now())) // a caller's transport may give no account
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(conn httptrace.GotConnInfo) {
		connected.Store(new(time.Now()))
		if conn.Reused {
			s.reusing.Store(&connected, restart)
		}
	}})
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url.String()+"/healthz", nil)
	if err != nil {
		return false
	}
	resp, err := s.exchange(n, req)
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return s.healthy(n)
	} else if err != nil {
		n.running.Store(false)
		return false
	}
	defer resp.Body.Close()
	s.noteRoundTrip(time.Since(*connected.Load()))
	body, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes)) // a body that was cut short fails isHealthy
	healthy := resp.StatusCode == http.StatusOK && isHealthy(body)
	n.notePace(resp.Header)
	n.running.Store(healthy || resp.Header.Get(errorHeader) != "")
	if n.running.Load() {
		n.noteAnswer()
	}
	return healthy
}

// leastRoundTrip returns the least time that any probe has taken once it had a connection, or 0 if none has been answered.
func (s *nodeSet) leastRoundTrip() time.Duration { return time.Duration(s.nearest.Load()) }

func (s *nodeSet) noteRoundTrip(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if least := s.leastRoundTrip(); least == 0 || took < least {
		s.nearest.Store(int64(max(took, 1)))
	}
}

// isHealthy reports whether a body is a node's answer to /healthz.
func isHealthy(body []byte) bool { return gjson.GetBytes(body, "status").Str == "ok" }
