package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// workThatStops answers as a cluster whose export and load get further for five minutes, and then stand still.
func workThatStops() fake.Fault {
	began := time.Now()
	return func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		switch worked := min(time.Since(began), 5*time.Minute); {
		case r.URL.Path == "/v1/exports/e":
			fmt.Fprintf(w, `{"id":"e","state":"preparing","progress":%g}`, worked.Minutes()/10)
		case r.URL.Path == "/v1/exports/e/parts":
			fake.Refuse(w, base.Errorf(base.Unavailable, "still preparing"))
		case r.URL.Path == "/v1/loads/l/parts":
			var minutes int
			_, _ = fmt.Fscanf(r.Body, `{"from":%d}`, &minutes)
			fmt.Fprintf(w, `{"id":"%dm","node":"http://%s"}`, minutes, r.Host)
		case path.Base(r.URL.Path) == "finish":
			takes, _ := time.ParseDuration(path.Base(path.Dir(r.URL.Path)))
			_ = wait.For(r.Context(), 10*time.Second)
			fmt.Fprintf(w, `{"stored":%t}`, worked >= takes)
		default:
			serve(w, r)
		}
	}
}

func TestAWaitForTheClustersWorkEndsOnceThatStandsStill(t *testing.T) {
	quick.SkipUnlessLong(t)
	for cause, call := range map[string]func(context.Context, *client.Client) error{
		"export e is preparing, and has not got beyond 50%": func(ctx context.Context, c *client.Client) error {
			_, err := c.AwaitExport(ctx, client.Export{ID: "e", State: "preparing"}, nil)
			return err
		},
		"has not got beyond 50%": func(ctx context.Context, c *client.Client) error {
			return c.DownloadParts(ctx, client.Export{ID: "e", State: "preparing"}, client.PartsOptions{}, nil)
		},
		"has yet to store a part": func(ctx context.Context, c *client.Client) error {
			var parts []client.LoadPart
			for minutes := range 7 {
				parts = append(parts, client.LoadPart{From: fmt.Append(nil, minutes), Write: func(io.Writer) error { return nil }})
			}
			return c.SendParts(ctx, client.Load{ID: "l", LeaseSeconds: 1e6}, parts, nil)
		},
	} {
		for retryFor, want := range map[time.Duration]time.Duration{90 * time.Second: 390 * time.Second, 0: 65 * time.Minute} {
			fake.Simulate(t, func(t *testing.T) {
				cluster, began := fake.New(t, 1), time.Now()
				cluster.SetFault(workThatStops())
				ctx, cancel := context.WithTimeout(t.Context(), 2*want)
				defer cancel()
				err := call(ctx, cluster.Client(t, client.Config{RetryFor: retryFor}))
				// A listing looks at the export only each time that it has given up.
				if took := time.Since(began); took < want || took > want+5*time.Minute || !strings.Contains(fmt.Sprint(err), cause) {
					t.Errorf("with a RetryFor of %s, got %q after %s, and not %q after %s", retryFor, err, took, cause, want)
				}
			})
		}
	}
}

func TestPreparingThatBeginsAgainIsProgress(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster, began := fake.New(t, 1), time.Now()
		// Each figure lasts a minute. A node says 0 while it cannot reach the meta leader, which is no progress.
		figures := []float64{0.7, 0.1, 0.2, 0.3, 0, 0.3, 0, 0.3}
		cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if r.URL.Path != "/v1/exports/e" {
				serve(w, r)
				return
			}
			fmt.Fprintf(w, `{"id":"e","state":"preparing","progress":%g}`, figures[min(int(time.Since(began).Minutes()), len(figures)-1)])
		})
		_, err := cluster.Client(t, client.Config{RetryFor: 90 * time.Second}).AwaitExport(t.Context(), client.Export{ID: "e", State: "preparing"}, nil)
		const want, cause = 270 * time.Second, "has not got beyond 30%"
		if took := time.Since(began); took < want || took > want+5*time.Second || !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("got %q after %s, and not %q after %s", err, took, cause, want)
		}
	})
}
