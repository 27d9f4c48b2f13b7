package pull

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/inorder"
)

const (
	// Each confirmation is a round of the meta group's log, so a long download sends one only once
	// it has gained a confirmPart of the file, or after confirmAtLeastEvery.
	confirmEvery, confirmAtLeastEvery = time.Second, 15 * time.Second
	confirmPart                       = 200
	// assumedIdle is well under the server's default idle limit.
	assumedIdle = 30 * time.Second
	// storingPieces is how many pieces may be hashed and not yet stored.
	storingPieces = 3
)

var errAbandoned = errors.New("the download was stopped before this piece was stored")

// transfer moves an export's bytes to a writer, and tells the server how far they are safe.
type transfer struct {
	Job
	export client.Export
	from   client.Position
	hash   hash.Hash // of the text; nil if none is wanted
	// baseText and baseTS are used if the job names no base.
	baseText io.Reader
	baseTS   client.Timestamp
	// takesFrames says that pieces may come with the nodes' zstd frames.
	takesFrames bool
	// renew is nil if the caller sees to an export that ends.
	renew client.Renewal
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

// run hands the pieces to store, in order, each with the state of the hash after it.
// Hashing takes one core all of its time, so store is called on another goroutine, while later pieces are hashed.
func (t *transfer) run(ctx context.Context, store func(p *client.Received, hashState []byte) error) error {
	stopConfirming := t.confirm(ctx, t.export, &t.safe)
	defer func() { stopConfirming() }()

	earlier, closeBase := t.openBase(ctx)
	defer closeBase()

	t.Progress(t.from.Offset, t.export.Bytes)
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	storing := inorder.New[struct{}](storingPieces)
	options := client.DownloadOptions{
		From: t.from, Parallel: t.Parallel, BytesPerSecond: t.BytesPerSecond, Idle: idleLimit(t.Request), WireBytes: t.wire, Zstd: t.takesFrames,
		Base: earlier, BaseTS: t.baseTS, BaseIfQuicker: t.BaseIfQuicker, Renew: client.NoRenewal,
	}
	if earlier != nil && t.Base != "" {
		options.BaseTS = instantOfBase(t.Base)
	}
	if t.renew != nil {
		options.Renew = func(ctx context.Context, ended client.Export, cause error) (client.Export, error) {
			stopConfirming()
			next, err := t.renew(ctx, ended, cause)
			if err == nil {
				stopConfirming = t.confirm(ctx, next, &t.safe)
			}
			return next, err
		}
	}
	err := t.Client.Receive(ctx, t.export, options, func(p *client.Received) error {
		if t.hash != nil {
			t.hash.Write(p.Text)
		}
		end, hashState := p.End.Offset, stateOf(t.hash)
		err := storing.Then(func() error {
			defer p.Release()
			if ctx.Err() != nil {
				return errAbandoned
			} else if err := store(p, hashState); err != nil {
				fail()
				return err
			}
			t.Progress(end, t.export.Bytes)
			return nil
		})
		if end == t.export.Bytes {
			return storing.Wait() // while the client still keeps the export from going idle
		}
		return err
	})
	switch storeErr := storing.Wait(); {
	case storeErr != nil && !errors.Is(storeErr, errAbandoned):
		return storeErr
	case errors.Is(err, errAbandoned):
		return fmt.Errorf("%w: %w", ctx.Err(), context.Cause(ctx))
	}
	return err
}

// confirm keeps the cluster told of an offset below which bytes will never be needed again.
func (j Job) confirm(ctx context.Context, export client.Export, safe *atomic.Int64) (stop func()) {
	var confirmed int64
	var confirmedAt time.Time
	return every(ctx, confirmEvery, func(ctx context.Context) {
		offset := safe.Load()
		due := offset-confirmed >= export.Bytes/confirmPart || time.Since(confirmedAt) >= confirmAtLeastEvery || export.StorageBudgetBytes > 0
		// A confirmation only frees storage sooner. If one fails, the next makes up for it.
		if offset > confirmed && due && j.Client.ConfirmProgressOf(ctx, export, offset) == nil {
			confirmed, confirmedAt = offset, time.Now()
		}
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
