package load

import (
	"cmp"
	"time"
)

// habits are the ways in which a file writes numbers and dates.
type habits struct {
	// mark is the decimal mark, or 0 if the file does not show it.
	mark byte
	// doubtPoint says that even 1.234 could mean a thousand or so, because the file may well
	// come from where a comma is the decimal mark.
	doubtPoint bool
	order      DateOrder
	zone       *time.Location
}

// learnHabits settles what the options leave open, from the values in the head of the input that
// have only one reading. Values that disagree settle nothing. Only typed columns are heard.
func learnHabits(in *input, l *layout, opts Options, typed func(name []byte) bool) habits {
	marks, orders := map[byte]bool{}, map[DateOrder]bool{}
	s := splitter{layout: l, null: opts.Null}
	_ = l.eachRecord(in.headChunk(l), func(record []byte) error {
		fields, _ := s.split(record) // a bad record is reported when its turn comes
		for _, f := range fields {
			if f.form != csvText && f.form != jsonString || !typed(f.name) {
				continue
			}
			marks[provenMark(string(f.text))] = true
			orders[provenOrder(string(f.text))] = true
		}
		return nil
	})
	h := habits{
		mark:  cmp.Or(opts.DecimalMark, onlyOne(marks, '.', ',')),
		order: cmp.Or(opts.DateOrder, onlyOne(orders, DayFirst, MonthFirst)),
		zone:  cmp.Or(opts.Zone, time.UTC),
	}
	h.doubtPoint = h.mark == ',' || h.mark == 0 && (marks[','] || l.csv != nil && l.csv.Delimiter == ';')
	return h
}

// onlyOne returns a or b if it was seen and the other was not, or else the zero value.
func onlyOne[T comparable](seen map[T]bool, a, b T) (none T) {
	switch {
	case seen[a] == seen[b]:
		return none
	case seen[a]:
		return a
	default:
		return b
	}
}

// of returns the habits that apply to f. A JSON number has JSON's.
func (h habits) of(f field) habits {
	if f.form == jsonLiteral {
		h.mark = '.'
	}
	return h
}
