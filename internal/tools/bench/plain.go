package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// silenceLimit is a little more than the longest time for which a working node sends nothing.
const silenceLimit = 35 * time.Second

// plainClient downloads as curl does: one uncompressed stream, resumed with a Range header.
type plainClient struct {
	transport http.RoundTripper
	patience  time.Duration // without gaining a byte
}

// refusedError is an answer that no retry will change.
type refusedError struct{ error }

// download writes the export to w, moving to the next node after each failure.
func (c plainClient) download(ctx context.Context, export client.Export, w io.Writer) error {
	var offset int64
	return c.retry(ctx, export, func(url string) (bool, error) {
		n, err := c.get(ctx, url, offset, w)
		offset += n
		if offset == export.Bytes {
			return true, nil
		}
		return n > 0, err
	})
}

// unbroken returns the digest of the export as one response gives it.
func (c plainClient) unbroken(ctx context.Context, export client.Export) (Digest, error) {
	var d *digester
	var furthest int64
	err := c.retry(ctx, export, func(url string) (bool, error) {
		d = new(digester)
		n, err := c.get(ctx, url, 0, d)
		gained := n > furthest
		furthest = max(furthest, n)
		return gained, err
	})
	return d.digest(), err
}

func (c plainClient) retry(ctx context.Context, export client.Export, try func(url string) (gained bool, err error)) error {
	lastGain := time.Now()
	for attempt := 0; ; attempt++ {
		gained, err := try(export.URLs[attempt%len(export.URLs)])
		if _, refused := errors.AsType[refusedError](err); err == nil || refused {
			return err
		}
		if gained {
			lastGain = time.Now()
		} else if time.Since(lastGain) > c.patience || wait.For(ctx, 50*time.Millisecond) != nil {
			return err
		}
	}
}

func (c plainClient) get(ctx context.Context, address string, offset int64, w io.Writer) (int64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silenceLimit, cancel)
	defer watchdog.Stop()

	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if bad, ok := errors.AsType[*url.Error](err); ok {
		return 0, refusedError{bad.Err} // without the URL, which is a credential
	}
	want := http.StatusOK
	if offset > 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		want = http.StatusPartialContent
	}
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != want {
		err := fmt.Errorf("%s answered %s %s at byte %d", req.Host, resp.Status, resp.Header.Get("Tidemark-Error"), offset)
		if resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode == http.StatusServiceUnavailable {
			return 0, err
		}
		return 0, refusedError{err}
	}
	return io.CopyBuffer(base.WriterFunc(func(p []byte) (int, error) {
		watchdog.Stop()
		defer watchdog.Reset(silenceLimit)
		n, err := w.Write(p)
		if err != nil {
			err = refusedError{err}
		}
		return n, err
	}), resp.Body, make([]byte, 256<<10))
}
