package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// recentlyEnded is how many ended exports stay in the catalog. Older ones are only in the store.
// Every node is sent the whole catalog whenever more than progress changes.
const recentlyEnded = 64

// Export finds any export that ever existed, but for those of a continuous backup that have ended.
func (m *Machine) Export(id ExportID) (Export, bool) {
	if e, ok := m.Granted(id); ok && e.ID == id {
		return e, true
	}
	return Export{}, false
}

// Granted finds the export that a request was given, by the id that any repeat of it proposes.
func (m *Machine) Granted(proposed ExportID) (Export, bool) {
	if e := find(m.Catalog.Exports, func(e Export) bool { return e.ID.Stem() == proposed.Stem() }); e != nil {
		return *e, true
	}
	var e Export
	value := m.store.Get(endedExportSpace + proposed.Stem())
	if value == nil {
		return e, false
	}
	if _, err := e.UnmarshalMsg(value); err != nil {
		panic(fmt.Sprintf("undecodable export: %v", err))
	}
	return e, true
}

// Vet returns the answer to a claim if it is a repeat or cannot be granted.
// Otherwise it returns the tables that the claim's pin must cover.
func (m *Machine) Vet(c Claim) ([]base.TableID, *Result) {
	if c.Snapshot != nil {
		return m.vetSnapshot(c.Snapshot)
	}
	return m.vetExports(c)
}

// vetExport returns the table that an export would be of, or why there can be no such export.
func (m *Machine) vetExport(spec *ExportSpec) (base.TableID, *Result) {
	if owner := m.key(spec.Owner); m.lacksGrant(owner, spec.Table) {
		return 0, new(failure(base.Forbidden, "the key %q may not use the table %q", owner.Name, spec.Table))
	}
	tables, refusal := m.tableIDs(spec.Table)
	if refusal != nil {
		return 0, refusal
	}
	ts := present
	if spec.Snapshot != "" {
		if m.hidden(spec.Snapshot, m.key(spec.Owner)) {
			return 0, noSnapshot(spec.Snapshot)
		}
		s, refusal := m.snapshotToExport(spec.Snapshot)
		if refusal != nil {
			return 0, refusal
		}
		s = m.partWith(s, spec.Table)
		then := m.tableIn(s, spec.Table)
		if then == nil {
			return 0, notCovered(s, spec.Table)
		}
		if refusal := cmp.Or(m.vetSince(spec, s, *then), m.vetDelay(spec, s)); refusal != nil {
			return 0, refusal
		}
		tables[0], ts = *then, s.TS
	} else if hold, refusal := m.standIn(spec.Table); refusal != nil {
		return 0, refusal
	} else if hold != nil {
		tables[0], ts = *m.tableIn(hold, spec.Table), hold.TS
	}
	return tables[0], m.vetRecipe(spec, tables[0], ts)
}

// LeaseOf returns the lease that an export would get now. An export of a named snapshot ends no later than the snapshot's lease.
func (m *Machine) LeaseOf(spec *ExportSpec) time.Duration {
	if spec.Snapshot != "" {
		if named, refusal := m.snapshotToExport(spec.Snapshot); refusal == nil {
			return min(spec.Lease, named.Deadline.Sub(m.Now))
		}
	}
	return spec.Lease
}

func (m *Machine) checkLimits(c Claim) *Result {
	if refusal := m.vetCaller(c.Export.Owner); refusal != nil {
		return refusal
	}
	owner, all, own := m.key(c.Export.Owner), 0, 0
	for _, e := range m.Catalog.Exports {
		if e.Ended == "" {
			all++
			if e.Owner == owner.ID {
				own++
			}
		}
	}
	switch {
	case m.exportsMadeBy(owner.ID) >= maxExportsEver:
		return new(failure(base.Forbidden, "key %q has made the %d exports that a partner's key may ever make: ask for a new key", owner.Name, maxExportsEver))
	case len(c.With) > 0 && len(c.With) >= min(c.MaxExports, cmp.Or(owner.MaxExports, c.MaxExports)):
		return new(failure(base.BadRequest, "%d exports are more than key %q may have at once", len(c.With)+1, owner.Name))
	case all+len(c.With) >= c.MaxExports:
		return new(failure(base.Busy, "the cluster is at its limit of %d active exports", c.MaxExports))
	case owner.MaxExports > 0 && own+len(c.With) >= owner.MaxExports:
		return new(failure(base.Busy, "key %q is at its limit of %d active exports", owner.Name, owner.MaxExports))
	}
	return nil
}

// claim grants an export or a snapshot at the pin ts, or at the snapshot that the export names.
func (m *Machine) claim(c Claim, ts base.Timestamp) Result {
	tables, answer := m.Vet(c)
	if answer != nil {
		return *answer
	}
	var named *Snapshot
	var source *base.SourcePosition
	if c.Export != nil && c.Export.Snapshot != "" {
		named, _ = m.snapshotToExport(c.Export.Snapshot)
		named = m.partWith(named, c.Export.Table)
		ts, source = named.TS, named.Source
	} else {
		ts, source, answer = m.placeClaim(c, ts)
	}
	if answer != nil {
		return *answer
	}
	if slices.ContainsFunc(tables, func(id base.TableID) bool { return m.Catalog.Pinned(ts, id) == nil }) {
		return abandoned()
	}
	if refusal := m.vetInstants(c, ts, named); refusal != nil {
		return *refusal
	}
	m.changed()
	if c.Snapshot != nil {
		return m.createSnapshot(c, ts, tables, source)
	}
	result := eachExport(c, func(spec *ExportSpec) Export { return m.createExport(c, spec, ts, named, source) })
	result.Created = !c.Export.CountOnly
	return result
}

// exportedTable returns the table of a spec that has been vetted. named is its snapshot, or nil.
func (m *Machine) exportedTable(spec *ExportSpec, named *Snapshot) base.TableID {
	if named == nil {
		named, _ = m.standIn(spec.Table)
	}
	if named != nil {
		return *m.tableIn(named, spec.Table)
	}
	return m.table(spec.Table).ID
}

func (m *Machine) createExport(c Claim, spec *ExportSpec, ts base.Timestamp, named *Snapshot, source *base.SourcePosition) Export {
	table := m.exportedTable(spec, named)
	e := Export{
		ID: spec.ID, Owner: spec.Owner, OwnerName: m.key(spec.Owner).Name,
		Table: table, TableName: spec.Table, Format: spec.Format, Encoder: spec.Encoder, TS: ts, TakenAt: c.TakenAt,
		Via: spec.Via, Created: m.Now, Deadline: m.Now.Add(spec.Lease), ExpiresAt: c.WallTime.Add(spec.Lease), Leeway: c.Leeway,
		Expiries: m.walls.expiries(c.WallTime, c.Leeway, spec.Lease),
		Idle:     spec.Idle, Budget: spec.Budget, Needs: base.TableSpan(table).Start, Borrowed: spec.Borrowed,
	}
	if spec.CountOnly {
		e.Rows = m.Catalog.Pinned(ts, table).Totals.Rows
		return e // nothing is kept, so the pin is released unless another claim needs it
	}
	if named != nil {
		e.Snapshot, e.TakenAt = named.Name, named.TakenAt
		e.endWith(named)
		if m.Format >= LatenessSince {
			e.Late = named.Lateness()
		}
	}
	if source != nil {
		e.Source, e.TakenAt = source, source.Time
	}
	if earlier, _ := m.earlierSnapshot(spec); earlier != nil {
		e.Since = Earlier{Snapshot: earlier.Name, TS: earlier.TS, Needs: e.Needs}
		e.endWith(earlier)
	}
	m.size(&e, spec)
	if m.Format >= exportTimesSince {
		e.CreatedAt = c.WallTime
	}
	if named != nil {
		m.noteCopy(named, &e)
	}
	m.shareParts(&e)
	m.Catalog.Exports = append(m.Catalog.Exports, e)
	m.countExport(spec.Owner)
	return e
}

func (m *Machine) confirm(c *Confirm) Result {
	switch e, ok := m.Export(c.ID); {
	case !ok:
		return failure(base.ExportNotFound, "there is no export %q", c.ID)
	case e.Ended != "":
		return Result{Err: base.Expired(e.Ended)}
	case e.Preparing():
		return Result{Err: base.AsError(e.StillPreparing())}
	case c.Offset > e.Size.Bytes:
		return failure(base.PastEnd, "offset %d is past the export's end, %d", c.Offset, e.Size.Bytes)
	case c.Offset <= e.Confirmed:
		return Result{}
	}
	e := find(m.Catalog.Exports, func(e Export) bool { return e.ID == c.ID })
	e.Confirmed = c.Offset
	m.need(e, m.firstNeeded(e, c.Offset))
	m.releaseUnneeded()
	m.progressed(c.ID)
	return Result{}
}

// firstNeeded returns a key in the first section that an export needs from offset on.
// That includes the last whole row before offset, whose key goes into a resume token.
func (m *Machine) firstNeeded(e *Export, offset int64) base.Key {
	if offset == e.Size.Bytes {
		return base.TableSpan(e.Table).End
	}
	if e.Encoder != "" {
		return m.partHolding(e, offset).Span.Start
	}
	sections, rows := m.fileSections(e)
	needs, end := e.Needs, e.Size.Bytes-rows.In[e.Format].Bytes // of the header
	for _, s := range sections {
		if end >= offset {
			break
		}
		if bytes := s.Totals.In[e.Format].Bytes; bytes > 0 {
			needs, end = s.Span.Start, end+bytes
		}
	}
	return needs
}

func (m *Machine) expireLeases() {
	m.endLoads(func(l HiddenTable) bool { return l.Deadline <= m.Now })
	m.endSnapshots(base.EndLease, func(s Snapshot) bool { return s.Deadline <= m.Now })
	m.endExports(base.EndLease, func(e Export) bool { return e.Deadline <= m.Now })
}

func (m *Machine) endExport(c *EndExport) {
	active := func(e Export) bool { return e.ID == c.ID && e.Ended == "" }
	if e := find(m.Catalog.Exports, active); e != nil {
		e.SHA256 = c.SHA256
		e.note(c.Sent, c.Verified)
	} else {
		m.amendDelivery(c.ID, c.Sent, c.Verified)
		m.amendSum(c.ID, c.SHA256)
	}
	m.endExports(c.Reason, active)
}

func (m *Machine) endExports(reason base.EndReason, match func(Export) bool) {
	ending := func(e Export) bool { return e.Ended == "" && match(e) }
	if !slices.ContainsFunc(m.Catalog.Exports, ending) {
		return
	}
	// Ended exports move to the end of the list, so that they stand in the order in which they ended.
	var ended, recorded []Export
	rest := m.Catalog.Exports[:0]
	for _, e := range m.Catalog.Exports {
		if !ending(e) {
			rest = append(rest, e)
			continue
		}
		e.Ended = reason
		if !e.IsBackupsOwn() {
			m.recordEnded(&e)
			recorded = append(recorded, e)
		}
		ended = append(ended, e)
	}
	m.Catalog.Exports = m.withoutLongEnded(append(rest, recorded...))
	m.dropMeasurements(ended)
	m.dropParts(ended)
	m.trimPins()
}

func (m *Machine) recordEnded(e *Export) {
	m.recordDelivery(e)
	if e.Recipe != nil {
		e.Recipe = &Recipe{ID: e.Recipe.ID}
	}
	m.store.Set(endedExportSpace+e.ID.Stem(), statemachine.Encode(nil, e))
}

// withoutLongEnded removes all but a few of the exports that have ended. Each time it takes the oldest of an owner that has most, so that no owner pushes the others' out.
func (m *Machine) withoutLongEnded(exports []Export) []Export {
	type ranked struct{ index, newer int }
	var ended []ranked
	newer := map[KeyID]int{}
	for i, e := range slices.Backward(exports) {
		if e.Ended == "" {
			continue
		}
		ended = append(ended, ranked{i, newer[e.Owner]})
		if m.Format >= endedPerOwnerSince {
			newer[e.Owner]++
		}
	}
	slices.SortStableFunc(ended, func(a, b ranked) int { return a.newer - b.newer })
	dropped := map[ExportID]bool{}
	for _, r := range ended[min(len(ended), recentlyEnded):] {
		dropped[exports[r.index].ID] = true
	}
	return slices.DeleteFunc(exports, func(e Export) bool { return dropped[e.ID] })
}
