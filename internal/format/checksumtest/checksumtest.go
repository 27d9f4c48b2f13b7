// Package checksumtest gives tests the data that applications have and random rows lack: one status, set on a run of consecutive ids.
// Such a change often cancels in a checksum, which is a sum of CRCs, so it finds code that takes equal totals for equal rows.
package checksumtest

import "fmt"

// Run is how many consecutive ids, from a multiple of as many, are enough for [Statuses].
const Run = 100

// Statuses returns two words of one length for which totals gives the same. The rows that it totals must differ in their ids alone.
func Statuses[Totals comparable](totals func(status string) Totals) (first, second string) {
	seen := map[Totals]string{}
	for i := range 100_000 {
		status := fmt.Sprintf("s%05d", i)
		sum := totals(status)
		if other, found := seen[sum]; found {
			return other, status
		}
		seen[sum] = status
	}
	panic("no two statuses have the same totals, so the rows are not regular")
}
