// Package memory divides a node's memory limit among its parts, and sets the garbage collector to keep the process within it.
//
// Each part bounds what it holds by a constant that suits a large machine, and asks a [Scale] for its share of that.
// See journal/memory-limit.md.
package memory

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/system/host"
)

const (
	// LeastLimit has room for the largest transaction, which a node copies many times, beside everything else at its smallest.
	LeastLimit = 512 << 20
	// rowsPart of a limit holds rows, unless the operator says otherwise. No more than mostRowsPart may.
	rowsPart, mostRowsPart = 4, 2
	// ampleWork is the memory, besides that for rows, in which every buffer and queue can have its full size.
	ampleWork = 3 << 30
)

// Plan is how a node spends its memory.
type Plan struct {
	Limit int64 // of the resident memory of the process
	Rows  int64 // the store's part: recently used rows, blocks and memtables
	Scale Scale // of every other part
}

// NewPlan makes a plan on a machine with some memory. The limit, and the part of it for rows, are zero if the operator gave none.
func NewPlan(machine, limit, rows int64) (Plan, error) {
	switch {
	case limit == 0 && rows > 0:
		// This is what release 0.1 meant by a figure for rows: every other part has its full size.
		return Plan{Limit: limitBeside(machine, rows), Rows: rows}, nil
	case limit == 0:
		limit = max(machine/2, LeastLimit) // the kernel's page cache needs the other half
	case limit < LeastLimit:
		return Plan{}, fmt.Errorf("a node cannot keep to %d MiB: it needs at least %d MiB", limit>>20, LeastLimit>>20)
	case limit > machine:
		return Plan{}, fmt.Errorf("%d MiB is more than the %d MiB of this machine or control group", limit>>20, machine>>20)
	}
	most := min(limit/mostRowsPart, limit-LeastLimit+LeastLimit/rowsPart)
	if rows > most {
		return Plan{}, fmt.Errorf("%d MiB leaves at most %d MiB for rows, not %d MiB", limit>>20, most>>20, rows>>20)
	} else if rows == 0 {
		rows = limit / rowsPart
	}
	return Plan{Limit: limit, Rows: rows, Scale: Scale{cut: max(0, 1-float64(limit-rows)/ampleWork)}}, nil
}

// Spare returns half of the memory that no part needs. The garbage collector may use the other half.
func (p Plan) Spare() int64 { return max(0, p.Limit-p.Rows-ampleWork) / 2 }

// SharedLimit returns the limit of each export node among some nodes that share a machine. They divide a quarter of
// it besides, in which they keep pieces that would otherwise be in the kernel's page cache.
func SharedLimit(nodes, exportNodes int) int64 {
	machine := host.Memory()
	return min(limitBeside(machine, SharedRows(nodes))+machine/4/int64(exportNodes), machine)
}

// limitBeside is the limit that goes with a figure for rows alone.
func limitBeside(machine, rows int64) int64 { return min(3*rows+1<<30, rows+machine*3/5) }

// SharedRows returns the memory for rows of each of some nodes that share a machine.
func SharedRows(nodes int) int64 { return host.Memory() / 2 / rowsPart / int64(nodes) }

// Scale is the part of its full size that each of a node's buffers and queues may have: an eighth or more.
// The zero value leaves them whole.
type Scale struct{ cut float64 }

// Bytes returns how large something may be whose full size is given.
func (s Scale) Bytes(full int64) int64 { return max(1, full-int64(s.cut*float64(full))) }

// Count is [Scale.Bytes] for a number of things.
func (s Scale) Count(full int) int { return int(s.Bytes(int64(full))) }

// Less is [Scale.Bytes] for things that share their memory with something that does not shrink, and takes as much as some of them would.
func (s Scale) Less(full, lost int64) int64 { return max(1, s.Bytes(full+lost)-lost) }
