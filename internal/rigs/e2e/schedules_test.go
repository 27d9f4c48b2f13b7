package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/timetable"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// scheduleSoon creates a schedule that is due in a few seconds, and then not for ten minutes or more. It returns that time.
func (r *rig) scheduleSoon(name, settings string) time.Time {
	r.t.Helper()
	for interval := 600; ; interval++ {
		cron := fmt.Sprintf("@every %ds", interval)
		times, err := timetable.Parse(cron, "UTC")
		noError(r.t, err)
		due := times.Next(time.Now())
		if left := time.Until(due); left < 2*time.Second || left > 3*time.Second {
			continue
		}
		created := r.insist(r.running()[0], http.MethodPost, "/v1/schedules", fmt.Sprintf(`{"name":%q,"cron":%q,%s}`, name, cron, settings))
		if created.text("next_at") == due.Format(time.RFC3339) {
			return due
		}
		r.via().delete("/v1/schedules/" + name).is(204) // it was created after that time
	}
}

func (r *rig) snapshotsOf(schedule string) []client.Snapshot {
	r.t.Helper()
	var list struct{ Snapshots []client.Snapshot }
	noError(r.t, json.Unmarshal([]byte(r.insist(r.running()[0], http.MethodGet, "/v1/snapshots", "").is(200).body), &list))
	return slices.DeleteFunc(list.Snapshots, func(s client.Snapshot) bool { return s.Schedule != schedule })
}

// awaitSnapshot waits for a schedule's first snapshot, and checks that it is the one for due.
func (r *rig) awaitSnapshot(schedule string, due time.Time) client.Snapshot {
	r.t.Helper()
	await(r.t, "a snapshot of "+schedule, func() bool { return len(r.snapshotsOf(schedule)) > 0 })
	s := r.snapshotsOf(schedule)[0]
	if s.Name != schedule+"@"+due.Format(time.RFC3339) || s.SnapshotTime.Before(due) || s.SnapshotTime.After(time.Now()) {
		r.t.Fatalf("the snapshot for %v is %+v", due, s)
	}
	return s
}

func TestAScheduleFiresOnceThroughFailovers(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	metaLeader := func() []*localcluster.Node {
		oracle, _ := oracleAndOther(t, r.Cluster)
		return []*localcluster.Node{oracle}
	}
	taken := map[string]client.Snapshot{}
	// The leader notices the time within 200 ms, and begins the pin 150 ms after that.
	for i, fault := range []struct {
		after   time.Duration
		victims func() []*localcluster.Node
	}{
		{-100 * time.Millisecond, metaLeader}, {250 * time.Millisecond, metaLeader}, {400 * time.Millisecond, metaLeader},
		{-time.Second, r.Nodes},
	} {
		name, victims := fmt.Sprint("nightly", i), fault.victims()
		r.raiseBalances()
		due := r.scheduleSoon(name, `"tables":["t"]`)
		time.Sleep(time.Until(due.Add(fault.after)))
		killNodes(victims...)
		if len(r.running()) == 0 {
			time.Sleep(time.Until(due.Add(time.Second)))
			r.revive()
		}
		taken[name] = r.awaitSnapshot(name, due)
		r.revive()
	}

	r.raiseBalances()
	if pins := r.status().Snapshots; pins != len(taken) {
		t.Errorf("%d instants are pinned for %d firings", pins, len(taken))
	}
	for i := range len(taken) {
		name := fmt.Sprint("nightly", i)
		if now := r.snapshotsOf(name); len(now) != 1 || now[0].SnapshotTS != taken[name].SnapshotTS {
			t.Errorf("schedule %s took %+v, and now has %+v", name, taken[name], now)
		}
		_, due := meta.SplitSnapshotName(taken[name].Name)
		late, settings := taken[name].SnapshotTime.Sub(due) > meta.OnTime, `,"snapshot":"`+name+`"`
		must.Equal(t, "whether "+name+" is called late", taken[name].LateSeconds > 0, late)
		if late {
			settings += `,"max_late_s":600`
		}
		r.serves(r.export(settings), accountsAt(2+i))
	}
}

func TestPartnersShareAScheduledInstantAcrossTables(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	admin := r.via()
	createAccounts(admin, "u")
	acme := admin.withKey(admin.post("/v1/keys", `{"name":"acme","role":"partner","tables":["t"]}`).is(201).text("key"))
	admin.post("/v1/schedules", `{"name":"yearly","tables":["u"],"cron":"@yearly"}`).is(201)
	admin.post("/v1/exports", `{"table":"u","snapshot":"yearly"}`).fails(404, "snapshot_not_found")
	admin.delete("/v1/tables/u").fails(409, "in_use")

	// A partner that asks at the very time gets that snapshot, although it has yet to be taken.
	due := r.scheduleSoon("nightly", `"tables":["t","u"]`)
	time.Sleep(time.Until(due.Add(100 * time.Millisecond)))
	first := acme.post("/v1/exports", `{"table":"t","snapshot":"nightly"}`).is(201)
	s := r.awaitSnapshot("nightly", due)
	overwriteAccounts(admin, "t", 7)
	overwriteAccounts(admin, "u", 7)
	second := admin.post("/v1/exports", `{"table":"u","snapshot":"nightly"}`).is(201)
	for _, export := range []answer{first, second} {
		export.has("snapshot", s.Name).has("snapshot_ts", s.SnapshotTS.String()).has("snapshot_time", s.SnapshotTime.Format(time.RFC3339Nano))
		r.serves(pathOf(export), r.file)
	}
	if list := acme.get("/v1/snapshots").is(200).body; !strings.Contains(list, s.Name) || strings.Contains(list, `"u"`) {
		t.Errorf("the partner's snapshots are %s", list)
	}

	admin.delete("/v1/snapshots/" + s.Name).is(204)
	acme.post("/v1/exports", `{"table":"t","snapshot":"nightly"}`).expired("released")

	before := time.Now().Add(-time.Second) // the nodes' clocks reach the meta leader a little late
	fresh, err := time.Parse(time.RFC3339, acme.post("/v1/exports", `{"table":"t"}`).is(201).text("snapshot_time"))
	if err != nil || fresh.Before(before) || fresh.After(time.Now()) {
		t.Errorf("an export made after %v has the time %v, %v", before, fresh, err)
	}
}

func TestAResumedPullKeepsItsScheduledInstant(t *testing.T) {
	t.Parallel()
	f, file := newPullFixture(t), filepath.Join(t.TempDir(), "ledger.ndjson")
	awaitNewSnapshot := func() {
		since := time.Now()
		await(t, "a scheduled snapshot", func() bool {
			snapshots, err := f.client.Snapshots(t.Context())
			noError(t, err)
			return slices.ContainsFunc(snapshots, func(s client.Snapshot) bool { return s.SnapshotTime.After(since) })
		})
	}
	f.run(t, 0, "schedules", "create", "nightly", "--tables", "ledger", "--cron", "@every 2s", "--lease", "10m")
	awaitNewSnapshot()
	cmd, _ := f.startSlowPull(t, file, 0, "--snapshot", "nightly")
	killPull(t, cmd, file)

	old := f.content()
	f.change(t)
	awaitNewSnapshot()
	f.run(t, 0, "pull", "ledger", "-o", file, "--snapshot", "nightly")
	wantFile(t, file, old)
	f.run(t, 0, "pull", "ledger", "-o", file, "--snapshot", "nightly")
	wantFile(t, file, f.content())

	if list, _ := f.run(t, 0, "schedules"); !strings.Contains(list, "@every 2s") || !strings.Contains(list, "nightly@") {
		t.Errorf("the list is\n%s", list)
	}
	f.run(t, 0, "schedules", "delete", "nightly")
	if _, stderr := f.run(t, 1, "pull", "ledger", "-o", file, "--snapshot", "nightly"); !strings.Contains(stderr, "no snapshot") {
		t.Errorf("after the schedule was deleted, pull said %s", stderr)
	}
}

func TestPullTakesALateSnapshotOnlyOnRequest(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	f, dir := newPullFixture(t), t.TempDir()
	file := filepath.Join(dir, "ledger.ndjson")
	r := &rig{t: t, Cluster: f.cluster}
	due := r.scheduleSoon("close", `"tables":["ledger"]`)
	killNodes(r.Nodes()...)
	time.Sleep(time.Until(due.Add(6 * time.Second)))
	r.revive()
	r.awaitSnapshot("close", due)

	wantRefusal := func(args ...string) {
		t.Helper()
		if _, said := f.run(t, 1, append(args, "--snapshot", "close")...); !strings.Contains(said, "pass --max-late") {
			t.Errorf("%v said %q", args, said)
		}
	}
	wantRefusal("exports", "create", "ledger")
	wantRefusal("pull", "ledger", "-o", dir+"/lake/", "--format", "parquet")
	cmd, _ := f.startSlowPull(t, file, 0, "--snapshot", "close", "--max-late", "1h")
	killPull(t, cmd, file)
	wantRefusal("pull", "ledger", "-o", file) // an earlier run's consent does not count

	result, _ := f.run(t, 0, "pull", "ledger", "-o", file, "--snapshot", "close", "--max-late", "1h", "--json")
	wantFile(t, file, f.content())
	f.run(t, 0, "pull", "ledger", "-o", dir+"/books/", "--snapshot", "close", "--max-late", "1h")
	var manifest client.FolderManifest[json.RawMessage]
	noError(t, json.Unmarshal(must.Get(os.ReadFile(dir+"/books/manifest.json")), &manifest))
	if !strings.Contains(result, `"late_s"`) || manifest.LateSeconds < 6 {
		t.Errorf("the result is %s, and the manifest is %v s late", result, manifest.LateSeconds)
	}
	for _, list := range []string{"snapshots", "deliveries"} {
		if text, _ := f.run(t, 0, list); !strings.Contains(text, " late)") {
			t.Errorf("the %s are\n%s", list, text)
		}
	}
}
