package heartbeat

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func (s *Sender) absorb(b *control.Briefing) {
	if b.Catalog != nil {
		s.cfg.Host.SetExpulsions(b.Catalog.LastTable, b.Catalog.Expelled)
		s.cfg.Host.ExpectFoundingsAfter(base.Founding(b.Catalog.LastFounding))
		s.cfg.Book.Learn(b.Catalog.Nodes)
		s.cfg.Peers.SetRoster(s.cfg.Peers.Roster().With(b.Catalog.Nodes))
		coordinators := len(meta.StorageNode.Among(b.Catalog.Nodes))
		s.cfg.Meta.ShareOracle(coordinators)
		s.cfg.Writes.ShareLeaders(coordinators)
	}
	if view := s.cfg.Directory.Last(); view != nil && isMeasuredWhileIdle(view, s.cfg.Host.Node) {
		s.cfg.Governor.KeepMeasuring()
	}
	s.cfg.Book.SetDown(b.Down)
	if b.Outages != nil {
		s.cfg.Router.Outages.Set(b.Outages.Hash, b.Outages.Ranges)
	}
	s.cfg.Directory.SetFull(b.Full)
	s.cfg.Keeper.NoteFull(b.Full)
	s.cfg.Exports.SetYielding(b.Yielding)
	s.cfg.Governor.Share(governor.Sharing(b.Shared))
	for _, mark := range b.Marks {
		s.cfg.Host.Log.Learn(mark.Node, base.Mark{Run: mark.Run, Seq: mark.Seq}, mark.MadeUp)
	}
	s.pollMetaGroup(b)
	s.cfg.Router.Map.Update(b.Ranges...)
	s.cfg.Keeper.NoteRanges(b.Ranges)
	s.mapSeen.Store(uint64(b.Map))
	if b.Catalog == nil {
		if b.Progress != nil {
			s.cfg.Directory.Publish(s.cfg.Directory.Last().With(b.Progress))
		}
		return
	}
	view := s.cfg.Clock.UpToNow(meta.NewView(*b.Catalog))
	if b.Progress != nil {
		view = view.With(b.Progress)
	}
	for _, r := range view.Recoveries { // the map may lag, but no call may go to a range that the catalog has replaced
		s.cfg.Router.Map.Update(meta.Range{Descriptor: r.Range})
	}
	old := s.cfg.Directory.Last()
	s.cfg.Directory.Publish(view)
	s.cfg.Exports.Prune(view)
	s.cfg.Host.Store.ShredDeletionsIf(mustShred(view))
	s.logEndings(old, view)
	if old != nil && old.LastFounding != view.LastFounding {
		s.cfg.Keeper.Nudge()
	}
	if old == nil || !sameTables(old, view) {
		s.cfg.Router.Map.Prune(b.Catalog)
		s.news.briefed.Prune(b.Catalog)
		s.cfg.Directory.RequestHeartbeat() // the leader waits to hear that every node knows
		s.cfg.Keeper.Nudge()
		if dropsColumn(old, view) {
			s.cfg.Host.WipeLog() // it may have the values even if no replica here does
		}
	}
}

// isMeasuredWhileIdle reports whether a node's stalls matter even without live traffic. A slow one would otherwise
// seem to have recovered once it leads nothing, and an export node's work is for instants.
func isMeasuredWhileIdle(view *meta.View, id base.NodeID) bool {
	n := view.Node(id)
	return n != nil && (n.Slow || n.Role == meta.ExportNode && len(view.Pins) > 0)
}

// dropsColumn reports whether a view shows a column's drop that an earlier one, which may be nil, does not.
// A table that has gone unseen counts too, since nothing says what it dropped.
func dropsColumn(old, view *meta.View) bool {
	if old == nil && int(view.LastTable) > len(view.Stored())+len(view.Loads) ||
		old != nil && slices.ContainsFunc(old.Tables, func(t meta.Table) bool { return view.TableByID(t.ID) == nil }) {
		return true
	}
	return slices.ContainsFunc(view.Stored(), func(t meta.Table) bool {
		var known base.Revision
		if old != nil && old.TableByID(t.ID) != nil {
			known = old.TableByID(t.ID).Schema.Revision()
		}
		return t.Revision() > known && view.TableByID(t.ID).Schema.LastDrop(t.Revision()) > known
	})
}

// pollMetaGroup tells the node's reads which of the meta group's voters to hear from.
func (s *Sender) pollMetaGroup(b *control.Briefing) {
	if len(b.Ranges) == 0 || s.cfg.Book.Transport.Version() < meta.MetaPollsSince {
		return
	}
	var nodes int
	if view := s.cfg.Directory.Last(); view != nil {
		nodes = len(view.Nodes)
	}
	s.cfg.Book.Confirmer.SetMetaGroup(b.Ranges[0].Descriptor, control.QuestionGap(nodes))
}

// sameTables reports whether two views have the same tables and columns. Counting is
// enough, because a table only ever goes on from hidden, named or closing to a later one of those, or to purged.
func sameTables(a, b *meta.View) bool {
	return len(a.Recoveries) == len(b.Recoveries) && a.LastTable == b.LastTable && len(a.Loads) == len(b.Loads) && len(a.Closing) == len(b.Closing) &&
		slices.EqualFunc(a.Tables, b.Tables, func(x, y meta.Table) bool { return x.Revision() == y.Revision() })
}

// followVersion takes the catalog's version. Only the first node to hear of that needs to, since the others have it from the connection.
func (s *Sender) followVersion(view *meta.View) {
	if err := s.cfg.Book.Transport.Raise(view.ClusterVersion); err != nil {
		s.cfg.Logger.Error("this node cannot take the cluster's version", "error", err) // the next heartbeat tries again
	}
}
