package load

import (
	"cmp"
	"time"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// conventions are the ways in which a column of a file writes numbers and dates.
type conventions struct {
	// mark is the decimal mark, or 0 if neither the options nor the column show it.
	mark byte
	// markElsewhere is the decimal mark that the file's numbers show as a whole, or 0.
	markElsewhere byte
	// doubtPoint says that even 1.234 could mean 1234, because the file may come from a country where the comma is the decimal mark.
	doubtPoint bool
	order      DateOrder
	zone       *time.Location
}

// evidence holds the decimal marks and date orders of values that have only one reading.
type evidence struct {
	marks  map[byte]bool
	orders map[DateOrder]bool
}

func newEvidence() evidence { return evidence{map[byte]bool{}, map[DateOrder]bool{}} }

func (e evidence) mark() byte       { return onlyOne(e.marks, '.', ',') }
func (e evidence) order() DateOrder { return onlyOne(e.orders, DayFirst, MonthFirst) }

// learnConventions settles, for each column, what the options leave open. It goes by the values in the
// head of the input that have only one reading. Values that disagree settle nothing.
func (r *reading) learnConventions(in *input) []conventions {
	file, own := newEvidence(), make([]evidence, len(r.def.Columns))
	for i := range own {
		own[i] = newEvidence()
	}
	s, named := r.layout.newSplitter(r.opts), finder{known: r.names}
	_ = r.layout.eachRecord(in.headChunk(r.layout), func(record []byte) error {
		fields, _ := s.split(record) // a bad record is reported when its turn comes
		for n, i := range named.columnsOf(fields) {
			f := fields[n]
			if i == noColumn || f.form != csvText && f.form != jsonString {
				continue
			}
			switch r.def.Columns[i].Type {
			case schema.Int64, schema.Decimal, schema.Float64:
				mark := provenMark(string(f.text))
				own[i].marks[mark], file.marks[mark] = true, true
			case schema.Timestamp, schema.Date:
				order := provenOrder(string(f.text))
				own[i].orders[order], file.orders[order] = true, true
			default:
			}
		}
		return nil
	})

	all := make([]conventions, len(own))
	for i, e := range own {
		h := conventions{
			mark:          cmp.Or(r.opts.DecimalMark, e.mark()),
			markElsewhere: file.mark(),
			order:         cmp.Or(r.opts.DateOrder, e.order()),
			zone:          r.opts.Zone,
		}
		if !r.opts.creating() { // when a table is being made, it is only a guess that the other columns hold dates
			h.order = cmp.Or(h.order, file.order())
		}
		h.doubtPoint = h.mark == ',' || h.mark == 0 && (file.marks[','] || r.layout.semicolons() && !file.marks['.'])
		all[i] = h
	}
	return all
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

// of returns the conventions that apply to f. A JSON number always follows JSON's rules.
func (h conventions) of(f field) conventions {
	if f.form == jsonLiteral {
		h.mark = '.'
	}
	return h
}
