// Package export serves an export as if it were one file, although that file is never written anywhere.
//
// A file is its CSV header, if any, then the table's sections, each tiled by pieces.
// The pieces' totals come from the write path and give every offset, length and
// checksum without a scan. A piece's bytes are rendered beside a replica, compressed,
// and cached on one node, its home, for every export of that instant. Other instants
// are made by editing it.
//
// A slice has no totals from the write path. It has a recipe, and is measured before it is served: see prepare.go.
// Its sections and pieces then come from that measurement, and everything else is as for a whole table.
// The rows of either may go through an encoder, to make Parquet or compressed text: see encode.go and parts.go.
//
// This package serves clients. The other jobs have packages of their own, each of which imports only those after it:
// supply gets a piece to a node, cache keeps it, render makes it, standing has rows sorted ahead of time, and layout finds it. They share piece, pace and metrics.
//
// Invariants:
//   - No byte of a piece is sent before the whole piece has matched its totals.
//   - Rows of another instant go only to a key that could have exported that instant.
//   - A piece that cannot be had is waited for, or fails the download. It is never skipped.
//   - Bytes flow only while the node's view is fresh and shows the export active.
//   - A client that stalls holds no scan slot, and gives up its pieces when others need the room.
package export

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/export/supply"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Config is what a [Service] is built from.
type Config struct {
	Source     Source
	Governor   pace.Governor
	Peers      *http.Client   // reaches the other nodes' Mux
	Mux        *http.ServeMux // only peers may reach it
	CacheDir   string         // emptied at the start, but for the standing copies
	CacheBytes int64
	Memory     memory.Scale
	HeldBytes  int64 // of the cache may be in memory, while the disk is shared with live traffic
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// How many pieces a node holds in memory for its clients.
const (
	readingPieces = 160 // being sent to clients
	aheadPieces   = 64  // fetched before a client needs them
)

// sweepEvery bounds the life of whatever a fetch in flight adds after the last [Service.Prune].
const sweepEvery = time.Second

// writeBackEvery is how often the cache looks for memory to free.
const writeBackEvery = 10 * time.Second

// After a sweep, the sweeper rests for this many times as long as the
// sweep took, so that a large cache costs only a small part of a core.
const sweepRest, maxSweepRest = 20, 3 * time.Second

// Service is one node's part in serving exports.
type Service struct {
	source    Source
	pacer     *pace.Pacer
	log       *slog.Logger
	metrics   *metrics.Set
	codec     *piece.Codec
	unpacker  unpacker
	layouts   *layout.Layouts
	renderer  *render.Renderer
	supplier  *supply.Supplier
	partPages *lru.Cache[partPage, meta.Parts]

	entitled       entitlements
	yielding       atomic.Pointer[[]meta.ExportID] // sorted
	activity       activity
	downloads      sync.Map // has each *download that may be broken off
	makingAhead    errgroup.Group
	prefetcher     prefetcher
	preparer       preparer
	reading, ahead *piece.Pool
	opened         opened
	comparisons    *semaphore.Weighted // of a piece with a client's earlier copy
	histories      *semaphore.Weighted // those comparisons that hold the rows of an earlier instant

	// maxWait is how long a client is left without a byte before it is told to come back.
	maxWait atomic.Pointer[time.Duration]

	views   chan *meta.View
	stop    context.CancelFunc
	sweeper sync.WaitGroup
}

// New starts a service and registers its handlers for peers.
func New(cfg Config) (*Service, error) {
	codec, err := piece.NewCodec()
	if err != nil {
		return nil, err
	}
	partPages, err := lru.New[partPage, meta.Parts](cfg.Memory.Count(keptPartPages))
	if err != nil {
		return nil, err
	}
	s := &Service{
		partPages:   partPages,
		comparisons: semaphore.NewWeighted(render.Slots(cfg.Memory)),
		histories:   semaphore.NewWeighted(2 * render.Slots(cfg.Memory)),
		source:      cfg.Source,
		log:         cfg.Logger,
		codec:       codec,
		unpacker:    unpacker{codec: codec, memory: cfg.Memory},
		reading:     piece.NewSharedPool(cfg.Memory.Bytes(readingPieces)),
		ahead:       piece.NewPool(cfg.Memory.Bytes(aheadPieces)),
		views:       make(chan *meta.View, 1),
		preparer:    preparer{changed: make(chan struct{}, 1)},
	}
	s.opened = opened{slots: s.reading, most: cfg.Memory.Count(openedPieces), pieces: map[openID]*openPiece{}}
	s.preparer.nextView.Store(new(make(chan struct{})))
	s.SetYielding(nil)
	s.makingAhead.SetLimit(mostPartsAhead)
	s.maxWait.Store(new(24 * time.Second))
	s.metrics = metrics.New(cfg.Metrics, s.CacheBytes, s.StandingBytes)
	s.pacer = pace.New(cfg.Governor, s.metrics)
	s.renderer = render.New(cfg.Source, codec, s.pacer, s.metrics, cfg.Memory, cfg.Logger)
	s.supplier, err = supply.New(supply.Config{
		Source: cfg.Source, Renderer: s.renderer, Pacer: s.pacer, Metrics: s.metrics,
		Peers: cfg.Peers, Mux: cfg.Mux, CacheDir: cfg.CacheDir, CacheBytes: cfg.CacheBytes, Memory: cfg.Memory, Logger: cfg.Logger,
	})
	if err != nil {
		return nil, err
	}
	s.supplier.HoldUpTo(cfg.HeldBytes)
	s.layouts = s.supplier.Layouts()
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.sweeper.Go(func() { s.sweep(ctx) })
	s.sweeper.Go(func() { s.keepPreparing(ctx) })
	s.sweeper.Go(func() { s.supplier.KeepStanding(ctx) })
	s.sweeper.Go(func() {
		for cfg.HeldBytes > 0 && wait.For(ctx, writeBackEvery) == nil {
			s.supplier.Caches()[0].WriteBack(ctx)
		}
	})
	return s, nil
}

// TakeActivity returns the exports that clients have used since the last call, and those that the node is preparing.
func (s *Service) TakeActivity() []meta.Activity {
	return append(s.activity.take(), s.preparer.progress()...)
}

// NoteUse records that a client has asked for an export's bytes, although it has been refused.
func (s *Service) NoteUse(id meta.ExportID) { s.activity.note(id, 0) }

// Prune drops what no active export in v can read, or is likely to build on. It returns before that is done.
// It should see every view, since it also notes when keys and exports appear.
func (s *Service) Prune(v *meta.View) {
	s.entitled.learn(v)
	s.preparer.noteView()
	select {
	case s.views <- v:
	default: // the next sweep will see v, or a newer view
	}
}

// CacheBytes returns the size of the cached pieces on disk.
func (s *Service) CacheBytes() (total int64) {
	for _, c := range s.supplier.Caches() {
		total += c.Size()
	}
	return total
}

// StandingBytes returns the size of the standing copies.
func (s *Service) StandingBytes() int64 { return s.supplier.Standing().Bytes() }

// SetStandingLimit bounds that, and removes files until the rest fit.
func (s *Service) SetStandingLimit(bytes int64) { s.supplier.Standing().SetLimit(bytes) }

// DropStanding removes the standing copies.
func (s *Service) DropStanding() {
	s.supplier.Standing().Retain(func(*standing.File) bool { return false })
}

// CacheTooSmall reports whether pieces are being rendered again for want of disk.
func (s *Service) CacheTooSmall() bool { return s.supplier.Caches()[0].TooSmall() }

// WireRate returns the bytes a second that this node has lately sent to clients.
func (s *Service) WireRate() int64 { return s.pacer.WireRate() }

// SetCacheLimit replaces [Config.CacheBytes], and drops the least recently used pieces until the rest fit.
func (s *Service) SetCacheLimit(bytes int64) { s.supplier.SetCacheLimit(bytes) }

// DropCache empties the cache. Tests use it to have pieces rendered again.
func (s *Service) DropCache() {
	for _, c := range s.supplier.Caches() {
		c.Clear()
	}
}

// Close stops background work and empties the cache.
func (s *Service) Close() {
	s.stop()
	s.sweeper.Wait()
	s.preparer.ended.Wait()
	s.supplier.Close()
}

// logPanic reports an error if it is a panic, which a retry could otherwise hide.
func (s *Service) logPanic(err error) {
	if p, ok := errors.AsType[*contain.PanicError](err); ok {
		s.log.Error("work on an export failed", "error", p)
	}
}

func (s *Service) sweep(ctx context.Context) {
	tick := time.NewTicker(sweepEvery)
	defer tick.Stop()
	for {
		var v *meta.View
		select {
		case <-ctx.Done():
			return
		case v = <-s.views:
		case <-tick.C:
			s.unpacker.trim()
			v, _ = s.source.View() // a node that is cut off keeps what it has
		}
		if began := time.Now(); v != nil {
			s.supplier.Prune(v, began)
			_ = wait.For(ctx, min(sweepRest*time.Since(began), maxSweepRest))
		}
	}
}
