package control

import "github.com/quarrytide/tidemark/internal/cluster/meta"

// Pressure says how short of disk a node is. Each level gives up more than the one before,
// so that everything held for exports has gone before a live write is refused.
type Pressure int

// The levels of pressure.
const (
	Roomy        Pressure = iota
	NoNewPins             // and no new replicas
	NoCache               // the node drops its cached pieces
	EvictingPins          // the pin that would free most is ended, again and again
	NoPins                // every pin that takes room on the node is ended at once
	NoWrites
)

// PressureOf returns the pressure on a node's disk.
func PressureOf(load meta.Load) Pressure {
	const gib = 1 << 30
	reserve := min(load.DiskBytes/5, max(2*gib, load.DiskBytes/100))
	// Ending a pin takes a few seconds to free anything, so the disk guard counts what will be written in that time as used already.
	const secondsToFree = 3
	free := load.DiskFree
	if load.HistoryBytes > 0 {
		free -= min(secondsToFree*load.DiskFilling, reserve)
	}
	// Freeing one pin takes room for a moment, and that must end no others. So pins end only if the disk will
	// still be short afterwards, or if writes are in danger meanwhile.
	if free >= reserve/8 && free < reserve/2 {
		free = min(free+load.DiskReturning, reserve/2)
	}
	switch {
	case load.DiskFree < reserve/16:
		return NoWrites
	case free >= reserve:
		return Roomy
	case free >= reserve*3/4:
		return NoNewPins
	case free >= reserve/2:
		return NoCache
	case free >= reserve/4:
		return EvictingPins
	}
	return NoPins
}
