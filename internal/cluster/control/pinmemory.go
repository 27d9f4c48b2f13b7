package control

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	// A replica takes about replicaBytes of memory, and pinBytes more for each instant that it holds. Together they may have half of a node's limit.
	replicaBytes, pinBytes = 15_000, 400
	// leastPins is how many instants a cluster may hold however many ranges it has.
	leastPins = 8
)

// memoryForPin refuses a new instant of some tables if the storage nodes have no memory for it. It takes each to have the given limit, unless that is zero.
func memoryForPin(m *meta.Machine, tables []base.TableID, limit int64) *meta.Result {
	if limit == 0 || len(m.Catalog.Pins) < leastPins {
		return nil
	}
	pins := map[base.TableID]int64{}
	for _, t := range tables {
		pins[t]++
	}
	for _, p := range m.Catalog.Pins {
		for _, t := range p.Tables {
			pins[t.Table]++
		}
	}
	bytes := int64(len(m.Ranges)) * replicaBytes
	for t, count := range pins {
		bytes += count * int64(len(m.Ranges.Overlapping(base.TableSpan(t)))) * pinBytes
	}
	if nodes := int64(len(meta.StorageNode.Among(m.Catalog.Nodes))); bytes*meta.MaxReplicas/max(nodes, meta.MaxReplicas) <= limit/2 {
		return nil
	}
	return &meta.Result{Err: base.Errorf(base.Busy, "the nodes have no memory for another instant of so many ranges: export a named snapshot, end one of the %d instants, add nodes or raise --memory-limit", len(m.Catalog.Pins))}
}
