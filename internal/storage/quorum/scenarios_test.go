package quorum_test

import (
	"os"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

var (
	a, b, c  = nodesOf("a"), nodesOf("b"), nodesOf("c")
	ab, ac   = a | b, a | c
	abc, all = ab | c, nodesOf("abcde")
)

func TestTheRuleIsSafe(t *testing.T) {
	quick.SkipUnlessLong(t)
	requireSafe(t, map[string]bounds{
		"a pair":                 {path: "ab", candidates: all, victims: all, terms: 3, entries: 3, writes: 1, rollbacks: 2},
		"three":                  {path: "abc", candidates: all, victims: a, terms: 3, entries: 2, writes: 1, rollbacks: 1},
		"five":                   {path: "abcde", candidates: b | c, victims: a, terms: 2, entries: 2, writes: 1, rollbacks: 1},
		"a successor":            {path: "abc", candidates: all, succeeding: a, terms: 2, entries: 3, writes: 1, rollbacks: 2},
		"a split":                {path: "abc", candidates: ab, victims: a, terms: 2, entries: 3, splits: 1, rollbacks: 1},
		"a demotion":             {path: "abc ac", candidates: ac, victims: a, terms: 2, entries: 4, writes: 1, rollbacks: 1},
		"a promotion":            {path: "ab abc", candidates: all, victims: a, terms: 2, entries: 4, writes: 1, rollbacks: 1},
		"the survivor of a pair": {path: "ab ac", candidates: all, victims: a, expellable: ab, terms: 2, entries: 4, rollbacks: 1},
	})
}

func needLongSearches(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
}

func TestTheRuleIsSafeWithinLargerBounds(t *testing.T) {
	needLongSearches(t)
	requireSafe(t, map[string]bounds{
		"three":                         {path: "abc", candidates: all, victims: a, terms: 3, entries: 3, writes: 1, rollbacks: 1},
		"three, twice":                  {path: "abc", candidates: all, victims: ab, terms: 3, entries: 2, writes: 1, rollbacks: 2},
		"four":                          {path: "abcd", candidates: abc, victims: a, terms: 2, entries: 3, writes: 1, rollbacks: 1},
		"five":                          {path: "abcde", candidates: abc, victims: a, terms: 2, entries: 2, writes: 1, rollbacks: 1},
		"a successor among three":       {path: "abc", candidates: all, succeeding: a, terms: 3, entries: 3, writes: 1, rollbacks: 2},
		"a successor among five":        {path: "abcde", candidates: ab, succeeding: a, terms: 2, entries: 2, writes: 1, rollbacks: 2},
		"a successor and a demotion":    {path: "abc ab", candidates: all, succeeding: a, terms: 2, entries: 4, writes: 1, rollbacks: 2},
		"a successor that survives":     {path: "ab ac", candidates: all, succeeding: a, expellable: b, terms: 2, entries: 4, writes: 1, rollbacks: 2},
		"a leader that syncs last":      {path: "abc", candidates: all, victims: ab, slowDisks: a, terms: 2, entries: 3, writes: 1, rollbacks: 1},
		"a demotion by such a leader":   {path: "abc ab", candidates: all, victims: ab, slowDisks: a, terms: 2, entries: 4, rollbacks: 1},
		"a tie that begins":             {path: "abc abd", ties: true, candidates: ab, victims: c, terms: 2, entries: 4, rollbacks: 1},
		"a tie that ends":               {path: "abc abd", ties: true, beginsTied: true, candidates: ab, victims: a | nodesOf("d"), terms: 2, entries: 3, writes: 1, rollbacks: 1},
		"a tie in which any may stand":  {path: "abc abd", ties: true, beginsTied: true, candidates: all, victims: ac, terms: 2, entries: 2, writes: 1, rollbacks: 1},
		"a demotion and a promotion":    {path: "abc ab abc", candidates: all, victims: all, terms: 2, entries: 6, rollbacks: 1},
		"rival demotions":               {path: "abc ab, abc ac", candidates: all, victims: all, terms: 2, entries: 4, writes: 1, rollbacks: 1},
		"a swap":                        {path: "abc abd", candidates: all, victims: ac, terms: 2, entries: 4, rollbacks: 1},
		"a survivor during a promotion": {path: "ab abc", candidates: all, victims: ab, expellable: ab, terms: 2, entries: 4, rollbacks: 1},
		"a survivor that copies writes": {path: "ab abc", candidates: ab, victims: a, expellable: b, terms: 2, entries: 5, writes: 1, rollbacks: 1},
		"a survivor after a demotion":   {path: "abc ab ac", candidates: all, victims: a, expellable: b, terms: 2, entries: 6, rollbacks: 1},
		"a survivor that stays alone":   {path: "ab a", candidates: all, victims: b, expellable: ab, terms: 3, entries: 5, writes: 1, rollbacks: 1},
	})
}

func requireSafe(t *testing.T, searches map[string]bounds) {
	for name, bounds := range searches {
		t.Run(name, func(t *testing.T) {
			m := search(bounds, none)
			t.Logf("%d states", len(m.visited))
			if m.breach != "" {
				t.Fatal(m.story())
			}
			if !m.seen.commitAfterRollback || !m.seen.confirmation || !m.seen.lastVoters || m.seen.tieBroken != bounds.ties {
				t.Errorf("the search came only to %+v", m.seen)
			}
		})
	}
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	three := bounds{path: "abc", candidates: all, victims: a, terms: 2, entries: 3, writes: 1, rollbacks: 1}
	survivor := bounds{path: "ab ac", candidates: all, victims: a, expellable: ab, terms: 2, entries: 3, rollbacks: 1}
	promotion := bounds{path: "ab abc", candidates: ab, expellable: b, terms: 3, entries: 5, writes: 1}
	for name, planted := range map[string]struct {
		flaw
		bounds
	}{
		"plain Raft":      {plainRaft, three},
		"only votes wait": {onlyVotesWait, three},
		"a replica is confirmed while it is behind":   {confirmedWhileBehind, bounds{path: "ab abc", candidates: ab, victims: a, expellable: b, terms: 2, entries: 4, writes: 1, rollbacks: 1}},
		"heartbeats confirm a replica, in five":       {confirmedByHeartbeats, bounds{path: "abcde", candidates: b | c, victims: a, terms: 2, entries: 2, writes: 1, rollbacks: 1}},
		"a voter repeats its vote":                    {votesRepeat, three},
		"votes for an ended process count":            {lateVotesCount, three},
		"an unconfirmed voter confirms reads":         {unconfirmedConfirmsReads, three},
		"a follower takes any commit index":           {heartbeatsAreBelieved, three},
		"a simple change demotes":                     {simpleChanges, bounds{path: "abc ac", candidates: ac, victims: a, terms: 2, entries: 4, writes: 1, rollbacks: 1}},
		"a simple change promotes":                    {simpleChanges, bounds{path: "ab abc", candidates: all, victims: a, terms: 2, entries: 4, writes: 1, rollbacks: 1}},
		"a new range inherits confirmation":           {splitInherits, bounds{path: "abc", candidates: ab, victims: a, terms: 1, entries: 3, writes: 1, splits: 1, rollbacks: 1}},
		"another replica counts for the survivor":     {othersCountForSurvivor, bounds{path: "ab ac", candidates: all, victims: a, expellable: b, terms: 2, entries: 4, rollbacks: 1}},
		"an expelled voter goes on":                   {expelledSurvivor, survivor},
		"a restarted survivor forgets the expulsion":  {expulsionForgotten, survivor},
		"a survivor is cleared by nodes that forget":  {marksAreNotSaved, survivor},
		"a longer log votes for a survivor":           {survivorGetsAnyVote, promotion},
		"a successor outranks a later line":           {successorOutranks, bounds{path: "abc", candidates: all, succeeding: a, terms: 2, entries: 3, writes: 1, rollbacks: 2}},
		"a new line counts in a pair unannounced":     {pairsNeedNoCatalog, bounds{path: "ab ac", candidates: all, succeeding: a, expellable: b, terms: 2, entries: 3, writes: 1, rollbacks: 2}},
		"a leader counts itself before it has synced": {leaderCountsUnsynced, bounds{path: "abc", candidates: all, slowDisks: a, terms: 2, entries: 2}},
		"a tie begins with its joint change":          {tieNeedsNoEntry, bounds{path: "abc abd", ties: true, candidates: ab, victims: c, terms: 2, entries: 3, writes: 1, rollbacks: 1}},
		"a tie lasts until its end is applied":        {tieOutlastsItsEnd, bounds{path: "abc abd", ties: true, beginsTied: true, candidates: ab, victims: nodesOf("d"), terms: 2, entries: 3, writes: 1, rollbacks: 1}},
		"a survivor copies an outdated log":           {survivorCopiesAnyLog, promotion},
	} {
		t.Run(name, func(t *testing.T) {
			if planted.ties {
				needLongSearches(t)
			}
			m := search(planted.bounds, planted.flaw)
			if m.breach == "" {
				t.Fatalf("none of %d states breaks an invariant", len(m.visited))
			}
			t.Log(m.story())
		})
	}
}
