package load

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// leastTerms is how many numbers must add up to another for that alone to mark a total. Fewer often do so by chance, as 1, 2 and 3 do.
const leastTerms = 3

// totalWord matches a line that says that it may be a total.
var totalWord = regexp.MustCompile(`(?i)total|\bsum|somm[ae]|gesamt|\ball\b|合計|合计|итого`)

// series sums up a column's numbers, to tell whether the first or the last is the total of the others. Floats are exact enough for that.
type series struct {
	sum, size   float64 // of the numbers, and of their absolute values
	terms       int64   // that are not zero
	first, last float64
}

func (s *series) add(n numeral) {
	var buf [64]byte
	value, _ := strconv.ParseFloat(string(n.appendFloat(buf[:0])), 64) // one that is out of range is infinite
	s.addValue(value)
}

func (s *series) addValue(value float64) {
	if value != 0 {
		s.merge(series{value, math.Abs(value), 1, value, value})
	}
}

func (s *series) merge(o series) {
	if o.terms == 0 {
		return
	}
	if s.terms == 0 {
		s.first = o.first
	}
	s.sum, s.size, s.terms, s.last = s.sum+o.sum, s.size+o.size, s.terms+o.terms, o.last
}

// totals reports whether one of the numbers is the sum of the others, which may have been rounded to some places.
func (s *series) totals(value float64, places int) bool {
	slack := s.size * 1e-12
	if places >= 2 {
		slack += 1.5 * math.Pow10(-places)
	}
	return s.terms > 1 && math.Abs(value) > 100*slack && math.Abs(s.sum-2*value) <= slack
}

// spot is where a column's first or last number that is not zero stands.
type spot struct {
	record []byte
	line   int64 // 0 until its chunk has been studied
}

// refuseTotal returns an error for a line that totals a column. Only a key of text has room for that line's label.
func (ps *profiles) refuseTotal(key []string) error {
	if !slices.ContainsFunc(key, func(name string) bool { return ps.byName[name].point.ruledOut && ps.byName[name].times.ruledOut }) {
		return nil
	}
	for _, p := range ps.columns {
		if slices.Contains(key, p.name) || !p.forms.hasAll(csvText) {
			continue
		}
		for _, n := range []*numbers{&p.point, &p.comma} {
			for i, at := range []spot{p.lastAt, p.firstAt} {
				if value := []float64{n.last, n.first}[i]; !n.ruledOut && n.totals(value, n.scale) && (n.terms > leastTerms || totalWord.Match(at.record)) {
					return &LineError{at.line, totalError(at.record, "other values of", p.name)}
				}
			}
		}
	}
	return nil
}

func totalError(record []byte, values, column string) error {
	return strayError(fmt.Sprintf("%s has the sum of the %s column %q", schema.Excerpt(record), values, column))
}
