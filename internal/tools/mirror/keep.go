package mirror

import (
	"cmp"
	"context"
	"math"
)

// DefaultKeep leaves one earlier copy, for readers who are still in it.
const DefaultKeep = 2

// rememberKeep has the memo say how many copies stay. A target may not know that, because release 0.6 wrote it or its memo is lost.
// It then gets the default only if it has no more copies than that.
func (r *run) rememberKeep(ctx context.Context, tables []string) error {
	keeper, keeps := r.Target.(Keeper)
	keep := cmp.Or(r.Keep, r.memo.Keep)
	if !keeps || keep != 0 && keep == r.memo.Keep {
		return nil
	}
	if keep == 0 {
		more, err := keeper.HasMoreThan(ctx, DefaultKeep, tables)
		if more || err != nil {
			return err
		}
	}
	r.memo.Keep = cmp.Or(keep, DefaultKeep)
	return r.Target.Note(ctx, r.memo)
}

// settle removes no copy from a target that does not know how many stay.
func (r *run) settle(ctx context.Context) (env []string, _ error) {
	if _, keeps := r.Target.(Keeper); keeps && r.memo.Keep == 0 {
		r.Notify("every earlier copy stays, since the target has more than the default and no record of its --keep: give --keep once")
	}
	return r.Target.Settle(ctx, cmp.Or(r.memo.Keep, math.MaxInt))
}
