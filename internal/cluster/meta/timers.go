package meta

import (
	"maps"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Every node times the leases that it has been told of, and no lease outlasts any node's timer by more than [Agreement] once that is heard.
//
// A timer starts after its lease did, and no clock that it passes through counts more than has gone by. So it never
// shows too little, however late it is reported, and taking the least of all timers counts no outage twice.

//msgp:ignore Timers timer

// LeaseID names the lease of an export, or else of a named snapshot.
type LeaseID struct {
	Export   ExportID       `msg:",omitempty"`
	Created  base.Time      `msg:",omitempty"` // goes with Export, since a grant that was not committed can be proposed again
	Snapshot string         `msg:",omitempty"`
	TS       base.Timestamp `msg:",omitempty"` // goes with Snapshot, since a name can be used again
}

// Remainder is the most that is left of a lease.
type Remainder struct {
	Lease LeaseID
	Left  time.Duration
}

// Remainders are those of some leases at one moment, in any order.
type Remainders []Remainder

func (e *Export) lease() LeaseID   { return LeaseID{Export: e.ID, Created: e.Created} }
func (s *Snapshot) lease() LeaseID { return LeaseID{Snapshot: s.Name, TS: s.TS} }

// SameLeases reports whether two lists name the same leases, whatever they leave of them.
func (rs Remainders) SameLeases(others Remainders) bool {
	return maps.EqualFunc(rs.byLease(), others.byLease(), func(_, _ time.Duration) bool { return true })
}

func (rs Remainders) byLease() map[LeaseID]time.Duration {
	left := make(map[LeaseID]time.Duration, len(rs))
	for _, r := range rs {
		left[r.Lease] = r.Left
	}
	return left
}

// remainders returns what the cluster's time leaves of each lease that has not ended.
func (c *Catalog) remainders(now base.Time) (rs Remainders) {
	for i := range c.Exports {
		if e := &c.Exports[i]; e.Ended == "" {
			rs = append(rs, Remainder{e.lease(), e.Deadline.Sub(now)})
		}
	}
	for _, s := range c.Snapshots {
		rs = append(rs, Remainder{s.lease(), s.Deadline.Sub(now)})
	}
	return rs
}

// Leases returns what was left of each lease at the last command. It has none before format 4, whose commands could lengthen them.
func (m *Machine) Leases() Remainders {
	if m.Format < fixedLeasesSince {
		return nil
	}
	return m.Catalog.remainders(m.Now)
}

// Granted returns the leases that a command began. now is the time that it carried.
func (r *Result) Granted(now base.Time) (rs Remainders) {
	if r.Created && r.Export != nil {
		for _, e := range r.Exports() {
			rs = append(rs, Remainder{e.lease(), e.Deadline.Sub(now)})
		}
	}
	if r.Created && r.Snapshot != nil {
		rs = append(rs, Remainder{r.Snapshot.lease(), r.Snapshot.Deadline.Sub(now)})
	}
	for _, claim := range r.Claims {
		rs = append(rs, claim.Granted(now)...)
	}
	return rs
}

// shorten brings forward the deadlines that some timers disprove, and reports whether there were any. An export also goes by its snapshots' timers.
func (c *Catalog) shorten(now base.Time, timers Remainders) (shortened bool) {
	remainders := timers.byLease()
	limit := func(deadline *base.Time, lease LeaseID) {
		if left, timed := remainders[lease]; timed && disproves(left, deadline.Sub(now)) {
			*deadline, shortened = now.Add(left), true
		}
	}
	for i := range c.Snapshots {
		limit(&c.Snapshots[i].Deadline, c.Snapshots[i].lease())
	}
	for i := range c.Exports {
		if e := &c.Exports[i]; e.Ended == "" {
			limit(&e.Deadline, LeaseID{Snapshot: e.Snapshot, TS: e.TS})
			limit(&e.Deadline, LeaseID{Snapshot: e.Since.Snapshot, TS: e.Since.TS})
			limit(&e.Deadline, e.lease())
		}
	}
	return shortened
}

func disproves(byTimer, byCluster time.Duration) bool { return byTimer < byCluster-Agreement }

func (m *Machine) hearTimers(timers Remainders) {
	if len(timers) > 0 && m.Catalog.shorten(m.Now, timers) {
		m.Catalog.Shortenings++
		m.changed()
		m.expireLeases()
	}
}

// Losses returns how often the cluster's time is known to have left a stretch out. A node's count of that time is void after each.
// If a new leader followed such a count, a lease that was shortened for the stretch would lose it again.
func (c *Catalog) Losses() uint32 { return c.Era.Number + c.Shortenings }

// Timers time leases by one process's clock, whose readings the caller passes in. The zero value has none.
type Timers struct{ byLease map[LeaseID]timer }

type timer struct{ set, ends time.Duration }

// Len returns how many leases are timed.
func (t *Timers) Len() int { return len(t.byLease) }

// Hear sets a timer for each lease, unless it has one that ends sooner.
func (t *Timers) Hear(reading time.Duration, rs Remainders) {
	if t.byLease == nil {
		t.byLease = map[LeaseID]timer{}
	}
	for _, r := range rs {
		if old, timed := t.byLease[r.Lease]; !timed || reading+r.Left < old.ends {
			t.byLease[r.Lease] = timer{reading, reading + r.Left}
		}
	}
}

// HearCatalog is [Timers.Hear] for all of a catalog's leases, at a time that the cluster has reached.
func (t *Timers) HearCatalog(reading time.Duration, c *Catalog, now base.Time) {
	t.Hear(reading, c.remainders(now))
}

// KeepDisputed drops the timers from which the cluster has nothing to learn, so that a clock's drift never adds up.
// The catalog was asked for at one reading, and may lack the leases that have been timed since.
func (t *Timers) KeepDisputed(asked, reading time.Duration, c *Catalog, now base.Time) {
	byCluster := c.remainders(now).byLease()
	maps.DeleteFunc(t.byLease, func(lease LeaseID, own timer) bool {
		if left, runs := byCluster[lease]; runs {
			return !disproves(own.ends-reading, left)
		}
		return own.set < asked
	})
}

// Read returns what the timers leave of their leases.
func (t *Timers) Read(reading time.Duration) (rs Remainders) {
	for lease, own := range t.byLease {
		rs = append(rs, Remainder{lease, own.ends - reading})
	}
	return rs
}
