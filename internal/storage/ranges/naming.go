package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Naming says that some loaded tables had all taken their names by some time. Each of their ranges is told it, and only a recovery of the meta group reads it.
// So one replica of any table of a restore shows that all of it has finished.
type Naming struct {
	At   base.Time
	Runs []TableRun // a restore's tables mostly have consecutive ids
}

// TableRun is the tables from First to Last.
type TableRun struct{ First, Last base.TableID }

// NewNaming returns that of some different tables.
func NewNaming(at base.Time, tables []base.TableID) *Naming {
	n := &Naming{At: at}
	for _, id := range slices.Sorted(slices.Values(tables)) {
		if last := len(n.Runs) - 1; last >= 0 && n.Runs[last].Last+1 == id {
			n.Runs[last].Last = id
		} else {
			n.Runs = append(n.Runs, TableRun{id, id})
		}
	}
	return n
}

// Has reports whether a table is among those of a naming, which may be nil.
func (n *Naming) Has(id base.TableID) bool {
	return n != nil && slices.ContainsFunc(n.Runs, func(r TableRun) bool { return r.First <= id && id <= r.Last })
}
