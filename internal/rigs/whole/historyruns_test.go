package whole

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// rewritten is a table whose rows are replaced whole, so that its history is in runs. It knows what each snapshot must hold.
type rewritten struct {
	*memos
	admin     *sliced
	snapshots map[string][]byte
}

func newRewritten(c *Cluster, rows int) *rewritten {
	return &rewritten{newMemos(c, rows), &sliced{Cluster: c, client: c.connect(c.key)}, map[string][]byte{}}
}

func (t *rewritten) replace(first, end int) {
	for id := first; id < end; id++ {
		t.Must(func(m *Machine) error { return t.put(m, id) })
	}
}

func (t *rewritten) hold(name string) {
	t.change(http.MethodPost, "/v1/snapshots", fmt.Sprintf(`{"name":%q,"tables":["memos"]}`, name), nil)
	for id, texts := range t.may {
		t.snapshots[name] = fmt.Appendf(t.snapshots[name], `{"id":%d,"memo":%q}`+"\n", id, texts[0])
	}
}

func (t *rewritten) release(name string) {
	t.change(http.MethodDelete, "/v1/snapshots/"+name, "", nil)
	delete(t.snapshots, name)
}

func (t *rewritten) mustExportAll() {
	for name, want := range t.snapshots {
		e, err := t.admin.client.StartExport(context.Background(), client.NewIdempotencyKey(), client.ExportRequest{Table: "memos", Snapshot: name})
		t.check(err)
		text, err := t.admin.fetch(e)
		t.check(err)
		if !bytes.Equal(text, want) {
			t.Fatalf("the snapshot %s has other rows", name)
		}
	}
	if mismatches := t.Logged("does not match"); mismatches > 0 {
		t.Fatalf("%d scans had wrong rows", mismatches)
	}
}

// editRuns stops a machine, and calls edit with each of its files of runs. It returns how many there are.
func editRuns(m *Machine, edit func(fs vfs.FS, path string)) (count int) {
	m.Stop()
	m.EditDisk(func(fs vfs.FS) {
		dir := fs.PathJoin(Dir, "data", "store", "runs")
		names, _ := fs.List(dir) // there may be no folder
		for _, name := range names {
			edit(fs, fs.PathJoin(dir, name))
		}
		count = len(names)
	})
	return count
}

// flipping spoils a text wherever a file has it.
func flipping(text string) func(vfs.FS, string) {
	return func(fs vfs.FS, path string) {
		file := must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		data := must.Get(io.ReadAll(io.NewSectionReader(file, 0, must.Get(file.Stat()).Size())))
		if at := bytes.Index(data, []byte(text[100:116])); at >= 0 {
			must.Get(file.WriteAt([]byte{data[at] ^ 1}, int64(at)))
		}
		must.Do(file.Sync(), file.Close())
	}
}

func (t *rewritten) mustHaveNoRuns() {
	for _, m := range t.Machines() {
		if left := editRuns(m, func(vfs.FS, string) {}); left > 0 {
			t.Fatalf("%v still has %d files of runs", m, left)
		}
	}
	t.Mend()
}

func TestWideHistoryOutlastsPowerCutsSplitsAndANewNodeAndThenGoes(t *testing.T) {
	const rows = 60
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		table := newRewritten(c, rows)
		defer table.admin.client.Close()
		for i, event := range []func(){
			func() { cutPower(time.Second, c.Storage[0], c.Export[0]) },
			func() {
				c.check(table.admin.client.SplitTable(context.Background(), "memos", []json.RawMessage{[]byte(`{"id":20}`)}))
			},
			func() { cutPower(time.Second, c.Machines()...) },
			func() { c.Storage[1].Stop(); c.Storage[1].EditDisk(losing("store", "log")); c.Storage[1].Start() },
		} {
			table.hold(fmt.Sprint("s", i))
			table.replace(c.Rand.IntN(rows/3), rows/2)
			event()
			c.AwaitWhole()
			table.replace(rows/2, rows-c.Rand.IntN(rows/3))
		}
		table.release("s1")
		time.Sleep(time.Minute)
		table.mustExportAll()
		if editRuns(c.Export[0], func(vfs.FS, string) {}) == 0 {
			c.Fatalf("the export node has no runs")
		}
		table.mustExportAll() // from the voters
		c.Mend()
		for _, name := range []string{"s2", "s0", "s3"} {
			table.release(name)
		}
		time.Sleep(time.Minute)
		table.mustHaveNoRuns()
	})
}

func TestOldVersionsOutlastABadRunOnEveryReplica(t *testing.T) {
	const rows = 40
	for _, nodes := range []int{2, 3} {
		eachSeed(t, Options{Storage: nodes}, func(c *Cluster) {
			table := newRewritten(c, rows)
			defer table.admin.client.Close()
			table.hold("held")
			old := []string{table.may[10][0], table.may[20][0], table.may[30][0]}
			table.replace(0, rows)
			time.Sleep(time.Second)
			for i, m := range c.Storage {
				editRuns(m, flipping(old[i]))
			}
			c.Mend()
			c.awaitLogged("the scrubber has found damage")
			time.Sleep(time.Minute)
			c.check(c.WholeWithin(4 * outageTime))
			table.mustExportAll()
			table.release("held")
		})
	}
}

func TestALoneNodeWithABadRunIsSoundOnceItsInstantEnds(t *testing.T) {
	const rows = 40
	for name, spoil := range map[string]func(text string) func(vfs.FS, string){
		"changed": flipping,
		"missing": func(string) func(vfs.FS, string) {
			return func(fs vfs.FS, path string) { must.Do(fs.Remove(path), must.Get(fs.OpenDir(fs.PathDir(path))).Sync()) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Storage: 1}, func(c *Cluster) {
				table := newRewritten(c, rows)
				defer table.admin.client.Close()
				table.hold("held")
				old := table.may[20][0]
				table.replace(0, rows)
				editRuns(c.Storage[0], spoil(old))
				c.Storage[0].EditDisk(markBadBlock)
				c.Mend()
				c.awaitLogged("the store cannot drop its bad blocks yet")
				table.replace(0, 5)
				table.release("held")
				c.check(c.WholeWithin(4 * outageTime))
				c.awaitLogged("the store has no bad block any more")
				time.Sleep(time.Minute)
				table.mustHaveNoRuns()
			})
		})
	}
}

func TestADroppedValueLeavesTheRunsThatASnapshotHeld(t *testing.T) {
	const rows = 20
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		table := newRewritten(c, rows)
		defer table.admin.client.Close()
		table.hold("held")
		old, only := []byte(table.may[10][0][100:116]), c.Storage[0]
		table.replace(0, rows)
		inRuns := 0
		editRuns(only, func(fs vfs.FS, path string) { inRuns += len(filesWith(fs, path, old)) })
		must.Equal(t, "files of runs with the value", inRuns, 1)
		c.Mend()
		c.change(http.MethodPatch, "/v1/tables/memos", `{"drop_columns":["memo"]}`, nil)
		time.Sleep(time.Minute)
		table.mustExportAll()
		table.release("held")
		time.Sleep(3 * time.Minute)
		only.EditDisk(func(fs vfs.FS) { must.Equal(t, "files with the value", len(filesWith(fs, Dir, old)), 0) })
		c.Mend()
	})
}
