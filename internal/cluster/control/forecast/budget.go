package forecast

import "math"

// An export also ends when the old versions that are kept for it outgrow a budget. They grow with the writes, and fall as its client confirms its progress.
// They grow ever more slowly, since writes come back to the same rows, so their present growth dooms nights that would fit.
// And a download that yields releases them later, which makes that come true. See journal/serving-in-turn.md.

const (
	// A budget is a deadline once leastFullness of it is in use. If old versions are being released, that takes leastReleasingFullness,
	// and their peak must be forecast to pass the budget by leastExcess of the room that is left.
	leastFullness, leastReleasingFullness, leastExcess = 0.25, 0.5, 0.5
	// Old versions are released a section at a time, so their growth is measured over at least trendPart of the export's life.
	trendPart = 0.15
)

// Holding is the old versions that count against one of an export's budgets.
type Holding struct {
	Bytes  float64
	Budget float64 // zero if there is none
	Part   float64 // of the table, for which they are kept
}

// secondsLeft returns how long the budget will last, given the holding some seconds ago, and the part of its file that the download takes in a second.
// That is infinite if its progress will turn the growth round in time. Otherwise it counts on no progress, since a download that yields makes little.
func (h Holding) secondsLeft(earlier Holding, seconds, progress float64) float64 {
	fullness := h.Bytes / h.Budget
	if h.Budget == 0 || fullness < leastFullness || h.Part <= 0 || earlier.Bytes == 0 {
		return math.Inf(1)
	}
	// In t seconds, the holding will be (1 + growth·t)(1 − release·t) of what it is.
	growth, release := (1-(earlier.Bytes/earlier.Part)/(h.Bytes/h.Part))/seconds, progress/h.Part
	if growth <= 0 {
		return math.Inf(1)
	}
	if h.Part < 1 {
		peak := fullness * (growth + release) * (growth + release) / (4 * growth * release)
		if fullness < leastReleasingFullness || growth <= release || peak-1 < leastExcess*(1-fullness) {
			return math.Inf(1)
		}
	}
	return (1/fullness - 1) / growth
}

// Holdings are an export's against its own budget, and against that of the fullest node.
type Holdings struct{ Own, Shared Holding }

// trend is what an export held at two earlier times.
type trend struct {
	older, newer     Holdings
	olderAt, newerAt float64
}

// with returns the trend that includes what an export of some age holds now.
func (t trend) with(h Holdings, now, age float64) trend {
	if t.newer == (Holdings{}) || now-t.newerAt >= trendPart*age {
		return trend{t.newer, h, t.newerAt, now}
	}
	return t
}

// secondsLeft is [Holding.secondsLeft] for the budget that will be reached first.
func (t trend) secondsLeft(h Holdings, now, progress float64) float64 {
	return min(h.Own.secondsLeft(t.older.Own, now-t.olderAt, progress), h.Shared.secondsLeft(t.older.Shared, now-t.olderAt, progress))
}
