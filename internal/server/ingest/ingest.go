// Package ingest turns the parts of a load into ranges, without putting their rows through a log.
//
// A client sends a part's rows to one node, its builder, which parses them, totals them and writes the store's files. The builder then has
// the meta group enter the range, and copies the files to the range's nodes, which begin with them. The reasons are in journal/bulk-ingest.md.
//
// Invariants:
//   - Every row has been encoded by a node.
//   - No node is sent a range before the range map has it, and a range's id follows from its rows. So all of its replicas begin alike.
//   - A part's files never replace a replica.
//   - A part counts as stored once its range has had a leader. Until then nothing of it need last, since its client sends it again.
package ingest

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

const (
	// mostUploads is how many parts a node builds at once. Each takes a few megabytes of memory.
	mostUploads = 128
	// consumer gives all loads together the share of one partner.
	consumer governor.Consumer = "loading"
)

// Config is the parts of a node that a [Service] works with.
type Config struct {
	Host     *replica.Host
	Ranges   *route.Map
	Book     *route.Book
	Router   *route.Router
	Governor *governor.Governor
	Logger   *slog.Logger

	// View returns the node's cached catalog, and Refresh one that shows every change made before the call.
	View    func() (*meta.View, error)
	Refresh func(context.Context) (*meta.View, error)
	// Propose has the meta group carry out a command.
	Propose func(context.Context, *meta.Command) (meta.Result, error)
	// HasRoom reports whether the disk could take so many more bytes, and be under no pressure.
	HasRoom func(bytes int64) bool
}

// Service is a node's side of all loads. Any node takes any call, and passes it to the part's builder.
type Service struct {
	Config
	life     context.Context
	turn     atomic.Uint32 // of the next builder
	places   *semaphore.Weighted
	uploads  sync.Map     // the *upload of each UploadID that this node builds
	arriving atomic.Int64 // the bytes of the parts that it is taking
}

// Start returns a service that runs until ctx ends.
func Start(ctx context.Context, cfg Config) *Service {
	s := &Service{Config: cfg, life: ctx, places: semaphore.NewWeighted(int64(cfg.Host.Memory.Count(mostUploads)))}
	s.turn.Store(rand.Uint32())
	cfg.Book.Transport.BulkMux().HandleFunc("POST "+callPath, s.serveCall)
	cfg.Book.Transport.BulkMux().HandleFunc("POST "+replicaPath, s.serveReplica)
	return s
}

// BeginPart gives a part a builder. It returns no id if the load has stored a part with that span.
func (s *Service) BeginPart(ctx context.Context, load meta.LoadID, p UploadHeader) (UploadID, error) {
	if r, _ := s.Ranges.Find(p.Span.Start); r.Descriptor.Span == p.Span && r.HasBegun() {
		return "", s.report(ctx, r)
	}
	view, err := s.View()
	if err != nil {
		return "", err
	}
	nodes := slices.DeleteFunc(slices.Clone(view.Nodes), func(n meta.Node) bool {
		return n.ID != s.Host.Node && (!n.Staying() || n.Yield() != "" || !s.Book.Alive(n.ID))
	})
	first := int(s.turn.Add(1))
	for i := range nodes {
		c := &call{Load: load, Upload: newUploadID(nodes[(first+i)%len(nodes)].ID), Begin: &p}
		if _, err = s.route(ctx, c); err == nil {
			return c.Upload, nil
		}
	}
	return "", base.Errorf(base.Unavailable, "no node can take a part now: %v", err)
}

// AddRows adds some whole lines of NDJSON to a part. Batches are numbered from zero, and a repeat changes nothing.
func (s *Service) AddRows(ctx context.Context, load meta.LoadID, id UploadID, batch int64, rows []byte) error {
	_, err := s.route(ctx, &call{Load: load, Upload: id, Batch: batch, Rows: rows})
	return err
}

// EndPart has a part stored. If that takes long it reports false, and must be called again.
func (s *Service) EndPart(ctx context.Context, load meta.LoadID, id UploadID) (stored bool, _ error) {
	return s.route(ctx, &call{Load: load, Upload: id, End: true})
}

func errLost(id UploadID) error {
	return base.Errorf(base.NotFound, "there is no part %.100q: its node cannot be reached or has restarted, it was idle for too long, or its load has ended. Begin it again", id)
}

// serve answers a call whose builder is this node.
func (s *Service) serve(ctx context.Context, c *call) (stored bool, _ error) {
	if c.Begin != nil {
		return false, s.begin(ctx, c)
	}
	found, _ := s.uploads.Load(c.Upload)
	switch u, known := found.(*upload); {
	case !known || u.load != c.Load:
		return false, errLost(c.Upload)
	case c.End:
		return u.end(ctx)
	default:
		return false, u.add(ctx, c.Batch, c.Rows)
	}
}

func (s *Service) checkRoom(bytes int64) error {
	if !s.HasRoom(s.arriving.Load() + bytes) {
		return meta.ErrNoRoomToLoad(s.Host.Node)
	}
	return nil
}
