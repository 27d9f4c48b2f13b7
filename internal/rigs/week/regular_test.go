package week

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/format/checksumtest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// tasks returns a run of rows with one status.
func tasks(status string) (rows []string) {
	for id := range checksumtest.Run {
		rows = append(rows, fmt.Sprintf(`{"id":%d,"status":%q}`, 1000+id, status))
	}
	return rows
}

// cancellingStatuses returns two whose tasks have the same checksum.
func cancellingStatuses() (first, second string) {
	return checksumtest.Statuses(func(status string) uint64 { return schema.Checksum([]byte(strings.Join(tasks(status), "\n") + "\n")) })
}

// asRelease06 leaves the records of a sync of one table as that release wrote them.
const asRelease06 = `UPDATE _tidemark_tables SET description = convert_to((convert_from(description, 'UTF8')::jsonb - 'row_hashes' - 'slice_id')::text, 'UTF8');
	UPDATE _tidemark_sync SET copy = convert_to((convert_from(copy, 'UTF8')::jsonb #- '{tables,0,slice_id}')::text, 'UTF8')`

func TestPostgreSQLKeepsNoWrongRowsThatHaveTheRightChecksum(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4), "")
	before, after := cancellingStatuses()
	d.load("tasks", "id", "id:int64 status:string", tasks(before)...)
	d.says(0, "", "tasks")
	d.sql(`CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TRIGGER skip BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION skip()`)
	d.write("tasks", tasks(after)...)
	d.asAdmin("snapshots create monday --tables tasks")
	d.says(0, "its changes did not apply", "--snapshot", "monday")
	must.Equal(t, "the status despite a trigger", d.sql("SELECT DISTINCT status FROM tasks"), after)

	d.sql("DROP TRIGGER skip ON tasks; UPDATE tasks SET status = '" + before + "'")
	d.says(0, "someone has altered it", "--snapshot", "monday")
	must.Equal(t, "the status after an update by hand", d.sql("SELECT DISTINCT status FROM tasks"), after)

	d.sql(asRelease06)
	must.Equal(t, "right rows without hashes are up to date", d.says(0, "", "--snapshot", "monday").UpToDate, true)
	d.sql("UPDATE tasks SET status = '" + before + "'")
	must.Equal(t, "wrong rows without hashes are up to date", d.says(0, "", "--snapshot", "monday").UpToDate, false)
	must.Equal(t, "their status", d.sql("SELECT DISTINCT status FROM tasks"), after)
}

func TestPostgreSQLWithoutHashesHoldsASchedulesLatestAfterThatHasEnded(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4), "")
	soon, interval := soonAndSeldom()
	d.schedule("nightly", fmt.Sprint("@every ", interval))
	taken := d.sync(0, append(d.args(), "--snapshot", "nightly@"+soon.UTC().Format(time.RFC3339), "--max-late", "1m")...).Snapshot
	must.Do(d.admin.DeleteSnapshot(t.Context(), taken))
	d.sql(asRelease06)
	must.Equal(t, "up to date", d.says(0, "", "--snapshot", "nightly").UpToDate, true)
	d.sql("DELETE FROM accounts")
	d.says(3, "snapshot expired", "--snapshot", "nightly")
}

func (r *rig) asAdmin(command string) {
	r.shell("TIDEMARK_URL=" + r.cluster.URLs()[0] + " TIDEMARK_KEY=" + r.cluster.AdminKey() + " tidemark " + command)
}

func TestATargetFollowsAGrantWhoseRowsHaveTheSameChecksum(t *testing.T) {
	for name, newTarget := range map[string]func(*rig) (args []string, status func() string){
		"a folder": func(r *rig) ([]string, func() string) {
			return []string{"books", "--format", "ndjson"}, func() string { return strings.TrimSpace(r.shell(`cut -d'"' -f6 books/current/tasks.ndjson | uniq`)) }
		},
		"PostgreSQL": func(r *rig) ([]string, func() string) {
			d := newDatabase(r, "")
			return d.args(), func() string { return d.sql("SELECT DISTINCT status FROM tasks") }
		},
		"a bucket": func(r *rig) ([]string, func() string) {
			l := newLake(r)
			return l.args(), func() string { return l.py(`print(*set(table("tasks").to_pyarrow_table()["status"].to_pylist()))`) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 4)
			args, held := newTarget(r)
			first, second := cancellingStatuses()
			r.load("tasks", "status,id", "id:int64 status:string", append(tasks(first), tasks(second)...)...)
			r.asAdmin("snapshots create monday --tables tasks")
			for _, status := range []string{first, second} {
				r.asAdmin("keys update " + partner + " --grant tasks --widen --where status=" + status)
				for _, upToDate := range []bool{false, true} {
					must.Equal(t, "up to date", r.sync(0, append(args, "--snapshot", "monday")...).UpToDate, upToDate)
					must.Equal(t, "the status", held(), status)
				}
			}
		})
	}
}
