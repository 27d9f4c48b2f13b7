package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func wantRetryAfter(t *testing.T, status int, header http.Header) {
	t.Helper()
	if status != 429 && status != 503 || header.Get("Retry-After") == "" {
		t.Errorf("got %d with Retry-After %q, want 429 or 503 with one", status, header.Get("Retry-After"))
	}
}

func TestTooManyDownloadsAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, "--max-exports", "1")
	path := r.export("")
	second := r.via().post("/v1/exports", `{"table":"t"}`).fails(429, "busy")
	wantRetryAfter(t, second.status, second.header)

	var taken []io.ReadCloser
	for range 200 {
		resp, err := r.open(t.Context(), r.Nodes()[0], http.MethodGet, path, "")
		noError(t, err)
		defer resp.Body.Close()
		if resp.StatusCode == http.StatusOK {
			taken = append(taken, resp.Body)
		} else {
			wantRetryAfter(t, resp.StatusCode, resp.Header)
		}
	}
	r.via().post("/v1/txn", addToAll()).is(200)
	// On a slow machine, a download may have taken the place of one that had stalled for long. That one then has no end.
	whole := 0
	for _, body := range taken {
		if _, err := io.Copy(io.Discard, body); err == nil {
			whole++
		}
	}
	if whole != 128 {
		t.Errorf("a node took %d downloads of one export and kept %d, want it to keep 128", len(taken), whole)
	}
	r.serves(path, r.file)
}

// Far more bytes arrive at once than a node takes on, and all are for the same few rows.
func TestAFloodOfWritesIsRefusedAndLosesNothing(t *testing.T) {
	needLongTests(t)
	const clients = 64
	r := newRig(t, 3)
	ops := []string{addOp("t", 0, 1)}
	for id := range 12 {
		ops = append(ops, putOp("t", fmt.Sprintf(`{"id":%d,"memo":"%s"}`, 1+id*300, strings.Repeat("x", 1_000_000))))
	}
	body := txnBody(ops...)

	var committed, refused atomic.Int64
	var flood sync.WaitGroup
	for client := range clients {
		flood.Go(func() {
			for doubt, end := false, time.Now().Add(3*time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
				a, _ := r.try(time.Minute, r.Nodes()[0], http.MethodPost, "/v1/txn", body, "Idempotency-Key", fmt.Sprint(client), "Expect", "100-continue")
				switch {
				case a.status == 200:
					committed.Add(1)
					return
				case a.status == 0 || a.status == 504:
					doubt = true
					continue
				case a.header.Get("Tidemark-Error") != "conflict":
					wantRetryAfter(t, a.status, a.header)
					refused.Add(1)
				}
				if !doubt {
					return
				}
			}
			t.Errorf("client %d never learnt its outcome", client)
		})
	}
	flood.Wait()
	if committed.Load() == 0 || refused.Load() == 0 {
		t.Errorf("%d committed and %d were refused; want some of each", committed.Load(), refused.Load())
	}
	r.insist(r.Nodes()[0], http.MethodGet, "/v1/tables/t/row?id=0", "").is(200).has("row.balance", fmt.Sprint(1+committed.Load()))
}
