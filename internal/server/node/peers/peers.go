// Package peers finds out who the other nodes are, and tells them who this one is. So it gathers the facts on which package identity decides.
// It works before the node is a member, and while the meta group is down.
package peers

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

const (
	// AskTime bounds one round of questions.
	AskTime = time.Second
	// ListenTime is how long a node that has started waits for a call. Running members dial an absent storage node more often than that.
	ListenTime = 1500 * time.Millisecond
	// RetryPause lies between two rounds.
	RetryPause = 100 * time.Millisecond
	// RefusalPause follows a refusal that only a change in the cluster can lift.
	RefusalPause = time.Second
)

// Config is the parts of a node that a [Service] works with.
type Config struct {
	Addr      string
	Join      []string
	Clock     boottime.Clock
	Folder    *folder.Folder
	Transport *transport.Transport
	Book      *route.Book
	Directory *directory.Directory
	Catalog   *catalog.Client
	Logger    *slog.Logger
	// Log returns the node's log, or nil while that is not open.
	Log func() *raftlog.Log
	// Host returns the node's replicas, or nil until they have started.
	Host func() *replica.Host
	// Orders returns whether an operator has vouched for this node's disk, and which nodes one has given up.
	Orders func() (vouched bool, givenUp []base.NodeID)
	// Vouching returns whether a vouch is about to confirm the replicas.
	Vouching func() bool
}

// Service asks and answers for one process.
type Service struct {
	cfg       Config
	life      context.Context
	callers   callers
	strangers callers
	movers    movers
	waivers   waivers
	reached   atomic.Bool                     // a peer has called it at its address
	misled    atomic.Uint64                   // the last process whose address led to another when this node called it back
	members   atomic.Pointer[identity.Roster] // once it acts as one
	unsaved   chan struct{}                   // has a token if the roster or the runs have changed

	farewells sync.Map // the last process of each node that has said so

	claim    atomic.Uint64 // see [Service.Claim]
	granting sync.Mutex
	grants   identity.Grants

	shown, excused atomic.Uint64 // as in the folder's identity, if that could not be saved
}

// New returns a service whose work in the background ends with ctx.
func New(ctx context.Context, cfg Config) *Service {
	return &Service{
		cfg: cfg, life: ctx, callers: callers{called: make(chan struct{}, 1)}, unsaved: make(chan struct{}, 1), grants: identity.Grants{},
	}
}
