package digest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/checksumtest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASumNeedsNoOrderAndMissesNoChangeThatCancelsInAChecksum(t *testing.T) {
	rows := func(status string) (lines []string) {
		for id := range checksumtest.Run {
			lines = append(lines, fmt.Sprintf(`{"id":%d,"status":%q}`+"\n", 1000+id, status))
		}
		return lines
	}
	sumOf := func(lines []string) (sum Sum) {
		for _, line := range lines {
			sum.AddRow([]byte(line))
		}
		return sum
	}
	before, after := checksumtest.Statuses(func(status string) uint64 { return schema.Checksum([]byte(strings.Join(rows(status), ""))) })
	must.Equal(t, "the sums are equal", sumOf(rows(before)) == sumOf(rows(after)), false)

	lines := rows(before)
	var shares [2]Sum
	for i, line := range slices.Backward(lines) {
		shares[i%2].AddRow([]byte(line))
	}
	shares[0].Add(shares[1])
	must.Equal(t, "the sum in another order", shares[0].String(), sumOf(lines).String())
}
