package replica

import (
	"fmt"
	"hash/crc32"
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

func proofOf(values iter.Seq[[]byte]) string {
	var sum uint32
	for value := range values {
		sum += crc32.ChecksumIEEE(value)
	}
	return fmt.Sprint(provingMark, sum)
}

// Audits has one for a notebook that has been told to keep a proof.
func (n *notebook) Audits(in statemachine.Interval) []statemachine.Audit {
	if !strings.HasPrefix(string(n.kept), provingMark) {
		return nil
	}
	proves := func(values iter.Seq[[]byte]) bool { return proofOf(values) == string(n.kept) }
	return []statemachine.Audit{{Interval: in, Passes: proves, Proves: proves}}
}

func TestAVersionBeneathABadBlockIsBroughtForwardAndTakenOnlyIfTheSumsProveIt(t *testing.T) {
	_, text := wideRow(wideRows + 1)
	for _, unlogged := range []string{"", "?"} {
		var rows [][]byte
		for i := range wideRows {
			_, row := wideRow(i)
			rows = append(rows, []byte(row))
		}
		rows[50] = append(rows[50], text+unlogged...)
		withVoterAhead(t, []string{"b050 " + text, "keep " + proofOf(slices.Values(rows))}, func(r *rig) {
			r.restart(2, text)
			r.heal()
			time.Sleep(2 * mend.LongestPause)
			must.Equal(r.t, "whether it stays stalled", r.host(1).Holding("b").Stalled(), unlogged != "")
			if unlogged == "" {
				r.awaitRows(1, map[int]string{50: text})
			}
		})
	}
}
