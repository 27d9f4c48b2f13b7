package replica

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Neither can read the row as it has it. But an older file of node 2 has the version that node 1 lacks, and both logs have the write.
// The state has no sum that could prove a guess, like that of a table from before version 5.
func TestAReplicaIsMendedFromAVersionBeneathItsPeersBadBlock(t *testing.T) {
	_, text := wideRow(wideRows + 1)
	known.Bug(t, "mending-stalls", func() (verdict error) {
		withVoterAhead(t, []string{"b050 " + text}, func(r *rig) {
			r.restart(2, text)
			r.heal()
			time.Sleep(2 * mend.LongestPause)
			if r.host(1).Holding("b").Stalled() {
				verdict = known.Broken("the replica that is behind stays stalled")
			}
		})
		return verdict
	})
}

const provingMark = "proof "

// proofOf stands for a sum of versions. Like a version, the length of a row shows only that the last write was applied to something.
func proofOf(values ...iter.Seq[[]byte]) string {
	var sum int
	for _, some := range values {
		for value := range some {
			sum += len(value)
		}
	}
	return fmt.Sprint(provingMark, sum)
}

// Audits has one for a notebook that has been told to keep a proof.
func (n *notebook) Audits(in statemachine.Interval) []statemachine.Audit {
	if !strings.HasPrefix(string(n.kept), provingMark) {
		return nil
	}
	return []statemachine.Audit{{
		Interval: in,
		Passes:   func(values iter.Seq[[]byte]) bool { return proofOf(values) == string(n.kept) },
		Proves:   func(certain, guessed iter.Seq[[]byte]) bool { return proofOf(certain, guessed) == string(n.kept) },
	}}
}

// Node 1 cannot read the row, and node 2 has only an earlier version. With the log's write, that would have the sum of the current one.
func TestAVersionBeneathABadBlockIsNotBroughtForward(t *testing.T) {
	_, text := wideRow(wideRows + 1)
	var rows [][]byte
	for i := range wideRows {
		_, row := wideRow(i)
		rows = append(rows, []byte(row))
	}
	rows[50] = append(rows[50], text...)
	withVoterAhead(t, []string{"b050 " + text, "keep " + proofOf(slices.Values(rows))}, func(r *rig) {
		r.restart(2, text)
		r.heal()
		time.Sleep(2 * mend.LongestPause)
		must.Equal(r.t, "whether it stays stalled", r.host(1).Holding("b").Stalled(), true)
	})
}
