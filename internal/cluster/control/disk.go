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
	EvictingPins          // the fewest pins that make up the shortfall are ended, again and again
	NoPins                // every pin that takes room worth having is ended at once
	NoWrites
)

// headroom returns the room that a node wants to keep free, and the room that it can count on.
func headroom(load meta.Load) (reserve, free int64) {
	const gib = 1 << 30
	reserve = min(load.DiskBytes/5, max(2*gib, load.DiskBytes/100))
	// Ending a pin takes a few seconds to free anything, so the disk guard counts what will be written in that time as used already.
	const secondsToFree = 3
	free = load.DiskFree
	if load.HistoryBytes > 0 {
		free -= min(secondsToFree*load.DiskFilling, reserve)
	}
	// Freeing one pin takes room for a moment, and that must end no others. So pins end only if the disk will
	// still be short afterwards, or if writes are in danger meanwhile.
	if free >= reserve/8 && free < reserve/2 {
		free = min(free+load.DiskReturning, reserve/2)
	}
	return reserve, free
}

// PressureOf returns the pressure on a node's disk.
func PressureOf(load meta.Load) Pressure {
	switch reserve, free := headroom(load); {
	case load.DiskFree < reserve/16:
		return NoWrites
	// Deleting a table takes a flush, so that must still fit when the last write has been stored. Pins end first, and give that room.
	case load.HistoryBytes == 0 && free < reserve && load.DiskFree+load.DiskReturning-load.DiskOwed < reserve/16:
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

// SpareBytes returns how much of a node's disk is free beyond its reserve. It is negative under pressure.
func SpareBytes(load meta.Load) int64 {
	reserve, free := headroom(load)
	return free - reserve
}

// SpillBudget returns how much of a node's disk may hold entries for absent members. Those go well before the disk is under any pressure.
func SpillBudget(load meta.Load) int64 {
	if reserve, free := headroom(load); free < 2*reserve {
		return 0
	}
	return min(load.DiskBytes/8, 32<<30)
}

// MustFree returns how many bytes of its live history a node must give up for the sake of its disk.
// leaving is its other history, which has been released already.
func MustFree(load meta.Load, live, leaving int64) int64 {
	reserve, free := headroom(load)
	// Pins that hold no more than this between them cannot move the node by a level, so they stay for as long as writes go on.
	trifle := reserve / 256
	switch PressureOf(load) {
	case NoWrites:
		return live
	case NoPins:
		return live - trifle
	case EvictingPins:
		return min(reserve/2-free-leaving, live-trifle)
	default:
		return 0
	}
}
