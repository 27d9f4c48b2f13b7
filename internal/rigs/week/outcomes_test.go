package week

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestEachFailureHasItsExitCodeAndLeavesTheEarlierCopy(t *testing.T) {
	b := newBooks(t, 40)
	b.snapshot("gone")
	must.Do(b.admin.DeleteSnapshot(t.Context(), "gone"))
	want := b.snapshot("monday")
	b.sync(0, "books", "--snapshot", "monday")
	b.trade()
	b.schedule("yearly", fmt.Sprintf("0 0 1 %d *", (time.Now().Month()+6)%12+1))
	for _, c := range []struct {
		exit       int
		code, args string
	}{
		{1, "snapshot_not_found", "books --snapshot never"},
		{2, "usage", "books --zstd"},
		{2, "usage", "books --keep 0"},
		{2, "usage", "books --deadline 25:00"},
		{2, "usage", "books --format xml"},
		{2, "usage", "books --snapshot="},
		{2, "usage", "books --unknown"},
		{2, "usage", "books accounts accounts"},
		{2, "usage", "ftp://user:secret@host/books"},
		{2, "usage", ""},
		{3, "snapshot_expired", "books --snapshot gone"},
		{4, "deadline_passed", "books --snapshot yearly --deadline 1s"},
		{5, "snapshot_too_old", "books --snapshot yearly --deadline 1h --max-age 1h"},
		{5, "snapshot_too_old", "books --snapshot monday --max-age 1ms --deadline 1h"},
		{6, "unauthorized", "books --key tm_wrong"},
		{6, "forbidden", "books rates"},
	} {
		o := b.sync(c.exit, strings.Fields(c.args)...)
		if o.Error.Code != c.code || strings.Contains(o.stderr+o.Error.Message, "secret") {
			t.Errorf("%s: %+v", c.args, o)
		}
	}
	b.holds(want)
	must.Equal(t, "the exports that are left", len(b.activeExports()), 0)
	must.Equal(t, "the files", b.shell("ls"), "books\n")
}

func TestACommandThatFailsIsRunAgain(t *testing.T) {
	b := newBooks(t, 40)
	must.Equal(t, "the error", b.sync(1, "books", "--then", "false | cat").Error.Code, "then_failed")
	b.holds(b.view())
	b.sync(0, "books")
	o := b.sync(0, "books", "--then", "echo hello")
	must.Equal(t, "it ran on a copy that was up to date", o.UpToDate && o.RanThen && o.stderr == "hello\n", true)
	must.Equal(t, "it ran once more", b.sync(0, "books", "--then", "false").RanThen, false)
}

// schedule makes one that has accounts, and a table that the partner may not take.
func (r *rig) schedule(name, cron string) {
	must.Get(r.admin.CreateSchedule(r.t.Context(), client.ScheduleRequest{Name: name, Cron: cron, Tables: []string{"accounts", "rates"}}))
}

func (r *rig) awaitSnapshotAfter(name string) (newer string) {
	await(r.t, "a snapshot", func() bool {
		newer = must.Get(r.admin.Schedules(r.t.Context()))[0].LastSnapshot
		return newer > name
	})
	return newer
}

func TestASyncWaitsForASchedulesSnapshotAndTakesItsTables(t *testing.T) {
	b := newBooks(t, 40)
	b.schedule("nightly", "@every 12s")
	args := []string{"books", "--snapshot", "nightly", "--max-late", "1m"}
	first := b.sync(0, args...)
	b.holds(view{"accounts": b.view()["accounts"]})

	time.Sleep(4 * time.Second)
	b.trade()
	if o := b.sync(0, append(args, "--max-age", "4s", "--deadline", "5m")...); o.Snapshot <= first.Snapshot {
		t.Fatalf("it took %s after %s", o.Snapshot, first.Snapshot)
	}
	must.Equal(t, "the exports that are left", len(b.activeExports()), 0)
}

// soonAndSeldom returns an interval of over an hour, and its next time, which is some seconds away.
func soonAndSeldom() (time.Time, time.Duration) {
	for soon := time.Now().Add(10 * time.Second).Truncate(time.Second); ; soon = soon.Add(time.Second) {
		for interval := time.Hour; interval < 100*time.Hour; interval += time.Second {
			if soon.Truncate(interval).Equal(soon) {
				return soon, interval
			}
		}
	}
}

func TestATargetThatHoldsASchedulesLatestIsUpToDateAfterThatHasEnded(t *testing.T) {
	b := newBooks(t, 40)
	soon, interval := soonAndSeldom()
	b.schedule("nightly", fmt.Sprint("@every ", interval))
	taken := b.sync(0, "books", "--snapshot", "nightly@"+soon.In(time.FixedZone("", 3600)).Format(time.RFC3339), "--max-late", "1m").Snapshot
	must.Do(b.admin.DeleteSnapshot(t.Context(), taken))
	must.Equal(t, "by the schedule's name", b.sync(0, "books", "--snapshot", "nightly").UpToDate, true)
	must.Equal(t, "by its own name", b.sync(0, "books", "--snapshot", taken).UpToDate, true)
	b.sync(5, "books", "--snapshot", "nightly", "--max-age", "1ms")
	b.sync(3, "books", "--snapshot", "nightly", "--format", "csv")
	b.sync(3, "other", "--snapshot", "nightly")
}

func TestAPartnerSeesOnlyItsOwnTablesOfASchedule(t *testing.T) {
	r := newRig(t, 1, 4)
	r.schedule("nightly", "@yearly")
	c := must.Get(client.New(client.Config{URLs: r.cluster.URLs(), Key: r.key}))
	defer c.Close()
	must.Equal(t, "its tables", must.Get(c.Schedule(t.Context(), "nightly")).Tables, []string{"accounts"})
	must.Equal(t, "an admin's", must.Get(r.admin.Schedule(t.Context(), "nightly")).Tables, []string{"accounts", "rates"})
	r.grant(false, "entries")
	_, err := c.Schedule(t.Context(), "nightly")
	must.Equal(t, "with none of its tables", client.CodeOf(err), client.NotFound)
}

func TestARerunPrefersANewerSnapshotToItsProgress(t *testing.T) {
	b := newBooks(t, 4000)
	b.schedule("nightly", "@every 3s")
	args := []string{"books", "--snapshot", "nightly", "--max-late", "1m"}
	b.awaitSnapshotAfter("")
	b.link.failAfter(100_000)
	stale := b.start(args...)
	await(t, "the link to fail", b.link.isDown)
	stale.kill()
	b.link.mend()
	b.trade()
	b.awaitSnapshotAfter(b.awaitSnapshotAfter(b.awaitSnapshotAfter("")))
	b.sync(0, args...)
	b.holds(view{"accounts": b.view()["accounts"]})
	must.Equal(t, "the exports that are left", len(b.activeExports()), 0)
}

func TestProgressOutlastsADeadlineAndAnOutageThatEndsTheExports(t *testing.T) {
	b := newBooks(t, 30_000)
	want := b.snapshot("monday")
	// The rate leaves time for the pieces that have arrived to be stored.
	args := []string{"accounts", "--snapshot", "monday", "--idle", "2s", "--limit-rate", "1MB"}
	whole := b.sync(0, append([]string{"other"}, args...)...).WireBytes
	args = append([]string{"books"}, args...)
	for name, stop := range map[string]func() (rest *running){
		"a deadline": func() *running {
			for !b.link.isDown() { // on a crowded machine, the deadline may come first
				b.sync(4, append(args, "--deadline", "4s")...)
			}
			return b.start(args...)
		},
		"an outage": func() *running {
			outlasting := b.start(args...)
			await(t, "the link to fail", b.link.isDown)
			return outlasting
		},
	} {
		b.shell("rm -rf books")
		b.link.failAfter(whole * 3 / 4)
		rest := stop()
		await(t, "the export to end", func() bool { return len(b.activeExports()) == 0 })
		before, _ := b.link.totals()
		b.link.mend()
		rest.ends(0)
		b.holds(view{"accounts": want["accounts"]})
		after, _ := b.link.totals()
		t.Logf("after %s, the link carried %d bytes of a copy of %d", name, after-before, whole)
		must.Equal(t, "it went on from its progress", after-before < whole*8/10, true)
	}
}

func TestExportsThatAnOutageLeftAreEndedByTheNextRun(t *testing.T) {
	b := newBooks(t, 40)
	b.sync(0, "books")
	b.link.failAt("DELETE ")
	must.Equal(t, "up to date", b.sync(0, "books").UpToDate, true)
	must.Equal(t, "the exports that are left", len(b.activeExports()), 2)
	b.link.mend()
	b.trade()
	b.sync(0, "books")
	b.holds(b.view())
	must.Equal(t, "the exports that are left in the end", len(b.activeExports()), 0)
}

func TestAChangeOfTheKeyDuringARunIsFollowed(t *testing.T) {
	b := newBooks(t, 4000)
	b.snapshot("monday")
	during := func(change func(), args ...string) *running {
		b.link.failAfter(100_000)
		s := b.start(args...)
		await(t, "the link to fail", b.link.isDown)
		change()
		b.link.mend()
		return s
	}
	during(func() { b.grant(true, "accounts", "rates") }, "books", "--snapshot", "monday").ends(0)
	b.holds(b.view())
	b.grant(false, "accounts", "entries")
	during(func() { must.Do(b.admin.DeleteKey(t.Context(), partner)) }, "other").ends(6)
}

func TestAnInstantThatEndsIsReplacedUnlessItsExportWasDeleted(t *testing.T) {
	b := newBooks(t, 4000)
	b.link.failAfter(100_000)
	outlasting := b.start("books", "--idle", "2s")
	await(t, "the link to fail", b.link.isDown)
	await(t, "the exports to end", func() bool { return len(b.activeExports()) == 0 })
	b.trade()
	b.link.mend()
	outlasting.ends(0)
	b.holds(b.view())

	b.link.failAfter(100_000)
	stopped := b.start("other")
	await(t, "the link to fail", b.link.isDown)
	for _, id := range b.activeExports() {
		must.Do(b.admin.DeleteExport(t.Context(), id))
	}
	b.link.mend()
	stopped.ends(3)
	b.sync(0, "other")
}

func TestARunFollowsAGrantWhoseConditionsChange(t *testing.T) {
	r := newRig(t, 1, 4000)
	r.link.failAfter(100_000)
	s := r.start("books", "accounts")
	await(t, "the link to fail", r.link.isDown)
	r.shell("TIDEMARK_URL=" + r.cluster.URLs()[0] + " TIDEMARK_KEY=" + r.cluster.AdminKey() + " tidemark keys update " + partner + " --grant accounts --where 'id<=10'")
	r.link.mend()
	s.ends(0)
	if verdict := r.shell("tidemark verify books"); !strings.Contains(verdict, "OK, 10 rows") {
		t.Error(verdict)
	}
}
