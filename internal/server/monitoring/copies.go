package monitoring

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/timetable"
)

// One rule says who has last night's copy: each partner is owed each table of a schedule that its key may take, from the snapshot
// for that schedule's latest time. Only the key's exports of that table and snapshot count, and only a verified one settles it.

const (
	deliveriesAtOnce = 500
	// clockSlack is how far before its snapshot's time an export may seem to have been made.
	clockSlack = time.Minute
)

// worstFirst orders the states of tables. One that is not begun comes after one that is pulling, since a partner may take them in turn.
var worstFirst = []client.CopyState{client.CopyFailed, client.CopyRepeating, client.CopyPulling, client.CopyNotBegun, client.CopyDelivered}

// partnersFirst orders the states of partners.
var partnersFirst = []client.CopyState{client.CopyMissing, client.CopyPulling, client.CopyDelivered}

// Deliveries gives the record of exports, newest first.
type Deliveries interface {
	Deliveries(ctx context.Context, q meta.DeliveryQuery) (meta.DeliveryPage, error)
}

// owed names one table that one key should take from one snapshot.
type owed struct {
	key             meta.KeyID
	snapshot, table string
}

// Copies says which partners have each schedule's latest snapshot. Unless only is nil, it reads and tells nothing but what concerns that key.
func Copies(ctx context.Context, record Deliveries, v *meta.View, only *meta.Key, now time.Time) ([]client.ScheduleCopies, error) {
	keys, q := v.Keys, meta.DeliveryQuery{Limit: deliveriesAtOnce}
	if only != nil {
		keys, q.Owner, q.OwnerName = []meta.Key{*only}, only.ID, only.Name
	}
	var nights []client.ScheduleCopies
	for i := range v.Schedules {
		s := &v.Schedules[i]
		if night, ok := latestNight(v, s, now); ok && (only == nil || slices.ContainsFunc(s.Tables, only.MayUse)) {
			nights = append(nights, night)
		}
	}
	exports, err := exportsOf(ctx, record, q, nights)
	if err != nil {
		return nil, err
	}
	for i, night := range nights {
		nights[i].Partners = partnerCopies(keys, v.Schedule(night.Schedule).Tables, night.Snapshot, exports)
	}
	return nights, nil
}

// latestNight describes the snapshot for a schedule's latest time. If that is overdue, the one before does not stand in for it.
func latestNight(v *meta.View, s *meta.Schedule, now time.Time) (_ client.ScheduleCopies, ok bool) {
	times, err := timetable.Parse(s.Cron, s.TimeZone)
	if err != nil { // it counts among the overdue schedules
		return client.ScheduleCopies{}, false
	}
	due := times.Upcoming(s.Last, now)
	if due.After(now) {
		due = s.Last
	}
	night := client.ScheduleCopies{Schedule: s.Name, Snapshot: s.SnapshotName(due), DueAt: due.UTC(), ClosesAt: due.Add(s.Lease).UTC()}
	if i := slices.IndexFunc(v.Snapshots, func(live meta.Snapshot) bool { return live.Name == night.Snapshot }); i >= 0 {
		night.Live, night.ClosesAt = true, v.Snapshots[i].ExpiresAt.UTC()
	}
	if next := times.Next(due); next.Before(night.ClosesAt) {
		night.ClosesAt = next.UTC()
	}
	return night, due.After(s.Created) && now.Sub(due) < meta.DeliveryLife
}

// exportsOf returns the exports of some snapshots, newest first. It reads the record back to the first page that is older than all of those.
func exportsOf(ctx context.Context, record Deliveries, q meta.DeliveryQuery, nights []client.ScheduleCopies) (map[owed][]meta.Export, error) {
	exports := map[owed][]meta.Export{}
	for more := len(nights) > 0; more; {
		page, err := record.Deliveries(ctx, q)
		if err != nil {
			return nil, err
		}
		recent := len(page.Exports) == 0
		for _, e := range page.Exports {
			for _, night := range nights {
				recent = recent || e.CreatedAt.After(night.DueAt.Add(-clockSlack))
				if e.Snapshot == night.Snapshot {
					of := owed{e.Owner, e.Snapshot, e.TableName}
					exports[of] = append(exports[of], e)
				}
			}
		}
		q.After, more = page.Next, recent && page.Next != ""
	}
	return exports, nil
}

func partnerCopies(keys []meta.Key, tables []string, snapshot string, exports map[owed][]meta.Export) []client.PartnerCopy {
	partners := []client.PartnerCopy{}
	for _, k := range keys {
		var copies []client.TableCopy
		for _, table := range tables {
			if k.Role == meta.Partner && k.MayUse(table) {
				copies = append(copies, tableCopy(table, exports[owed{k.ID, snapshot, table}]))
			}
		}
		if len(copies) == 0 {
			continue
		}
		slices.SortStableFunc(copies, func(a, b client.TableCopy) int { return compareIn(worstFirst, a.State, b.State) })
		partners = append(partners, client.PartnerCopy{Partner: k.Name, State: partnerState(copies[0].State), Tables: copies})
	}
	slices.SortFunc(partners, func(a, b client.PartnerCopy) int {
		return cmp.Or(compareIn(partnersFirst, a.State, b.State), compareIn(worstFirst, a.Tables[0].State, b.Tables[0].State), cmp.Compare(a.Partner, b.Partner))
	})
	return partners
}

func compareIn(order []client.CopyState, a, b client.CopyState) int {
	return slices.Index(order, a) - slices.Index(order, b)
}

func partnerState(worst client.CopyState) client.CopyState {
	if worst == client.CopyDelivered {
		return client.CopyDelivered
	}
	if worst == client.CopyPulling || worst == client.CopyRepeating {
		return client.CopyPulling
	}
	return client.CopyMissing
}

// tableCopy takes a key's exports of a table, newest first.
func tableCopy(table string, exports []meta.Export) client.TableCopy {
	c := client.TableCopy{Table: table, Exports: len(exports)}
	var verified, active bool
	for _, e := range exports {
		verified, active = verified || e.Verified, active || e.Ended == ""
		c.SentBytes += e.Sent // without what is confirmed, which a renewed export inherits
		if e.Sized() {
			c.Bytes = cmp.Or(c.Bytes, e.Size.Bytes)
		}
	}
	switch {
	case verified:
		c.State = client.CopyDelivered
	case active && c.Bytes > 0 && c.SentBytes > c.Bytes:
		c.State = client.CopyRepeating
	case active:
		c.State = client.CopyPulling
	case len(exports) > 0:
		c.State, c.Reason = client.CopyFailed, string(exports[0].Ended)
	default:
		c.State = client.CopyNotBegun
	}
	return c
}
