package ranges

import "github.com/quarrytide/tidemark/internal/base"

// sweep is refused unless this range will never need a verdict on an attempt that began before a time:
// it knows the outcome of each that it has prepared, and any other would be overdue.
func (r *Range) sweep(horizon base.Time) Result {
	if r.state.Now.Sub(horizon) <= longestFlight {
		return Result{Status: Refused}
	}
	for id, txn := range r.prepared {
		if txn.Joint && txn.TS == 0 && id.Began < horizon {
			return Result{Status: Refused}
		}
	}
	return Result{}
}
