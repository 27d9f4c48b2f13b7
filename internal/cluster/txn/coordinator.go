// Package txn commits transactions across ranges.
//
// A transaction on one range takes a timestamp and commits in one Raft round. Any other
// prepares everywhere, is decided by the meta group, which also gives it its timestamp, and is shown by every
// range's leader before the client hears of it. So a read need not wait for a lock. The ranges log the outcome afterwards.
//
// The coordinator holds nothing that matters: if it dies, ranges settle what it left.
// It has no clock, socket or goroutine of its own, so a simulation can drive it.
package txn

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// ErrNotApplied means that a command certainly has not been applied, and never will be. Another try may succeed, unless the error is a [PurgedError] or an [UnfitError].
// After any other error it may have been, or may yet be.
var ErrNotApplied = errors.New("no leader took the command")

// ErrSwamped is the [ErrNotApplied] of a command for whose bytes its leader has no room.
var ErrSwamped = fmt.Errorf("%w: its leader has too many bytes of transactions in progress", ErrNotApplied)

// PurgedError is the [ErrNotApplied] of a command for a deleted table whose ranges are gone. No later try can succeed.
type PurgedError struct{ Table base.TableID }

func (e *PurgedError) Error() string { return "the table has been deleted" }
func (e *PurgedError) Unwrap() error { return ErrNotApplied }

// UnfitError is the [ErrNotApplied] of a command that no replica can take. No later try can succeed.
type UnfitError struct{ Refusal *base.Error }

func (e *UnfitError) Error() string   { return e.Refusal.Error() }
func (e *UnfitError) Unwrap() []error { return []error{ErrNotApplied, e.Refusal} }

func isPurged(err error) bool {
	_, is := errors.AsType[*PurgedError](err)
	return is
}

// Reply is a range's answer, or why there is none.
type Reply struct {
	ranges.Result
	Err error
}

// PendingTimestamp waits for a timestamp that has been asked for.
type PendingTimestamp func(context.Context) (base.Timestamp, error)

// Cluster is the world as a coordinator sees it.
type Cluster interface {
	// Now may be far behind on a machine that was frozen with its clocks, until a timestamp that was asked for since has come.
	Now() base.Time
	Random() uint64
	Sleep(ctx context.Context, d time.Duration) error
	// AskTimestamp asks for one that is issued after the call began. It does not wait.
	AskTimestamp() PendingTimestamp
	// LastTimestamp returns one that was issued before the call began, the later the better, or zero.
	LastTimestamp() base.Timestamp
	// Locate returns the span of the range that holds a key. It may be too wide.
	Locate(key base.Key) base.Span
	// Tenure returns one that has begun in the range that holds a key, if it knows of any. It may be over.
	Tenure(key base.Key) (ranges.Tenure, bool)
	// Send delivers commands side by side, each at most once. It looks for each range's leader for
	// as long as patience allows. After a [ranges.Moved], Locate knows better.
	Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []Reply
	// SendWithin is Send that waits no longer than limit, for leaders or for their answers.
	SendWithin(ctx context.Context, limit time.Duration, commands ...ranges.Command) []Reply
	// Post sends commands in the background. They may be lost.
	Post(commands ...ranges.Command)
	// SendThen is Send that does not wait. It gives the replies to done, which must not block.
	SendThen(patience time.Duration, commands []ranges.Command, done func([]Reply))
	// Catalog returns the version of the node's catalog.
	Catalog() meta.CatalogVersion
	// AskVerdict returns the meta group's verdict on an attempt. After an error other than [ErrNotApplied], the request may yet be heard.
	// repeated says that it was sent more than once, so that a duplicate may still be heard. Like a timestamp, an answer brings the time and the catalog.
	AskVerdict(ctx context.Context, request meta.VerdictRequest) (_ meta.VerdictReply, repeated bool, _ error)
	// Finish tells the meta group, in the background, of commits that it can forget: see [meta.VerdictBatch].
	Finish(commits []ranges.TxnID)
	// Arbitrate asks the meta group to commit a joint attempt of disk format 3 at ts, or to abort it if that is zero. It returns
	// the verdict that stands, in the same form. After an error, this one may yet come to stand.
	Arbitrate(ctx context.Context, id ranges.TxnID, ts base.Timestamp) (base.Timestamp, error)
}

// Coordinator runs transactions for one node. It is safe for concurrent use.
type Coordinator struct {
	node    base.NodeID
	cluster Cluster

	lines      lines
	oracleLost atomic.Bool // the last request to the meta leader failed

	mu       sync.Mutex
	serial   uint64
	veto     base.Time                  // the highest that any range has answered with
	running  map[ranges.TxnID]base.Time // until when, at the latest
	finished []finished                 // for Tidy
}

// NewCoordinator returns a coordinator whose attempts have other ids than those from before the node restarted.
func NewCoordinator(node base.NodeID, cluster Cluster) *Coordinator {
	return &Coordinator{node: node, cluster: cluster, serial: cluster.Random() >> 1, running: map[ranges.TxnID]base.Time{}}
}

// Running reports whether an attempt is still in this coordinator's hands.
func (c *Coordinator) Running(id ranges.TxnID) bool {
	now := c.cluster.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	until, ok := c.running[id]
	return ok && now < until
}

func (c *Coordinator) begin() ranges.TxnID {
	now := c.cluster.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.serial++
	id := ranges.TxnID{Coordinator: c.node, Serial: c.serial, Began: max(now, c.veto)}
	c.running[id] = math.MaxInt64
	return id
}

// noteVeto makes later attempts pass a range's veto, even if this node's clock is behind.
func (c *Coordinator) noteVeto(veto base.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.veto = max(c.veto, veto)
}

func (c *Coordinator) end(id ranges.TxnID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.running, id)
}

// endWithin has an attempt end by itself, if nothing ends it sooner.
func (c *Coordinator) endWithin(id ranges.TxnID, limit time.Duration) {
	until := c.cluster.Now().Add(limit)
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, ok := c.running[id]; ok {
		c.running[id] = until
	}
}

func (c *Coordinator) timestamp(ctx context.Context) (base.Timestamp, error) {
	ts, err := c.cluster.AskTimestamp()(ctx)
	c.oracleLost.Store(err != nil)
	return ts, err
}

// insist sends a [ranges.Decide] until it is answered, its table is purged, or ctx ends.
func (c *Coordinator) insist(ctx context.Context, command ranges.Command) Reply {
	for {
		reply := c.cluster.Send(ctx, fullPatience, command)[0]
		if reply.Err == nil && reply.Status != ranges.Moved || isPurged(reply.Err) {
			return reply
		}
		if err := c.cluster.Sleep(ctx, retryPause); err != nil {
			return Reply{Err: err}
		}
	}
}
