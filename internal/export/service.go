// Package export serves an export as a file that was never written.
//
// A file is its CSV header, if any, then the table's sections, each tiled by pieces.
// The pieces' totals come from the write path and give every offset, length and
// checksum without a scan. A piece's bytes are rendered beside a replica, compressed,
// and cached on one node, its home, for every export of that instant. Other instants
// are made by editing it: see edit.go.
//
// Invariants:
//   - No byte of a piece is sent before the whole piece has matched its totals.
//   - Rows of another instant go only to a key that could have exported that instant.
//   - A piece that cannot be had is waited for, or fails the download. It is never skipped.
//   - Bytes flow only while the node's view is fresh and shows the export active.
//   - A client that stalls holds no scan slot, and gives up its pieces when others need the room.
//   - The cache is disposable: losing or damaging it costs a scan and nothing else.
package export

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
)

// Config is what a [Service] is built from.
type Config struct {
	Source     Source
	Governor   Governor
	Peers      *http.Client   // reaches the other nodes' Mux
	Mux        *http.ServeMux // only peers may reach it
	CacheDir   string         // emptied at the start
	CacheBytes int64
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// How many pieces a node holds in memory, by purpose. A holder only ever waits for a
// purpose further down the list, so nodes that fetch from each other cannot deadlock.
const (
	readingPieces = 128 // being sent to clients
	aheadPieces   = 64  // fetched before a client needs them
	homePieces    = 48  // being sent to peers from their home
	renderPieces  = 16  // being rendered for peers
)

// sweepEvery bounds the life of whatever a fetch in flight adds after the last [Service.Prune].
const sweepEvery = time.Second

// A piece's newest rendering outlives its exports, so that the next instant can build on it.
const (
	// spareFor is how long it may lie unused while the table has other exports.
	spareFor = 20 * time.Second
	// lingerFor is the same when it has none. It bridges the gaps between exports that end quickly.
	lingerFor = 3 * time.Second
)

// Borrowed pieces are few and short-lived.
const (
	maxBorrowedBytes = 256 << 20
	borrowFor        = 10 * time.Second
)

// Service is one node's part in serving exports.
type Service struct {
	source   Source
	tabs     tabs
	pacer    pacer
	disk     *disk
	log      *slog.Logger
	metrics  *metrics
	codec    *codec
	unpacker unpacker
	cache    *cache // of the pieces whose home this is
	borrowed *cache // of other homes' pieces, while clients pass through them
	peers    *peers

	layouts  layouts
	entitled entitlements
	activity activity
	vanguard vanguard
	awaited  awaited

	scans                           *semaphore.Weighted
	reading, ahead, homing, renders *pool

	// maxWait is how long a client is left without a byte before it is told to come back.
	maxWait time.Duration

	views   chan *meta.View
	stop    context.CancelFunc
	sweeper sync.WaitGroup
}

// New starts a service and registers its handlers for peers.
func New(cfg Config) (*Service, error) {
	codec, err := newCodec()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.RemoveAll(cfg.CacheDir), os.MkdirAll(cfg.CacheDir, 0o700)); err != nil {
		return nil, fmt.Errorf("emptying the export cache: %w", err)
	}
	borrowedBytes := borrowedPart(cfg.CacheBytes)
	cache, err := newCache(filepath.Join(cfg.CacheDir, "home-"), cfg.CacheBytes-borrowedBytes, cfg.Logger)
	if err != nil {
		return nil, err
	}
	borrowed, err := newCache(filepath.Join(cfg.CacheDir, "borrowed-"), borrowedBytes, cfg.Logger)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Service{
		source:   cfg.Source,
		pacer:    pacer{governor: cfg.Governor},
		log:      cfg.Logger,
		codec:    codec,
		unpacker: unpacker{codec: codec},
		cache:    cache,
		borrowed: borrowed,
		peers:    &peers{client: cfg.Peers},
		scans:    semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
		reading:  newPool(readingPieces),
		ahead:    newPool(aheadPieces),
		homing:   newPool(homePieces),
		renders:  newPool(renderPieces),
		maxWait:  24 * time.Second,
		views:    make(chan *meta.View, 1),
		stop:     stop,
	}
	s.disk = &disk{cfg.Governor, s.paceLater}
	cache.disk, borrowed.disk = s.disk, s.disk
	cache.turns.rouse, borrowed.turns.rouse = s.rouse, s.rouse
	s.metrics = newMetrics(cfg.Metrics, s.CacheBytes)
	cfg.Mux.Handle("POST "+piecePath, s.peerHandler(s.homing, s.servePiece))
	cfg.Mux.Handle("POST "+renderPath, s.peerHandler(s.renders, s.render))
	s.sweeper.Go(func() { s.sweep(ctx) })
	return s, nil
}

// TakeActivity returns the exports that clients have used since the last call.
func (s *Service) TakeActivity() []meta.Activity { return s.activity.take() }

// Prune drops what no active export in v can read, or is likely to build on. It returns before that is done.
// It should see every view, since it also notes when keys appear.
func (s *Service) Prune(v *meta.View) {
	s.entitled.learn(v)
	select {
	case s.views <- v:
	default: // the next sweep will see v, or a newer view
	}
}

// CacheBytes returns the size of the cached pieces on disk.
func (s *Service) CacheBytes() int64 { return s.cache.size() + s.borrowed.size() }

func borrowedPart(cacheBytes int64) int64 { return min(cacheBytes/8, maxBorrowedBytes) }

// SetCacheLimit replaces [Config.CacheBytes], and drops the least recently used pieces until the rest fit.
func (s *Service) SetCacheLimit(bytes int64) {
	s.cache.setLimit(bytes - borrowedPart(bytes))
	s.borrowed.setLimit(borrowedPart(bytes))
}

// DropCache empties the cache.
func (s *Service) DropCache() {
	s.cache.clear()
	s.borrowed.clear()
}

// Close stops background work and empties the cache.
func (s *Service) Close() {
	s.stop()
	s.sweeper.Wait()
	s.cache.close()
	s.borrowed.close()
}

func (s *Service) sweep(ctx context.Context) {
	tick := time.NewTicker(sweepEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case v := <-s.views:
			s.prune(v, time.Now())
		case <-tick.C:
			s.unpacker.trim()
			if v, err := s.source.View(); err == nil {
				s.prune(v, time.Now())
			}
		}
	}
}

func (s *Service) prune(v *meta.View, now time.Time) {
	firstNeeded := map[fileID]base.Key{}
	instants := map[instant]bool{}
	exported := map[base.TableID]bool{}
	for i := range v.Exports {
		e := &v.Exports[i]
		if pinned := v.Pinned(e.TS, e.Table); e.Ended == "" && pinned != nil {
			firstNeeded[fileOf(e)] = pinned.From
			instants[fileOf(e).instant], exported[e.Table] = true, true
		}
	}
	s.layouts.retain(instants)
	// needed reports whether an export has yet to read e's piece, at an instant from e's up to another.
	needed := func(e *entry, until base.Timestamp) bool {
		start := e.piece.span.Start
		for file, from := range firstNeeded {
			if file.table == start.Table() && file.format == e.piece.format && e.ts <= file.ts && file.ts < until && start >= from {
				return true
			}
		}
		return false
	}
	s.cache.retain(func(e *entry, is standing) bool {
		unused := now.Sub(is.used)
		spare := unused < lingerFor || unused < spareFor && exported[e.piece.span.Start.Table()]
		return is.until == forever && spare || needed(e, is.until)
	})
	s.borrowed.retain(func(e *entry, is standing) bool { return now.Sub(is.used) < borrowFor && needed(e, e.ts+1) })
}
