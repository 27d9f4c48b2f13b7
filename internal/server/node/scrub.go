package node

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/server/scrub"
)

// scrubCost is about what reading a byte, checking it and decompressing it costs a core.
const scrubCost = 3 * time.Nanosecond

func (n *Node) newScrubber(m *member) *scrub.Scrubber {
	db := m.host.Store
	return scrub.New(scrub.Config{
		Tables: db, Bytes: func() int64 { return int64(db.Metrics().DiskSpaceUsage()) },
		ScrubRest: func(pace func(int) error) error { return errors.Join(db.ScrubManifest(pace), m.host.ScrubLog(pace)) },
		Permit:    n.permitScrub, IsDamage: untrustworthy, BadTable: n.foundBadTable, BadRest: n.foundBadRest,
		FS: n.FS, Path: n.folder.Data("scrubbed"), Logger: n.Logger,
	})
}

func (n *Node) permitScrub(ctx context.Context, bytes int) error {
	return n.governor.Wait(ctx, governor.Everyone, time.Duration(bytes)*scrubCost)
}

// foundBadTable treats a bad block as if a read had met it.
func (n *Node) foundBadTable(err error) {
	if !n.damaged.Load() {
		n.fail(err)
	}
}

// foundBadRest takes damage that would stop the next start. The running node does not need
// those bytes, so it serves on until the cluster can spare it, and only then starts again.
func (n *Node) foundBadRest(err error) {
	if n.damaged.Load() || !n.curedByRebuilding(err) {
		return
	}
	ctx, cancel := context.WithTimeout(n.life, firstRetireTime)
	defer cancel()
	if _, refusal := n.askToRetire(ctx); refusal != nil {
		n.logKeeping(err, refusal)
		return
	}
	n.fail(errGivenUp)
}
