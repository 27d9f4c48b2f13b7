package base

import (
	"cmp"
	"slices"
)

// KeepLast appends more to samples, and returns the last n of them.
func KeepLast[T any](samples []T, n int, more ...T) []T {
	samples = append(samples, more...)
	return samples[max(0, len(samples)-n):]
}

// Quantile returns the sample nearest to a quantile, or zero if there are none.
func Quantile[T cmp.Ordered](samples []T, q float64) (sample T) {
	if len(samples) == 0 {
		return sample
	}
	sorted := slices.Clone(samples)
	slices.Sort(sorted)
	return sorted[int(q*float64(len(sorted)-1)+0.5)]
}
