package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestRenewalsThatBringNothingComeToAnEnd(t *testing.T) {
	c := must.Get(client.New(client.Config{URLs: []string{"http://127.0.0.1:1"}, Key: "unused", RetryFor: time.Hour}))
	for reason, want := range map[base.EndReason]int{base.EndLease: 59, base.EndIdle: 59, base.EndBudget: 3} {
		synctest.Test(t, func(t *testing.T) {
			renewals := -1
			for patience, allowed := c.NewPatience(), true; allowed; renewals++ {
				time.Sleep(time.Minute)
				allowed = patience.Allows(base.Expired(reason))
			}
			must.Equal(t, "the renewals of exports that end each minute by "+string(reason), renewals, want)
		})
	}
}

func TestEqualTotalsDoNotMakeTwoExportsOneFile(t *testing.T) {
	of := func(slice string) client.Export {
		return client.Export{State: "active", Table: "ledger", SnapshotTS: 7, Rows: 1, Bytes: 9, Checksum: "00000000000000ab", SliceID: slice}
	}
	must.Equal(t, "one slice", of("a").SameBytes(of("a")), true)
	must.Equal(t, "two slices", of("a").SameBytes(of("b")), false)
	must.Equal(t, "slices that no node has named", of("").SameBytes(of("")), false)
}

func TestAnUnchangedKeyProvesOneFileWithoutASliceID(t *testing.T) {
	fakecluster.Simulate(t, func(t *testing.T) {
		c := fakecluster.New(t, 1).Client(t, client.Config{})
		where := func(value string) []client.Condition {
			return []client.Condition{{Column: "memo", Op: "=", Value: []byte(value)}}
		}
		next := must.Get(c.CreateExport(t.Context(), client.ExportRequest{Table: "ledger", Format: "ndjson"}))
		next.SliceID, next.Where = "", where(`"<"`)
		for name, test := range map[string]struct {
			change func(earlier *client.Export)
			want   bool
		}{
			"no slice ids":        {func(*client.Export) {}, true},
			"one slice id":        {func(e *client.Export) { e.SliceID = "a" }, true},
			"other escapes":       {func(e *client.Export) { e.Where = where(`"\u003c"`) }, true},
			"other conditions":    {func(e *client.Export) { e.Where = where(`">"`) }, false},
			"another instant":     {func(e *client.Export) { e.SnapshotTS++ }, false},
			"another owner":       {func(e *client.Export) { e.Owner = "other" }, false},
			"another revision":    {func(e *client.Export) { e.KeyRevision++ }, false},
			"a namesake's export": {func(e *client.Export) { e.ID = "unseen" }, false},
		} {
			earlier := next
			test.change(&earlier)
			must.Equal(t, name, must.Get(c.Continues(t.Context(), earlier, next)), test.want)
		}
	})
}

func TestARenewalThatIsCancelledLeavesNoExport(t *testing.T) {
	for _, when := range []string{"before the request", "before the answer", "while the cluster is silent"} {
		fakecluster.Simulate(t, func(t *testing.T) {
			cluster := fakecluster.New(t, 1)
			c, req := cluster.Client(t, client.Config{}), client.ExportRequest{Table: "ledger", Format: "ndjson"}
			ended := must.Get(c.CreateExport(t.Context(), req))
			cluster.Expire(base.EndLease)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if when == "before the request" {
				cancel()
			}
			cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				if when != "while the cluster is silent" {
					serve(w, r)
				}
				cancel() // any answer is still in the server's buffer
				time.Sleep(100 * time.Millisecond)
				if when == "while the cluster is silent" {
					time.Sleep(time.Minute)
				}
			})
			began := time.Now()
			_, err := c.RenewalOf(req)(ctx, ended, base.Expired(base.EndLease))
			if took := time.Since(began); !errors.Is(err, context.Canceled) || took > 6*time.Second {
				t.Errorf("%s, it gave %v after %v", when, err, took)
			}
			time.Sleep(2 * time.Minute)
			for _, export := range cluster.Exports() {
				if export.State == "active" {
					t.Errorf("%s, it left export %s", when, export.ID)
				}
			}
		})
	}
}
