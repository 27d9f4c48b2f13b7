package load

// Where files have been joined, a second header stands among the rows, perhaps with its names in another order or spelling.
// A table of text could take it for a row, and would then take the rows below it with their values swapped.

import (
	"bytes"
	"iter"
	"slices"
	"unicode/utf8"
)

var errSecondHeader = strayError("it repeats the header, or is the header of a file that was joined to this one")

// initials is a quick test that text cannot be one of some names, however it is spelt.
type initials [256]bool

func initialsOf(names []string) (may initials) {
	for b := range may {
		folded := fold(string(rune(b)))
		may[b] = b >= utf8.RuneSelf || folded == "" || slices.ContainsFunc(names, func(name string) bool {
			name = fold(name)
			return name == "" || name[0] == folded[0] || name[0] >= utf8.RuneSelf
		})
	}
	return may
}

// namesMost reports whether some texts name a column of the key, and most of them name different columns.
func (r *reading) namesMost(texts [][]byte) bool {
	namesKey := func(text []byte) bool {
		i := r.names.find(text)
		return i != noColumn && slices.Contains(r.def.PrimaryKey, r.def.Columns[i].Name)
	}
	return slices.ContainsFunc(texts, namesKey) && 2*r.names.count(texts) > len(texts)
}

// resemblesHeader reports whether the fields of a record could be a header of the table.
func (c *converter) resemblesHeader(fields []field) bool {
	const longestName = 1 << 10
	mayNameKey := func(f field) bool { return len(f.text) > 0 && len(f.text) < longestName && c.initials[f.text[0]] }
	if c.layout.headerLine == nil || !slices.ContainsFunc(fields, mayNameKey) {
		return false
	}
	var texts [][]byte
	for i, f := range fields {
		// Under a name that the table lacks, a header may have anything.
		if c.find(i, f.name) != noColumn || c.names.find(f.text) != noColumn {
			texts = append(texts, f.text[:min(len(f.text), longestName)])
		}
	}
	return c.namesMost(texts)
}

// refuseHeader refuses a record that resembles a header. But an export must load back, so if the input may be one,
// and the record has neither the very names of the columns nor another order of them, it leaves that to [reading.refuseHeadersOutOfOrder].
func (c *converter) refuseHeader(fields []field) error {
	exact := !slices.ContainsFunc(fields, func(f field) bool { return !c.names.has(bytes.TrimPrefix(f.text, []byte(byteOrderMark))) })
	reordered := slices.ContainsFunc(fields, func(f field) bool {
		named := c.names.find(f.text)
		return named != noColumn && named != c.names.find(f.name)
	})
	if exact || reordered || !c.mayBeExport {
		return errSecondHeader
	}
	c.likeHeader = true
	return nil
}

// refuseHeadersOutOfOrder fails at a row that resembles a header, once the order of the keys shows that the input is no export.
func (r *reading) refuseHeadersOutOfOrder(blocks iter.Seq2[block, error]) iter.Seq2[block, error] {
	if !r.mayBeExport {
		return blocks
	}
	return func(yield func(block, error) bool) {
		var order keyOrder
		var suspect error
		for b, err := range blocks {
			for i, row := range b.rows {
				if order.add(row.key); row.likeHeader && suspect == nil {
					suspect = r.blame(b.text, i, errSecondHeader)
				}
			}
			if suspect != nil && (order.broken || err != nil) {
				err = suspect
			}
			if !yield(b, err) || err != nil {
				return
			}
		}
	}
}
