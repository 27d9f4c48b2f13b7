package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/durable"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

const (
	// The parts that are being fetched have up to bytesAtOnce of text, which bounds their memory.
	bytesAtOnce, partsAtOnce = 512 << 20, 16
	// answerGrace is how long an interrupted run waits for an answer that says what it leaves behind.
	answerGrace = 10 * time.Second
)

var errNoReceipt, errNoRows = errors.New("a part has not been stored"), errors.New("the part has no rows")

// layout divides a table's export into equal stretches. Each part has the pieces that begin in its stretch, so machines agree on the parts without a word.
type layout struct {
	client.BackupTable
	first, parts int
}

func layOut(plan client.Backup) (tables []layout) {
	next := 0
	for _, t := range plan.Tables {
		parts := int(t.Bytes/client.LoadPartBytes(t.Bytes)) + 1
		tables, next = append(tables, layout{t, next, parts}), next+parts
	}
	return tables
}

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

// receipt is written once a part is durable. It has what the manifest needs, and what shows that the parts make the whole export.
type receipt struct {
	Part
	End       client.Position `json:"end"` // with the checksum of this part alone
	ExportEnd client.Position `json:"export_end"`
}

func (t *taking) fetchParts(ctx context.Context) error {
	tables, room := layOut(t.plan), semaphore.NewWeighted(bytesAtOnce)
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
	eachPart := func(do func(ctx context.Context, number int) error) error {
		group, ctx := errgroup.WithContext(ctx)
		weight := max(table.partBytes(), bytesAtOnce/partsAtOnce)
		for _, number := range table.numbers(t.Shard) {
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
	name, missing := table.Definition.Name, make([]bool, table.parts)
	err := eachPart(func(ctx context.Context, number int) (err error) {
		missing[number-table.first], err = t.lacks(ctx, name, number)
		return err
	})
	if err != nil || !slices.Contains(missing, true) {
		return err
	}
	var export client.Export
	if table.Rows > 0 {
		if err := os.MkdirAll(t.tables()+name, private); err != nil {
			return err
		}
		if export, err = t.Client.CreateExport(ctx, client.ExportRequest{Table: name, Snapshot: t.plan.Snapshot, LeaseSeconds: t.LeaseSeconds}); err != nil {
			return err
		}
		patient, cancel := wait.Outlasting(ctx, answerGrace)
		defer cancel()
		defer func() { _ = t.Client.DeleteExport(patient, export.ID) }() // otherwise the end of the backup does
	}
	return eachPart(func(ctx context.Context, number int) error {
		if !missing[number-table.first] {
			return nil
		}
		return t.fetchPart(ctx, table, export, number)
	})
}

// lacks reports whether a part has to be fetched. It removes the receipt of one that is damaged.
func (t *taking) lacks(ctx context.Context, table string, number int) (bool, error) {
	var had receipt
	path := t.receipt(t.plan.SnapshotTS, number)
	if _, err := readJSON(path, &had); err == nil && had.read(ctx, t.part(t.plan.SnapshotTS, table, number), nil) == nil {
		t.meter.add(had.Bytes)
		return false, nil
	} else if ctx.Err() != nil {
		return false, ctx.Err()
	}
	return true, os.RemoveAll(path)
}

func (t *taking) fetchPart(ctx context.Context, table layout, export client.Export, number int) error {
	r := receipt{Part: Part{Number: number}}
	if table.Rows > 0 {
		path := t.part(t.plan.SnapshotTS, table.Definition.Name, number)
		err := durable.Write(path, t.work(), func(w io.Writer) error { return t.download(ctx, table, export, w, &r) })
		if err != nil && !errors.Is(err, errNoRows) {
			return fmt.Errorf("table %q: %w", table.Definition.Name, err)
		}
	}
	_, err := t.writeJSON(t.receipt(t.plan.SnapshotTS, number), r)
	return err
}

func (t *taking) download(ctx context.Context, table layout, export client.Export, w io.Writer, r *receipt) (err error) {
	r.ExportEnd.Offset = export.Bytes
	if r.ExportEnd.Checksum, err = client.ParseChecksum(export.Checksum); err != nil {
		return err
	}
	hash := sha256.New()
	w = io.MultiWriter(w, hash, (*counter)(&r.FileBytes))
	err = pull.StretchToZstd(ctx, t.Client, export, table.stretch(r.Number, export.Bytes), w, func(p *client.Received) (err error) {
		if r.Rows == 0 {
			r.FirstKey, err = firstKey(table.Definition, p.Text)
		}
		r.Rows, r.Bytes, r.End = r.Rows+int64(bytes.Count(p.Text, []byte{'\n'})), r.Bytes+int64(len(p.Text)), p.End
		t.meter.add(int64(len(p.Text)))
		return err
	})
	if err == nil && r.Rows == 0 {
		return errNoRows
	}
	r.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

func firstKey(def client.Table, rows []byte) (json.RawMessage, error) {
	table, err := schema.Compile(def)
	if err != nil {
		return nil, err
	}
	row, _, _ := bytes.Cut(rows, []byte{'\n'})
	key, err := table.RoutingKey(row)
	if err != nil {
		return nil, err
	}
	return table.AppendKeyJSON(nil, key)
}

// collect returns a table's parts, from whichever machines, if they make its export.
func (t *taking) collect(table layout) (parts []Part, _ error) {
	var at, want client.Position
	var rows int64
	name, gapless := table.Definition.Name, true
	for _, number := range table.numbers(client.Shard{}) {
		var r receipt
		_, err := readJSON(t.receipt(t.plan.SnapshotTS, number), &r)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", errNoReceipt, err)
		} else if err == nil {
			err = r.checkSize(t.part(t.plan.SnapshotTS, name, number))
		}
		if err != nil {
			return nil, err
		}
		at = client.Position{Offset: at.Offset + r.Bytes, Checksum: at.Checksum + r.End.Checksum}
		gapless = gapless && (r.Rows == 0 || r.End.Offset == at.Offset)
		parts, rows, want = append(parts, r.Part), rows+r.Rows, r.ExportEnd
	}
	if !gapless || at != want || rows != table.Rows {
		return nil, fmt.Errorf("the parts of table %q do not make its export: they have %d rows in %d bytes, and it has %d in %d", name, rows, at.Offset, table.Rows, want.Offset)
	}
	return parts, nil
}
