package timetable

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func utc(text string) time.Time { return must.Get(time.Parse("2006-01-02 15:04", text)) }

func TestNext(t *testing.T) {
	for _, c := range []struct {
		what, cron, zone, after string
		want                    []string
	}{
		{"nightly", "0 2 * * *", "UTC", "2027-01-05 02:00", []string{"2027-01-06 02:00", "2027-01-07 02:00"}},
		{"a skipped time", "30 2 * * *", "Europe/Berlin", "2027-03-27 00:00", []string{"2027-03-27 01:30", "2027-03-28 01:00", "2027-03-29 00:30"}},
		{"a repeated time", "30 2 * * *", "Europe/Berlin", "2027-10-30 12:00", []string{"2027-10-31 00:30", "2027-11-01 01:30"}},
		{"hourly through a repeated hour", "30 * * * *", "Europe/Berlin", "2027-10-31 00:00", []string{"2027-10-31 00:30", "2027-10-31 01:30", "2027-10-31 02:30"}},
		{"hourly through a skipped hour", "30 * * * *", "Europe/Berlin", "2027-03-28 00:00", []string{"2027-03-28 00:30", "2027-03-28 01:30"}},
		{"either kind of day", "0 0 13 * FRI", "UTC", "2027-01-07 00:00", []string{"2027-01-08 00:00", "2027-01-13 00:00", "2027-01-15 00:00"}},
		{"Sunday as 7", "0 0 * * 7", "UTC", "2027-01-07 00:00", []string{"2027-01-10 00:00"}},
		{"the month's end", "0 23 L * *", "Asia/Kolkata", "2028-02-01 00:00", []string{"2028-02-29 17:30", "2028-03-31 17:30"}},
		{"a leap day", "0 0 29 2 *", "Europe/Berlin", "2096-03-01 00:00", []string{"2104-02-28 23:00"}},
		{"a leap year's end", "@daily", "America/New_York", "2040-12-30 12:00", []string{"2040-12-31 05:00", "2041-01-01 05:00"}},
		{"an interval", "@every 15m", "Europe/Berlin", "2027-01-05 02:07", []string{"2027-01-05 02:15", "2027-01-05 02:30"}},
	} {
		table, at := must.Get(Parse(c.cron, c.zone)), utc(c.after)
		for _, want := range c.want {
			at = table.Next(at)
			must.Equal(t, c.what, at.String(), utc(want).String())
		}
	}
}

// The model watches the zone's clock, and fires once a day when that first shows the time or a later one.
func TestATimeOfDayComesOnceADay(t *testing.T) {
	const step = 15 * time.Minute
	// These change their clocks at 2 or 3, at midnight, by half an hour, by two hours, and in winter.
	for _, name := range []string{"Europe/Berlin", "America/Santiago", "America/Havana", "Australia/Lord_Howe", "Antarctica/Troll", "Europe/Dublin"} {
		zone := must.Get(time.LoadLocation(name))
		for _, minutes := range []int{0, 30, 60, 105, 120, 135, 180, 23*60 + 30} {
			table := must.Get(Parse(fmt.Sprintf("%d %d * * *", minutes%60, minutes/60), name))
			wanted := utc("2028-01-03 00:00").Add(time.Duration(minutes) * time.Minute)
			var since []time.Time
			for now := time.Date(2028, 1, 2, 23, 45, 0, 0, zone); now.Year() < 2029 || now.YearDay() < 3; now = now.Add(step) {
				if shown := utc(now.Format("2006-01-02 15:04")); !shown.Before(wanted) {
					for _, earlier := range since {
						if got := table.Next(earlier); !got.Equal(now) {
							t.Fatalf("minute %d in %s: after %v comes %v, want %v", minutes, name, earlier, got, now)
						}
					}
					wanted, since = wanted.Add(day), nil
				}
				since = append(since, now)
			}
		}
	}
}

func TestUpcoming(t *testing.T) {
	table := must.Get(Parse("0 2 * * *", "UTC"))
	for _, c := range [][4]string{
		{"not yet due", "2027-01-05 02:00", "2027-01-06 01:59", "2027-01-06 02:00"},
		{"just due", "2027-01-05 02:00", "2027-01-06 02:00", "2027-01-06 02:00"},
		{"just taken", "2027-01-06 02:00", "2027-01-06 02:00", "2027-01-07 02:00"},
		{"many missed", "2027-01-05 02:00", "2029-03-09 01:59", "2029-03-08 02:00"},
		{"many missed, and just due", "2027-01-05 02:00", "2029-03-09 02:00", "2029-03-09 02:00"},
		{"the clocks went back a little", "2027-01-06 02:00", "2027-01-06 01:00", "2027-01-07 02:00"},
		{"the clocks were a year ahead", "2028-01-06 02:00", "2027-01-06 02:00", "2027-01-06 02:00"},
	} {
		must.Equal(t, c[0], table.Upcoming(utc(c[1]), utc(c[2])).String(), utc(c[3]).String())
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for _, c := range [][3]string{
		{"", "UTC", "empty"}, {"0 2 * *", "UTC", "5 fields"}, {"0 2 * * ? *", "UTC", "5 fields"}, {"0 24 * * *", "UTC", "24"},
		{"0 0 30 2 *", "UTC", "no time that exists"}, {"@manual", "UTC", "no time that exists"}, {"@every 10ms", "UTC", "at least"},
		{"TZ=Asia/Tokyo 0 2 * * *", "UTC", "time zone"}, {"0 2 * * *", "Berlin", "Europe/Berlin"}, {"0 2 * * *", "Local", "Europe/Berlin"},
		{"0 2 * * *", "right/Europe/Berlin", "Europe/Berlin"},
		{"0 2 * * *", "localtime", "Europe/Berlin"}, {"0 2 * * *", "./localtime", "Europe/Berlin"}, {"0 2 * * *", ".//./localtime", "Europe/Berlin"},
	} {
		if _, err := Parse(c[0], c[1]); base.CodeOf(err) != base.BadRequest || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q in %s: got %v, want an error with %q", c[0], c[1], err, c[2])
		}
	}
}
