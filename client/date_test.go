package client

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

func TestAnOldCommitsDateIsOneThatANodeAccepts(t *testing.T) {
	var clock clusterClock
	commit := &call{repeatFor: commitRepeatLimit, stalled: true, began: base.Time(time.Minute)}
	clock.last.Store(&reading{base.Time(time.Hour), boottime.Now()})
	if date, _ := base.ParseTime(clock.date(commit)); date < base.Time(time.Hour-oldestDate) {
		t.Errorf("an hour into the cluster's life, its date is %v", time.Duration(date))
	}
}

// The cluster may have been frozen since the reading, so that a commit gets its outcome at the time of that.
func TestNoDateIsLaterThanAnOutcomeIsSureToBeKept(t *testing.T) {
	for age, dated := range map[time.Duration]bool{base.RepeatWindow - time.Minute: true, base.RepeatWindow + time.Second: false, time.Hour: false} {
		var clock clusterClock
		clock.last.Store(&reading{base.Time(time.Hour), boottime.Now() - age})
		if date := clock.date(&call{repeatFor: commitRepeatLimit}); dated != (date != "") {
			t.Errorf("%v after a reading, the date is %q", age, date)
		}
	}
}

func TestAnAdminsChangeIsDatedHoweverLongItHasBeenTried(t *testing.T) {
	var clock clusterClock
	clock.last.Store(&reading{base.Time(time.Hour), boottime.Now() - time.Hour})
	if date, _ := base.ParseTime(clock.date(&call{admin: true})); date < base.Time(2*time.Hour) {
		t.Errorf("two hours into the cluster's life, its date is %v", time.Duration(date))
	}
}
