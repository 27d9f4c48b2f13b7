package columns

import (
	"math"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Pick adds some rows of a block that stands for textBytes, given by their numbers in ascending order.
// It makes no text, and so takes a fraction of the time of decoding the block and parsing those rows.
func (e *Encoder) Pick(block []byte, textBytes int, rows []int) error {
	return read(block, textBytes, func(r *reader) {
		require(r.skip(Mark))
		all := r.count(textBytes)
		require(len(rows) == 0 || rows[len(rows)-1] < all)
		var printed cells
		var present []int
		for i, c := range e.columns {
			v, n, picks := &e.vectors[i], all, rows
			if c.Nullable {
				nulls := r.integers(all).next(all)
				v.Nulls, present, n = appendPicked(v.Nulls, nulls, rows), placesOfValues(present[:0], nulls, rows), r.count(all)
				picks = present
				require(len(picks) == 0 || picks[len(picks)-1] < n)
			}
			r.pickValues(v, c, n, picks, &printed)
		}
		require(len(r.rest) == 0)
		e.rows += len(rows)
	})
}

// placesOfValues appends, for each of some rows that is not null, how many values come before its own.
func placesOfValues(places []int, nulls []int64, rows []int) []int {
	values, next := 0, 0
	for _, row := range rows {
		for ; next < row; next++ {
			values += 1 - int(nulls[next]&1)
		}
		if nulls[row] == 0 {
			places = append(places, values)
		}
	}
	return places
}

func appendPicked(dst, values []int64, picks []int) []int64 {
	for _, i := range picks {
		dst = append(dst, values[i])
	}
	return dst
}

// pickValues adds some of a column's n values to v.
func (r *reader) pickValues(v *schema.Vector, c schema.Column, n int, picks []int, printed *cells) {
	switch c.Type {
	case schema.String, schema.JSON, schema.Bytes:
		strings := r.strings(&column{Column: c, margins: noMargins, raw: true}, n, printed)
		for from := 0; len(picks) > 0; from += maxBatchRows {
			strings.print(printed, min(maxBatchRows, n-from))
			for ; len(picks) > 0 && picks[0] < from+maxBatchRows; picks = picks[1:] {
				v.Text = append(v.Text, printed.at(picks[0]-from)...)
				v.Low = append(v.Low, int64(len(v.Text)))
				require(len(v.Text) <= MaxTextBytes)
			}
		}
	case schema.Float64:
		places, had := r.count(floatBits), len(v.Low)
		v.Low = appendPicked(v.Low, r.integers(n).next(n), picks)
		for i := had; i < len(v.Low) && places != floatBits; i++ {
			v.Low[i] = unscale(v.Low[i], math.Pow10(places))
		}
	case schema.Decimal, schema.UUID:
		v.Low = appendPicked(v.Low, r.integers(n).next(n), picks)
		v.High = appendPicked(v.High, r.integers(n).next(n), picks)
	default:
		v.Low = appendPicked(v.Low, r.integers(n).next(n), picks)
	}
}
