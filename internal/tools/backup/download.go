package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

var errNoRows = errors.New("the part has no rows")

// receipt is of a part that is durable. It has what a manifest needs, and what shows that the parts make the whole export.
type receipt struct {
	TablePart
	End       client.Position `json:"end"` // with the checksum of this part alone
	ExportEnd client.Position `json:"export_end"`
}

// download stores the parts of an export.
type download struct {
	Job
	store    store
	table    layout
	export   client.Export // zero for a table without rows
	progress func(bytes int64)
}

// part stores one, in a file whose name begins with stem.
func (d download) part(ctx context.Context, stem string, number int) (receipt, error) {
	r := receipt{TablePart: TablePart{Number: number}}
	if d.table.Rows == 0 {
		return r, nil
	}
	file, err := writeFile(ctx, d.store, stem+partSuffix+d.EncryptTo.suffix(), func(w io.Writer) error {
		return d.EncryptTo.encrypt(w, func(w io.Writer) error { return d.receive(ctx, w, &r) })
	})
	switch {
	case errors.Is(err, errNoRows):
		return r, nil
	case err != nil:
		return r, fmt.Errorf("table %q: %w", d.table.Definition.Name, err)
	}
	r.File = file
	if len(d.EncryptTo) > 0 && d.table.parts == 1 { // a small table's checksum tells of its rows, and joining needs only the difference
		r.End.Checksum, r.ExportEnd.Checksum = r.End.Checksum-r.ExportEnd.Checksum, 0
	}
	if d.export.Since != "" { // a restore reads all changes before it divides the keys
		r.FirstKey = nil
	} else if len(d.EncryptTo) > 0 {
		r.SealedKey, err = d.EncryptTo.seal(r.FirstKey)
		r.FirstKey = nil
	}
	return r, err
}

func (d download) receive(ctx context.Context, w io.Writer, r *receipt) (err error) {
	r.ExportEnd.Offset = d.export.Bytes
	if r.ExportEnd.Checksum, err = client.ParseChecksum(d.export.Checksum); err != nil {
		return err
	}
	err = pull.StretchToZstd(ctx, d.Client, d.export, d.table.stretch(r.Number, d.export.Bytes), w, func(p *client.Received) (err error) {
		if r.Rows == 0 {
			r.FirstKey, err = firstKey(d.table.Definition, p.Text)
		}
		r.Rows, r.Bytes, r.End = r.Rows+int64(bytes.Count(p.Text, []byte{'\n'})), r.Bytes+int64(len(p.Text)), p.End
		d.progress(int64(len(p.Text)))
		return err
	})
	if err == nil && r.Rows == 0 {
		return errNoRows
	}
	return err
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

// join returns a table's parts, if they make its export.
func (l layout) join(receipts []receipt) (parts []TablePart, _ error) {
	var at, want client.Position
	var rows int64
	gapless := true
	for _, r := range receipts {
		at = client.Position{Offset: at.Offset + r.Bytes, Checksum: at.Checksum + r.End.Checksum}
		gapless = gapless && (r.Rows == 0 || r.End.Offset == at.Offset)
		parts, rows, want = append(parts, r.TablePart), rows+r.Rows, r.ExportEnd
	}
	if !gapless || at != want || rows != l.Rows {
		return nil, fmt.Errorf("the parts of table %q do not make its export: they have %d rows in %d bytes, and it has %d in %d", l.Definition.Name, rows, at.Offset, l.Rows, want.Offset)
	}
	return parts, nil
}
