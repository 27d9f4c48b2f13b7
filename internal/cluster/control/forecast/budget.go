package forecast

import "math"

// An export also ends when the old versions that are kept for it outgrow a budget. They grow with the writes, and fall as its client confirms its progress.

// Old versions grow ever more slowly, since writes come back to the same rows, so their present growth dooms nights that would fit. And a download that
// yields releases them later, which makes that come true. So a budget is a deadline only once doubtfulFullness of it is in use,
// and only if the peak is forecast to pass it by doubtfulExcess of the room that is left. See journal/serving-in-turn.md.
const doubtfulFullness, doubtfulExcess = 0.5, 0.5

// Holding is the old versions that count against one of an export's budgets.
type Holding struct {
	Bytes  float64
	Budget float64 // zero if there is none
	Part   float64 // of the table, for which they are kept
}

// secondsLeft returns how long the budget will last, given the holding some seconds ago. That is infinite if
// progress will turn the growth round in time. Otherwise it counts on no progress, since a download that yields makes little.
func (h Holding) secondsLeft(earlier Holding, seconds float64) float64 {
	fullness := h.Bytes / h.Budget
	if h.Budget == 0 || fullness < doubtfulFullness || h.Part <= 0 || earlier.Bytes == 0 {
		return math.Inf(1)
	}
	// In t seconds, the holding will be (1 + growth·t)(1 − release·t) of what it is.
	growth := (1 - (earlier.Bytes/earlier.Part)/(h.Bytes/h.Part)) / seconds
	release := (earlier.Part/h.Part - 1) / seconds
	if growth <= max(release, 0) {
		return math.Inf(1)
	}
	if peak := fullness * (growth + release) * (growth + release) / (4 * growth * release); release > 0 && peak-1 < doubtfulExcess*(1-fullness) {
		return math.Inf(1)
	}
	return (1/fullness - 1) / growth
}
