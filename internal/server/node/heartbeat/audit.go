package heartbeat

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/logging"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// storedExports returns a view of the exports in the node's own replica of the meta group, or nil. Leases that ran out in an outage
// may be ended before the node has its first view, but not before most voters have sent a heartbeat, and so have called this.
func (s *Sender) storedExports() (stored *meta.View) {
	if r := s.cfg.Host.Replica(base.MetaRange); r != nil {
		r.InspectUncommitted(func(m statemachine.Machine) {
			if m, ok := m.(*meta.Machine); ok {
				stored = meta.NewView(meta.Catalog{Exports: slices.Clone(m.Catalog.Exports)})
			}
		})
	}
	return stored
}

// logEndings writes an audit line for each export that has ended. Every node logs every ending. If only
// the meta leader did, the line would be lost when a leader died just after committing the ending.
func (s *Sender) logEndings(old, view *meta.View) {
	for _, e := range view.Exports {
		if was := old.Export(e.ID); e.Ended != "" && (was == nil || was.Ended == "") {
			s.logEnding(e)
		}
	}
	// When hundreds end at once, the catalog does not keep them all.
	for _, was := range old.Exports {
		if was.Ended == "" && view.Export(was.ID) == nil {
			go func() {
				if e, err := s.cfg.Catalog.LookupExport(context.Background(), was.ID, meta.ToPoll); err == nil {
					was = e
				}
				s.logEnding(was)
			}()
		}
	}
}

func (s *Sender) logEnding(e meta.Export) {
	logging.Audit(s.cfg.Logger, "export ended", "export", e.ID, "owner", e.OwnerName, "table", e.TableName,
		"snapshot_ts", e.TS.String(), "reason", e.Ended, "confirmed_bytes", e.Confirmed, "bytes", e.Size.Bytes,
		"snapshot", e.Snapshot, "rows", e.Rows, "checksum", client.FormatChecksum(e.Size.Checksum), "sent_bytes", e.SentBytes(meta.ExportUsage{}), "verified", e.Verified, "sha256", e.SHA256)
}
