// Package recent works on the latest samples of a series.
package recent

import (
	"cmp"
	"slices"
)

// Last returns the last n samples, or all if there are fewer.
func Last[T any](samples []T, n int) []T { return samples[max(0, len(samples)-n):] }

// Add appends to samples, and keeps the last n.
func Add[T any](samples []T, n int, more ...T) []T { return Last(append(samples, more...), n) }

// Quantile returns the sample nearest to a quantile, or zero if there are none.
func Quantile[T cmp.Ordered](samples []T, q float64) (sample T) {
	if len(samples) == 0 {
		return sample
	}
	sorted := slices.Clone(samples)
	slices.Sort(sorted)
	return sorted[int(q*float64(len(sorted)-1)+0.5)]
}
