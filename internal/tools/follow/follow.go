// Package follow keeps the tables of a PostgreSQL publication in the cluster, as a client of its public interface.
//
// Invariants:
//   - The source is said to be whole at a position only when its tables hold exactly the transactions before it, and a look at
//     PostgreSQL's catalog, taken after those had committed, has found no change that the stream leaves out.
//   - Whatever is read from a table, and not from the stream, is ahead of the stream. The cluster is told how far before it is written,
//     and the stream is then applied up to there, which leaves every row exact.
//   - Before the cluster gets anything up to a position, the log has a mark of this follower's after it. A log that lacks one is another.
//   - The slot is confirmed only up to a position that the cluster has stored. A slot that is further on has skipped changes.
//
// There is one way to recover. After any failure a new session begins from what the cluster has stored, as it does after a kill.
package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const (
	refreshEvery          = time.Second
	firstPause, lastPause = 100 * time.Millisecond, 3 * time.Second
	// repeatNoticeAfter keeps a long outage from filling the log.
	repeatNoticeAfter = 30 * time.Second
	farewellTimeout   = 3 * time.Second
)

// errReshaped and errReleased end a session without a failure.
var errReshaped, errReleased = errors.New("a table has changed"), errors.New("the source has been released")

// Options say what to follow.
type Options struct {
	Name, Publication string
	// Adopt lets it replace ordinary tables that have the names of the publication's.
	Adopt bool
	// Recopy lets it copy all tables afresh, in place of stopping, if the slot or the server cannot continue the source.
	Recopy bool
	// Drop has the tables that it may delete from the cluster, in place of stopping, if they have left the publication or have another key.
	Drop []string
	// KeepGrants is the code by which an admin has confirmed that grants may cover what the publication's names stand for.
	KeepGrants string
	// Notify is told of progress and of failures that may pass. It may be called from several goroutines at once.
	Notify func(message string)
	// Progress must not be nil.
	Progress *Progress
}

// run is what outlasts a session.
type run struct {
	Options
	client *client.Client
	server *upstream.Server
	// follower is nil until it has taken the source over, which it does once.
	follower *client.Follower
	slot     string
	claimed  chan struct{}
	// saved is the last note that the cluster is known to have had.
	saved string
	// last is the connection of the last session, if its log was proven. While it lives, the next session needs no proof.
	last *upstream.Conn
}

// keep closes the connection that it replaces.
func (r *run) keep(conn *upstream.Conn) {
	if r.last != nil {
		r.last.Close()
	}
	r.last = conn
}

// Run follows until ctx ends or the source is released, and then returns nil. It outlasts outages, and fails only where a person is needed.
func Run(ctx context.Context, c *client.Client, server *upstream.Server, o Options) error {
	r := &run{Options: o, client: c, server: server, claimed: make(chan struct{})}
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return r.keepTrying(running, r.session) })
	group.Go(func() error { return r.refresh(running) })
	group.Go(func() error { return r.Progress.report(running, r.Notify) })
	err := group.Wait()
	r.keep(nil)
	if ctx.Err() != nil {
		err = nil
	}
	switch {
	case r.follower == nil:
		return err
	case err == nil:
		r.sayFarewell(ctx, "its follower was stopped")
		r.Notify("stopped" + r.slotWarning())
		return nil
	case errors.Is(err, errReleased) || r.hasEnded(ctx, err):
		return r.keepTrying(ctx, r.dropSlot)
	case client.CodeOf(err) == client.Deposed:
		return err
	}
	r.sayFarewell(ctx, err.Error())
	return fmt.Errorf("%w%s", err, r.slotWarning())
}

func (r *run) slotWarning() string {
	if r.slot == "" {
		return ""
	}
	return fmt.Sprintf("\nPostgreSQL keeps its log for the slot %s until a follower runs again, or you drop that slot.", r.slot)
}

func (r *run) sayFarewell(ctx context.Context, reason string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewellTimeout)
	defer cancel()
	_ = r.follower.Stop(ctx, fmt.Sprintf("%.1000s", reason)) // otherwise the cluster notices the silence
}

// hasEnded reports whether a follower has lost its source because that was released or deleted, and not to another follower.
func (r *run) hasEnded(ctx context.Context, err error) bool {
	if code := client.CodeOf(err); code != client.Deposed && code != client.NotFound {
		return false
	}
	source, err := r.client.Source(ctx, r.Name)
	return source.Released || client.CodeOf(err) == client.NotFound
}

func (r *run) dropSlot(ctx context.Context) error {
	conn, err := r.server.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err = conn.DropSlot(ctx, r.slot); err != nil {
		return fmt.Errorf("dropping the slot %s: %w", r.slot, err)
	}
	r.Notify(fmt.Sprintf("the source %s has ended, and its slot is dropped", r.Name))
	return nil
}

// keepTrying returns once an attempt succeeds or fails for good.
func (r *run) keepTrying(ctx context.Context, attempt func(context.Context) error) error {
	var said string
	var saidAt time.Time
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		began := time.Now()
		err := attempt(ctx)
		switch {
		case err == nil, ctx.Err() != nil, errors.Is(err, errReleased), needsPerson(err):
			return err
		case errors.Is(err, errReshaped):
			pause = firstPause / 2
			continue
		case time.Since(began) > lastPause:
			pause = firstPause
		}
		r.Progress.failures.Add(1)
		if err.Error() != said || time.Since(saidAt) > repeatNoticeAfter {
			said, saidAt = err.Error(), time.Now()
			r.Notify("trying again after: " + said)
		}
		if err := wait.For(ctx, pause); err != nil {
			return err
		}
	}
}

func needsPerson(err error) bool {
	refusals := []client.Code{client.Deposed, client.SourceOwned, client.Unauthorized, client.Forbidden, client.BadRequest, client.TooLarge, client.AlreadyExists}
	refusal, answered := errors.AsType[*client.Error](err)
	return upstream.NeedsPerson(err) || answered && slices.Contains(refusals, refusal.Code)
}

// refresh tells the cluster that the follower is running, and finds out at once if it no longer is the source's.
func (r *run) refresh(ctx context.Context) error {
	select {
	case <-r.claimed:
	case <-ctx.Done():
	}
	for wait.For(ctx, refreshEvery) == nil {
		_, err := r.follower.Refresh(ctx)
		if code := client.CodeOf(err); code == client.Deposed || code == client.NotFound {
			return err
		}
	}
	return nil
}
