package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
	"github.com/quarrytide/tidemark/internal/cluster/route"
)

const (
	// ViewTime is how long after sending a heartbeat a node may act on the answer.
	ViewTime = 4 * time.Second
	// MapPage is about the most entries of the range map in one message, where one with long keys counts as several.
	// Sending all of a large map to every node would take the leader longer than the nodes wait for an answer.
	MapPage = 1000
	// downAfter is the silence after which a node counts as down.
	downAfter = 2 * time.Second
	// loadSettles is how long a new leader may take to report a load that it measured wholly as the leader.
	loadSettles = 5 * time.Second
)

// nodeReport is a node's latest report. The zero value stands for a node that was down when the term began.
type nodeReport struct {
	heard     time.Time
	absent    time.Duration // of the leader's [presence], by then
	madeUp    uint64        // see [Heartbeat]
	refusing  time.Time     // since when it has said that it answers users with 503, or zero
	served    time.Time     // when it last did not say that
	wall      time.Time     // its time of day then
	wallAt    time.Duration // when in the term that was, by the host's clock, which counts a suspension of this machine as the cluster's time does
	dating    dating
	catalog   meta.CatalogVersion
	load      meta.Load
	survey    Survey
	surveyed  time.Time
	footprint *Footprint

	unconfirmed map[base.RangeID]bool // replaced, and never changed
	confirmed   map[base.RangeID]bool // likewise
	deleted     []base.Expulsion
}

// keepsRefusing reports whether a node has refused users for as long as a silent one takes to count as down.
func (n *nodeReport) keepsRefusing() bool {
	return !n.refusing.IsZero() && time.Since(n.refusing) >= downAfter
}

type rangeReport struct {
	known    time.Time // since when this leader has known of the range
	heard    time.Time
	leader   base.NodeID
	caughtUp int
	behind   []base.NodeID
	ready    []base.NodeID
	load     int64
	table    base.TableID
	bytes    int64
	moving   *placement.Move
	restAt   time.Time // the range is left alone until then, so that the map can catch up
	handedAt time.Time // of its last handover
	demoting bool
	demoteAt time.Time // no demotion begins before then
	term     uint64
	termAt   time.Time // when that term was first reported

	vacantSince time.Time // zero unless it can be retired
}

// noteLoad takes in the load that a range's leader reports. A new leader reports too little at first.
// If that were believed, its node would seem idle however many ranges it had just been given, and would be given more.
func (r *rangeReport) noteLoad(term uint64, load int64, now time.Time) {
	if term != r.term {
		r.term, r.termAt = term, now
	}
	if now.Sub(r.termAt) < loadSettles {
		load = max(load, r.load)
	}
	r.load = load
}

func lookup[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}

// reportOf returns what is known of a range. The caller holds l.mu.
func (l *Leader) reportOf(id base.RangeID) *rangeReport {
	if l.ranges[id] == nil {
		l.ranges[id] = &rangeReport{known: time.Now()}
	}
	return l.ranges[id]
}

// forgetSilentRanges drops the reports of ranges that are gone, it seems. The caller holds l.mu.
func (l *Leader) forgetSilentRanges() {
	for id, r := range l.ranges {
		if r.moving == nil && time.Since(r.heard) > time.Minute {
			l.sizes.resize(r, r.table, 0)
			delete(l.ranges, id)
		}
	}
}

// silence returns for how long this leader has listened, and not heard from a node. The caller holds l.mu.
func (l *Leader) silence(id base.NodeID) time.Duration {
	switch n, now := l.nodes[id], l.presence.now(); {
	case n == nil:
		return now.Sub(l.began)
	case n.heard.IsZero():
		return now.Sub(l.began) + downAfter
	default:
		return now.Sub(n.heard) + n.absent
	}
}

// up reports whether a member seems to be working. The caller holds l.mu.
func (l *Leader) up(n meta.Node) bool { return !n.Lost && l.silence(n.ID) < downAfter }

func (l *Leader) members() (nodes []meta.Node) {
	l.inspect(func(m *meta.Machine) { nodes = slices.Clone(m.Catalog.Nodes) })
	return nodes
}

// storageNodes returns the members whose disks and load decide what the cluster admits.
func (l *Leader) storageNodes() []meta.Node { return meta.StorageNode.Among(l.members()) }

// heartbeat records a node's report, and answers with the changes that the node has not seen.
func (l *Leader) heartbeat(hb *Heartbeat) (*Briefing, *base.Error) {
	b := &Briefing{Ranges: []meta.Range{route.Describe(l.replica)}}
	var catalog *meta.Catalog
	var news []meta.Range
	var logged base.Time
	l.inspect(func(m *meta.Machine) {
		catalog, logged, news = l.catalogFor(m, hb, b), m.Now, m.Ranges.NewsIn(hb.News)
		changed, reached := m.Ranges.Since(hb.Map, m.MapVersion, MapPage)
		b.Ranges, b.Map, b.More = append(b.Ranges, changed...), reached, reached < m.MapVersion
	})
	switch {
	case catalog == nil || catalog.Cluster != hb.Cluster:
		return nil, base.Errorf(base.Forbidden, "the node's data belongs to another cluster")
	case !slices.ContainsFunc(catalog.Nodes, func(n meta.Node) bool { return n.ID == hb.Node && n.Token == hb.Token && !n.Lost }):
		if l.disown(hb.Token) == errNeverHad {
			return nil, errNeverHad
		}
		b = &Briefing{Stranger: true}
		l.inspect(func(m *meta.Machine) { b.Removed = m.WasRemoved(hb.Node) })
		return b, nil
	}
	l.Host.Log.Witness(hb.Node, hb.Seq)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.record(hb)
	l.recordDating(hb, catalog.Losses())
	l.news = append(l.news, news...)
	l.tellTime(hb, b, catalog.Losses(), logged)
	b.Yielding = l.yielding
	if hb.Outages != l.outages.Hash {
		b.Outages = new(l.outages)
	}
	for _, n := range catalog.Nodes {
		if n.ID == hb.Node && n.Role == meta.ExportNode {
			b.Shared = uint32(l.sharedWith(hb.Footprint, catalog.Nodes))
		}
		if !l.up(n) {
			b.Down, b.Silences = append(b.Down, n.ID), append(b.Silences, Silence{n.ID, l.wholeSilence(n.ID)})
		} else if r := l.nodes[n.ID]; r != nil && n.Role == meta.StorageNode && PressureOf(r.load) == NoWrites {
			b.Full = append(b.Full, n.ID)
		}
		if hb.Survey != nil {
			b.Marks = append(b.Marks, l.markOf(n.ID))
		}
	}
	return b, nil
}

// markOf needs l.mu.
func (l *Leader) markOf(node base.NodeID) Mark {
	highest := l.Host.Log.HighestMark(node)
	mark := Mark{Node: node, Seq: highest.Seq, Run: highest.Run}
	if r := l.nodes[node]; r != nil {
		mark.MadeUp = r.madeUp
	}
	return mark
}

// catalogFor adds to a briefing whatever brings a node's catalog up to date: nothing, the exports' progress, or the catalog itself.
// It returns a copy of the catalog, which may lack the latest progress. All briefings share that copy, so nobody may change it.
func (l *Leader) catalogFor(m *meta.Machine, hb *Heartbeat, b *Briefing) *meta.Catalog {
	if l.editions.catalog == nil || !m.OnlyProgressSince(l.editions.catalog.Version) {
		l.editions.publish(&m.Catalog)
	}
	has := hb.Catalog
	if !m.OnlyProgressSince(has) {
		l.editions.brief(hb, b)
		has = l.editions.catalog.Version
	}
	if has != m.Catalog.Version {
		b.Progress = m.ProgressSince(has)
	}
	return l.editions.catalog
}

// record stores what a heartbeat reports. The caller holds l.mu.
func (l *Leader) record(hb *Heartbeat) {
	now := time.Now()
	n := lookup(l.nodes, hb.Node)
	n.heard, n.wall, n.catalog, n.load = now, hb.Wall, hb.Catalog, hb.Load
	n.footprint, n.wallAt = hb.Footprint, l.elapsed()
	n.unconfirmed, n.confirmed, n.deleted = setOf(hb.Unconfirmed), setOf(hb.Confirmed), hb.Deleted
	l.timers.Hear(l.elapsed(), hb.Timers)
	l.presence.attend()
	n.absent, n.madeUp = l.presence.absent, hb.MadeUp
	if !hb.Refuses {
		n.refusing, n.served = time.Time{}, now
	} else if n.refusing.IsZero() {
		n.refusing = now
	}
	for _, a := range hb.Activity {
		e := lookup(l.exports, a.Export)
		if a.Prepared > 0 {
			e.notePrepared(hb.Node, a.Prepared)
			continue
		}
		e.usedAt(hb.Node, l.presence.now())
		e.speed.note(hb.Node, a)
	}
	if hb.Survey == nil {
		return
	}
	n.survey, n.surveyed = *hb.Survey, now
	for _, led := range n.survey.Led {
		r := l.reportOf(led.Range)
		r.heard, r.leader, r.caughtUp, r.behind = now, hb.Node, led.CaughtUp, led.Behind
		r.noteLoad(led.Term, led.Load, now)
		l.sizes.resize(r, led.Table, led.Bytes)
		r.ready = led.Ready
		r.noteVacancy(led.Vacant, now)
	}
}
