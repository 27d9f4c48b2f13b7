package recovery

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// An account lists so many torn transactions at most, and gives the keys of so many unconfirmed ones.
const mostTorn, mostKeys = 10_000, 100

// Record is what the meta group has on the commits of a range that is being recovered.
type Record struct {
	Commits []meta.Traced  // in order
	Lacks   base.Timestamp // see [meta.Machine.TrailLacks]
	// Stands reports whether the recovered range can still learn from its verdict that an attempt has committed.
	Stands func(ranges.TxnID) bool
}

// Spans returns those of the ranges that a recovery replaces, and those that its best replicas last knew.
func Spans(r meta.Recovery, replicas []Replica) []base.Span {
	spans := []base.Span{r.Range.Span}
	if r.Roll != nil {
		spans = append(spans, r.Roll.Spans...)
	}
	for _, s := range Stretches(r.Range.Span, replicas) {
		if len(s.Replicas) > 0 {
			for _, k := range s.Replicas[0].Knows {
				if k.Span.Overlaps(s.Span) {
					spans = append(spans, base.Span{Start: max(k.Span.Start, r.Range.Span.Start), End: min(k.Span.End, r.Range.Span.End)})
				}
			}
		}
	}
	return spans
}

// AccountOf compares a range that is made of some stretches with the record of its commits.
func AccountOf(stretches []Stretch, record Record) (a meta.Account) {
	lacking := func(after base.Timestamp) {
		if !a.Partial || after < a.After {
			a.Partial, a.After = true, after
		}
	}
	for _, k := range knowledgeOf(stretches, lacking) {
		settled := k.Through
		for _, u := range k.Undecided {
			if !record.Stands(u.Txn) {
				settled = min(settled, u.Least)
			}
		}
		if record.Lacks > settled {
			lacking(settled)
		}
		torn, owed := compareWith(record.Commits, k)
		a.Torn, a.Owed = append(a.Torn, torn...), append(a.Owed, owed...)
	}
	slices.Sort(a.Torn)
	a.Torn = slices.Compact(a.Torn)
	if len(a.Torn) > mostTorn {
		a.Torn = a.Torn[:mostTorn]
		lacking(a.Torn[mostTorn-1])
	}
	a.Unconfirmed = unconfirmedIn(stretches)
	return a
}

// knowledgeOf returns that of each stretch's best replica. Keys without a replica, or without its state, are known to have no commit.
//
// A replica that has missed a split also lacks the transactions that its range had before that, of which the meta group has no record.
// Those are torn if some of its keys go on without it, so that is reported to lacking.
func knowledgeOf(stretches []Stretch, lacking func(after base.Timestamp)) (all []ranges.Knowledge) {
	whole := base.Span{Start: stretches[0].Start, End: stretches[len(stretches)-1].End}
	for i, s := range stretches {
		if len(s.Replicas) == 0 || len(s.Replicas[0].Knows) == 0 {
			all = append(all, ranges.Knowledge{})
			continue
		}
		best := s.Replicas[0]
		if i > 0 && len(stretches[i-1].Replicas) > 0 && stretches[i-1].Replicas[0] == best {
			continue
		}
		for _, k := range best.Knows {
			if !k.Span.Overlaps(whole) {
				continue
			}
			outdone := func(o Stretch) bool { return o.Overlaps(k.Span) && compare(*o.Replicas[0], *best) < 0 }
			all = append(all, k)
			if k.Span.Start < whole.Start || k.Span.End > whole.End || slices.ContainsFunc(stretches, outdone) {
				lacking(0)
			}
		}
	}
	return all
}

// compareWith returns the commits that a replica lacks, and those that it can finish from its prepared writes.
func compareWith(commits []meta.Traced, k ranges.Knowledge) (torn []base.Timestamp, owed []ranges.Verdict) {
	undecided, later := map[uint64]ranges.Undecided{}, map[base.Timestamp]bool{}
	for _, u := range k.Undecided {
		undecided[u.Txn.Serial] = u
	}
	for _, ts := range k.Later {
		later[ts] = true
	}
	for _, c := range commits {
		switch u, prepared := undecided[c.Serial]; {
		case prepared && c.TS > u.Passed:
			owed = append(owed, ranges.Verdict{Txn: u.Txn, TS: c.TS})
		case c.Several() && (prepared || c.TS > k.Through && !later[c.TS]):
			torn = append(torn, c.TS)
		}
	}
	return torn, owed
}

func unconfirmedIn(stretches []Stretch) (all []ranges.Unconfirmed) {
	listed := map[base.Timestamp]bool{}
	for _, s := range stretches {
		for _, source := range s.Sources() {
			for _, u := range source.Unconfirmed {
				if listed[u.TS] || u.Keys.Last < s.Start || u.Keys.First >= s.End {
					continue
				}
				if len(all) >= mostKeys {
					u.Keys = ranges.Bounds{}
				}
				all, listed[u.TS] = append(all, u), true
			}
		}
	}
	return all
}
