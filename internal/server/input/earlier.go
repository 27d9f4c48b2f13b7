package input

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
)

// ParseOpKeys returns what a [txn.Request] with a refusal needs of a body that [ParseOps] has refused. It leaves out an operation
// whose table cannot be opened, or has another primary key. A body that could never have been a transaction gives none.
//
// outdated says that every operation suited its table at some time. open finds the tables in view.
func ParseOpKeys(body []byte, view *meta.View, open func(table string) (*meta.OpenTable, error)) (ops []txn.Op, outdated bool) {
	tables, lacksFirst, outdated := opTables{open: open}, false, true
	err := eachOp(body, func(raw rawOp) error {
		if op, ok := raw.parseKey(&tables); ok {
			ops, outdated = append(ops, op), outdated && raw.everSuited(view, tables.last)
		} else {
			lacksFirst, outdated = lacksFirst || len(ops) == 0, false
		}
		_, err := raw.kind()
		return err
	})
	if err != nil {
		return nil, false
	}
	if lacksFirst {
		slices.SortFunc(ops, func(a, b txn.Op) int { return cmp.Compare(a.Key, b.Key) })
	}
	return ops, outdated
}

func (raw *rawOp) parseKey(tables *opTables) (_ txn.Op, ok bool) {
	t, err := tables.of(raw)
	if err != nil {
		return txn.Op{}, false
	}
	primaryKey, err := t.Schema.RoutingKey(slices.Concat(raw[rowField], raw[keyField]))
	return txn.Op{Table: t.Schema, Key: base.RowKey(t.ID, primaryKey)}, err == nil
}

func (raw *rawOp) everSuited(view *meta.View, t *meta.OpenTable) bool {
	return raw.suitsARevision(*t) || slices.ContainsFunc(t.Predecessors, func(p meta.Predecessor) bool { return raw.suitsARevision(*view.TableByID(p.ID)) })
}

// suitsARevision tries the table as it is, and as it was before each drop. Only a drop makes a good operation bad.
func (raw *rawOp) suitsARevision(t meta.OpenTable) bool {
	for {
		_, err := raw.parse(&t)
		drop := t.Schema.LastDrop(t.Schema.Revision())
		if err == nil || drop == 0 {
			return err == nil
		}
		t.Schema = t.Schema.At(drop - 1)
	}
}
