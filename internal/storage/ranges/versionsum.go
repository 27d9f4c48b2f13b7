package ranges

import "github.com/quarrytide/tidemark/internal/base"

// VersionSum is a sum over the timestamps and links of some rows. It tells whether some versions of just those rows are the current ones.
// It is odd, or else zero for rows of which no sum is kept. No command's effect depends on it, so replicas need not agree on which have one.
type VersionSum uint64

// ofNoRows begins a sum.
const ofNoRows VersionSum = 1

// versionSumsSince is the cluster version from which a new range has a sum.
const versionSumsSince base.Version = 5

// firstSum returns that of a new range.
func firstSum(version base.Version) VersionSum {
	if version < versionSumsSince {
		return 0
	}
	return ofNoRows
}

// sumOfVersion returns that of one row, which may be absent. The timestamp is mixed, so that one row's being too old cannot make up for another's being too new.
func sumOfVersion(v Version) VersionSum {
	if v.Row == nil {
		return ofNoRows
	}
	mixed := uint64(v.TS) * 0x9e3779b97f4a7c15
	for _, b := range v.link { // which a guess at an earlier version can get wrong, although it leads to the right row
		mixed = (mixed ^ uint64(b)) * 0x100000001b3
	}
	mixed = (mixed ^ mixed>>32) * 0xbf58476d1ce4e5b9
	return VersionSum(mixed^mixed>>29) | 1
}

func (s VersionSum) plus(other VersionSum) VersionSum {
	if s == 0 || other == 0 {
		return 0
	}
	return s + other - ofNoRows
}

func (s VersionSum) minus(other VersionSum) VersionSum {
	if s == 0 || other == 0 {
		return 0
	}
	return s - other + ofNoRows
}
