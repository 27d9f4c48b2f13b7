package mirror

import (
	"cmp"
	"context"
	"math"
)

// DefaultKeep leaves one earlier copy, for readers who are still in it.
const DefaultKeep = 2

// rememberKeep has the memo say how many copies stay, as far as that is safe before the run has succeeded: it never lowers the number.
// A target may not know it, because release 0.6 wrote it or its memo is lost. It then gets one only if it has no more copies than that.
func (r *run) rememberKeep(ctx context.Context, tables []string) error {
	keeper, keeps := r.Target.(Keeper)
	if !keeps {
		return nil
	} else if r.memo.Keep != 0 {
		return r.noteKeep(ctx, max(r.Keep, r.memo.Keep))
	}
	keep := max(r.Keep, DefaultKeep)
	more, err := keeper.HasMoreThan(ctx, keep, tables)
	if more || err != nil {
		return err
	}
	return r.noteKeep(ctx, keep)
}

func (r *run) noteKeep(ctx context.Context, keep int) error {
	if keep == r.memo.Keep {
		return nil
	}
	r.memo.Keep = keep
	return r.Target.Note(ctx, r.memo)
}

// settle removes no copy from a target that does not know how many stay.
func (r *run) settle(ctx context.Context) (env []string, _ error) {
	_, keeps := r.Target.(Keeper)
	switch {
	case keeps && r.Keep != 0:
		err := r.noteKeep(ctx, r.Keep)
		if err != nil {
			return nil, err
		}
	case keeps && r.memo.Keep == 0:
		r.Notify("every earlier copy stays, since the target has more than the default and no record of its --keep: give --keep once")
	}
	return r.Target.Settle(ctx, cmp.Or(r.memo.Keep, math.MaxInt))
}
