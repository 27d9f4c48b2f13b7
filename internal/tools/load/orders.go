package load

// If the head of the input does not show whether a column's dates have the day or the month first, a date such as 31/01/2027
// still has only one reading. But a column that has both orders has been garbled, perhaps in the other dates too.

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// shownOrder is a date that fits only one order.
type shownOrder struct {
	column int
	order  DateOrder
	row    int    // in its block
	text   string // an excerpt, in quotes
}

// noteOrder takes a value of a column as it was written.
func (c *converter) noteOrder(column int, text []byte) {
	if !isTime(c.def.Columns[column].Type) || c.conventions[column].order != "" {
		return
	}
	order := provenOrder(string(text))
	if order != "" && !slices.ContainsFunc(c.orders, func(s shownOrder) bool { return s.column == column && s.order == order }) {
		c.orders = append(c.orders, shownOrder{column, order, c.rows, schema.Excerpt(text)})
	}
}

// refuseMixedOrders yields the rows up to the first whose date has another order than an earlier one of its column.
func (r *reading) refuseMixedOrders(rows blocks) blocks {
	return func(yield func(block, error) bool) {
		first := map[int]shownOrder{} // by column
		for b, err := range rows {
			for _, s := range b.orders {
				if earlier, ok := first[s.column]; !ok {
					first[s.column] = s
				} else if s.order != earlier.order && s.row < len(b.rows) {
					fault := fmt.Errorf("column %q: %s %w, such as %s: correct the dates that are wrong, and pass --date-order",
						r.def.Columns[s.column].Name, s.text, errOtherOrder, earlier.text)
					b.rows, err = b.rows[:s.row], r.blame(b.text, s.row, fault)
				}
			}
			if !yield(b, err) || err != nil {
				return
			}
		}
	}
}
