package heartbeat

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/logging"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Every node logs every export's end. If only the meta leader did, the line would be lost when a leader died just after committing it.
// An end counts as logged only once its line has been written, so a crash can repeat a line, and cannot lose it.

// auditPause is the time between two saves of what has been logged, and between two tries at looking an export up.
const auditPause = time.Second

// auditPage is how many deliveries a node asks for at once when it starts. After a short stop the first has all that it needs.
const auditPage = 100

// audit is what a node has logged of the exports' ends.
type audit struct {
	mu     sync.Mutex
	logged folder.Endings         // nil until its first view, on a node that knows of nothing earlier
	sought map[meta.ExportID]bool // those that have left the catalog, and are being looked up
	// behind is set until the node has logged the ends of exports that began after its last save. Meanwhile it forgets and saves nothing.
	behind bool
}

// forget drops an export whose end has been logged, and which the catalog no longer lists. It needs the lock.
func (a *audit) forget(id meta.ExportID) {
	if a.behind {
		a.logged[id] = true
	} else {
		delete(a.logged, id)
	}
}

// resumeAudit adds the exports in the node's own replica of the meta group to those that it had saved. Leases that ran out in an outage
// may be ended before the node has its first view, but not before most voters have sent a heartbeat, and so have called this.
// It returns what the node had saved, or nil.
func (s *Sender) resumeAudit() (saved folder.Endings) {
	saved, err := s.cfg.Folder.Endings()
	if err != nil {
		s.cfg.Logger.Warn("could not read which exports' ends were logged", "error", err)
	}
	logged, recorded := maps.Clone(saved), saved != nil || err != nil
	if r := s.cfg.Host.Replica(base.MetaRange); r != nil {
		r.InspectUncommitted(func(m statemachine.Machine) {
			if m, ok := m.(*meta.Machine); ok {
				stored := folder.Endings{}
				for _, e := range m.Catalog.Exports {
					stored[e.ID] = e.Ended != "" && !recorded // an earlier release kept no record
				}
				maps.Copy(stored, logged)
				logged = stored
			}
		})
	}
	s.audit.logged, s.audit.sought, s.audit.behind = logged, map[meta.ExportID]bool{}, saved != nil
	return saved
}

// catchUpAudit logs the ends of exports that are newer than all that the node had saved. If every node has crashed, only their deliveries may tell of them.
func (s *Sender) catchUpAudit(saved folder.Endings) {
	var newestSaved base.Time
	for query := (meta.DeliveryQuery{Limit: auditPage}); s.life.Err() == nil; {
		page, err := s.cfg.Catalog.Deliveries(s.life, query)
		if err != nil {
			_ = wait.For(s.life, auditPause) // the loop looks at the context
			continue
		}
		s.audit.mu.Lock()
		for _, e := range page.Exports { // newest first
			if _, has := saved[e.ID]; has {
				newestSaved = max(newestSaved, e.Created)
			}
			if e.Created < newestSaved {
				page.Next = ""
				break
			}
			if _, known := s.audit.logged[e.ID]; !known {
				s.logIfEnded(e)
			}
		}
		s.audit.behind = page.Next != ""
		s.audit.mu.Unlock()
		if page.Next == "" {
			return
		}
		query.After = page.Next
	}
}

// saveAudit runs until the node stops. It has a goroutine to itself, since no heartbeat may wait for the disk.
func (s *Sender) saveAudit(saved folder.Endings) {
	if saved != nil {
		s.catchUpAudit(saved)
	}
	for wait.For(s.life, auditPause) == nil {
		s.audit.mu.Lock()
		logged := maps.Clone(s.audit.logged)
		s.audit.mu.Unlock()
		if logged == nil || saved != nil && maps.Equal(saved, logged) {
			continue
		}
		if done, err := s.cfg.Folder.SaveEndings(logged); err != nil {
			s.cfg.Logger.Debug("could not save which exports' ends were logged", "error", err)
		} else if done {
			saved = logged
		}
	}
}

// logEndings writes an audit line for each export that has ended, and has none yet. old is the view before, or nil.
func (s *Sender) logEndings(old, view *meta.View) {
	a := &s.audit
	a.mu.Lock()
	defer a.mu.Unlock()
	first := a.logged == nil
	if first {
		a.logged = folder.Endings{}
	}
	for _, e := range view.Exports {
		if e.IsBackupsOwn() { // a continuous backup has one line for each round
			continue
		}
		if e.Ended != "" && !a.logged[e.ID] && !first {
			s.logEnding(e)
		}
		a.logged[e.ID] = e.Ended != ""
	}
	// When hundreds end at once, the catalog does not keep them all.
	for _, id := range slices.Collect(maps.Keys(a.logged)) {
		switch {
		case view.Export(id) != nil || a.sought[id]:
		case a.logged[id]:
			a.forget(id)
		case old != nil && old.Export(id) != nil:
			a.sought[id] = true
			go s.logUnlisted(*old.Export(id))
		default:
			a.sought[id] = true
			go s.logUnlisted(meta.Export{ID: id})
		}
	}
}

// logIfEnded takes in an export that the node did not know of. It needs the audit's lock.
func (s *Sender) logIfEnded(e meta.Export) {
	if e.Ended != "" {
		s.logEnding(e)
	}
	s.audit.logged[e.ID] = e.Ended != ""
}

// logUnlisted logs the end of an export that has left the catalog, with what the meta leader knows of it.
func (s *Sender) logUnlisted(e meta.Export) {
	found, err := s.cfg.Catalog.LookupExport(s.life, e.ID, meta.ToPoll)
	for err != nil && base.CodeOf(err) != base.ExportNotFound {
		if wait.For(s.life, auditPause) != nil {
			return
		}
		found, err = s.cfg.Catalog.LookupExport(s.life, e.ID, meta.ToPoll)
	}
	ended := err == nil && found.Ended != ""
	switch {
	case ended:
		s.logEnding(found)
	case err != nil && e.TableName != "": // one that no view has shown may never have been committed
		s.logEnding(e)
	}
	s.audit.mu.Lock()
	defer s.audit.mu.Unlock()
	if ended {
		s.audit.forget(e.ID)
	} else {
		delete(s.audit.logged, e.ID) // it may be newer than the view
	}
	delete(s.audit.sought, e.ID)
}

func (s *Sender) logEnding(e meta.Export) {
	logging.Audit(s.cfg.Logger, "export ended", "export", e.ID, "owner", e.OwnerName, "table", e.TableName,
		"snapshot_ts", e.TS.String(), "reason", e.Ended, "confirmed_bytes", e.Confirmed, "bytes", e.Size.Bytes,
		"snapshot", e.Snapshot, "rows", e.Rows, "checksum", client.FormatChecksum(e.Size.Checksum), "sent_bytes", e.SentBytes(meta.ExportUsage{}), "verified", e.Verified, "sha256", e.SHA256)
}
