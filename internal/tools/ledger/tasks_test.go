package ledger

import (
	"hash/crc32"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/checksumtest"
)

func TestAChangeOfStatusCancelsInTheChecksumsOfEveryRunOfTasks(t *testing.T) {
	l := mustNew(t, Spec{Seed: 3, Rows: 1_000_000, Width: MinWidth, Key: IntKey, Shape: Tasks, SkewedTenants: 12})
	checksums := func(first int64, revision uint32) (sums [2]uint64) {
		for id := first; id < first+RunIDs; id++ {
			for f := range sums {
				sums[f] += uint64(crc32.ChecksumIEEE(append(l.AppendLine(nil, base.Format(f), l.Row(id, revision)), '\n')))
			}
		}
		return sums
	}
	for first := int64(RunIDs); first < l.Rows; first += 97 * RunIDs {
		if string(l.AppendJSON(nil, l.Row(first, 0))) == string(l.AppendJSON(nil, l.Row(first, 1))) || !l.Initial(first+groupIDs-1) {
			t.Fatalf("the run from %d has a gap, or its status does not change", first)
		}
		if checksums(first, 0) != checksums(first, 1) {
			one, other := checksumtest.Statuses(func(status string) [2]uint64 {
				l.columns[1].byRevision = []string{status}
				return checksums(first, 0)
			})
			t.Fatalf("the statuses do not cancel in the run from %d, but %q and %q do", first, one, other)
		}
	}
}
