package backup

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// depart leaves the finish to another shard. It fails if none is still to come, because their parts were of an instant that has been given up.
func (t *taking) depart() error {
	lacksPart := map[int]bool{} // of each shard that has some
	for _, table := range layOut(t.plan) {
		for _, number := range table.numbers(client.Shard{}) {
			if i := number%t.Shard.N + 1; !t.Shard.Has(number) {
				lacksPart[i] = lacksPart[i] || !exists(t.receipt(t.plan.SnapshotTS, number))
			}
		}
	}
	var lost []string
	for _, i := range slices.Sorted(maps.Keys(lacksPart)) {
		if shard := (client.Shard{I: i, N: t.Shard.N}); !exists(t.departure(shard)) {
			return t.noteDeparture()
		} else if lacksPart[i] {
			lost = append(lost, shard.String())
		}
	}
	return fmt.Errorf("every shard has run, but some before the backup began again: run shards %s again", cmp.Or(strings.Join(lost, ", "), t.Shard.String()))
}

func (t *taking) noteDeparture() error {
	return durable.Write(t.departure(t.Shard), t.work(), func(io.Writer) error { return nil })
}
