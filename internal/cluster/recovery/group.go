package recovery

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// This file decides how a meta group that has lost its majority is founded again. The reasons are in journal/bugs/meta-group-lost.md.

// GroupIsLost reports whether the running nodes have no majority of the meta group's voters that can read their replicas.
func GroupIsLost(all []Testimony) bool {
	newest := slices.MaxFunc(all, func(a, b Testimony) int {
		return cmp.Compare(a.Meta.Descriptor.Generation, b.Meta.Descriptor.Generation)
	})
	return !newest.Meta.Descriptor.HasQuorum(func(id base.NodeID) bool {
		return slices.ContainsFunc(all, func(t Testimony) bool { return t.Self.ID == id && t.isWhole() })
	})
}

func (t Testimony) isWhole() bool { return t.Meta.Descriptor.Generation != 0 && !t.Meta.Stuck }

// GroupFounder returns the node that has the best whole replica of the meta group, or zero.
func GroupFounder(all []Testimony) base.NodeID {
	whole := slices.DeleteFunc(slices.Clone(all), func(t Testimony) bool { return !t.isWhole() })
	if len(whole) == 0 {
		return 0
	}
	return slices.MinFunc(whole, func(a, b Testimony) int { return cmp.Or(compare(a.Meta, b.Meta), cmp.Compare(a.Self.ID, b.Self.ID)) }).Self.ID
}

// Refound makes the founder's machine, which has applied all of its log, that of the new group. It returns what the operator must agree to.
func Refound(m *meta.Machine, founder base.NodeID, all []Testimony, ends []meta.StatedEnd) (GroupReport, error) {
	e := meta.Evidence{Ends: ends}
	var era base.Era
	own := all[slices.IndexFunc(all, func(t Testimony) bool { return t.Self.ID == founder })]
	e.LastSure = slices.MinFunc(own.Catalogs, byVersion).LastTable
	for _, t := range all {
		e.Overtaken, e.Now = e.Overtaken || t.Term > own.Meta.Term && t.isOfEra(own), max(e.Now, t.Now)
		e.Running, e.Catalogs, e.Replicas = append(e.Running, t.Self), append(e.Catalogs, t.Catalogs...), append(e.Replicas, t.Replicas...)
		e.LastNode, era = max(e.LastNode, t.LastNode), max(era, t.Meta.Descriptor.Era())
	}
	report, latest := GroupReport{Source: founder}, slices.MaxFunc(e.Catalogs, byVersion)
	if !e.Overtaken && m.Catalog.Version > latest.Version {
		latest = m.Catalog
	}
	for _, export := range latest.Exports {
		if export.Ended == "" {
			report.Exports = append(report.Exports, export.ID)
		}
	}
	for _, s := range latest.Snapshots {
		report.Snapshots = append(report.Snapshots, s.Name)
	}
	generation := era.Next().FirstGeneration()
	fates, loads, err := m.Refound(base.Descriptor{ID: base.MetaRange, Generation: generation, Replicas: []base.Replica{{ID: base.NewReplicaID(generation, founder)}}}, e)
	if err != nil {
		return GroupReport{}, err
	}
	report.Fates, report.Loads = fates, loads
	report.InDoubt = inDoubt(meta.NewView(m.Catalog), e.Replicas)

	name := sha256.New()
	for _, k := range m.Catalog.Keys {
		if !k.Expired {
			report.Keys = append(report.Keys, k)
			_, _ = fmt.Fprintln(name, k.ID, k.Hash, k.Revision)
		}
	}
	for _, t := range m.Catalog.Tables {
		report.Tables = append(report.Tables, t.Definition.Name)
	}
	for _, n := range m.Catalog.Nodes {
		if n.Lost {
			report.Gone = append(report.Gone, n.ID)
		}
	}
	_, _ = fmt.Fprintf(name, "%d %d %d %q %q", generation, founder, report.Gone, report.Tables, report.Fates)
	for _, l := range report.Loads {
		_, _ = fmt.Fprintln(name, l.ID, l.End)
	}
	report.Plan = fmt.Sprintf("%.12x", name.Sum(nil))
	return report, nil
}

func byVersion(a, b meta.Catalog) int { return cmp.Compare(a.Version, b.Version) }

// isOfEra reports whether a node's terms are of the founder's group, and not of one that an earlier recovery replaced. Its catalogs would then be far behind.
func (t Testimony) isOfEra(founder Testimony) bool {
	earliest := slices.MinFunc(founder.Catalogs, byVersion)
	return slices.ContainsFunc(t.Catalogs, func(c meta.Catalog) bool { return c.Version >= earliest.Version })
}

// inDoubt returns the writes that are prepared and not decided. Their verdicts may be lost, or come from entries that were never committed.
func inDoubt(view *meta.View, replicas []meta.Sighting) (all []InDoubt) {
	listed := map[ranges.Pending]bool{}
	for _, s := range replicas {
		table := view.TableByID(s.Range.Descriptor.Span.Start.Table())
		for _, p := range s.Pending {
			if table != nil && !listed[p] {
				first, _ := table.Schema.AppendKeyJSON(nil, p.Keys.First.PrimaryKey()) // the keys came from the same table
				last, _ := table.Schema.AppendKeyJSON(nil, p.Keys.Last.PrimaryKey())
				all, listed[p] = append(all, InDoubt{p.Txn, table.Schema.Definition().Name, first, last}), true
			}
		}
	}
	slices.SortFunc(all, func(a, b InDoubt) int {
		return cmp.Or(cmp.Compare(a.Txn.Serial, b.Txn.Serial), cmp.Compare(a.Table, b.Table), slices.Compare(a.First, b.First))
	})
	return all
}

// Name returns that of the transaction, as a file of pending writes has it.
func (d InDoubt) Name() string { return fmt.Sprint(d.Txn.Coordinator, "-", d.Txn.Serial) }

// Unheard returns those of some members that have not testified, and that no witness knows to have left or to have been given up.
func Unheard(members []meta.Node, all []Testimony) (ids []base.NodeID) {
	for _, n := range members {
		if !slices.ContainsFunc(all, func(t Testimony) bool {
			knows := n.ID <= t.LastNode || slices.ContainsFunc(t.Members, func(m meta.Node) bool { return m.ID >= n.ID })
			stays := slices.ContainsFunc(t.Members, func(m meta.Node) bool { return m.ID == n.ID && !m.Lost })
			return t.Self.ID == n.ID || slices.Contains(t.GivenUp, n.ID) || knows && !stays
		}) {
			ids = append(ids, n.ID)
		}
	}
	slices.Sort(ids)
	return ids
}
