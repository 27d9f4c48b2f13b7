// Package supply gets a piece to the node that needs it: from that node's cache, from the piece's home, or from a replica.
// It chooses homes and replicas, speaks the protocol between nodes, and decides what the caches keep.
//
// Invariants:
//   - No piece is cached or handed on before it has matched its totals.
//   - A piece of a measured export is made only from rows that have matched the write path's totals, and never from another instant's rendering.
//   - A stack is handed on only for a client that is entitled to every instant in it.
//   - Work on a piece ends when no export needs it, or when a node fails. It never ends because it has taken long, but it moves to another node if a link is very slow.
package supply

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Source is what a [Supplier] needs to know of the cluster.
type Source interface {
	// Self returns this node's id.
	Self() base.NodeID
	// View returns the node's cached catalog, without I/O. It fails with Unavailable
	// if the node has not heard from the meta group lately.
	View() (*meta.View, error)
	// Refresh returns a view that shows every change made before the call.
	Refresh(ctx context.Context) (*meta.View, error)
	// LiveNodes returns the nodes that are up, in id order. A node that dies
	// stays listed for a second or two.
	LiveNodes() []meta.Node
	// Locate returns the range that holds a key, as far as this node knows. It may be out of date.
	Locate(key base.Key) (meta.Range, bool)
	// Observed returns the keys of each range that the node keeps an observer of. It reports false until the node has opened those.
	Observed() (spans []base.Span, known bool)
	// Sections is that of a [layout.Source].
	Sections(ctx context.Context, at layout.Instant) ([]base.Extent, error)
	// Pieces returns the extents that tile a section of a table, as its replicas list them.
	Pieces(ctx context.Context, ts base.Timestamp, section base.Extent) ([]base.Extent, error)
}

// Config is what a [Supplier] is built from.
type Config struct {
	Source     Source
	Renderer   *render.Renderer
	Pacer      *pace.Pacer
	Metrics    *metrics.Set
	Peers      *http.Client   // reaches the other nodes' Mux
	Mux        *http.ServeMux // only peers may reach it
	CacheDir   string         // emptied at the start, but for the standing copies
	CacheBytes int64
	Memory     memory.Scale
	Logger     *slog.Logger
}

// These say how many pieces a node holds in memory for its peers, by purpose. The holder of a buffer only ever waits for
// one from further down this list, and never for a client's buffer. So nodes that fetch from each other cannot deadlock.
const (
	homePieces     = 60   // being sent to peers from their home
	gatheredPieces = 60   // of measured exports, being made for their homes
	derivedParts   = 4096 // being taken from sorted batches for peers; these are empty until they have had a lane, so they do not shrink with the memory
	renderPieces   = 16   // being rendered for peers
)

// maxBorrowedBytes bounds the cache of other homes' pieces, which are few and short-lived.
const maxBorrowedBytes = 256 << 20

// Supplier gets pieces for its node's clients, and for its peers.
type Supplier struct {
	source     Source
	renderer   *render.Renderer
	pacer      *pace.Pacer
	metrics    *metrics.Set
	log        *slog.Logger
	cache      *cache.Cache // of the pieces whose home this is
	borrowed   *cache.Cache // of other homes' pieces, while clients pass through them
	standing   *standing.Files
	background *cache.BackgroundWriter // of those
	fileSizes  fileSizes
	peers      *peers
	open       context.Context // ends with [Supplier.Close]
	close      context.CancelFunc
	layouts    *layout.Layouts

	awaited, awaitedHomes awaited // of replicas, and of sections' homes
	conditions            conditions
	helped                *wait.Line // for requests that are put to both observers

	stuck      atomic.Bool // at the last of these looks
	stuckLooks rate.Sometimes

	recipes           sync.Map // base.RecipeID to *Recipe
	calls             callLimits
	sortingAhead      sortingSections
	sorting           sortingLanes
	encoding, holding piece.Lanes // of parts
	descriptions      *lru.Cache[partID, piece.Encoded]
	directories       *lru.Cache[sortedID, sorted.Directory]
	places            *lru.Cache[pieceAt, rowNumbers]
	measurements      *lru.Cache[measurementID, measurement]
	batchings         *lru.Cache[batchingID, *batching]
}

// New returns a supplier with empty caches, and registers its handlers for peers.
func New(cfg Config) (*Supplier, error) {
	if err := emptyCacheDir(cfg.CacheDir); err != nil {
		return nil, fmt.Errorf("emptying the export cache: %w", err)
	}
	files, err := standing.Open(filepath.Join(cfg.CacheDir, standing.Folder), cfg.Memory, cfg.Logger)
	if err != nil {
		return nil, fmt.Errorf("opening the standing copies: %w", err)
	}
	borrowedBytes := borrowedPart(cfg.CacheBytes)
	own, err := cache.New(filepath.Join(cfg.CacheDir, "home-"), cfg.CacheBytes-borrowedBytes, cfg.Memory, cfg.Pacer, cfg.Metrics, cfg.Logger)
	if err != nil {
		return nil, err
	}
	borrowed, err := cache.New(filepath.Join(cfg.CacheDir, "borrowed-"), borrowedBytes, cfg.Memory, cfg.Pacer, cfg.Metrics, cfg.Logger)
	if err != nil {
		return nil, err
	}
	measurements, err := lru.New[measurementID, measurement](cfg.Memory.Count(keptMeasurements))
	if err != nil {
		return nil, err
	}
	batchings, err := lru.New[batchingID, *batching](cfg.Memory.Count(keptBatchings))
	if err != nil {
		return nil, err
	}
	directories, err := lru.New[sortedID, sorted.Directory](cfg.Memory.Count(keptDirectories))
	if err != nil {
		return nil, err
	}
	descriptions, err := lru.New[partID, piece.Encoded](cfg.Memory.Count(keptDescriptions))
	if err != nil {
		return nil, err
	}
	places, err := lru.New[pieceAt, rowNumbers](cfg.Memory.Count(keptPlaces))
	if err != nil {
		return nil, err
	}
	s := &Supplier{
		descriptions: descriptions, encoding: piece.LanesOf(render.Slots(cfg.Memory)), holding: piece.LanesOf(heldPerSlot * render.Slots(cfg.Memory)),
		source: cfg.Source, renderer: cfg.Renderer, pacer: cfg.Pacer, metrics: cfg.Metrics, log: cfg.Logger,
		cache: own, borrowed: borrowed, standing: files, background: &cache.BackgroundWriter{Pacer: cfg.Pacer}, fileSizes: fileSizesFor(cfg.Memory, render.Slots(cfg.Memory)),
		helped: wait.NewLine(helpedPerSlot * render.Slots(cfg.Memory)),
		peers:  &peers{client: cfg.Peers, live: cfg.Source.LiveNodes},
		calls:  callLimits{self: cfg.Source.Self, slots: render.Slots(cfg.Memory), lines: map[callKind]*callLine{}}, sortingAhead: sortingSections{all: map[sortedID]bool{}},
		sorting: newSortingLanes(cfg.Memory), measurements: measurements, batchings: batchings, directories: directories, places: places,
	}
	s.open, s.close = context.WithCancel(context.Background())
	s.stuckLooks.Interval = keepAliveEvery
	s.layouts = layout.New(listing{s}, cfg.Memory)
	cfg.Mux.HandleFunc("GET "+conditionPath, s.serveCondition)
	cfg.Mux.Handle("POST "+derivePath, s.peerHandler(piece.NewPool(derivedParts), s.derive))
	cfg.Mux.Handle("POST "+gatherPath, s.peerHandler(piece.NewSharedPool(cfg.Memory.Bytes(gatheredPieces)), s.renderGathered))
	cfg.Mux.Handle("POST "+describePath, s.peerHandler(piece.NewPool(derivedParts), s.describe))
	cfg.Mux.Handle("POST "+encodePath, s.peerHandler(piece.NewPool(derivedParts), s.encode))
	cfg.Mux.Handle("POST "+piecePath, s.unlessCramped(s.peerHandler(piece.NewSharedPool(cfg.Memory.Bytes(homePieces)), s.servePiece)))
	cfg.Mux.Handle("POST "+readBackPath, s.peerHandler(piece.NewPool(cfg.Memory.Bytes(renderPieces)), s.readBack))
	cfg.Mux.Handle("POST "+renderPath, s.peerHandler(piece.NewPool(cfg.Memory.Bytes(renderPieces)), s.renderer.Render))
	return s, nil
}

// emptyCacheDir leaves a folder that has nothing but the standing copies.
func emptyCacheDir(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700))
	}
	for _, entry := range entries {
		if entry.Name() != standing.Folder {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

// Standing returns the node's standing copies.
func (s *Supplier) Standing() *standing.Files { return s.standing }

// Layouts returns what the node knows of where pieces lie.
func (s *Supplier) Layouts() *layout.Layouts { return s.layouts }

// Caches returns the cache of the node's own pieces, and that of the pieces that it has borrowed.
func (s *Supplier) Caches() []*cache.Cache { return []*cache.Cache{s.cache, s.borrowed} }

// SetCacheLimit replaces [Config.CacheBytes], and drops the least recently used pieces until the rest fit.
func (s *Supplier) SetCacheLimit(bytes int64) {
	s.cache.SetLimit(bytes - borrowedPart(bytes))
	s.borrowed.SetLimit(borrowedPart(bytes))
}

// HoldUpTo does what [cache.Cache.HoldUpTo] does, for both caches together.
func (s *Supplier) HoldUpTo(bytes int64) {
	s.cache.HoldUpTo(bytes - borrowedPart(bytes))
	s.borrowed.HoldUpTo(borrowedPart(bytes))
}

func borrowedPart(cacheBytes int64) int64 { return min(cacheBytes/8, maxBorrowedBytes) }
