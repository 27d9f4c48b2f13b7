package whole

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// notes is a table of several ranges, whose column "memo" is dropped and added again.
type notes struct{ *sliced }

const noteRows = 12_000

var (
	dropMemo = client.TableChange{Drop: []string{"memo"}}
	addMemo  = client.TableChange{Add: []client.Column{{Name: "memo", Type: "string"}}}
	padding  = strings.Repeat("p", 200)
)

func (c *Cluster) newNotes() notes {
	n := notes{&sliced{Cluster: c, client: c.connect(c.key)}}
	c.check(n.client.CreateTable(context.Background(), client.Table{Name: "notes", PrimaryKey: []string{"id"}, Columns: []client.Column{
		{Name: "memo", Type: "string"}, {Name: "id", Type: "int64"}, {Name: "pad", Type: "string"},
	}}))
	var ops []client.Op
	for line := range bytes.Lines(noteLines(firstNote)) {
		ops = append(ops, client.Put("notes", line))
		if len(ops) == 500 {
			_, err := n.client.Commit(context.Background(), ops...)
			c.check(err)
			ops = nil
		}
	}
	return n
}

// These are a row before the drop, after it, and once the name has been added again.
const firstNote, bareNote, laterNote = `{"memo":"secret %[1]d","id":%[1]d,"pad":"%[2]s"}`, `{"id":%d,"pad":"%s"}`, `{"id":%d,"pad":"%s","memo":null}`

func noteLines(form string) (text []byte) {
	for id := range noteRows {
		text = fmt.Appendf(text, form+"\n", id, padding)
	}
	return text
}

func (n notes) alter(change client.TableChange) {
	_, err := n.client.AlterTable(context.Background(), "notes", change)
	n.check(err)
}

func (n notes) snapshot(name string) (remove func()) {
	_, err := n.client.CreateSnapshot(context.Background(), client.SnapshotRequest{Name: name, Tables: []string{"notes"}})
	n.check(err)
	return func() { n.check(n.client.DeleteSnapshot(context.Background(), name)) }
}

func (n notes) export(snapshot string) client.Export {
	e, err := n.client.StartExport(context.Background(), client.NewIdempotencyKey(), client.ExportRequest{Table: "notes", Snapshot: snapshot})
	n.check(err)
	return e
}

func (n notes) mustHold(e client.Export, form string) {
	got, err := n.fetch(e)
	n.check(err)
	if !bytes.Equal(got, noteLines(form)) {
		n.Fatalf("an export of %q has %d bytes, from %.300s, and should have rows like %s", e.Snapshot, len(got), got, form)
	}
}

// unconverted takes a snapshot just after a change. Messages are slow meanwhile, and a pin needs fewer rounds of them than conversion does.
func (n notes) unconverted(name string, change client.TableChange) (remove func()) {
	oracle := n.Oracle()
	for _, m := range n.Storage {
		m.SetDelay(100 * time.Millisecond)
	}
	defer n.Mend()
	altered := make(chan error, 1)
	go func() {
		altered <- oracle.Call(http.MethodPatch, "/v1/tables/notes", string(must.Get(json.Marshal(change))), nil)
	}()
	defer func() { n.check(<-altered) }()
	return n.snapshot(name)
}

func TestAnExportKeepsTheColumnsOfItsInstant(t *testing.T) {
	for exporters := range 2 {
		t.Run(fmt.Sprint(exporters, " export nodes"), func(t *testing.T) {
			Run(t, Options{Storage: 3, Export: exporters}, func(c *Cluster) {
				n := c.newNotes()
				defer n.client.Close()
				defer n.snapshot("before")()
				n.mustHold(n.export("before"), firstNote) // which leaves its pieces in the caches
				running := n.export("")
				defer n.unconverted("between", dropMemo)()
				n.alter(addMemo)

				plain := func(snapshot string) (e client.Export, err error) {
					err = c.Storage[0].Call(http.MethodPost, "/v1/exports", fmt.Sprintf(`{"table":"notes","snapshot":%q}`, snapshot), &e)
					return e, err
				}
				measured := n.export("between")
				if !measured.Preparing() {
					c.Fatalf("an export of unconverted totals is %s at once", measured.State)
				}
				n.mustHold(measured, bareNote)
				_, err := plain("between")
				c.mustFail("an export that cannot wait", err, "Prefer: respond-async")

				time.Sleep(20 * time.Second)
				for snapshot, form := range map[string]string{"before": firstNote, "between": bareNote, "": laterNote} {
					e, err := plain(snapshot)
					c.check(err)
					if e.Preparing() {
						c.Fatalf("an export of %q is preparing, though its client cannot wait", snapshot)
					}
					n.mustHold(e, form)
				}
				n.mustHold(running, firstNote)
			})
		})
	}
}

func TestAGrantMeansTheColumnsThatItWasGivenOn(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		n, ctx := c.newNotes(), context.Background()
		defer n.client.Close()
		partner := func(name string, where ...client.Condition) notes {
			key, err := n.client.CreateKey(ctx, client.Key{Name: name, Role: "partner", Grants: []client.Grant{{Table: "notes", Columns: []string{"id", "memo", "pad"}, Where: where}}})
			c.check(err)
			return notes{&sliced{Cluster: c, client: c.connect(key.Key)}}
		}
		early := partner("early")
		defer early.client.Close()
		defer n.snapshot("before")()
		running := early.export("")
		n.alter(client.TableChange{Drop: dropMemo.Drop, Add: addMemo.Add})
		late, picky := partner("late"), partner("picky", client.Condition{Column: "memo", Op: "is null"})
		defer late.client.Close()
		defer picky.client.Close()

		must.Get(n.client.ChangeKey(ctx, "early", client.KeyChange{MaxExports: new(9)}))
		early.mustHold(running, firstNote)
		early.mustHold(early.export("before"), firstNote)
		early.mustHold(early.export(""), bareNote)
		late.mustHold(late.export("before"), bareNote)
		late.mustHold(late.export(""), laterNote)
		_, err := picky.client.StartExport(ctx, client.NewIdempotencyKey(), client.ExportRequest{Table: "notes", Snapshot: "before"})
		c.mustFail("a condition on a later column", err, "does not cover table")
		_, err = n.client.AlterTable(ctx, "notes", dropMemo)
		c.mustFail("dropping a column that a grant tests", err, `key "picky"`)
		if client.CodeOf(err) != client.InUse {
			c.Fatalf("its code is %s", client.CodeOf(err))
		}
	})
}

func TestADropIsPendingWhileAMajorityOfARangeCouldStillServe(t *testing.T) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		frozen, ids := c.countersMajority()
		others, ctx := Without(c.Storage, frozen...), context.Background()
		admin := c.adminAt(others[0])
		defer admin.Close()
		alter := func(change client.TableChange) error {
			_, err := admin.AlterTable(ctx, "counter", change)
			return err
		}
		c.check(alter(addMemo))
		put := `{"op":"put","table":"counter","row":{"id":1,"n":5,"memo":"secret"}}`
		first := must.Get(commitOnce(others, "once", put))

		frozen[0].Suspend()
		frozen[1].Suspend()
		addOther := client.TableChange{Add: []client.Column{{Name: "other", Type: "bool"}}}
		for range 2 {
			c.mustBePending(alter(addOther), ids)
			c.mustBePending(alter(dropMemo), ids)
		}
		time.AfterFunc(3*time.Second, frozen[0].Resume)
		c.check(alter(addOther))
		c.check(alter(dropMemo))
		frozen[1].Resume()
		for _, m := range append(frozen[1:], c.Storage...) {
			var answer struct{ Row map[string]any }
			Await(time.Minute, func() bool { return m.Call(http.MethodGet, "/v1/tables/counter/row?id=1", "", &answer) == nil })
			if got := fmt.Sprint(answer.Row); got != "map[id:1 n:5 other:<nil>]" {
				c.Fatalf("%v serves %s", m, got)
			}
		}
		if again, err := commitOnce(others, "once", put); again != first {
			c.Fatalf("a transaction committed at %v, and its repeat after the drop gives %v, %v", first, again, err)
		}
		_, err := admin.Commit(ctx, client.Put("counter", []byte(`{"id":1,"n":5,"memo":"secret"}`)))
		c.mustFail("a new write to the column", err, "unknown column")
	})
}

func TestColumnsChangeThroughStorms(t *testing.T) {
	seeds := uint64(1)
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		seeds = 3
	}
	for seed := range seeds {
		outcome := Run(t, Options{Seed: seed, Storage: 4, Export: 1}, func(c *Cluster) {
			c.check(c.Clients.ChangeColumns())
			for range 3 {
				c.Storm(6, c.Machines())
				c.Mend()
				c.AwaitWhole()
				time.Sleep(12 * time.Second)
			}
		})
		if outcome.ColumnChanges < 4 {
			t.Errorf("the columns changed only %d times", outcome.ColumnChanges)
		}
	}
}

func TestChangesSpanAChangeOfColumnsThatTheyDoNotShow(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		n, ctx := c.newNotes(), context.Background()
		defer n.client.Close()
		defer n.snapshot("before")()
		n.alter(dropMemo)
		must.Get(n.client.Commit(ctx, client.Put("notes", fmt.Appendf(nil, bareNote, 1, padding)), client.Put("notes", []byte(`{"id":2,"pad":"new"}`)), client.Delete("notes", []byte(`{"id":9000}`))))
		defer n.unconverted("after", addMemo)()

		req := client.ExportRequest{Table: "notes", Snapshot: "after", Since: "before"}
		for _, req.Columns = range [][]string{nil, {"id", "memo"}} {
			_, err := n.client.CreateExport(ctx, req)
			c.mustFail("the changes of a column that is not the same", err, "take a whole copy")
		}
		req.Columns = []string{"id", "pad"}
		got, err := n.fetch(must.Get(n.client.CreateExport(ctx, req)))
		c.check(err)
		if string(got) != `{"_op":"upsert","id":2,"pad":"new"}`+"\n"+`{"_op":"delete","id":9000,"pad":null}`+"\n" {
			c.Fatalf("the changes are %.300s", got)
		}
	})
}

func TestARangeIsRecoveredFromACopyThatNeverHeardOfAChange(t *testing.T) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		n := c.newNotes()
		defer n.client.Close()
		time.Sleep(10 * time.Second) // for its ranges to split and move
		c.AwaitWhole()
		c.Clients.Rest(true)
		time.Sleep(5 * time.Second)
		c.loseForGood(c.holdersOf("notes")[:2])
		time.Sleep(outageTime)
		n.alter(client.TableChange{Drop: dropMemo.Drop, Add: addMemo.Add})
		c.recoverAll(func() {})
		n.mustHold(n.export(""), laterNote)
	})
}

func TestEveryNodeShowsAnAddedColumnOnceThatIsAnswered(t *testing.T) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		c.AwaitWhole()
		oracle := c.Oracle()
		behind := Without(c.holdersOf("counter"), oracle)[:2]
		c.Isolate(behind...)
		read := func(m *Machine) (row map[string]any) {
			var answer struct{ Row map[string]any }
			_ = m.Call(http.MethodGet, "/v1/tables/counter/row?id=1", "", &answer) // it may refuse
			return answer.Row
		}
		add := func(*Machine) error {
			return oracle.Call(http.MethodPatch, "/v1/tables/counter", string(must.Get(json.Marshal(addMemo))), nil)
		}
		c.mustFail("adding a column", add(nil), "202")
		if row := read(behind[0]); len(row) == 2 {
			c.Fatalf("%v serves %v", behind[0], row)
		}
		c.Heal()
		c.Must(add)
		for _, m := range slices.Concat(behind, c.Storage) {
			var row map[string]any
			Await(failoverTime, func() bool { row = read(m); return row != nil })
			if len(row) != 3 {
				c.Fatalf("after the answer, %v serves %v", m, row)
			}
		}
	})
}

func TestAPartnersTagChangesOnlyWithWhatItSees(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		n, ctx := c.newNotes(), context.Background()
		defer n.client.Close()
		grants := []client.Grant{{Table: "notes", Columns: []string{"id", "pad"}}}
		partner := c.connect(must.Get(n.client.CreateKey(ctx, client.Key{Name: "acme", Role: "partner", Grants: grants})).Key)
		defer partner.Close()
		tag := func() string { return must.Get(partner.TaggedTables(ctx))[0].ETag }
		first := tag()
		n.alter(dropMemo)
		if tag() != first {
			c.Fatalf("the tag shows that a hidden column was dropped")
		}
		n.alter(client.TableChange{Drop: []string{"pad"}})
		if tag() == first {
			c.Fatalf("the tag is the same without a column that the partner saw")
		}
	})
}
