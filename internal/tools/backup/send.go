package backup

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
)

var errOtherTotals = errors.New("its copy and its changes do not make the rows that the cluster had")

// span is some keys of a table, which become one part of its load.
type span struct {
	part     TablePart // has all of its rows before the changes, and perhaps others
	table    int       // among those that are restored
	number   int       // by which shards share the work
	from, to json.RawMessage
	bytes    int64    // an estimate, for showing progress
	changes  *overlay // nil if it is just the part

	made *totals // once it has been written, if those are to be checked
}

// partsToSend returns those that have rows, or one for a table that has none.
func (t Table) partsToSend() []TablePart {
	parts := slices.DeleteFunc(slices.Clone(t.Parts), func(p TablePart) bool { return p.Rows == 0 })
	if len(parts) == 0 {
		return t.Parts[:1]
	}
	return parts
}

// spans returns one for each of those. table is its place in the restore.
func (t Table) spans(table int) (spans []span) {
	parts := t.partsToSend()
	for i, p := range parts {
		s := span{part: p, table: table, number: p.Number, bytes: p.Bytes}
		if i > 0 {
			s.from = p.FirstKey
		}
		if i+1 < len(parts) {
			s.to = parts[i+1].FirstKey
		}
		spans = append(spans, s)
	}
	return spans
}

// divide finds the spans of all shards. It fetches the changes into a spill for that.
func (r *restoring) divide(ctx context.Context, into *spill) error {
	changes, err := into.gather(ctx, r.store, r.Identities, r.backup.Tables)
	if err != nil {
		return err
	}
	for table, t := range r.backup.Tables {
		spans := t.spans(table)
		if t.totals != nil {
			if spans, err = changes[table].divide(spans, client.LoadPartBytes(t.totals.Bytes)); err != nil {
				return err
			}
			for i := range spans {
				spans[i].number = len(r.spans) + i
			}
		}
		r.spans = append(r.spans, spans...)
	}
	return nil
}

// ownSpans returns the shard's, once each of their files has been seen to have its size.
func (r *restoring) ownSpans(ctx context.Context) ([]span, error) {
	spans := slices.DeleteFunc(slices.Clone(r.spans), func(s span) bool { return !r.Shard.Has(s.number) })
	return spans, each(ctx, spans, func(ctx context.Context, s *span) error { return s.part.checkSize(ctx, r.store) })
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
	var damage atomic.Pointer[damageError]
	progress, parts := meter{report: r.Progress}, make([]client.LoadPart, len(spans))
	for i := range spans {
		s := &spans[i]
		progress.total += s.bytes
		parts[i] = client.LoadPart{Load: r.restore.Loads[s.table].Load.ID, From: s.from, To: s.to, AllowYearZero: true, Write: func(w io.Writer) error {
			err := r.write(ctx, w, s, dropped[s.table])
			if found, ok := errors.AsType[*damageError](err); ok {
				damage.Store(found)
			}
			return err
		}}
	}
	err := r.Client.SendParts(ctx, r.restore.Loads[0].Load, parts, func(i int) { progress.add(spans[i].bytes) })
	if found := damage.Load(); err != nil && found != nil { // the cluster may have refused a row of that file first
		return found
	} else if err != nil {
		return err
	}
	return r.checkTotals(spans)
}

// checkTotals compares each table of which this run has written every span with what the cluster counted at the instant.
func (r *restoring) checkTotals(spans []span) error {
	made, unwritten := make([]totals, len(r.backup.Tables)), make([]int, len(r.backup.Tables))
	for _, s := range r.spans {
		unwritten[s.table]++
	}
	for _, s := range spans {
		if s.made != nil {
			made[s.table].add(*s.made)
			unwritten[s.table]--
		}
	}
	for i, t := range r.backup.Tables {
		if unwritten[i] == 0 && !t.totals.allow(made[i]) {
			return fmt.Errorf("table %q has %d rows in %d bytes, and should have %d in %d: %w", t.Definition.Name, made[i].Rows, made[i].Bytes, t.totals.Rows, t.totals.Bytes, errOtherTotals)
		}
	}
	return nil
}

func columnsOnlyIn(table, other client.Table) (names []string) {
	for _, column := range table.Columns {
		if !slices.ContainsFunc(other.Columns, func(c client.Column) bool { return c.Name == column.Name }) {
			names = append(names, column.Name)
		}
	}
	return names
}

// write writes a span's rows without some columns.
func (r *restoring) write(ctx context.Context, w io.Writer, s *span, dropped []string) error {
	counts := r.backup.Tables[s.table].totals != nil
	return s.part.unpack(ctx, r.store, r.Identities, func(rows io.Reader) error {
		if !counts && dropped == nil {
			_, err := io.Copy(w, rows)
			return err
		}
		var made totals
		var narrowed []byte
		err := s.changes.apply(rows, func(row []byte) error {
			made.add(totals{Rows: 1, Bytes: int64(len(row)), Checksum: schema.Checksum(row)})
			if dropped != nil {
				narrowed = appendWithout(narrowed[:0], row, dropped)
				row = narrowed
			}
			_, err := w.Write(row)
			return err
		})
		if counts {
			s.made = &made
		}
		return err
	})
}

// unpack hands a part's text to use, as [File.read] does.
func (p TablePart) unpack(ctx context.Context, s store, ids Identities, use func(io.Reader) error) error {
	if p.Rows == 0 {
		return use(io.MultiReader())
	}
	return p.read(ctx, s, ids, func(file io.Reader) error {
		text, err := zstdfile.NewReader(file)
		if err != nil {
			return err
		}
		return use(text)
	})
}

// eachLine yields lines with their ends. Each is valid only during its call.
func eachLine(text io.Reader, yield func(line []byte) error) error {
	lines := bufio.NewScanner(text)
	lines.Buffer(make([]byte, 64<<10), math.MaxInt32)
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		if end := bytes.IndexByte(data, '\n') + 1; end > 0 {
			return end, data[:end], nil
		} else if atEOF && len(data) > 0 {
			return 0, nil, io.ErrUnexpectedEOF
		}
		return 0, nil, nil
	})
	for lines.Scan() {
		if err := yield(lines.Bytes()); err != nil {
			return err
		}
	}
	return lines.Err()
}

func appendWithout(dst, row []byte, columns []string) []byte {
	dst = append(dst, '{')
	for name, value := range gjson.ParseBytes(row).ForEach {
		if !slices.Contains(columns, name.Str) {
			dst = append(append(append(append(dst, name.Raw...), ':'), value.Raw...), ',')
		}
	}
	return append(dst[:len(dst)-1], '}', '\n') // in place of the comma, since the key's columns are never dropped
}
