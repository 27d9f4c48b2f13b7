package cache

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A [BackgroundWriter] rests for restFactor times as long as the disk has taken, once that comes to leastRest.
const restFactor, leastRest = 2, 2 * time.Millisecond

// BackgroundWriter writes files that nobody is waiting for. The governor lets a cache write until the disk has a queue, which live traffic then
// feels. So beside live traffic this has only one step at the disk, however many goroutines use it, and for only a third of the time.
type BackgroundWriter struct {
	Pacer *pace.Pacer

	turn wait.Mutex
	owed time.Duration
}

// WriteAt puts p at an offset of a file. Even without live traffic it hands all of that on to the disk, since
// the kernel would otherwise gather gigabytes, and write them ahead of the logs' syncs once traffic has begun.
func (w *BackgroundWriter) WriteAt(ctx context.Context, f *os.File, p []byte, at int64) error {
	defer startWriteBack(f, at, len(p))
	for step := range slices.Chunk(p, diskStep) {
		if err := w.writeStep(ctx, f, step, at); err != nil {
			return err
		}
		at += int64(len(step))
	}
	return nil
}

func (w *BackgroundWriter) writeStep(ctx context.Context, f *os.File, step []byte, at int64) error {
	d := disk{w.Pacer}
	if !w.Pacer.Limited() {
		return d.write(ctx, f, step, at)
	}
	w.turn.Lock()
	defer w.turn.Unlock()
	if err := d.write(ctx, f, step, at); err != nil {
		return err
	}
	began := time.Now()
	awaitWriteBack(f, at, len(step))
	w.owed += restFactor * time.Since(began)
	if w.owed < leastRest {
		return nil
	}
	rest := w.owed
	w.owed = 0
	return wait.For(ctx, rest)
}
