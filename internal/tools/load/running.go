package load

// A line of totals at the end of a file, and the first subtotal in it, have the sum of the values above them. Rows do so by chance too,
// and every row is a candidate. So a sum counts only beside a word such as "total", or if it has too many digits for chance.

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// tellingDigits is how many significant digits make a sum suspect. Of columns of random numbers, one in some thousands has such a sum.
	tellingDigits = 4
	// tellingDigitsOfAll is enough for a table that is made from the file, if every number on the line is a sum.
	tellingDigitsOfAll = 2
)

func isNumber(t schema.Type) bool {
	return t == schema.Int64 || t == schema.Decimal || t == schema.Float64
}

// summedColumns returns the columns of numbers outside the key. Only a key with text has room for a total's label.
func summedColumns(def schema.Definition, opts Options) (columns []int) {
	var labelled bool
	for i, c := range def.Columns {
		if slices.Contains(def.PrimaryKey, c.Name) {
			labelled = labelled || c.Type == schema.String
		} else if isNumber(c.Type) {
			columns = append(columns, i)
		}
	}
	if !labelled || opts.Verbatim {
		return nil
	}
	return columns
}

// entry is a row's text, and its values in the summed columns.
type entry struct {
	text    chunk
	record  []byte
	amounts []float64
}

// runningSums sums up the rows so far.
type runningSums struct {
	*reading
	columns     []series
	first, last entry
}

func (s *runningSums) add(e entry) {
	for i, amount := range e.amounts {
		s.columns[i].addValue(amount)
	}
	if s.last = e; s.first.record == nil {
		s.first = e
	}
}

// refuse returns an error if a row has the sums of the others so far. A column that has had both signs keeps coming back
// to the same sums, as a ledger's does, so it counts only once it is whole. other is a row that shows whether the words of totals are common.
func (s *runningSums) refuse(e, other entry, whole bool) error {
	var digits, plain int
	var name string
	for i, amount := range e.amounts {
		sums, column := &s.columns[i], &s.def.Columns[s.summed[i]]
		var places int
		if column.Scale != nil {
			places = *column.Scale
		}
		switch oneSign := math.Abs(sums.sum) == sums.size; {
		case amount == 0:
		case sums.terms < leastTerms || !oneSign && !whole || !sums.totals(amount, places):
			plain++
		default:
			if name = column.Name; sums.terms > leastTerms {
				digits += significantDigits(amount)
			}
		}
	}
	telling := digits >= tellingDigits || digits >= tellingDigitsOfAll && plain == 0 && s.opts.creating()
	if name == "" || !telling && (!totalWord.Match(e.record) || totalWord.Match(other.record)) {
		return nil
	}
	values := "values above it in"
	if whole {
		values = "other values of"
	}
	return &LineError{s.layout.lineOf(e.text, e.record), totalError(e.record, values, name)}
}

func significantDigits(value float64) int {
	mantissa, _, _ := bytes.Cut(strconv.AppendFloat(nil, math.Abs(value), 'e', -1, 64), []byte("e"))
	return max(1, len(mantissa)-len("."))
}

// refuseTotals yields the rows up to the first that has the sums of those above it. It judges the first and the last row
// once more after it has yielded them all, so from a pipe they have been loaded by then.
func (r *reading) refuseTotals(blocks iter.Seq2[block, error], fromPipe bool) iter.Seq2[block, error] {
	if len(r.summed) == 0 {
		return blocks
	}
	return func(yield func(block, error) bool) {
		sums := runningSums{reading: r, columns: make([]series, len(r.summed))}
		for b, err := range blocks {
			for i := range b.rows {
				sums.add(entry{b.text, b.records[i], b.amounts[i*len(r.summed):][:len(r.summed)]})
				if total := sums.refuse(sums.last, sums.first, false); total != nil {
					b.rows, err = b.rows[:i], total
					break
				}
			}
			if !yield(b, err) || err != nil {
				return
			}
		}
		total := cmp.Or(sums.refuse(sums.last, sums.first, true), sums.refuse(sums.first, sums.last, true))
		if total != nil && fromPipe {
			total = errors.New(total.Error() + ". That shows only at the pipe's end, so the table has this line as a row") // and those after it, unlike at a [LineError]
		}
		if total != nil {
			yield(block{}, total)
		}
	}
}
