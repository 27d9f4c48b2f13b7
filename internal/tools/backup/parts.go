package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// The parts that are being fetched have up to bytesAtOnce of text, which bounds their memory.
	bytesAtOnce, partsAtOnce = 512 << 20, 16
	// answerGrace is how long an interrupted run waits for an answer that says what it leaves behind.
	answerGrace = 10 * time.Second
)

// layout divides a table's export into equal stretches. Each part has the pieces that begin in its stretch, so machines agree on the parts without a word.
type layout struct {
	client.BackupTable
	first, parts int
}

func layOut(plan client.Backup) (tables []layout) {
	next := 0
	for _, t := range plan.Tables {
		parts := partsFor(t.Bytes)
		tables, next = append(tables, layout{t, next, parts}), next+parts
	}
	return tables
}

func partsFor(bytes int64) int { return int(bytes/client.LoadPartBytes(bytes)) + 1 }

func (l layout) numbers(shard client.Shard) (numbers []int) {
	for n := l.first; n < l.first+l.parts; n++ {
		if shard.Has(n) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

func (l layout) partBytes() int64 { return l.Bytes / int64(l.parts) }

func (l layout) stretch(number int, exportBytes int64) client.Stretch {
	i, n := int64(number-l.first), int64(l.parts)
	start := func(i int64) int64 { return exportBytes/n*i + min(i, exportBytes%n) }
	return client.Stretch{From: start(i), To: start(i + 1)}
}

// eachPart works on as many of a shard's parts at once as there is room for.
func (l layout) eachPart(ctx context.Context, shard client.Shard, room *semaphore.Weighted, do func(ctx context.Context, number int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	weight := max(l.partBytes(), bytesAtOnce/partsAtOnce)
	for _, number := range l.numbers(shard) {
		if err := room.Acquire(ctx, weight); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer room.Release(weight)
			return do(ctx, number)
		})
	}
	return group.Wait()
}

func (t *taking) fetchParts(ctx context.Context) error {
	tables, room := layOut(t.plan.Backup), semaphore.NewWeighted(bytesAtOnce)
	for _, table := range tables {
		t.meter.total += int64(len(table.numbers(t.Shard))) * table.partBytes()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for _, table := range tables {
		group.Go(func() error { return t.fetchTable(ctx, table, room) })
	}
	return group.Wait()
}

// fetchTable has an export only while it has parts to fetch, so that a backup of many tables takes few of the cluster's places.
func (t *taking) fetchTable(ctx context.Context, table layout, room *semaphore.Weighted) error {
	missing := make([]bool, table.parts)
	err := table.eachPart(ctx, t.Shard, room, func(ctx context.Context, number int) (err error) {
		missing[number-table.first], err = t.lacks(ctx, table, number)
		return err
	})
	if err != nil || !slices.Contains(missing, true) {
		return err
	}
	var export client.Export
	if table.Rows > 0 {
		if export, err = t.Client.CreateExport(ctx, client.ExportRequest{Table: table.Definition.Name, Snapshot: t.plan.Snapshot, LeaseSeconds: t.LeaseSeconds}); err != nil {
			return err
		}
		defer t.endExport(ctx, export)
	}
	return table.eachPart(ctx, t.Shard, room, func(ctx context.Context, number int) error {
		if !missing[number-table.first] {
			return nil
		}
		return t.fetchPart(ctx, table, export, number)
	})
}

func (j Job) endExport(ctx context.Context, export client.Export) {
	patient, cancel := wait.Outlasting(ctx, answerGrace)
	defer cancel()
	_ = j.Client.DeleteExport(patient, export.ID) // otherwise the end of the backup does, or its idle limit
}

func (t *taking) readReceipt(ctx context.Context, table layout, number int) (r receipt, _ error) {
	_, err := readJSON(ctx, t.store, receiptName(t.plan.SnapshotTS, number), &r)
	r.findFile(t.plan.SnapshotTS, table.Definition.Name)
	if err == nil && r.Rows > 0 && (r.SealedKey != nil) != (len(t.EncryptTo) > 0) {
		err = fmt.Errorf("only one of the backup and %s is encrypted", t.store.URL(r.Name))
	}
	return r, err
}

// lacks reports whether a part has to be fetched. It removes the receipt of one that is damaged.
func (t *taking) lacks(ctx context.Context, table layout, number int) (bool, error) {
	had, err := t.readReceipt(ctx, table, number)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err == nil {
		err = had.check(ctx, t.store, nil)
	}
	switch {
	case err == nil:
		t.meter.add(had.Bytes)
		return false, nil
	case isUnreachable(err):
		return false, err
	}
	return true, t.store.Remove(ctx, receiptName(t.plan.SnapshotTS, number))
}

func (t *taking) fetchPart(ctx context.Context, table layout, export client.Export, number int) error {
	stem := partName(t.plan.SnapshotTS, table.Definition.Name, number)
	if t.format() != plainFormat {
		stem += "." + newTag()
	}
	r, err := download{t.Job, t.store, table, export, t.meter.add}.part(ctx, stem, number)
	if err != nil {
		return err
	}
	return t.writeJSON(ctx, receiptName(t.plan.SnapshotTS, number), r)
}

// collect returns a table's parts, from whichever machines, if they make its export.
func (t *taking) collect(ctx context.Context, table layout) ([]TablePart, error) {
	receipts := make([]receipt, table.parts)
	err := each(ctx, table.numbers(client.Shard{}), func(ctx context.Context, number *int) error {
		r, err := t.readReceipt(ctx, table, *number)
		receipts[*number-table.first] = r
		if err != nil {
			return err
		}
		return r.checkSize(ctx, t.store)
	})
	if err != nil {
		return nil, err
	}
	return table.join(receipts)
}
