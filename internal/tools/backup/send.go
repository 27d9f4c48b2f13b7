package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
)

// span is a part, with the keys that it speaks for.
type span struct {
	Part
	table    int // among those that are restored
	path     string
	from, to json.RawMessage
}

// partsToSend returns those that have rows, or one for a table that has none.
func (t Table) partsToSend() []Part {
	parts := slices.DeleteFunc(slices.Clone(t.Parts), func(p Part) bool { return p.Rows == 0 })
	if len(parts) == 0 {
		return t.Parts[:1]
	}
	return parts
}

// spans returns the shard's parts, once each of their files has been seen to have its size.
func (r *restoring) spans() (spans []span, _ error) {
	for table, t := range r.backup.Tables {
		parts := t.partsToSend()
		for i, p := range parts {
			if !r.Shard.Has(p.Number) {
				continue
			}
			s := span{Part: p, table: table, path: r.part(r.backup.SnapshotTS, t.Definition.Name, p.Number)}
			if i > 0 {
				s.from = p.FirstKey
			}
			if i+1 < len(parts) {
				s.to = parts[i+1].FirstKey
			}
			if err := p.checkSize(s.path); err != nil {
				return nil, err
			}
			spans = append(spans, s)
		}
	}
	return spans, nil
}

func (r *restoring) send(ctx context.Context, spans []span) error {
	if len(spans) == 0 {
		return nil
	}
	dropped := make([][]string, len(r.backup.Tables))
	for i, t := range r.backup.Tables {
		dropped[i] = columnsOnlyIn(t.Definition, r.restore.Loads[i].Definition)
		if dropped[i] != nil {
			r.Notify(fmt.Sprintf("table %q no longer has the columns %q, so their values are left out", t.Definition.Name, dropped[i]))
		}
	}
	progress, parts := meter{report: r.Progress}, make([]client.LoadPart, len(spans))
	for i, s := range spans {
		progress.total += s.Bytes
		parts[i] = client.LoadPart{Load: r.restore.Loads[s.table].Load.ID, From: s.from, To: s.to, AllowYearZero: true, Write: func(w io.Writer) error {
			return s.read(ctx, s.path, func(file io.Reader) error { return s.unpack(w, file, dropped[s.table]) })
		}}
	}
	return r.Client.SendParts(ctx, r.restore.Loads[0].Load, parts, func(i int) { progress.add(spans[i].Bytes) })
}

func columnsOnlyIn(table, other client.Table) (names []string) {
	for _, column := range table.Columns {
		if !slices.ContainsFunc(other.Columns, func(c client.Column) bool { return c.Name == column.Name }) {
			names = append(names, column.Name)
		}
	}
	return names
}

// unpack writes a part's rows without some columns.
func (s span) unpack(w io.Writer, file io.Reader, dropped []string) error {
	text, err := zstdfile.NewReader(file)
	if err != nil {
		return err
	}
	var length counter
	text = io.TeeReader(text, &length)
	if dropped == nil {
		_, err = io.Copy(w, text)
	} else {
		err = copyWithout(w, text, dropped)
	}
	if err == nil && int64(length) != s.Bytes {
		return fmt.Errorf("%s has changed since it was checked", s.path)
	}
	return err
}

func copyWithout(w io.Writer, rows io.Reader, columns []string) error {
	lines := bufio.NewScanner(rows)
	lines.Buffer(nil, math.MaxInt32)
	var row []byte
	for lines.Scan() {
		row = append(row[:0], '{')
		for name, value := range gjson.ParseBytes(lines.Bytes()).ForEach {
			if !slices.Contains(columns, name.Str) {
				row = append(append(append(append(row, name.Raw...), ':'), value.Raw...), ',')
			}
		}
		row = append(row[:len(row)-1], '}', '\n') // in place of the comma, since the key's columns are never dropped
		if _, err := w.Write(row); err != nil {
			return err
		}
	}
	return lines.Err()
}
