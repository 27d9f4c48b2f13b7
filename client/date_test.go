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
