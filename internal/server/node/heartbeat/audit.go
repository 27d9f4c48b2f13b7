package heartbeat

import (
	"context"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/logging"
)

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
				if e, err := s.cfg.Catalog.LookupExport(context.Background(), was.ID); err == nil {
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
