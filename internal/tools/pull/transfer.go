package pull

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/client"
)

const (
	// Each confirmation is a round of the meta group's log, so a long download sends one only once
	// it has gained a confirmPart of the file, or after confirmAtLeastEvery.
	confirmEvery, confirmAtLeastEvery = time.Second, 15 * time.Second
	confirmPart                       = 200
	// assumedIdle is well under the server's default idle limit.
	assumedIdle = 30 * time.Second
)

// transfer moves an export's bytes to a writer, and tells the server how far they are safe.
type transfer struct {
	Job
	export client.Export
	from   client.Position
	// written is called when the bytes below a position have been handed to the writer.
	written func(client.Position) error
	// safe is the offset below which bytes will never be needed again.
	safe atomic.Int64
}

// idleLimit returns a time for which a request's export may surely be left alone.
func idleLimit(req client.ExportRequest) time.Duration {
	if seconds := req.IdleSeconds; seconds != nil {
		return min(assumedIdle, time.Duration(*seconds*float64(time.Second)))
	}
	return assumedIdle
}

func (t *transfer) run(ctx context.Context, w io.Writer) error {
	var confirmed int64
	var confirmedAt time.Time
	stop := every(ctx, confirmEvery, func(ctx context.Context) {
		offset := t.safe.Load()
		due := offset-confirmed >= t.export.Bytes/confirmPart || time.Since(confirmedAt) >= confirmAtLeastEvery || t.export.StorageBudgetBytes > 0
		// A confirmation only frees storage sooner. If one fails, the next makes up for it.
		if offset > confirmed && due && t.Client.ConfirmProgress(ctx, t.export.ID, offset) == nil {
			confirmed, confirmedAt = offset, time.Now()
		}
	})
	defer stop()

	earlier, closeBase := t.openBase()
	defer closeBase()

	t.Progress(t.from.Offset, t.export.Bytes)
	return t.Client.Download(ctx, t.export, w, client.DownloadOptions{
		From: t.from, Parallel: t.Parallel, BytesPerSecond: t.BytesPerSecond, Idle: idleLimit(t.Request), WireBytes: t.wire, Base: earlier,
		OnPiece: func(at client.Position) error {
			if err := t.written(at); err != nil {
				return err
			}
			t.Progress(at.Offset, t.export.Bytes)
			return nil
		},
	})
}

// every calls f at intervals until stop is called. stop waits for f to return.
func every(ctx context.Context, interval time.Duration, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for tick := time.Tick(interval); ctx.Err() == nil; {
			select {
			case <-tick:
				f(ctx)
			case <-ctx.Done():
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
