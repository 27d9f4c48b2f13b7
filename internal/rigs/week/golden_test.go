package week

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// A golden target is one that a release's sync has left, with a command that is still owed.
// Today's sync must take it for its own, keep it while no row differs, run the command, and go on from it.

var writeGolden = flag.String("write-golden", "", "only write this `name`d folder of golden targets, with this release")

const (
	goldenTable = "golden"
	// With so many, a Delta table has a checkpoint, and a commit after it.
	goldenNights = 12
)

// goldenTarget is a kind of target, in a rig of its own.
type goldenTarget struct {
	*rig
	location string
	// save and restore copy the target to a folder and back.
	save, restore func(dir string)
	// check fails unless the target is sound, and has the rows of a night.
	check func(night int)
}

func goldenRow(id int) string {
	return fmt.Sprintf(`{"id":%d,"name":"a,\"é\"","amount":"-1.25","at":"2026-01-05T02:00:00.000001Z","doc":{"a":[1]},"raw":null}`, id)
}

// beginNight adds a row.
func (r *rig) beginNight(night int) {
	if night == 1 {
		r.load(goldenTable, "id", "id:int64 name:string amount:decimal/2 at:timestamp doc:json raw:bytes?", goldenRow(1))
	} else {
		r.write(goldenTable, goldenRow(night))
	}
}

// testGolden checks the folder of some name that each release has.
func testGolden(t *testing.T, name string, newTarget func(*rig) goldenTarget) {
	t.Parallel()
	if *writeGolden != "" {
		t.Run("write", func(t *testing.T) { newTarget(newRig(t, 1, 4)).writeTo(filepath.Join("testdata", *writeGolden, name)) })
		return
	}
	dirs := must.Get(filepath.Glob(filepath.Join("testdata", "*", name)))
	if len(dirs) == 0 {
		t.Fatal("there is no golden", name)
	}
	for _, dir := range dirs {
		t.Run(filepath.Base(filepath.Dir(dir)), func(t *testing.T) { newTarget(newRig(t, 1, 4)).goOnFrom(dir) })
	}
}

func (g goldenTarget) writeTo(dir string) {
	must.Do(os.MkdirAll(filepath.Dir(dir), 0o750), os.Mkdir(dir, 0o750)) // a release's folder is never replaced
	for night := 1; night <= goldenNights; night++ {
		g.beginNight(night)
		g.sync(1, g.location, goldenTable, "--then", "false")
	}
	g.save(dir)
}

func (g goldenTarget) goOnFrom(dir string) {
	g.restore(dir)
	g.check(goldenNights)
	for night := 1; night <= goldenNights; night++ {
		g.beginNight(night)
	}
	same := g.sync(0, g.location, goldenTable, "--then", "true")
	must.Equal(g.t, "up to date, and the command has run", []bool{same.UpToDate, same.RanThen}, []bool{true, true})
	g.beginNight(goldenNights + 1)
	next := g.sync(0, g.location, goldenTable)
	if said := same.stderr + next.stderr; strings.Contains(said, "afresh") { // it may say that the instant goes back, since the cluster is another
		g.t.Fatal("sync said:", said)
	}
	g.check(goldenNights + 1)
}

// eachFile leaves out links.
func eachFile(dir string, do func(name string, content []byte)) {
	must.Do(fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			do(name, must.Get(os.ReadFile(filepath.Join(dir, name))))
		}
		return err
	}))
}

func writeFile(path string, content []byte) {
	must.Do(os.MkdirAll(filepath.Dir(path), 0o750), os.WriteFile(path, content, 0o600))
}

func (r *rig) verifiesWithRows(location string, rows int) {
	r.t.Helper()
	if said := r.shell("tidemark verify " + location); !strings.Contains(said, fmt.Sprintf(" %d rows", rows)) {
		r.t.Fatalf("%s should have %d rows: %s", location, rows, said)
	}
}

func TestGoldenFolders(t *testing.T) {
	testGolden(t, "folder", func(r *rig) goldenTarget {
		books := filepath.Join(r.dir, "books")
		const link = "current.link" // a module's archive can have no link, so this has its text
		return goldenTarget{
			rig: r, location: books,
			save: func(dir string) {
				eachFile(books, func(name string, content []byte) { writeFile(filepath.Join(dir, name), content) })
				writeFile(filepath.Join(dir, link), []byte(must.Get(os.Readlink(books+"/current"))))
			},
			restore: func(dir string) {
				must.Do(os.CopyFS(books, os.DirFS(dir)), os.Remove(filepath.Join(books, link)))
				must.Do(os.Symlink(string(must.Get(os.ReadFile(filepath.Join(dir, link)))), books+"/current"))
			},
			check: func(night int) { r.verifiesWithRows(books, night) },
		}
	})
}

func TestGoldenDeltaTables(t *testing.T) {
	testGolden(t, "delta", func(r *rig) goldenTarget {
		l := newLake(r)
		return goldenTarget{
			rig: r, location: lakeURL,
			save: func(dir string) {
				for _, key := range l.store.Keys("books/") {
					writeFile(filepath.Join(dir, strings.TrimPrefix(key, "books/")), l.store.Get(key))
				}
			},
			restore: func(dir string) {
				eachFile(dir, func(name string, content []byte) { l.store.Put("books/"+name, content) })
			},
			check: func(night int) {
				r.verifiesWithRows(lakeURL, night)
				must.Equal(r.t, "the version and its rows", l.py(`t = table("golden"); print(t.version(), t.to_pyarrow_table().num_rows)`), fmt.Sprint(night-1, night))
			},
		}
	})
}

func TestGoldenDatabases(t *testing.T) {
	testGolden(t, "postgres", func(r *rig) goldenTarget {
		d := newDatabase(r, "")
		return goldenTarget{
			rig: r, location: d.url,
			save: func(dir string) {
				dump := slices.Collect(strings.Lines(r.shell("pg_dump --inserts --no-owner '" + d.url + "'")))
				dump = slices.DeleteFunc(dump, func(line string) bool { return strings.ContainsAny(line[:1], "-\\\n") }) // comments, and commands of psql
				writeFile(filepath.Join(dir, "dump.sql"), []byte(strings.Join(dump, "")))
			},
			restore: func(dir string) { d.sqlOn(d.connect(), string(must.Get(os.ReadFile(filepath.Join(dir, "dump.sql"))))) },
			check: func(night int) {
				must.Equal(r.t, "the rows, as counted and as recorded", d.sql("SELECT count(*), (SELECT rows FROM _tidemark_tables) FROM golden"), fmt.Sprint(night, "|", night))
			},
		}
	})
}
