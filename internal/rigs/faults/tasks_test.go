package faults

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/checksumtest"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

func TestTheStatusesOfTasksCancelInEveryRunThatChanges(t *testing.T) {
	checksums := func(status string) (sums [changingRuns][2]string) {
		for run := range sums {
			var ndjson, csv []byte
			for i := range taskRunIDs {
				id := firstTask + run*taskRunIDs + i
				ndjson, csv = append(appendTaskJSON(ndjson, id, status), '\n'), fmt.Appendf(csv, "%d,%d,%s\n", id, id%banks, status)
			}
			sums[run] = [2]string{history.Checksum(ndjson), history.Checksum(csv)}
		}
		return sums
	}
	if checksums(openStatus) != checksums(doneStatus) {
		one, other := checksumtest.Statuses(checksums)
		t.Errorf("they do not, but %q and %q do", one, other)
	}
}
