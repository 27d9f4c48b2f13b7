// Package timetable says when a schedule is due. It reads no clock: callers pass in the time.
//
// The cron library parses expressions and steps through the calendar, always in UTC. This package
// applies the time zone, because the library would fire twice in an hour that is repeated.
package timetable

import (
	"sort"
	"strings"
	"time"

	cron "github.com/netresearch/go-cron"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/zones"
)

const (
	day = 24 * time.Hour
	// searchYears reaches the next 29 February, even across the year 2100.
	searchYears = 9
	everyHour   = 1<<24 - 1
	// If the clocks go back by more than correction, they were wrong, and a schedule
	// does not wait for them to reach its last time again.
	correction = 3 * time.Hour
)

// DowOrDom gives crontab's rule: with both kinds of day restricted, either may match.
var parser = cron.MustNewParser(cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor | cron.DomL | cron.DowOrDom).
	WithMaxSearchYears(searchYears).WithMinEveryInterval(time.Second)

// Timetable is the times at which a schedule takes its snapshots. They are whole seconds.
type Timetable struct {
	spec  *cron.SpecSchedule // nil for a fixed interval
	every time.Duration
	zone  *time.Location
}

// Parse reads a cron expression and the name of its time zone. Its errors are for the user.
func Parse(expression, zone string) (t Timetable, err error) {
	if t.zone, err = zones.Load(zone); err != nil {
		return t, base.Errorf(base.BadRequest, "%v", err)
	}
	refuse := func(why any) (Timetable, error) {
		return t, base.Errorf(base.BadRequest, `the cron expression %.100q is not one such as "0 2 * * *": %.200v`, expression, why)
	}
	if strings.Contains(expression, "TZ=") {
		return refuse("give the time zone apart from it")
	}
	parsed, err := parser.Parse(strings.TrimSpace(expression))
	if err != nil {
		return refuse(err)
	}
	switch parsed := parsed.(type) {
	case cron.ConstantDelaySchedule:
		t.every = parsed.Delay
		return t, nil
	case *cron.SpecSchedule:
		spec := *parsed // the parser may share what it returns
		spec.Location, t.spec = time.UTC, &spec
		if !spec.Next(time.Unix(0, 0)).IsZero() {
			return t, nil
		}
	}
	return refuse("it names no time that exists")
}

// Next returns the first time after the given one.
//
// When the clocks change, a time of day that is skipped comes as they jump, and one that is repeated
// comes only the first time. An expression for every hour just follows the clock, so it leaves no gap.
func (t Timetable) Next(after time.Time) time.Time {
	after = after.Truncate(time.Second)
	if t.spec == nil {
		return after.Truncate(t.every).Add(t.every).UTC()
	}
	fixedHours := t.spec.Hour&everyHour != everyHour
	// Each round searches from from onwards, for as long as the zone keeps the offset that it has at from.
	for from := after.Add(time.Second); ; {
		start, end := from.In(t.zone).ZoneBounds()
		if !end.IsZero() && !end.After(from) {
			end = from.Add(day) // ZoneBounds ends a leap year a day early
		}
		offset := t.offsetAt(from)
		if fixedHours && !start.IsZero() {
			// The search goes on from what the clocks showed before they changed. That passes over a repeated hour, and includes a skipped one.
			resume := start.Add(t.offsetAt(start.Add(-time.Second)) - offset)
			if from.Equal(start) || resume.After(from) {
				from = resume
			}
		}
		next := t.spec.Next(from.Add(offset - time.Second).UTC()).Add(-offset)
		switch {
		case next.Before(start):
			return start.UTC()
		case end.IsZero() || next.Before(end):
			return next
		}
		from = end
	}
}

func (t Timetable) offsetAt(at time.Time) time.Duration {
	_, seconds := at.In(t.zone).Zone()
	return time.Duration(seconds) * time.Second
}

// Upcoming returns the time of the next snapshot to take, given the time of the last one. That snapshot is due unless the
// time is after now. If several times were missed, it returns the latest, since they would all get the same instant.
func (t Timetable) Upcoming(last, now time.Time) time.Time {
	if last.Sub(now) > correction {
		last = now.Add(-time.Minute)
	}
	first := t.Next(last)
	if first.After(now) {
		return first
	}
	at := func(seconds int) time.Time { return first.Add(time.Duration(seconds) * time.Second) }
	return at(sort.Search(int(now.Sub(first)/time.Second), func(seconds int) bool { return t.Next(at(seconds)).After(now) }))
}
