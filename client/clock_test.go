package client_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

func TestEveryDuplicateOfAChangeHasOneIDAndTheClustersTime(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *client.Client){
		"delete table":    func(t *testing.T, c *client.Client) { _ = c.DeleteTable(t.Context(), "x") },
		"delete key":      func(t *testing.T, c *client.Client) { _ = c.DeleteKey(t.Context(), "x") },
		"create table":    func(t *testing.T, c *client.Client) { _ = c.CreateTable(t.Context(), client.Table{}) },
		"create schedule": func(t *testing.T, c *client.Client) { _, _ = c.CreateSchedule(t.Context(), client.ScheduleRequest{}) },
		"create snapshot": func(t *testing.T, c *client.Client) { _, _ = c.CreateSnapshot(t.Context(), client.SnapshotRequest{}) },
		"commit":          func(t *testing.T, c *client.Client) { _, _ = c.Commit(t.Context(), client.Delete("ledger", key(1))) },
	} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				cluster, born := fake.New(t, 1), boottime.Now()-time.Hour
				var mu sync.Mutex
				duplicates := map[string]int{}
				cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
					now := base.Time(boottime.Now() - born)
					if r.Method == http.MethodGet {
						w.Header().Set(base.TimeHeader, now.Header())
						serve(w, r)
						return
					}
					if sent, _ := base.ParseTime(r.Header.Get(base.SentHeader)); sent < base.Time(time.Hour) || sent > now {
						t.Errorf("at %d, a duplicate says that it was sent at %d", now, sent)
					}
					mu.Lock()
					defer mu.Unlock()
					duplicates[r.Header.Get("Idempotency-Key")]++
					fake.Refuse(w, base.Errorf(base.OutcomeUnknown, "perhaps"))
				})
				c := cluster.Client(t, client.Config{})
				change(t, c)
				change(t, c)
				mu.Lock()
				defer mu.Unlock()
				must.Equal(t, "the ids of two calls", len(duplicates), 2)
				for id, count := range duplicates {
					must.Equal(t, "an id that was repeated", id != "" && count > 1, true)
				}
			})
		})
	}
}

func TestAnAdminsChangePassesAProxyThatAnswersHealthChecksItself(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			switch {
			case r.URL.Path == "/healthz":
				_, _ = w.Write([]byte("fine"))
			case r.Method == http.MethodDelete:
				must.Equal(t, "whether the change is dated", r.Header.Get(base.SentHeader) != "", true)
				w.WriteHeader(http.StatusNoContent)
			default:
				w.Header().Set(base.TimeHeader, base.Time(time.Hour).Header())
				serve(w, r)
			}
		})
		must.Do(cluster.Client(t, client.Config{}).DeleteTable(t.Context(), "x"))
	})
}

func TestAnAdminsChangeKeepsTheDateOfItsFirstTryThatMayHaveActed(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		var sent, first []string
		now := base.Time(time.Hour)
		cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			now = now.Add(time.Hour)
			w.Header().Set(base.TimeHeader, now.Header())
			if r.Method != http.MethodDelete {
				serve(w, r)
				return
			}
			sent, first = append(sent, r.Header.Get(base.SentHeader)), append(first, r.Header.Get(base.FirstSentHeader))
			if len(sent) == 4 {
				w.WriteHeader(http.StatusNoContent)
				return
			}
			w.Header().Set("Tidemark-Error", string([]base.Code{base.Conflict, base.OutcomeUnknown, base.Unavailable}[len(sent)-1]))
			w.WriteHeader([]int{409, 504, 503}[len(sent)-1])
		})
		must.Do(cluster.Client(t, client.Config{}).DeleteTable(t.Context(), "x"))
		must.Equal(t, "the dates of the first try", first, []string{sent[0], sent[1], sent[1], sent[1]})
	})
}

func TestAStalledCommitIsDatedWhenItBeganUntilItGetsAConflict(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		var tell sync.Once
		var mu sync.Mutex
		var dates []base.Time
		refusals := []*base.Error{{Code: base.Unavailable}, {Code: base.OutcomeUnknown}, {Code: base.Conflict}}
		cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if r.Method == http.MethodGet {
				if r.URL.Path != "/healthz" {
					tell.Do(func() { w.Header().Set(base.TimeHeader, base.Time(time.Hour).Header()) })
				}
				serve(w, r)
				return
			}
			time.Sleep(2 * time.Second)
			for came := boottime.Now(); boottime.Now()-came < 2*time.Microsecond; { // dates go by the real clock
				continue
			}
			mu.Lock()
			defer mu.Unlock()
			sent, _ := base.ParseTime(r.Header.Get(base.SentHeader))
			dates = append(dates, sent)
			if len(dates) > len(refusals) {
				serve(w, r)
			} else {
				fake.Refuse(w, refusals[len(dates)-1])
			}
		})
		must.Get(cluster.Client(t, client.Config{RetryFor: time.Minute}).Commit(t.Context(), client.Delete("ledger", key(1))))
		mu.Lock()
		defer mu.Unlock()
		must.Equal(t, "whether its repeats are no later", max(dates[1], dates[2]) <= dates[0], true)
		must.Equal(t, "whether the last is later", dates[3] > dates[0], true)
	})
}
