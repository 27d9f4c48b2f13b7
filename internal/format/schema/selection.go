package schema

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// maxSpans bounds the combinations of several columns' listed values that are looked up one by one.
const maxSpans = 1 << 12

// Order is some columns that rows are sorted by, given by their positions. Without any, it is the order of the primary key.
type Order []int

// AppendSortKey appends bytes that sort as a row does by some columns, of which there is at least one.
func (t *Table) AppendSortKey(dst []byte, order Order, row Row) []byte {
	for _, i := range order {
		dst = t.columns[i].appendOrdered(dst, t.seek(row, i))
	}
	return dst
}

// KeySpans returns, in order, spans of keys outside which no row is selected.
func (s *Selection) KeySpans(table base.TableID) []base.Span {
	spans, _ := s.spans(string(base.TableSpan(table).Start), s.source.key, len(firstValue))
	return spans
}

// Order returns an order that puts the selected rows side by side, as far as the primary key does not. It also returns, sorted,
// spans of [Table.AppendSortKey] outside which no row is selected. The order depends on which columns are tested, and not on the values.
func (s *Selection) Order() (order Order, spans []base.Span) {
	_, used := s.spans(firstValue, s.source.key, len(firstValue))
	var bounded Order
	for _, t := range s.tests {
		switch {
		case slices.Contains(s.source.key[:used], t.column):
		case t.listed:
			order = append(order, t.column)
		case bounded == nil && (t.from != firstValue || t.to != pastValues):
			bounded = Order{t.column}
		}
	}
	if order == nil {
		order = bounded
	}
	if order != nil {
		spans, _ = s.spans("", order, 0)
	}
	return order, spans
}

// spans bounds the selected rows' sort keys, and says how many of the columns it could use for that.
// A sort key is a prefix, and then the ordered forms of some columns, each less its first skip bytes.
func (s *Selection) spans(prefix string, columns []int, skip int) (spans []base.Span, used int) {
	prefixes, from, to := []string{prefix}, "", pastValues
	for _, column := range columns {
		i := slices.IndexFunc(s.tests, func(t test) bool { return t.column == column })
		if i < 0 {
			break
		}
		t := s.tests[i]
		used++
		if !t.listed {
			from, to = t.from, t.to
			break
		}
		if len(prefixes) > 1 && len(t.values) > 1 && len(prefixes)*len(t.values) > maxSpans {
			from, to = t.values[0], past(t.values[len(t.values)-1])
			break
		}
		var longer []string
		for _, p := range prefixes {
			for _, value := range t.values {
				if skip == 0 || value != orderedNull { // a key has no nulls
					longer = append(longer, p+value[skip:])
				}
			}
		}
		prefixes = longer
	}
	if from >= to {
		return nil, used
	}
	for _, p := range prefixes {
		span := base.Span{Start: base.Key(p + from[min(skip, len(from)):]), End: base.Key(p + to[skip:])}
		if to == pastValues && p != "" {
			span.End = base.Key(past(p))
		}
		if span.Start < span.End {
			spans = append(spans, span)
		}
	}
	return spans, used
}
