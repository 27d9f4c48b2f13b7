package bucket

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// watchdog ends a request in which no byte has moved for some time. A limit on the whole request would fail large objects on slow links.
type watchdog struct {
	next  aws.HTTPClient
	stall time.Duration
}

func (w watchdog) Do(req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	stalled := fmt.Errorf("%s has been silent for %v", req.URL.Host, w.stall)
	sending := time.AfterFunc(w.stall, func() { cancel(stalled) })
	req = req.WithContext(ctx)
	answered := make(chan struct{})
	if req.Body != nil && req.Body != http.NoBody {
		req.Body = sentBody{req.Body, sending, w.stall, answered}
	}
	resp, err := w.next.Do(req)
	close(answered)
	sending.Stop()
	if err != nil {
		cancel(nil)
		return nil, err
	}
	receiving := time.AfterFunc(w.stall, func() { cancel(stalled) })
	receiving.Stop()
	resp.Body = receivedBody{resp.Body, receiving, w.stall, cancel}
	return resp, nil
}

// sentBody puts the timer off whenever the connection takes more of it.
type sentBody struct {
	io.ReadCloser
	timer    *time.Timer
	stall    time.Duration
	answered <-chan struct{}
}

func (b sentBody) Read(p []byte) (int, error) {
	select {
	case <-b.answered:
	default:
		b.timer.Reset(b.stall)
	}
	return b.ReadCloser.Read(p)
}

// receivedBody runs the timer only during a read, since a caller that is slow to ask is no fault of the store.
type receivedBody struct {
	io.ReadCloser
	timer  *time.Timer
	stall  time.Duration
	cancel context.CancelCauseFunc
}

func (b receivedBody) Read(p []byte) (int, error) {
	b.timer.Reset(b.stall)
	defer b.timer.Stop()
	return b.ReadCloser.Read(p)
}

func (b receivedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
