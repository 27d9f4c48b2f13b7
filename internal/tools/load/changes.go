package load

// A file of changes has the table's columns, but its deletes are not rows. So it is refused by the name of its first column, whatever the options say.

import (
	"bytes"
	"fmt"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

var errChanges = fmt.Errorf("column %q marks a file of changes, whose deletes would be stored as rows: "+
	"load a whole copy instead, or, if that column is data, a table that is defined with it", schema.OpColumn)

func isOpColumn(name []byte) bool {
	return bytes.EqualFold(bytes.TrimSpace(name), []byte(schema.OpColumn))
}

// marksChanges reports whether a name is that of [schema.OpColumn], and not of a column of the table. One that only resembles it, such as op, does not count.
func (n *names) marksChanges(name []byte) bool {
	if !isOpColumn(name) {
		return false
	}
	i := n.find(name)
	return i == noColumn || !isOpColumn([]byte(n.list[i]))
}
