package faults

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// Dates follows a cluster's time for a client that speaks plain HTTP, as docs/http.md tells it to.
type Dates struct {
	began atomic.Pointer[time.Time] // when the cluster's time was zero, by the last answer that gave it
}

// Stamp dates a request that has an Idempotency-Key. Until a node has given the time, the date is zero, and its refusal gives a better one.
func (d *Dates) Stamp(req *http.Request) {
	if req.Header.Get("Idempotency-Key") == "" {
		return
	}
	var now time.Duration
	if began := d.began.Load(); began != nil {
		now = time.Since(*began)
	}
	req.Header.Set("Tidemark-Sent", strconv.FormatInt(now.Microseconds(), 10))
}

// Note takes the time from an answer that has it.
func (d *Dates) Note(resp *http.Response) {
	if micros, err := strconv.ParseInt(resp.Header.Get("Tidemark-Time"), 10, 64); err == nil {
		d.began.Store(new(time.Now().Add(-time.Duration(micros) * time.Microsecond)))
	}
}
