package export

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/ration"
)

// A slow disk fills slowFills pieces at a time, and sees each through, for up to slowFillTime. If all that are wanted
// shared it, each would outlast its caller's patience, and be begun again.
const slowFills, slowFillTime = 2, time.Minute

// disk is how the caches reach their files: one step at a time, as fast as there is room.
type disk struct {
	governor    Governor // nil for no limit
	ration      *ration.Disk
	pace        paceFunc
	turn, fills *semaphore.Weighted
	paidFor     atomic.Int64 // ration.BytesRead, as of the last payment
}

func newDisk(governor Governor, r *ration.Disk, pace paceFunc) *disk {
	return &disk{governor: governor, ration: r, pace: pace, turn: semaphore.NewWeighted(1), fills: semaphore.NewWeighted(slowFills)}
}

// guarded reports whether there is live traffic to make way for.
func (d *disk) guarded() bool { return d.governor != nil && d.governor.Share() >= 0 }

func (d *disk) slow() bool { return d.governor != nil && d.governor.SlowDisk() }

// admit returns when a piece may be rendered and cached, with the context in which to do that.
func (d *disk) admit(ctx context.Context) (_ context.Context, done func(), err error) {
	if !d.guarded() || !d.slow() {
		return ctx, func() {}, nil
	}
	if d.fills.Acquire(ctx, 1) != nil {
		return nil, nil, context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), slowFillTime)
	return ctx, func() { cancel(); d.fills.Release(1) }, nil
}

// payForReading follows a read of so many bytes of the store or the cache. It is free
// if the whole process has had nothing from the disk since the last.
func (d *disk) payForReading(ctx context.Context, bytes int64) error {
	if !d.slow() {
		return nil
	}
	total := ration.BytesRead()
	if bytes = min(bytes, total-d.paidFor.Swap(total)); bytes <= 0 {
		return nil
	}
	return d.governor.WaitForDisk(ctx, bytes)
}

// read fills p from an offset of a file, which should be set to read nothing ahead.
func (d *disk) read(ctx context.Context, f *os.File, p []byte, at int64) error {
	for step := range slices.Chunk(p, ration.Step) {
		err := d.inTurn(ctx, fromCache, len(step), func() error {
			_, err := f.ReadAt(step, at)
			return err
		})
		if err == nil {
			err = d.payForReading(ctx, int64(len(step)))
		}
		if err != nil {
			return err
		}
		at += int64(len(step))
	}
	return nil
}

// write puts p at an offset of a file. The kernel would keep it in memory, and later write all that it has gathered
// at once, ahead of the log's syncs. So it goes straight to the disk, or soon after if it is a patch and the disk is quick.
func (d *disk) write(ctx context.Context, f *os.File, p []byte, at int64, isPatch bool) error {
	slow := d.slow()
	through := d.guarded() && (slow || !isPatch)
	if d.guarded() && !through {
		defer d.ration.Appended(f.Name(), at)
	}
	for step := range slices.Chunk(p, ration.Step) {
		err := d.inTurn(ctx, toCache, len(step), func() error {
			if _, err := f.WriteAt(step, at); err != nil || !through {
				return err
			}
			return d.ration.WriteBack(ctx, f, at, len(step))
		})
		if err == nil && slow {
			err = d.governor.WaitForDisk(ctx, int64(len(step)))
		}
		if err != nil {
			return err
		}
		at += int64(len(step))
	}
	return nil
}

func (d *disk) inTurn(ctx context.Context, w work, bytes int, step func() error) error {
	if err := d.pace(ctx, w, bytes); err != nil {
		return err
	}
	if d.guarded() {
		if err := d.turn.Acquire(ctx, 1); err != nil {
			return err
		}
		defer d.turn.Release(1)
	}
	return step()
}
