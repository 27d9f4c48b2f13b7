package ranges

import (
	"github.com/quarrytide/tidemark/internal/base"
)

// close closes a range of a deleted table. It aborts the attempts that the range could still
// decide. The other attempts are decided elsewhere, and end accordingly.
func (r *Range) close() Result {
	r.state.Closed = true
	for _, txn := range r.gather().Prepared {
		if !txn.Joint && r.span().Contains(txn.Anchor) {
			r.abort(txn.Txn)
		}
	}
	return Result{Waiting: len(r.decisions) > 0}
}

func (r *Range) deleted() Result {
	return Result{Status: Failed, Failure: base.Errorf(base.TableNotFound, "table %q has been deleted", r.state.Table.Name)}
}
