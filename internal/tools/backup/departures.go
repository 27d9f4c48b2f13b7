package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
)

// depart leaves the finish to another shard. It fails if none is still to come, because their parts were of an instant that has been given up.
func (t *taking) depart(ctx context.Context, work map[string]bool) error {
	lacksPart := map[int]bool{} // of each shard that has some
	for _, table := range layOut(t.plan.Backup) {
		for _, number := range table.numbers(client.Shard{}) {
			if i := number%t.Shard.N + 1; !t.Shard.Has(number) {
				lacksPart[i] = lacksPart[i] || !work[receiptName(t.plan.SnapshotTS, number)]
			}
		}
	}
	var lost []string
	for _, i := range slices.Sorted(maps.Keys(lacksPart)) {
		if shard := (client.Shard{I: i, N: t.Shard.N}); !work[departureName(shard)] {
			return t.noteDeparture(ctx)
		} else if lacksPart[i] {
			lost = append(lost, shard.String())
		}
	}
	return fmt.Errorf("every shard has run, but some before the backup began again: run shards %s again", cmp.Or(strings.Join(lost, ", "), t.Shard.String()))
}

func (t *taking) noteDeparture(ctx context.Context) error {
	return writeAll(ctx, t.store, departureName(t.Shard), nil)
}

// listWork returns the names of the receipts and the departures.
func (t *taking) listWork(ctx context.Context) (map[string]bool, error) {
	names, err := t.store.List(ctx, workFolder, "")
	work := map[string]bool{}
	for _, name := range names {
		work[name] = true
	}
	return work, err
}
