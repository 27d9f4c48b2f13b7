package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	smallStride, smallWriters = 50, 12
	// smallRanges is how many ranges each table begins with.
	smallRanges = 2
	// Each of the costlier clients runs for spellTime, about once in spellEvery.
	spellTime, spellEvery = 8 * time.Second, time.Minute
	// smallPause is long, since tries during an outage would otherwise take most of the CPU time.
	smallPause  = 250 * time.Millisecond
	burstWrites = 16
)

// Small is a few of the suite's plain HTTP clients, on small tables. It is for a cluster that is simulated, where CPU time is short.
type Small struct {
	w                 *workload
	path              string
	resting, bursting atomic.Bool
	busy              context.Context
	stop              context.CancelFunc
	giveUp            context.CancelFunc
	running           *sync.WaitGroup
}

// StartSmall creates and fills the tables, and starts the clients. Their record goes into dir.
func StartSmall(dir string, seed uint64, dial func(ctx context.Context, network, addr string) (net.Conn, error), urls []string, key string) (*Small, error) {
	s := &Small{path: filepath.Join(dir, RecordFile)}
	record, err := history.Create(s.path)
	if err != nil {
		return nil, err
	}
	w := newWorkload(newCaller(urls, key, record), Config{Seed: seed})
	s.w, w.stride, w.pause, w.transport.DialContext = w, smallStride, smallPause, dial
	w.finish, s.giveUp = context.WithCancel(context.Background())
	defer time.AfterFunc(patience, s.giveUp).Stop()
	if err := w.load(); err != nil {
		return nil, errors.Join(err, record.Close())
	}
	status, known := w.status(w.finish)
	w.early = known && status.ClusterVersion < ranges.UpdatesSince
	for table := range w.tables {
		for i := int64(1); i < smallRanges; i++ {
			w.splitAt(w.finish, account(table, i*slots/smallRanges))
		}
	}
	var busy context.Context
	busy, s.stop = context.WithCancel(w.finish)
	s.busy = busy
	s.running = w.start(busy, append(
		slices.Repeat([]func(context.Context, *rand.Rand){s.every(time.Second, func(ctx context.Context, rng *rand.Rand) { w.write(ctx, rng, w.send) })}, smallWriters),
		s.every(time.Second, s.readEverywhere), s.every(time.Second, s.readEverywhere), s.every(time.Second, s.readEverywhere),
		s.every(time.Second, s.repeat), s.every(30*time.Second, w.splitAnywhere),
		s.every(4*time.Second, s.partner(time.Second)), s.every(4*time.Second, s.partner(20*time.Second)),
	))
	var occasional []func(context.Context, *rand.Rand)
	for _, client := range append(w.admins(), w.replacer, w.namedPartner, w.scheduledPartner, w.doomedPartner, w.probeEndedExports) {
		occasional = append(occasional, s.every(spellEvery, spell(client)))
	}
	for _, client := range w.viewers() {
		occasional = append(occasional, s.every(time.Second, client))
	}
	s.running.Go(w.start(busy, occasional).Wait)
	return s, nil
}

// ChangeColumns adds a table whose columns keep changing, with its clients.
func (s *Small) ChangeColumns() error {
	clients, err := s.w.changingClients()
	s.running.Go(s.w.start(s.busy, clients).Wait)
	return err
}

// every returns a client that does something after rests of a mean length.
func (s *Small) every(mean time.Duration, do func(context.Context, *rand.Rand)) func(context.Context, *rand.Rand) {
	return func(ctx context.Context, rng *rand.Rand) {
		for sleep(ctx, between(rng, 0, 2*mean)) {
			if !s.resting.Load() {
				do(ctx, rng)
			}
		}
	}
}

// spell returns a client that ends after a while.
func spell(client func(context.Context, *rand.Rand)) func(context.Context, *rand.Rand) {
	return func(ctx context.Context, rng *rand.Rand) {
		ctx, cancel := context.WithTimeout(ctx, spellTime)
		defer cancel()
		client(ctx, rng)
	}
}

func (s *Small) readEverywhere(ctx context.Context, rng *rand.Rand) {
	key := anyRegister(rng)
	if rng.IntN(2) == 0 {
		key = s.w.anyAccount(rng)
	}
	s.readAll(ctx, key)
}

// readAll asks every node for some rows at once.
func (s *Small) readAll(ctx context.Context, keys ...history.Key) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for _, node := range s.w.shuffledNodes() {
		for _, key := range keys {
			reads.Go(func() { s.w.read(ctx, node, key) })
		}
	}
}

func (s *Small) repeat(_ context.Context, rng *rand.Rand) {
	if t, ok := s.w.settled.pick(rng); ok && time.Since(t.at) < repeatWindow {
		t.send(t.Txn, true)
	}
}

func (s *Small) partner(maxRest time.Duration) func(context.Context, *rand.Rand) {
	return func(ctx context.Context, rng *rand.Rand) {
		if d := s.w.create(anyExport(rng), ""); d != nil {
			s.w.pull(ctx, rng, d, maxRest)
			s.w.release(d, 0)
		}
	}
}

// SetNodes changes the URLs that the clients call.
func (s *Small) SetNodes(urls []string) { s.w.setNodes(urls) }

// Rest keeps the clients from starting anything, or lets them again. They finish what they have started.
func (s *Small) Rest(rest bool) { s.resting.Store(rest) }

// Recovering records that lost ranges are being recovered, until end is called. That may end exports.
func (s *Small) Recovering() (end func()) {
	f := history.Fault{Kind: "recovery", Recovers: true}
	f.Start = s.w.record.Now()
	return func() {
		f.End = s.w.record.Now()
		s.w.record.Add(history.Event{Fault: &f})
	}
}

// spread returns an account in each part of each table.
func spread() (keys []history.Key) {
	for table := range tableCount {
		for slot := int64(0); slot < slots; slot += 2 * registerGap {
			keys = append(keys, account(table, slot))
		}
	}
	return keys
}

// Write sends one transaction that changes rows all over both tables, and reports whether it commits within a limit.
// If not, it goes on being repeated.
// Its waits for some nodes that are off do not grow, or they could use up the limit while the others serve.
func (s *Small) Write(limit time.Duration, off ...string) bool {
	s.w.transport.CloseIdleConnections() // each one to a machine that has since lost power would cost a whole round of tries
	t := history.Txn{ID: s.w.serial.Add(1)}
	for _, key := range spread() {
		t.Ops = append(t.Ops, history.Op{Key: key, Delta: 1})
	}
	s.w.record.Add(history.Event{Txn: &t})
	timeoutAt := func(node string, usual time.Duration) time.Duration {
		if slices.Contains(off, node) {
			return firstTimeout
		}
		return usual
	}
	return s.within(limit, func() bool { return s.w.sendWaiting(t, false, timeoutAt).OK() })
}

// Burst starts many transactions at once, unless the clients rest, so that a fault meets some in flight.
// The rows of each are read the moment that it is acknowledged.
func (s *Small) Burst(seed uint64) {
	if s.resting.Load() || !s.bursting.CompareAndSwap(false, true) {
		return
	}
	sendAndRead := func(t history.Txn, fickle bool) history.Call {
		call := s.w.send(t, fickle)
		if call.OK() {
			s.w.readRows(s.w.finish, t)
		}
		return call
	}
	s.running.Go(func() {
		defer s.bursting.Store(false)
		var writes sync.WaitGroup
		for i := range uint64(burstWrites) {
			writes.Go(func() { s.w.write(s.w.finish, rand.New(rand.NewPCG(seed, i)), sendAndRead) })
		}
		writes.Wait()
	})
}

// Pad writes about so many bytes to the nodes' logs, by rewriting one wide row. It reports whether that was done within a limit.
func (s *Small) Pad(bytes int, limit time.Duration) bool {
	return s.within(limit, func() bool { s.w.pad(bytes); return true })
}

// pad writes one row of the passing table again and again.
func (w *workload) pad(bytes int) {
	for ; bytes > 0 && w.finish.Err() == nil; bytes -= widePassingMemo {
		t := history.Txn{ID: w.serial.Add(1)}
		t.Ops = []history.Op{{Key: history.Key{Table: history.PassingTable}, Row: &history.Row{Writer: t.ID, Memo: widePassingMemo}}}
		w.record.Add(history.Event{Txn: &t})
		w.send(t, false)
	}
}

// within returns what f does, or false if that takes longer than a limit. It leaves f running.
func (s *Small) within(limit time.Duration, f func() bool) bool {
	done := make(chan bool, 1)
	s.running.Go(func() { done <- f() })
	select {
	case ok := <-done:
		return ok
	case <-time.After(limit):
		return false
	}
}

// Read asks every node for the rows that [Small.Write] changes.
func (s *Small) Read() { s.readAll(s.w.finish, spread()...) }

// Finish stops the clients, exports both tables, and checks the record. The cluster should be whole.
func (s *Small) Finish() (history.Verdict, error) {
	w := s.w
	defer w.transport.CloseIdleConnections()
	defer s.giveUp()
	defer time.AfterFunc(patience, s.giveUp).Stop()
	s.stop()
	s.running.Wait()
	for table := range w.tables {
		w.lastExport(table)
	}
	if w.finish.Err() == nil {
		w.awaitCleanup(w.finish)
	}
	if err := w.record.Close(); err != nil {
		return history.Verdict{}, err
	}
	events, err := history.Load(s.path)
	return history.Check(events), err
}
