package monitoring

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// record has exports, newest first, and counts the pages that are read.
type record struct {
	exports []meta.Export
	pages   int
}

func (r *record) Deliveries(_ context.Context, q meta.DeliveryQuery) (meta.DeliveryPage, error) {
	r.pages++
	from, _ := strconv.Atoi(q.After)
	to := min(from+q.Limit, len(r.exports))
	page := meta.DeliveryPage{Exports: r.exports[from:to]}
	if to < len(r.exports) {
		page.Next = strconv.Itoa(to)
	}
	return page, nil
}

var tonight = time.Date(2027, 1, 6, 2, 0, 0, 0, time.UTC)

func nightlyView() *meta.View {
	return meta.NewView(meta.Catalog{
		Schedules: []meta.Schedule{
			{Name: "nightly", Tables: []string{"a", "b"}, Cron: "0 2 * * *", TimeZone: "UTC", Lease: 8 * time.Hour, Created: tonight.AddDate(0, -2, 0), Last: tonight},
			{Name: "new", Tables: []string{"a"}, Cron: "@yearly", TimeZone: "UTC", Lease: time.Hour, Created: tonight, Last: tonight},
			{Name: "forgotten", Tables: []string{"a"}, Cron: "0 0 1 7 *", TimeZone: "UTC", Created: tonight.AddDate(-1, 0, 0), Last: time.Date(2026, 7, 1, 0, 0, 0, 0, time.UTC)},
		},
		Keys: []meta.Key{
			{ID: 1, Name: "admin", Role: meta.Admin},
			{ID: 2, Name: "acme", Role: meta.Partner, Tables: []string{"a"}, Grants: []meta.Grant{{Table: "b"}}},
			{ID: 3, Name: "elsewhere", Role: meta.Partner, Tables: []string{"c"}},
		},
	})
}

func exportAt(due time.Time, table string, sent int64, ended base.EndReason, verified bool) meta.Export {
	return meta.Export{
		Owner: 2, TableName: table, Snapshot: "nightly@" + due.Format(time.RFC3339), CreatedAt: due,
		Size: base.Size{Bytes: 100}, Sent: sent, Ended: ended, Verified: verified,
	}
}

func summary(t *testing.T, r *record, only *meta.Key, now time.Time) (text string) {
	t.Helper()
	for _, night := range must.Get(Copies(t.Context(), r, nightlyView(), only, now)) {
		text += night.Schedule + ":"
		for _, p := range night.Partners {
			text += fmt.Sprintf(" %s %s", p.Partner, p.State)
			for _, c := range p.Tables {
				text += fmt.Sprintf(", %s %s", c.Table, c.State)
			}
		}
	}
	return text
}

func TestACopyFollowsItsWorstTable(t *testing.T) {
	good := func(table string) meta.Export { return exportAt(tonight, table, 100, base.EndReleased, true) }
	active := func(table string, sent int64) meta.Export { return exportAt(tonight, table, sent, "", false) }
	failed, cancelled := exportAt(tonight, "a", 60, base.EndIdle, false), exportAt(tonight, "a", 100, base.EndReleased, false)
	namesakes, yesterday := good("a"), tonight.AddDate(0, 0, -1)
	namesakes.Owner = 9
	const never = "missing, a not_begun, b not_begun"
	for name, c := range map[string]struct {
		exports []meta.Export
		want    string
	}{
		"never came":             {nil, never},
		"came the night before":  {[]meta.Export{exportAt(yesterday, "a", 100, base.EndReleased, true)}, never},
		"a deleted key came":     {[]meta.Export{namesakes}, never},
		"took one table":         {[]meta.Export{good("a")}, "missing, b not_begun, a delivered"},
		"takes them in turn":     {[]meta.Export{active("a", 100)}, "pulling, a pulling, b not_begun"},
		"failed, and took more":  {[]meta.Export{active("b", 0), failed}, "missing, a failed, b pulling"},
		"cancelled at the end":   {[]meta.Export{good("b"), cancelled}, "missing, a failed, b delivered"},
		"resumed":                {[]meta.Export{active("a", 40), failed, good("b")}, "pulling, a pulling, b delivered"},
		"began a new export":     {[]meta.Export{active("a", 50), failed, good("b")}, "pulling, a repeating, b delivered"},
		"began the same again":   {[]meta.Export{active("a", 101), good("b")}, "pulling, a repeating, b delivered"},
		"failed, then succeeded": {[]meta.Export{good("a"), failed, good("b")}, "delivered, a delivered, b delivered"},
		"succeeded, then failed": {[]meta.Export{failed, good("a"), good("b")}, "delivered, a delivered, b delivered"},
	} {
		must.Equal(t, name, summary(t, &record{exports: c.exports}, nil, tonight.Add(time.Hour)), "nightly: acme "+c.want)
	}
	whole := &record{exports: []meta.Export{good("a"), good("b")}}
	must.Equal(t, "once the next snapshot is overdue", summary(t, whole, nil, tonight.Add(25*time.Hour)), "nightly: acme "+never)
	must.Equal(t, "what a partner of other tables sees", summary(t, whole, &nightlyView().Keys[2], tonight), "")
}

func TestCopiesReadOnlyAsFarBackAsTheSnapshot(t *testing.T) {
	r := &record{exports: slices.Concat(
		slices.Repeat([]meta.Export{exportAt(tonight, "a", 0, base.EndIdle, false)}, 2*deliveriesAtOnce),
		[]meta.Export{exportAt(tonight, "a", 100, base.EndReleased, true)},
		slices.Repeat([]meta.Export{exportAt(tonight.AddDate(0, 0, -1), "b", 100, base.EndReleased, true)}, 20*deliveriesAtOnce),
	)}
	must.Equal(t, "the copies", summary(t, r, nil, tonight), "nightly: acme missing, b not_begun, a delivered")
	must.Equal(t, "the pages", r.pages, 4)
}

func TestPartnersTimeEndsWithTheLeaseOrAtTheNextSnapshot(t *testing.T) {
	v := nightlyView()
	gone := func(after time.Duration) float64 {
		night, _ := latestNight(v, &v.Schedules[0], tonight.Add(after))
		return elapsed(night, tonight.Add(after))
	}
	must.Equal(t, "with a lease of 8 hours", []float64{gone(0), gone(4 * time.Hour), gone(9 * time.Hour), gone(26 * time.Hour)}, []float64{0, 0.5, 1, 0.25})
	v.Schedules[0].Lease = 48 * time.Hour
	must.Equal(t, "with a lease of two nights", gone(12*time.Hour), 0.5)
}
