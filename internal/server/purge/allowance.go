package purge

import (
	"fmt"
	"math"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A deleted row goes to history if an instant sees it, and too much history ends exports. So a purge takes only
// the first half of each budget, and leaves the rest to live writes. It waits for instants to end before it takes more.

const (
	// ReportTime is how long history may take to show in the cluster's usage.
	ReportTime = 2 * time.Second
	// Each step takes only a part of the room, since the usage lacks what the last ones have added.
	stepsInRoom = 4
)

// Room is how much more history a purge may make.
type Room struct {
	Bytes int64
	Of    string // whose budget that is
}

// Allowance returns the part that one step may take.
func (r Room) Allowance() int64 { return r.Bytes / stepsInRoom }

// LastPin returns the latest instant of a table, or zero.
func LastPin(c *meta.Catalog, table base.TableID) (last base.Timestamp) {
	for _, p := range c.Pins {
		if c.Pinned(p.TS, table) != nil {
			last = p.TS
		}
	}
	return last
}

// RoomIn returns the least room that any storage node, or any export of a table, has left.
func RoomIn(usage meta.Usage, view *meta.View, table base.TableID) Room {
	room := Room{Bytes: math.MaxInt64}
	limit := func(bytes int64, of string, name any) {
		if bytes < room.Bytes {
			room = Room{max(bytes, 0), fmt.Sprintf(of, name)}
		}
	}
	for _, n := range usage.Nodes {
		if n.Role == meta.StorageNode && n.State != meta.Down && n.Load.Budget.Limit > 0 {
			limit(n.Load.Budget.Limit/2-n.Load.Budget.History, "the disk for exports on node %d", n.ID)
			limit(control.SpareBytes(n.Load), "the disk of node %d", n.ID)
		}
	}
	held := map[meta.ExportID]int64{}
	for _, e := range usage.Exports {
		held[e.ID] = e.HeldBytes
	}
	for _, e := range view.Exports {
		if e.Table == table && e.Ended == "" && e.Budget > 0 {
			limit(e.Budget/2-held[e.ID], "the storage budget of an export of %s", e.TableName)
		}
	}
	return room
}
