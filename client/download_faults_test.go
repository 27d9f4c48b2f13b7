package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
)

func TestAPieceThatItsHomeHasNoRoomForComesFromAnotherNode(t *testing.T) {
	t.Parallel()
	d := newDownload(t, 6, 5000)
	var refused atomic.Int32
	d.onDownloads(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if node != 0 {
			serve(w, r)
			return
		}
		refused.Add(1)
		w.Header().Set("Tidemark-Error", "busy")
		w.WriteHeader(http.StatusTooManyRequests)
	})
	d.mustRun(client.DownloadOptions{Parallel: 1, BytesPerSecond: 1 << 30}) // with a limit, no piece moves for being slow
	if refused.Load() == 0 {
		t.Error("the full node was never asked")
	}
}

// panicking is a transport that panics at some requests.
type panicking func(*http.Request) bool

func (at panicking) RoundTrip(r *http.Request) (*http.Response, error) {
	if at(r) {
		panic("a bug on the way")
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestAPanicInTheClientsGoroutinesEndsOnlyTheCall(t *testing.T) {
	t.Parallel()
	wantPanic := func(what string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "a bug on the way") {
			t.Errorf("%s: got %v", what, err)
		}
	}
	for name, at := range map[string]panicking{
		"fetching": fake.IsDownload,
		"listing":  func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/pieces") },
	} {
		d := newDownload(t, 6, 5000)
		d.client = d.Client(t, client.Config{Transport: at})
		wantPanic(name+" for a download", d.run(client.DownloadOptions{}))
		checker := d.client.NewChecker(context.Background(), d.export)
		_, err := checker.Write(d.want)
		checker.Close()
		wantPanic(name+" for a checker", err)
	}
}

func TestPiecesThatGiveUpDoNotProlongADownload(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		d := newDownload(t, 64, 500)
		d.onDownloads(func(_ int, w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
			if r.URL.Query().Get("offset") != "0" {
				w.Header().Set("Retry-After", "15") // so these give up while the first piece waits for an answer
			} else {
				time.Sleep(4 * time.Second)
			}
			w.Header().Set("Tidemark-Error", "busy")
			w.WriteHeader(http.StatusTooManyRequests)
		})
		began := time.Now()
		err := d.run(client.DownloadOptions{Parallel: 16})
		if took := time.Since(began); err == nil || !strings.Contains(err.Error(), "gave up") || took < 15*time.Second || took > 30*time.Second {
			t.Errorf("with 20 s for retries, it gave %v after %v", err, took)
		}
	})
}
