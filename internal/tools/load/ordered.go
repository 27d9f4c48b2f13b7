package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// mark stands for some bytes of NDJSON in key order, of which it has the first key.
type mark struct {
	key   []byte
	bytes int64
}

func byKey(m mark, key []byte) int { return bytes.Compare(m.key, key) }

// stretch is a chunk of a plain file whose keys rise.
type stretch struct {
	mark
	extent
	from   *inputFile
	asItIs bool
}

// ordered takes the rows of a load as they are checked, and then gives any span of them in key order. It leaves rows where
// they are for as long as they come in that order from plain files. Otherwise all of them go through a [sorter].
type ordered struct {
	stretches []stretch
	order     keyOrder
	sorter    *sorter
	yearZero  bool
}

func (o *ordered) add(ctx context.Context, b block) error {
	if len(b.rows) == 0 {
		return nil
	}
	var size int64
	for _, r := range b.rows {
		o.order.add(r.key)
		o.yearZero, size = o.yearZero || r.yearZero, size+int64(len(r.json)+1)
	}
	if o.sorter == nil && !o.order.broken && b.from.input.plain {
		o.stretches = append(o.stretches, stretch{mark{bytes.Clone(b.rows[0].key), size}, b.extent, b.from, b.asItIs})
		return nil
	}
	if o.sorter == nil {
		if err := o.startSorting(ctx); err != nil {
			return err
		}
	}
	return blameSorting(o.sorter.add(ctx, b))
}

// startSorting reads the rows so far again.
func (o *ordered) startSorting(ctx context.Context) error {
	o.sorter = new(sorter)
	for len(o.stretches) > 0 {
		p, extents := o.stretches[0].from, []extent(nil)
		for ; len(o.stretches) > 0 && o.stretches[0].from == p; o.stretches = o.stretches[1:] {
			extents = append(extents, o.stretches[0].extent)
		}
		for b, err := range inParallel(ctx, p.input.chunksAt(extents), p.reading.convert) {
			if err != nil {
				return p.blame(err)
			}
			if err := o.sorter.add(ctx, b); err != nil {
				return blameSorting(err)
			}
		}
	}
	return nil
}

func blameSorting(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("sorting the rows in temporary files (set TMPDIR, or name a plain file that is sorted by key): %w", err)
}

func (o *ordered) close() {
	if o != nil && o.sorter != nil {
		o.sorter.close()
	}
}

// parts divides all the rows into parts of about the same size.
func (o *ordered) parts(table *schema.Table) (parts []client.LoadPart, err error) {
	var marks []mark
	for _, s := range o.stretches {
		marks = append(marks, s.mark)
	}
	write := o.writeInPlace
	if o.sorter != nil {
		if marks, err = o.sorter.finish(); err != nil {
			return nil, blameSorting(err)
		}
		write = o.sorter.write
	}
	var bound []byte
	keys := slices.Concat([][]byte{nil}, cuts(marks), [][]byte{nil})
	for i := range len(keys) - 1 {
		p := client.LoadPart{From: bound, AllowYearZero: o.yearZero, Write: func(w io.Writer) error { return write(w, keys[i], keys[i+1]) }}
		if keys[i+1] != nil {
			if p.To, err = table.AppendKeyJSON(nil, keys[i+1]); err != nil {
				return nil, err
			}
		}
		parts, bound = append(parts, p), p.To
	}
	return parts, nil
}

// partBytes is a variable for the sake of tests.
var partBytes = client.LoadPartBytes

// cuts returns the keys at which all parts but the first begin. The marks are in key order.
func cuts(marks []mark) (keys [][]byte) {
	var total, before int64
	for _, m := range marks {
		total += m.bytes
	}
	size := total/(total/partBytes(total)+1) + 1
	for i, m := range marks {
		if before >= int64(len(keys)+1)*size && !bytes.Equal(m.key, marks[i-1].key) {
			keys = append(keys, m.key)
		}
		before += m.bytes
	}
	return keys
}

// writeInPlace writes the stretches from one key up to another, or to the end if that is nil.
func (o *ordered) writeInPlace(sink io.Writer, from, to []byte) error {
	w := bufio.NewWriter(sink)
	first, _ := slices.BinarySearchFunc(o.stretches, from, func(s stretch, key []byte) int { return byKey(s.mark, key) })
	for _, s := range o.stretches[first:] {
		if to != nil && byKey(s.mark, to) >= 0 {
			break
		}
		if err := s.write(w); err != nil {
			return s.from.blame(err)
		}
	}
	return w.Flush()
}

func (s stretch) write(w *bufio.Writer) error {
	c, err := s.from.input.chunkAt(s.extent)
	if err != nil {
		return err
	}
	if s.asItIs {
		_, err := w.Write(c.text)
		return err
	}
	b, err := s.from.reading.convert(c)
	for i := 0; i < len(b.rows) && err == nil; i++ {
		err = writeLine(w, b.rows[i].json)
	}
	return err
}

func writeLine(w *bufio.Writer, json []byte) error {
	_, _ = w.Write(json) // its errors are sticky
	return w.WriteByte('\n')
}
