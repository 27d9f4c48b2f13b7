package backup

import (
	"fmt"
	"slices"
	"time"
)

// DefaultInterval is the time between a continuous backup's instants. A backup of one instant covers that long too.
const DefaultInterval = time.Minute

// moment is an instant by the wall clocks, with the time after which the next was due.
type moment struct {
	Time     time.Time     `json:"snapshot_time,omitzero"`
	Interval time.Duration `json:"interval_ns,omitempty"`
}

// leadsTo reports whether there is no gap before the next instant. That may be late by half an interval, or by a second.
func (m moment) leadsTo(next time.Time) bool {
	return next.After(m.Time) && next.Sub(m.Time) <= m.Interval+max(m.Interval/2, time.Second)
}

// checkCovers refuses a time for which an instant must not stand. next is the following one, if there is any.
func (m moment) checkCovers(at time.Time, next *time.Time) error {
	switch {
	case at.Before(m.Time):
		return fmt.Errorf("%s is before the backup's first instant, %s", FormatTime(at), FormatTime(m.Time))
	case at.Sub(m.Time) <= m.Interval || next != nil && m.leadsTo(*next):
		return nil
	case next == nil:
		return fmt.Errorf("%s is more than %v after the backup's last instant, %s", FormatTime(at), m.Interval, FormatTime(m.Time))
	}
	return fmt.Errorf("%s is in a gap: the backup has no instant between %s and %s", FormatTime(at), FormatTime(m.Time), FormatTime(*next))
}

// FormatTime gives an instant exactly, so that a restore at that time takes it.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// Span is some instants with no gap between them.
type Span struct {
	From     time.Time `json:"from"`
	To       time.Time `json:"to"`
	Instants int       `json:"instants"`
	// MissingSources are those that each of them lacks.
	MissingSources []string `json:"missing_sources,omitempty"`
}

// coverage is what a span needs of an entry.
type coverage struct {
	moment
	missingSources []string
}

func spansOf(moments []coverage) (spans []Span) {
	for i, m := range moments {
		if i == 0 || !moments[i-1].leadsTo(m.Time) || !slices.Equal(moments[i-1].missingSources, m.missingSources) {
			spans = append(spans, Span{From: m.Time, MissingSources: m.missingSources})
		}
		last := &spans[len(spans)-1]
		last.To, last.Instants = m.Time, last.Instants+1
	}
	return spans
}
