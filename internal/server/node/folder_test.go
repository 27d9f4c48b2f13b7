package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// memberFolder returns the folder of node 2 of two.
func memberFolder(t *testing.T) *folder {
	f, err := openFolder(t.TempDir())
	must.Do(err)
	t.Cleanup(func() { f.lock.Close() })
	must.Do(f.load(), os.Mkdir(f.data("log"), 0o700), os.Mkdir(f.data("store"), 0o700), f.update(func(id *identity) {
		id.Node, id.Members = 2, []meta.Node{{ID: 1, Addr: "one:1"}, {ID: 2, Addr: "two:2"}}
	}))
	return f
}

func TestADamagedFolderIsNeverTakenForANewOne(t *testing.T) {
	for name, damage := range map[string]func(*folder) error{
		"no identity":      func(f *folder) error { return os.Remove(f.data("identity.json")) },
		"half an identity": func(f *folder) error { return os.Truncate(f.data("identity.json"), 20) },
		"no log":           func(f *folder) error { return os.Remove(f.data("log")) },
		"no store":         func(f *folder) error { return os.Remove(f.data("store")) },
		"condemned":        (*folder).markDamaged,
	} {
		t.Run(name, func(t *testing.T) {
			f := memberFolder(t)
			must.Do(f.load(), damage(f))
			if err := f.load(); !untrustworthy(err) {
				t.Fatalf("loading it gave %v", err)
			}
		})
	}
}

func TestAnotherFormatIsRefusedAndNotSetAside(t *testing.T) {
	f := memberFolder(t)
	must.Do(f.update(func(id *identity) { id.Format++ }))
	if err := f.load(); err == nil || untrustworthy(err) {
		t.Fatalf("loading it gave %v", err)
	}
}

func TestTheFirstFormatIsRaisedOnlyByMigrating(t *testing.T) {
	f := memberFolder(t)
	must.Do(f.update(func(id *identity) { id.Format = 1 }), f.load(), f.update(func(*identity) {}), f.load())
	want := f.id()
	must.Equal(t, "the format after loading and saving", want.Format, 1)
	must.Do(f.migrate(), f.load())
	want.Format = 2
	must.Equal(t, "the identity after migrating", f.id(), want)
}

func TestACopyIsNoticed(t *testing.T) {
	f := memberFolder(t)
	if must.Do(f.load()); f.isCopy() {
		t.Fatal("the original passes for a copy")
	}
	// File times are coarse, so the first copies may be as old as the original.
	for range 10_000 {
		copied := &folder{dir: filepath.Join(t.TempDir(), "copy")}
		if must.Do(os.CopyFS(copied.dir, os.DirFS(f.dir)), copied.load()); copied.isCopy() {
			return
		}
	}
	t.Fatal("a copy passes for the original")
}

func TestSetAsideDataStaysUntilTheClusterHasDoneWithIt(t *testing.T) {
	f := memberFolder(t)
	old := f.id()
	must.Do(f.markDamaged(), f.setAside(), f.load())
	if id := f.id(); id.Node != 0 || id.Token == old.Token || !slices.Equal(id.Members, old.Members) || exists(f.data("log")) {
		t.Fatalf("the new store is %+v", id)
	}
	for _, c := range []struct {
		members []meta.Node
		kept    int
	}{{old.Members, 1}, {old.Members[:1], 0}} {
		must.Do(f.sweep(meta.NewView(meta.Catalog{Nodes: c.members})))
		if logs, _ := filepath.Glob(filepath.Join(f.dir, "set-aside-*", "log")); len(logs) != c.kept {
			t.Fatalf("with the members %v, what is left is %v", c.members, logs)
		}
	}
}
