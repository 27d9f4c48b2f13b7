package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

const (
	// The imagined database commits a transaction every sourceGap. It has sourceRows rows, in two tables, and every largeEvery'th transaction changes every other one.
	sourceGap              = 50 * time.Millisecond
	sourceRows, largeEvery = 96, 37
	sourceLanes            = 4
	// sourceLease is that of the source's exports and snapshots, which must all have ended before the cleanup is timed.
	sourceLease = 20.0
)

// source is an imagined database and its followers. Transaction N has the LSN N, so its state at any position can be worked out.
type source struct {
	*workload
	name   string
	tables []string
	epoch  time.Time
	whole  atomic.Int64 // the last position that a follower has been told is committed
}

// lastChange returns the last transaction up to n that changed a row. The first sets them all.
func lastChange(row, n int) int {
	for n > 1 && n%sourceRows != row && (n*7+1)%sourceRows != row && (n%largeEvery != 0 || row%2 != n%2) {
		n--
	}
	return n
}

// rowAt returns a row as transaction n left it, or "" if that was deleted.
func rowAt(row, n int) string {
	changed := lastChange(row, n)
	if changed%5 == 0 {
		return ""
	}
	return fmt.Sprintf(`{"id":%d,"n":%d}`, row, changed)
}

func (s *source) tableOf(row int) string { return s.tables[row*len(s.tables)/sourceRows] }

func (s *source) position(n int) client.LogPosition {
	return client.LogPosition{LSN: client.LSN(n), Time: s.epoch.Add(time.Duration(n) * sourceGap)}
}

func (s *source) committedBy(t time.Time) int { return int(t.Sub(s.epoch) / sourceGap) }

// changes returns what the transactions after one, up to another, come to.
func (s *source) changes(after, upTo int) (ops []client.Op) {
	for row := range sourceRows {
		switch text := rowAt(row, upTo); {
		case lastChange(row, upTo) <= after:
		case text == "":
			ops = append(ops, client.Delete(s.tableOf(row), fmt.Appendf(nil, `{"id":%d}`, row)))
		default:
			ops = append(ops, client.Put(s.tableOf(row), []byte(text)))
		}
	}
	return ops
}

func (s *source) connect(retryFor time.Duration) *client.Client {
	c, err := client.New(client.Config{URLs: s.shuffledNodes(), Key: s.key, RetryFor: retryFor, DialContext: s.transport.DialContext})
	if err != nil {
		panic(err) // the plain requests use the same URLs
	}
	return c
}

// FollowSource adds a source, with followers that keep taking over from each other, and clients that check its instants.
func (s *Small) FollowSource() {
	s.running.Go(s.w.start(s.busy, []func(context.Context, *rand.Rand){s.w.followSource}).Wait)
}

func (w *workload) followSource(ctx context.Context, rng *rand.Rand) {
	for status, known := w.status(ctx); !known || status.ClusterVersion < meta.SourcesSince || w.calm.Load(); status, known = w.status(ctx) {
		if !sleep(ctx, time.Second) {
			return
		}
	}
	name := w.passing + "_source"
	s := &source{workload: w, name: name, tables: []string{name + "_a", name + "_b"}, epoch: time.Now().Add(-time.Second).Truncate(time.Millisecond)}
	var clients sync.WaitGroup
	for _, watch := range []func(context.Context, *client.Client){s.export, s.exportScheduled, s.readRows, s.trespass} {
		rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
		clients.Go(func() {
			for sleep(ctx, between(rng, 0, 3*time.Second)) {
				if s.whole.Load() > 0 {
					c := s.connect(maxTimeout)
					watch(ctx, c)
					c.Close()
				}
			}
		})
	}
	for ; ctx.Err() == nil; sleep(ctx, between(rng, 0, 12*time.Second)) { // each runs on until it finds itself deposed
		rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
		clients.Go(func() { s.follow(ctx, rng, func() bool { return false }) })
	}
	clients.Wait()
	s.finishSource(rng)
}

// finishSource has a last follower catch up, and checks its rows.
func (s *source) finishSource(rng *rand.Rand) {
	c := s.connect(patience)
	defer c.Close()
	end := int64(s.committedBy(time.Now()))
	for s.finish.Err() == nil && s.whole.Load() < end {
		s.follow(s.finish, rng, func() bool { return s.whole.Load() >= end })
	}
	if s.whole.Load() < end || !s.takeExports(s.finish, c, client.ExportRequest{}) {
		s.record.Complain(history.Progress, "source %s has come to transaction %d of %d, or gives no export", s.name, s.whole.Load(), end)
	}
	if err := c.DeleteSchedule(s.finish, s.name); err != nil && client.CodeOf(err) != client.NotFound {
		s.record.Complain(history.Progress, "deleting the schedule of source %s: %v", s.name, err)
	}
}

// follow takes the source over, and follows it until it is deposed, or is done and whole.
func (s *source) follow(ctx context.Context, rng *rand.Rand, done func() bool) {
	c := s.connect(maxTimeout)
	defer c.Close()
	acknowledged := s.whole.Load()
	f, err := c.Follow(ctx, client.SourceRequest{Name: s.name, Tables: s.tables, LeaseSeconds: new(sourceLease)})
	if err == nil && f.Source().LSN != 0 && int64(f.Source().LSN) < acknowledged {
		s.record.Complain(history.WholeSource, "source %s has gone back from transaction %d to %d", s.name, acknowledged, f.Source().LSN)
	}
	for f != nil && client.CodeOf(err) != client.Deposed && !done() && sleep(ctx, between(rng, 0, 600*time.Millisecond)) {
		if err != nil && client.CodeOf(err) != client.SnapshotDue {
			_, err = f.Resume(ctx)
			continue
		}
		limit := 2 * maxTimeout
		if rng.IntN(6) == 0 { // it gives up with writes on their way
			limit = between(rng, 0, 30*time.Millisecond)
		}
		step, cancel := context.WithTimeout(ctx, limit)
		err = s.advance(step, c, f, rng)
		cancel()
		switch code := client.CodeOf(err); code {
		case "", client.SnapshotDue, client.Deposed, client.OutcomeUnknown, client.Unavailable, client.Busy, client.Conflict:
		default:
			s.record.Complain(history.KnownAnswers, "the follower of source %s gets %s: %v", s.name, code, err)
		}
	}
}

// advance applies some transactions, in one piece or in parallel.
func (s *source) advance(ctx context.Context, c *client.Client, f *client.Follower, rng *rand.Rand) error {
	was := f.Source()
	from, now := int(was.LSN), s.committedBy(time.Now())
	to := s.position(max(now-rng.IntN(1+max(now-from, 0))/2, from, int(was.Reach)))
	if was.Due.After(was.Time) && !to.Time.Before(was.Due) {
		to = client.LogPosition{LSN: client.LSN(s.committedBy(was.Due)), Time: was.Due}
	}
	if to.Time.Before(was.Time) {
		to.Time = was.Time
	}
	ops := s.changes(from, int(to.LSN))
	if was.Split || rng.IntN(2) == 0 {
		if err := s.writeInParallel(ctx, c, f, to, ops); err != nil {
			return err
		}
		ops = nil
		sleep(ctx, between(rng, 0, time.Second))
	}
	err := f.Commit(ctx, to, ops...)
	for seen := s.whole.Load(); err == nil && seen < int64(to.LSN) && !s.whole.CompareAndSwap(seen, int64(to.LSN)); {
		seen = s.whole.Load()
	}
	return err
}

func (s *source) writeInParallel(ctx context.Context, c *client.Client, f *client.Follower, upTo client.LogPosition, ops []client.Op) error {
	writing, err := f.Split(ctx, upTo)
	for i := 0; err == nil && f.Source().LSN == 0 && i < len(s.tables); i++ {
		err = c.CreateTable(writing, client.Table{Name: s.tables[i], PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "n", Type: "int64"}}})
	}
	if err != nil {
		return err
	}
	var lanes errgroup.Group
	for lane := range sourceLanes {
		if some := ops[lane*len(ops)/sourceLanes : (lane+1)*len(ops)/sourceLanes]; len(some) > 0 {
			lanes.Go(func() error {
				_, err := c.Commit(writing, some...)
				return err
			})
		}
	}
	return lanes.Wait()
}
