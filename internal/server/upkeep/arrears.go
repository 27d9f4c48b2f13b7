package upkeep

import (
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A sleeping leader takes its followers to be level. After a start on an old disk, one of those may be missing, or may announce itself
// only to members that have left. So a node wakes the ranges in which the map shows it to be behind, until it no longer is.

// arrears has the first keys of those ranges.
type arrears struct {
	mu     sync.Mutex
	starts map[base.Key]bool
}

// NoteRanges takes in some entries of the range map, as they come from the meta leader.
func (k *Keeper) NoteRanges(entries []meta.Range) {
	k.arrears.mu.Lock()
	defer k.arrears.mu.Unlock()
	if k.arrears.starts == nil {
		k.arrears.starts = map[base.Key]bool{}
	}
	for _, r := range entries {
		if k.isBehindOn(r.Descriptor) {
			k.arrears.starts[r.Descriptor.Span.Start] = true
		}
	}
}

// isBehindOn reports whether this node is a member of a range, and has no replica of that generation.
func (k *Keeper) isBehindOn(d base.Descriptor) bool {
	if _, member := d.On(k.Host.Node); !member {
		return false
	}
	r := k.Host.Replica(d.ID)
	return r == nil || r.Descriptor().Generation < d.Generation
}

func (k *Keeper) wakeRangesInArrears() {
	k.arrears.mu.Lock()
	defer k.arrears.mu.Unlock()
	var behind []base.Descriptor
	for start := range k.arrears.starts {
		if r, known := k.Ranges.Find(start); known && k.isBehindOn(r.Descriptor) {
			behind = append(behind, r.Descriptor)
		} else {
			delete(k.arrears.starts, start)
		}
	}
	if len(behind) > 0 {
		k.Host.WakeOthers(behind)
	}
}
