package faults

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Dates follows a cluster's time for a client that speaks plain HTTP, as docs/http.md tells it to.
type Dates struct {
	began atomic.Pointer[time.Time] // when the cluster's time was zero, by the last answer that gave it
	noted atomic.Pointer[time.Time] // when that answer came
	first sync.Map                  // by Idempotency-Key, the date of the first try that may have acted
}

// freshReading is how long an answer's time is good enough to be the first date of a change.
const freshReading = 10 * time.Second

func hasFirstDate(req *http.Request) bool {
	return req.Header.Get("Idempotency-Key") != "" && !strings.HasSuffix(req.URL.Path, "/v1/txn") && !strings.Contains(req.URL.Path, "/v1/exports")
}

// refresh asks a node for the time before a change's first try, unless one has given it lately.
func (d *Dates) refresh(transport http.RoundTripper, node string, req *http.Request) error {
	_, tried := d.first.Load(req.Header.Get("Idempotency-Key"))
	if noted := d.noted.Load(); !hasFirstDate(req) || tried || noted != nil && time.Since(*noted) < freshReading {
		return nil
	}
	health, err := http.NewRequestWithContext(req.Context(), http.MethodGet, node+"/healthz", nil)
	if err != nil {
		return err
	}
	resp, err := transport.RoundTrip(health)
	if err != nil {
		return err
	}
	d.Note(resp)
	return resp.Body.Close()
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
	date := strconv.FormatInt(now.Microseconds(), 10)
	req.Header.Set("Tidemark-Sent", date)
	if hasFirstDate(req) {
		first, _ := d.first.LoadOrStore(req.Header.Get("Idempotency-Key"), date)
		req.Header.Set("Tidemark-First-Sent", first.(string))
	}
}

// Note takes the time from an answer that has it.
func (d *Dates) Note(resp *http.Response) {
	if micros, err := strconv.ParseInt(resp.Header.Get("Tidemark-Time"), 10, 64); err == nil {
		d.began.Store(new(time.Now().Add(-time.Duration(micros) * time.Microsecond)))
		d.noted.Store(new(time.Now()))
	}
	if code := resp.Header.Get("Tidemark-Error"); resp.Request != nil && (code == "conflict" || code == "busy" || code == "unavailable") { // that try has not acted
		d.first.CompareAndDelete(resp.Request.Header.Get("Idempotency-Key"), resp.Request.Header.Get("Tidemark-Sent"))
	}
}
