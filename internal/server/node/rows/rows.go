// Package rows reads and writes rows for a member's clients and exports. It admits each call, refuses at once
// one that needs a range which is down, and answers none by a view that lacks a revocation.
package rows

import (
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/server/node/clustertime"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/txnlink"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
	"github.com/quarrytide/tidemark/internal/system/delays"
)

// Config is the parts of a member that a [Service] works with.
type Config struct {
	Directory   *directory.Directory
	Clock       *clustertime.Clock
	Book        *route.Book
	Ranges      *route.Map
	Router      *route.Router
	Link        *txnlink.Link
	Coordinator *txn.Coordinator
	Writes      *admission.Writes
	Governor    *governor.Governor
	Delays      *delays.Log
	Feed        *observer.Feed // nil on a storage node
}

// Service is a member's [api.Rows].
type Service struct{ cfg Config }

// New returns a service. Except for [Service.Scan], its methods may be called only once the directory has a view.
func New(cfg Config) *Service { return &Service{cfg} }
