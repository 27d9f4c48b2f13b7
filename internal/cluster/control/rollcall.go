package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// An operator must be able to see and to help a cluster whose meta group is down. So the node that is asked goes to every member itself.

// rollCallTime is how long a member has to answer.
const rollCallTime = 2 * time.Second

// CallMembers gives each of some members its own copy of an order, and returns the answers that came in time.
func CallMembers(ctx context.Context, t *transport.Transport, members []meta.Node, orderFor func(base.NodeID) Order) map[base.NodeID]*Report {
	ctx, cancel := context.WithTimeout(ctx, rollCallTime)
	defer cancel()
	var mu sync.Mutex
	var calling sync.WaitGroup
	reports := map[base.NodeID]*Report{}
	for _, n := range members {
		order := orderFor(n.ID)
		order.Token = n.Token
		calling.Go(func() {
			report := new(Report)
			body, err := t.Call(ctx, n.Addr, route.MethodOrder, statemachine.Encode(nil, &order))
			if err == nil {
				_, err = report.UnmarshalMsg(body)
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				reports[n.ID] = report
			}
		})
	}
	calling.Wait()
	return reports
}

// Describe adds a node's replicas to its report.
func (r *Report) Describe(host *replica.Host) {
	r.Unconfirmed = host.Unconfirmed()
	for _, rep := range host.Replicas() {
		d := rep.Descriptor()
		if d.Generation == 0 || rep.Observes() {
			continue
		}
		if d.ID == base.MetaRange {
			rep.Inspect(func(m statemachine.Machine) {
				r.Recall(&m.(*meta.Machine).Catalog, m.(*meta.Machine).Ranges, func(id base.NodeID) bool { return id == host.Node || host.Network.Alive(id) })
			})
		} else {
			d.Span = base.TableSpan(d.Span.Start.Table()) // keys can be long
		}
		r.Replicas = append(r.Replicas, meta.Range{Descriptor: d, Leader: rep.Leadership().Node})
	}
}

// Recall adds a catalog's tables to a report, and those of a map's ranges for which no node is up to speak. Either may be out of date.
func (r *Report) Recall(catalog *meta.Catalog, ranges []meta.Range, up func(base.NodeID) bool) {
	r.Tables = append(r.Tables, tableNames(catalog)...)
	for _, entry := range ranges {
		d, table := entry.Descriptor, entry.Descriptor.Span.Start.Table()
		if (entry.HasBegun() || !catalog.IsHidden(table)) && !slices.ContainsFunc(d.Replicas, func(m base.Replica) bool { return !m.Learner && up(m.ID.Node()) }) {
			d.Span = base.TableSpan(table)
			r.Replicas = append(r.Replicas, meta.Range{Descriptor: d})
		}
	}
}

// UsageWithoutMeta describes a cluster whose meta group this node cannot ask, from its members' own reports.
func UsageWithoutMeta(members []meta.Node, reports map[base.NodeID]*Report) meta.Usage {
	live := placement.Liveness{Up: map[base.NodeID]bool{}, Unconfirmed: map[base.NodeID]map[base.RangeID]bool{}, WentBack: map[base.NodeID]bool{}}
	newest := map[base.RangeID]base.Descriptor{base.MetaRange: {ID: base.MetaRange}}
	led := map[base.RangeID]base.NodeID{}
	var names []TableName
	for id, report := range reports {
		live.Up[id], live.Unconfirmed[id], names = report.Load.Waiting == "", setOf(report.Unconfirmed), slices.Concat(names, report.Tables)
		live.WentBack[id] = report.Load.WentBack
		for _, r := range report.Replicas {
			if d := r.Descriptor; d.Generation > newest[d.ID].Generation {
				newest[d.ID] = d
			}
			if r.Leader == id {
				led[r.Descriptor.ID] = id
			}
		}
	}

	u := meta.Usage{Ranges: len(newest) - 1}
	replicas, leaders := map[base.NodeID]int{}, map[base.NodeID]int{}
	want := min(len(meta.StorageNode.Among(members)), meta.MaxReplicas)
	var out []base.Descriptor
	for id, d := range newest {
		for _, member := range d.Replicas {
			replicas[member.ID.Node()]++
		}
		isMeta := id == base.MetaRange
		serves := live.Serves(d) && (!isMeta || led[id] != 0)
		if !serves {
			out = append(out, d)
		} else if !isMeta {
			leaders[led[id]]++
		}
		if !serves || votersOn(d, live.Up) < want {
			u.UnderReplicated, u.MetaUnderReplicated = u.UnderReplicated+1, u.MetaUnderReplicated || isMeta
		}
	}
	u.Outages = summarize(out, live, names)
	if newest[base.MetaRange].Generation == 0 { // its voters are down, or wait at their starts
		group, storage := &u.Outages[0], meta.StorageNode.Among(members)
		for _, n := range storage {
			if !live.Up[n.ID] {
				group.WaitingFor = append(group.WaitingFor, n.ID)
			}
		}
		group.Vouch = len(storage) == 2 && len(group.WaitingFor) == 1 // only the first of two waits for the other
	}
	for _, n := range members {
		node := describeMember(n, live.Up[n.ID])
		node.Oracle = n.ID == led[base.MetaRange] && live.Serves(newest[base.MetaRange])
		node.Replicas, node.Leaders = replicas[n.ID], leaders[n.ID]
		if reports[n.ID] != nil {
			node.Load = reports[n.ID].Load
		}
		u.Nodes = append(u.Nodes, node)
	}
	return u
}
