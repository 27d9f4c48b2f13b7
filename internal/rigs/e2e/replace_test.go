package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/load"
)

// countersAt returns the CSV of a table of counters that all have one value.
func countersAt(rows, n int) string {
	text := []byte("id,n\n")
	for id := range rows {
		text = fmt.Appendf(text, "%d,%d\n", id, n)
	}
	return string(text)
}

func fileOf(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "rows.csv")
	noError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func exportText(ctx context.Context, c *client.Client, req client.ExportRequest) (string, error) {
	req.Format = "csv"
	e, err := c.CreateExport(ctx, req)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	if err := c.Download(ctx, e, &text, client.DownloadOptions{}); err != nil {
		return "", err
	}
	return text.String(), c.DeleteExport(ctx, e.ID)
}

func TestAReplacementKeepsGrantsExportsAndOutcomes(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3), t.Context()
	c, before, after := newClient(t, cluster, client.Config{}), countersAt(1000, 1), countersAt(10, 2)
	tidemark(t, cluster, "load", "t", fileOf(t, before), "--create", "--key", "id")
	partner := newCaller(t, cluster).withKey(must.Get(c.CreateKey(ctx, client.Key{Name: "acme", Role: "partner", Tables: []string{"t"}})).Key)
	must.Get(c.CreateSchedule(ctx, client.ScheduleRequest{Name: "yearly", Tables: []string{"t"}, Cron: "0 0 29 2 *"}))
	must.Get(c.CreateSnapshot(ctx, client.SnapshotRequest{Name: "s", Tables: []string{"t"}}))
	running := partner.post("/v1/exports", `{"table":"t","format":"csv"}`).is(201)
	add := client.Add("t", []byte(`{"id":5}`), "n", 100)
	added := must.Get(c.CommitWithKey(ctx, "once", add))

	tidemark(t, cluster, "load", "t", fileOf(t, after), "--replace")
	must.Equal(t, "the repeat's timestamp", must.Get(c.CommitWithKey(ctx, "once", add)), added)
	_, err := c.Commit(ctx, add.If(added))
	must.Equal(t, "a condition on an old version", client.CodeOf(err), client.ConditionFailed)
	partner.get(partner.post("/v1/exports", `{"table":"t","format":"csv"}`).is(201).text("url")).is(200).holds(after)
	partner.get(running.text("url")).is(200).holds(before)
	partner.get(partner.post("/v1/exports", `{"table":"t","format":"csv","snapshot":"s"}`).is(201).text("url")).is(200).holds(before)
	must.Equal(t, "schedules", len(must.Get(c.Schedules(ctx))), 1)
}

func TestAnUnfinishedLoadShowsNothingAndLeavesNothing(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 1), t.Context()
	c, old := newClient(t, cluster, client.Config{}), countersAt(10, 1)
	tidemark(t, cluster, "load", "t", fileOf(t, old), "--create", "--key", "id")

	load := command(t, cluster, "load", "t", "-", "--replace", "--assume-whole")
	pipe := must.Get(load.StdinPipe())
	noError(t, load.Start())
	must.Get(io.WriteString(pipe, countersAt(500_000, 2)))
	must.Equal(t, "the table", must.Get(exportText(ctx, c, client.ExportRequest{Table: "t"})), old)
	must.Equal(t, "the loads before the interrupt", len(must.Get(c.Loads(ctx))), 1)
	noError(t, load.Process.Signal(os.Interrupt))
	must.Equal(t, "the load succeeded", load.Wait() == nil, false)
	must.Equal(t, "the loads after it", len(must.Get(c.Loads(ctx))), 0)
	awaitRanges(t, c, 1)

	hidden := must.Get(c.BeginLoad(ctx, client.LoadRequest{Table: "new", Definition: new(counters("new"))}))
	row := []byte(`{"id":1,"n":1}`)
	fill := func() {
		noError(t, c.SendParts(ctx, hidden, []client.LoadPart{{Write: func(w io.Writer) error { _, err := w.Write(row); return err }}}, nil))
	}
	fill()
	awaitRanges(t, c, 2)
	for _, name := range []string{"new", hidden.ID} {
		_, err := c.CreateExport(ctx, client.ExportRequest{Table: name})
		must.Equal(t, "an export of "+name, client.CodeOf(err), client.TableNotFound)
	}
	_, err := c.Commit(ctx, client.Put(hidden.ID, row))
	must.Equal(t, "a write to a hidden table", client.CodeOf(err), client.TableNotFound)
	noError(t, c.AbandonLoad(ctx, hidden.ID))

	hidden = must.Get(c.BeginLoad(ctx, client.LoadRequest{Table: "t", Replace: true, LeaseSeconds: new(5.0)}))
	fill()
	must.Equal(t, "the table", must.Get(exportText(ctx, c, client.ExportRequest{Table: "t"})), old)
	await(t, "the lease to run out", func() bool { return len(must.Get(c.Loads(ctx))) == 0 })
	awaitRanges(t, c, 1)
	must.Equal(t, "a finish after the lease", client.CodeOf(c.FinishLoad(ctx, hidden)), client.NotFound)
	must.Equal(t, "the table", must.Get(exportText(ctx, c, client.ExportRequest{Table: "t"})), old)
}

func TestLoadsThatCreateOneTableAllSucceed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	var loads sync.WaitGroup
	for id := range 4 {
		load := command(t, cluster, "load", "t", fileOf(t, fmt.Sprintf("id,n\n%d,7\n", id)), "--create", "--key", "id")
		loads.Go(func() {
			if out, err := load.CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, out)
			}
		})
	}
	loads.Wait()
	must.Equal(t, "the table", must.Get(exportText(t.Context(), newClient(t, cluster, client.Config{}), client.ExportRequest{Table: "t"})), countersAt(4, 7))
}

// Each load gives all rows its own number. Readers, writers and partners go on meanwhile, and one node sleeps through each swap.
func TestNobodyFailsOrSeesOldRowsAcrossSwaps(t *testing.T) {
	t.Parallel()
	const rows, swaps = 200, 4
	cluster := startCluster(t, 3)
	c, key := newClient(t, cluster, client.Config{}), []byte(`{"id":0}`)
	tidemark(t, cluster, "load", "t", fileOf(t, countersAt(rows, 0)), "--create", "--key", "id")
	noError(t, c.CreateTable(t.Context(), counters("log")))
	must.Get(c.Commit(t.Context(), client.Put("log", []byte(`{"id":0,"n":0}`))))

	done, stop := context.WithCancel(t.Context())
	var users sync.WaitGroup
	defer users.Wait()
	defer stop()
	repeat := func(what string, do func() error) {
		users.Go(func() {
			for ; done.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if err := do(); err != nil {
					t.Errorf("%s: %v", what, err)
					return
				}
			}
		})
	}
	commits := 0
	repeat("a write", func() error {
		id, ops := client.NewIdempotencyKey(), []client.Op{client.Add("t", key, "n", 0), client.Add("log", key, "n", 1)}
		first, err := c.CommitWithKey(t.Context(), id, ops...)
		commits++
		if err != nil {
			return err
		}
		if again, err := c.CommitWithKey(t.Context(), id, ops...); err != nil || again != first {
			return fmt.Errorf("its repeat got %v in place of %v: %w", again, first, err)
		}
		return nil
	})
	repeat("an export", func() error {
		text, err := exportText(t.Context(), c, client.ExportRequest{Table: "t"})
		if err == nil && text != countersAt(rows, int(text[len(text)-2]-'0')) {
			return fmt.Errorf("it is a mixture:\n%s", text)
		}
		return err
	})
	for n := 1; n <= swaps; n++ {
		sleeper := cluster.Nodes()[n%3]
		if n > swaps/2 {
			noError(t, sleeper.Pause())
		}
		tidemark(t, cluster, "load", "t", fileOf(t, countersAt(rows, n)), "--replace", "--discard-writes")
		noError(t, sleeper.Resume())
		row := must.Get(newClient(t, cluster, client.Config{URLs: []string{sleeper.URL}}).Get(t.Context(), "t", key))
		must.Equal(t, "the row", string(row.Row), fmt.Sprintf(`{"id":0,"n":%d}`, n))
	}
	stop()
	users.Wait()
	must.Equal(t, "the count of writes", string(must.Get(c.Get(t.Context(), "log", key)).Row), fmt.Sprintf(`{"id":0,"n":%d}`, commits))
}

func TestALoadTakesAChangeOfColumnsThatComesWhileItReadsItsInput(t *testing.T) {
	t.Parallel()
	c, ctx := newClient(t, startCluster(t, 1), client.Config{}), t.Context()
	const rows = 50_000
	secret := client.Column{Name: "s", Type: "string", Nullable: true}
	// A repeated key among sorted rows makes the nodes refuse the file, and the load begin again.
	for table, repeated := range map[string]int{"sorted": 0, "unsorted": 100} {
		def := client.Table{Name: table, PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, secret}}
		noError(t, c.CreateTable(ctx, def))
		text, want := []byte(nil), []byte("id,s\n")
		for id := 1; id <= rows; id++ {
			text, want = fmt.Appendf(text, `{"id":%d,"s":"dropped"}`+"\n", id), fmt.Appendf(want, "%d,\n", id)
			if id == repeated {
				text = append(text, `{"id":1,"s":"dropped"}`+"\n"...)
			}
		}
		change := sync.OnceFunc(func() {
			must.Get(c.AlterTable(ctx, table, client.TableChange{Drop: []string{"s"}, Add: []client.Column{secret}}))
		})
		file := must.Get(os.Open(fileOf(t, string(text))))
		_, err := load.Load(ctx, c, table, load.Options{Replace: true, OnProgress: func(load.Progress) { change() }}, load.File{Content: file})
		noError(t, errors.Join(err, file.Close()))
		if got := must.Get(exportText(ctx, c, client.ExportRequest{Table: table})); got != string(want) {
			t.Errorf("table %s begins with %.40q", table, got)
		}
		must.Equal(t, "the loads that are left", len(must.Get(c.Loads(ctx))), 0)
	}
}
