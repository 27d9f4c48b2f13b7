package render

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Version is a stored row that just one of two instants sees, and then a byte that says which.
type Version []byte

// The last byte of a [Version].
const (
	ofEarlier byte = iota
	ofLater
)

// Row returns the version's row.
func (v Version) Row() schema.Row { return schema.Row(v[:len(v)-1]) }

// IsLater reports whether it is the later instant that sees the version.
func (v Version) IsLater() bool { return v[len(v)-1] == ofLater }

// versionsSince answers a request with each [Version] in place of a stored row. They are in key order, and a key's earlier one comes first.
//
// The history has the earlier ones, and their keys lead to all the later ones but inserts. If the counts of
// rows at the two instants leave no room for another insert, nothing is scanned. No checksum decides that.
func (r *job) versionsSince(ctx context.Context) (piece.Result, error) {
	replaced, held := r.rows.Replaced(r.req.Since)
	if !held {
		return piece.Result{}, ErrNotHere
	}
	r.out.Rows = piece.SpareFrames.Grow(r.out.Rows, 0)
	rewind, fresh := r.out.Mark(), versionWriter{job: r, replaced: replaced, copying: r.pacer.NewMeter(pace.Scanning)}
	w := fresh
	complete, err := w.lookUpLater(ctx)
	if err == nil && !complete {
		rewind()
		w = fresh
		err = w.scanLater(ctx)
	}
	for ; err == nil && len(w.replaced) > 0; w.replaced = w.replaced[1:] {
		err = w.write(ctx, w.replaced[0], ofEarlier)
	}
	res := piece.Result{End: r.rows.Span().End, Tally: r.done, Stored: true, RowSum: piece.IndexSum(0, r.out.Rows)}
	return res, errors.Join(err, w.copying.Finish(ctx))
}

// versionWriter merges the later versions that it is given with the earlier ones.
type versionWriter struct {
	*job
	replaced []schema.Row // that have yet to be written
	later    []byte       // the key of the later version
	copying  pace.Meter
}

// lookUpLater adds the later versions of the keys that are known to have been written, unless a scan is quicker. It reports whether there is no other.
func (w *versionWriter) lookUpLater(ctx context.Context) (complete bool, _ error) {
	most := int(1 + w.req.Want.Rows/lookUpCost)
	if w.rows.Span() != w.req.Span || w.req.Round > 0 || len(w.replaced) > most {
		return false, nil
	}
	keys, _ := w.rows.Written(w.req.Since) // it only spares a scan
	for _, row := range w.replaced {
		keys = append(keys, w.prefix+base.Key(w.keyOf(row)))
	}
	slices.Sort(keys)
	missing := w.req.Gain + int64(len(w.replaced))
	keys = slices.Compact(keys)
	if len(keys) > most || int64(len(keys)) < missing {
		return false, nil
	}
	err := w.rows.LookUp(keys, w.req.Since, func(_ base.Key, row schema.Row) error {
		if row == nil {
			return nil
		}
		missing--
		return errors.Join(w.addLater(ctx, row), w.scanned(ctx, lookUpCost*len(row)))
	})
	return missing == 0, err
}

// scanLater adds the later versions by reading the version of every row, and counts those rows.
func (w *versionWriter) scanLater(ctx context.Context) error {
	comparing := w.pacer.NewMeter(pace.Comparing)
	err := w.scan(ctx, w.rows.Span(), 0, func(written base.Timestamp, row schema.Row) error {
		w.done.Rows++
		if written > w.req.Since {
			return w.addLater(ctx, row)
		}
		return comparing.Add(ctx, len(row))
	})
	return errors.Join(err, comparing.Finish(ctx))
}

func (w *versionWriter) addLater(ctx context.Context, row schema.Row) error {
	w.later = append(w.later[:0], w.keyOf(row)...)
	for ; len(w.replaced) > 0 && string(w.keyOf(w.replaced[0])) <= string(w.later); w.replaced = w.replaced[1:] {
		if err := w.write(ctx, w.replaced[0], ofEarlier); err != nil {
			return err
		}
	}
	return w.write(ctx, row, ofLater)
}

func (w *versionWriter) write(ctx context.Context, row schema.Row, instant byte) error {
	w.out.Rows = append(append(binary.AppendUvarint(w.out.Rows, uint64(len(row)+1)), row...), instant)
	if int64(len(w.out.Rows)) > w.req.MaxRowBytes() {
		return errSurplus
	}
	return w.copying.Add(ctx, len(row))
}
