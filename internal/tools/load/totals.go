package load

// A line of totals at either end of a file, and the first subtotal in it, have the sum of other values. Ordinary rows often do so too:
// ranks start with 1, 2 and 3, and an order of three costs as much as three orders of one. So a sum counts only if the line's key is
// the label of a total, or if the sum has too many terms and digits for chance.

import (
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// A sum without a label needs tellingTerms terms of one sign, and must be tellingSteps times their greatest common divisor.
	tellingTerms, tellingSteps = 10, 100_000
	// stepsInOne is how finely that divisor is measured.
	stepsInOne = 10_000
)

// totalLabel matches the key of a total. Words that also start names and titles, such as "all", count only if they stand alone.
var totalLabel = regexp.MustCompile(`(?i)\b(sub)?totals?\b|^\s*(all|sum|sum of .*|summe|somm[ae]|totale|(ins)?gesamt\w*|合計|合计|итого):?\s*$`)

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

// series sums up a column's numbers. Floats are exact enough for that.
type series struct {
	sum, size float64 // of the numbers, and of their absolute values
	terms     int64   // that are not zero
	step      uint64  // their greatest common divisor, in parts of which stepsInOne make 1
}

func (s *series) add(value float64) {
	if value == 0 {
		return
	}
	s.sum, s.size, s.terms = s.sum+value, s.size+math.Abs(value), s.terms+1
	for steps := uint64(min(math.Round(math.Abs(value)*stepsInOne), 1<<62)); steps > 0; {
		s.step, steps = steps, s.step%steps
	}
}

// totals reports whether one of the numbers is the sum of the others, which may have been rounded to some places.
func (s *series) totals(value float64, places int) bool {
	slack := s.size * 1e-12
	if places >= 2 {
		slack += 1.5 * math.Pow10(-places)
	}
	return s.terms > 1 && math.Abs(value) > 100*slack && math.Abs(s.sum-2*value) <= slack
}

// beyondChance reports whether such a sum is too unlikely for a row. Numbers of both signs keep coming back to the same sums, as a ledger's do.
func (s *series) beyondChance(value float64) bool {
	return s.terms > tellingTerms && math.Abs(s.sum) == s.size && math.Abs(value)*stepsInOne >= tellingSteps*float64(s.step)
}

// entry is a row's text, and its values in the summed columns.
type entry struct {
	text    chunk
	record  []byte
	amounts []float64
}

// runningSums sums up the rows so far.
type runningSums struct {
	*converter
	columns     []series
	first, last entry
}

func (s *runningSums) add(e entry) {
	for i, amount := range e.amounts {
		s.columns[i].add(amount)
	}
	s.last = e
	if s.first.record == nil {
		s.first = e
	}
}

// suspect returns an error if a row has a sum of the others so far. other is a row that shows whether labels are common.
func (s *runningSums) suspect(e, other entry, values string) *LineError {
	for i, amount := range e.amounts {
		sums, column := &s.columns[i], &s.def.Columns[s.summed[i]]
		var places int
		if column.Scale != nil {
			places = *column.Scale
		}
		if !sums.totals(amount, places) || !sums.beyondChance(amount) && (!s.isLabelled(e.record) || s.isLabelled(other.record)) {
			continue
		}
		why := fmt.Sprintf("%s has the sum of the %s column %q", schema.Excerpt(e.record), values, column.Name)
		return &LineError{s.layout.lineOf(e.text, e.record), strayError(why)}
	}
	return nil
}

func (s *runningSums) isLabelled(record []byte) bool {
	fields, _ := s.splitter.split(record) // it has been split before
	for i, column := range s.columnsOf(fields) {
		if column != noColumn && s.textKey[column] && totalLabel.Match(fields[i].text) {
			return true
		}
	}
	return false
}

// refuseTotals yields the rows up to the first that has a sum of those above it. The first row can be judged only after all have been yielded.
func (p *inputFile) refuseTotals(rows blocks) blocks {
	width := len(p.reading.summed)
	if width == 0 {
		return rows
	}
	return func(yield func(block, error) bool) {
		sums := runningSums{converter: p.reading.newConverter(), columns: make([]series, width)}
		for b, err := range rows {
			for i := range b.rows {
				sums.add(entry{b.text, b.records[i], b.amounts[i*width:][:width]})
				if total := sums.suspect(sums.last, sums.first, "values above it in"); total != nil {
					b.rows, err = b.rows[:i], total
					break
				}
			}
			if !yield(b, err) || err != nil {
				return
			}
		}
		if total := sums.suspect(sums.first, sums.last, "other values of"); total != nil {
			yield(block{}, p.late(total))
		}
	}
}
