package export

import (
	"context"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
)

// diskStep is the most that the cache asks of the disk at once. A request that needs the disk may have to wait for that.
const diskStep = 64 << 10

// disk is how the caches reach their files: one step at a time, as fast as there is room.
type disk struct {
	governor Governor // nil for no limit
	pace     paceFunc
	turn     *semaphore.Weighted
}

func newDisk(governor Governor, pace paceFunc) *disk {
	return &disk{governor: governor, pace: pace, turn: semaphore.NewWeighted(1)}
}

// guarded reports whether there is live traffic to make way for.
func (d *disk) guarded() bool { return d.governor != nil && d.governor.Share() >= 0 }

// slow reports whether rendering takes the disk longer than it takes a core.
func (d *disk) slow() bool {
	return d.governor != nil && d.governor.DiskNanosPerByte()*diskBytesPerByte[rendering] > nanosPerByte[rendering]
}

// read fills p from an offset of a file, which should be set to read nothing ahead.
func (d *disk) read(ctx context.Context, f *os.File, p []byte, at int64) error {
	return d.steps(ctx, p, at, func(step []byte, at int64) (work, error) {
		began := time.Now()
		_, err := f.ReadAt(step, at)
		if d.slow() && float64(time.Since(began)) > d.governor.DiskNanosPerByte()*float64(len(step))/4 {
			return fromDisk, err
		}
		return fromCache, err
	})
}

// write puts p at an offset of a file. The kernel would keep it in memory, and later write all that it has gathered
// at once, ahead of the log's syncs. So it goes straight to the disk, unless it is fleeting and the disk is quick.
func (d *disk) write(ctx context.Context, f *os.File, p []byte, at int64, fleeting bool) error {
	through := d.guarded() && (!fleeting || d.slow())
	return d.steps(ctx, p, at, func(step []byte, at int64) (work, error) {
		if _, err := f.WriteAt(step, at); err != nil || !through {
			return toCache, err
		}
		began := time.Now()
		if writeBack(f, at, int64(len(step))) && len(step) == diskStep {
			d.governor.NoteDisk(len(step), time.Since(began))
		}
		return toDisk, nil
	})
}

// steps pays for each step afterwards, when it is known what kind of work that was.
func (d *disk) steps(ctx context.Context, p []byte, at int64, transfer func([]byte, int64) (work, error)) error {
	for step := range slices.Chunk(p, diskStep) {
		w, err := d.inTurn(ctx, func() (work, error) { return transfer(step, at) })
		if err == nil {
			err = d.pace(ctx, w, len(step))
		}
		if err != nil {
			return err
		}
		at += int64(len(step))
	}
	return nil
}

func (d *disk) inTurn(ctx context.Context, step func() (work, error)) (work, error) {
	if d.guarded() {
		if err := d.turn.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer d.turn.Release(1)
	}
	return step()
}
