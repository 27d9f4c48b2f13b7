package backups

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

func inAFolder(t *testing.T) *rig {
	t.Parallel()
	return newVault(t, nil).newRig(t, 1, 0)
}

func (c *running) stop() {
	c.t.Helper()
	must.Do(c.cmd.Process.Signal(syscall.SIGTERM))
	c.ends(0, "")
}

func TestAMistakenDeletionIsUndoneUnderAnotherName(t *testing.T) {
	r := inAFolder(t)
	r.fill("entries", 100, 1)
	r.fill("other", 1, 1)
	b := r.continuously("b")
	b.covers()
	r.fill("entries", 150, 2)
	want, before := r.text("entries"), b.covers()
	must.Do(r.admin.DeleteTable(t.Context(), "entries"))
	b.covers()
	r.reading("restore", "b", "--tables=entries").ends(1, `no table "entries"`)
	restored := r.restore("b", at(before.SnapshotTime), "--tables=entries", "--as=entries_old")
	must.Equal(t, "the instant and its tables", fmt.Sprint(restored.SnapshotTS, restored.Tables, restored.Rows), fmt.Sprint(before.SnapshotTS, []string{"entries_old"}, 150))
	r.wantText("entries_old", want)
	must.Equal(t, "the snapshots that are listed", len(must.Get(r.admin.Snapshots(t.Context()))), 0)
	b.stop()
}

func (r *rig) age() string {
	req := must.Get(http.NewRequestWithContext(r.t.Context(), http.MethodGet, r.cluster.URLs()[0]+"/metrics", nil))
	req.Header.Set("Authorization", "Bearer "+r.cluster.AdminKey())
	resp, err := http.DefaultClient.Do(req)
	must.Do(err)
	defer resp.Body.Close()
	return regexp.MustCompile(`(?m)^tidemark_cluster_backup_age_seconds.*`).FindString(string(must.Get(io.ReadAll(resp.Body))))
}

func TestAGapIsNeverHidden(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 100, 1)
	first := r.continuously("b", "--lease=4s")
	first.covers()
	first.stop()
	await(t, "the lease to run out", func() bool { return must.Get(r.admin.Status(t.Context())).Snapshots == 0 })
	var age float64
	must.Get(fmt.Sscan(strings.Fields(r.age())[1], &age))
	must.Equal(t, "the age is that of the lease", age > 3, true)
	r.fill("t", 10, 2)
	second := r.continuously("b")
	second.covers()
	second.stop()
	must.Equal(t, "the tables that were copied", second.rounds()[0].Copied, []string{"t"})
	third := r.continuously("b")
	third.covers()
	third.stop()
	must.Equal(t, "the tables that were copied within the lease", third.rounds()[0].Copied, []string{})

	spans, resumed := r.spans("b"), second.rounds()[0].SnapshotTime
	for _, s := range spans {
		if s.From.Before(resumed) && !s.To.Before(resumed) {
			t.Errorf("the span %v hides the gap before %v", s, resumed)
		}
	}
	r.reading("restore", "b", at(spans[0].From.Add(-time.Microsecond))).ends(1, "before the backup's first instant")
	r.reading("restore", "b", at(resumed.Add(-time.Microsecond))).ends(1, "is in a gap")
	r.reading("restore", "b", at(spans[len(spans)-1].To.Add(time.Second+time.Microsecond))).ends(1, "after the backup's last instant")
	r.restore("b", at(spans[len(spans)-1].To.Add(time.Second)), "--tables=t", "--as=u")
	r.wantText("u", r.text("t"))

	r.start("backup", r.location("b"), "--continuous").ends(1, "is encrypted to")
	r.start("backup", r.location("b")).ends(1, "or a continuous one")
	r.newRig(t, 1, 0).continuously("b").ends(1, "of another cluster")
	r.start("backups", "delete", must.Get(r.admin.Backups(t.Context())).Backups[0].ID).ends(0, "deleted")
	await(t, "the metric to go", func() bool { return r.age() == "" })
}

func TestPruningLeavesEveryInstantThatIsKept(t *testing.T) {
	const keep = 6 * time.Second
	r := inAFolder(t)
	r.fill("still", 100, 1)
	want := map[client.Timestamp]string{}
	var rounds []backup.Round
	for n := range 4 {
		b := r.continuously("b", "--keep="+keep.String())
		for i := range 2 {
			r.fill("t", 50-n, 2*n+i)
			text := r.text("t")
			want[b.covers().SnapshotTS] = text
		}
		r.spans("b") // while it prunes
		b.kill()
		rounds = append(rounds, b.rounds()...)
	}
	spans, files := r.spans("b"), r.files(t, "b")
	if horizon := spans[len(spans)-1].To.Add(-keep); spans[0].From.After(horizon) || files["journal/000000000002.json"] != nil {
		t.Fatalf("the spans %v should begin just before %v", spans, horizon)
	}
	for i, round := range rounds {
		name := fmt.Sprint("t", i)
		if round.SnapshotTime.Before(spans[0].From) {
			r.reading("restore", "b", at(round.SnapshotTime)).ends(1, "before the backup's first instant")
			continue
		}
		r.restore("b", at(round.SnapshotTime), "--tables=still", "--as=still_"+name)
		r.wantText("still_"+name, r.text("still"))
		if text, known := want[round.SnapshotTS]; known {
			r.restore("b", at(round.SnapshotTime), "--tables=t", "--as="+name)
			r.wantText(name, text)
		}
	}
}

func TestASpoiledFileGivesAnErrorOrTheRightRows(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 100, 1)
	b := r.continuously("b")
	b.covers()
	r.fill("t", 20, 2)
	b.covers()
	b.stop()
	want, last := r.text("t"), r.restore("b", "--tables=t", "--as=u").SnapshotTS
	r.spoilEach(t, "b", func() {
		restore := r.reading("restore", "b", "--tables=t", "--as=u", "--replace")
		await(t, "the restore", restore.hasEnded)
		if restore.cmd.ProcessState.Success() {
			must.Equal(t, "the instant", decode[backup.Restored](restore.stdout.Bytes()).SnapshotTS, last)
		} else {
			restore.ends(1, "no table was restored")
		}
		r.wantText("u", want)
		r.reading("verify", "b").ends(1, "is not a whole backup")
	})
}

func TestAClusterWithoutTablesAndATableWithAColumnOfChangesAreCovered(t *testing.T) {
	r := inAFolder(t)
	b := r.continuously("b")
	empty := b.covers()
	odd := definition("odd")
	odd.Columns = append([]client.Column{{Name: "_op", Type: "string"}}, odd.Columns[0])
	must.Do(r.admin.CreateTable(t.Context(), odd))
	for _, id := range []string{"a", "b"} {
		must.Get(r.admin.Commit(t.Context(), client.Put("odd", fmt.Appendf(nil, `{"_op":"delete","id":%q}`, id))))
		b.covers()
	}
	b.stop()
	fresh := r.newRig(t, 1, 0)
	must.Equal(t, "the tables at first", fresh.restore("b", at(empty.SnapshotTime)).Tables, []string{})
	fresh.restore("b")
	fresh.wantText("odd", r.text("odd"))
}

func TestABackupOfAClusterWithoutTablesHasItsKeys(t *testing.T) {
	r := inAFolder(t)
	must.Get(r.admin.CreateKey(t.Context(), client.Key{Name: secret, Role: "reader"}))
	for name, flags := range map[string][]string{"plain": nil, "named": {"--name=n"}, "encrypted": {"--encrypt-to", r.recipient}} {
		r.start(append([]string{"backup", r.location(name)}, flags...)...).ends(0, "without tables")
		fresh := r.newRig(t, 1, 0)
		fresh.restore(name)
		must.Equal(t, "the keys of the backup that is "+name, len(must.Get(fresh.admin.Keys(t.Context()))), 2)
	}
}

func TestAPurgeRetiresItsRangesBetweenRounds(t *testing.T) {
	r := inAFolder(t)
	rows := map[int]int{}
	for id := range 10_000 {
		rows[id] = 1
	}
	r.load("t", textOf(rows)) // the outcomes of transactions would keep the ranges for many minutes
	ranges := func() int { return must.Get(r.admin.Status(t.Context())).Ranges }
	await(t, "the table to split", func() bool { return ranges() >= 8 })
	b := r.continuously("b")
	before, want := b.covers(), r.text("t")
	r.start("rows", "delete", "t", "--where", fmt.Sprintf("id>%s-%08d", secret, 9), "--yes").ends(0, "")
	await(t, "its ranges to be retired", func() bool { return ranges() <= 3 })
	r.fill("t", 5000, 2)
	b.covers()
	b.stop()
	r.restore("b", at(before.SnapshotTime), "--tables=t", "--as=before")
	r.wantText("before", want)
	r.restore("b", "--tables=t", "--as=after")
	r.wantText("after", r.text("t"))
}

func TestARoundThatHasLostItsOnlyTableIsNoInstantWithoutTables(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 1, 1)
	must.Do(r.admin.AdvanceBackup(t.Context(), client.ContinuousBackup{ID: "b", IntervalSeconds: 1, Round: 1}))
	must.Get(r.admin.BeginRound(t.Context(), "b", client.RoundRequest{Round: 1}))
	must.Do(r.admin.DeleteTable(t.Context(), "t"))
	_, err := r.admin.BeginRound(t.Context(), "b", client.RoundRequest{Round: 1})
	must.Equal(t, "the answer to a repeat", client.CodeOf(err), client.ConditionFailed)
}

func TestABackupThatLacksASourceIsNoSuccess(t *testing.T) {
	r := inAFolder(t)
	r.fill("own", 1, 1)
	r.fill("followed", 0, 0)
	must.Get(r.admin.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Tables: []string{"followed"}}))
	b := r.continuously("b")
	b.covers()
	must.Get(r.admin.Follow(t.Context(), client.SourceRequest{Name: "bank", Tables: []string{"followed"}, Adopt: true}))
	r.start("backup", r.location("once")).ends(1, `lacks the sources ["bank"]`)
	r.start("verify", r.location("once")).ends(0, `key "acme" lacks its grant`)
	r.start("restore", r.location("once"), "--tables=own", "--as=again").ends(0, "")
	must.Equal(t, "what a round lacks", b.covers().MissingSources, []string{"bank"})
	spans := r.spans("b")
	must.Equal(t, "what the first and the last span lack", [][]string{spans[0].MissingSources, spans[len(spans)-1].MissingSources}, [][]string{nil, {"bank"}})
	whole := spans[slices.IndexFunc(spans, func(s backup.Span) bool { return s.MissingSources != nil })-1].To
	must.Equal(t, "what the cluster counts as covered", must.Get(r.admin.Backups(t.Context())).Backups[0].CoveredAt, whole)
	r.reading("restore", "b").ends(1, "--at "+backup.FormatTime(whole))
	r.reading("verify", "b").ends(0, `key "acme" lacks its grant`)
}

func TestABackupThatHasAlwaysLackedASourceHasCoveredNothing(t *testing.T) {
	r := inAFolder(t)
	r.fill("own", 1, 1)
	r.fill("followed", 0, 0)
	must.Get(r.admin.Follow(t.Context(), client.SourceRequest{Name: "bank", Tables: []string{"followed"}, Adopt: true}))
	must.Equal(t, "what a round lacks", r.continuously("b").covers().MissingSources, []string{"bank"})
	must.Equal(t, "what the cluster counts as covered", must.Get(r.admin.Backups(t.Context())).Backups[0].CoveredAt, time.Time{})
}
