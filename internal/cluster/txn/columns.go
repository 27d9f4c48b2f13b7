package txn

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// altered has those of a transaction's tables whose columns have ever changed.
type altered map[base.TableID]*schema.Table

func alteredIn(ops []Op) (tables altered) {
	for i := range ops {
		if op := &ops[i]; op.Table.Revision() > 0 {
			if tables == nil {
				tables = altered{}
			}
			tables[op.Key.Table()] = op.Table
		}
	}
	return tables
}

// revision returns the one at which the writes to a key's table were made.
func (tables altered) revision(key base.Key) base.Revision {
	if t := tables[key.Table()]; t != nil {
		return t.Revision()
	}
	return 0
}

// tell returns the command that brings a key's range to that revision.
func (tables altered) tell(key base.Key) ranges.Command {
	return ranges.Command{Key: key, Alter: tables[key.Table()].History()}
}
