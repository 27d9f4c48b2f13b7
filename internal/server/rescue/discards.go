package rescue

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

const (
	// KeepDiscardsFor is how long a file of discarded entries stays. It counts the cluster's time, which no wrong clock moves.
	KeepDiscardsFor = 30 * 24 * time.Hour

	// discardBatchBytes is about how much of a log's copies is in memory at once.
	discardBatchBytes = 4 << 20

	undecodedSuffix = ".undecoded"
)

// Discards is a folder with the log entries that a node has discarded without knowing them to have committed.
// A file has one table's, or the catalog's. Only one goroutine may write to it, but for [Discards.SaveLog].
type Discards struct {
	FS  vfs.FS
	Dir string
}

// Catalog is what [Discards] needs to know of the cluster at one moment.
type Catalog struct {
	// Table returns a table's columns, or nil if they are unknown.
	Table func(base.TableID) *schema.Table
	// Deleted reports whether a table has been deleted. Nothing of it is kept.
	Deleted func(base.TableID) bool
	Now     base.Time
	Wall    time.Time // only for the names of files
}

// Written says what was made of some discarded entries.
type Written struct {
	Files []Replica
	// Erased says that their source has rows with values that must leave the disk.
	Erased bool
}

// discardsFile is what the name of a file says.
type discardsFile struct {
	label    string // the table's name, the time of day, and what makes the name unique
	table    base.TableID
	revision base.Revision // of the columns that it has
	seconds  int64         // of the cluster's time
}

var discardsFileName = regexp.MustCompile(`^(.+)\.(\d+-\d+-\d+)\.ndjson$`)

func (f discardsFile) name() string {
	return fmt.Sprintf("%s.%d-%d-%d.ndjson", f.label, f.table, f.revision, f.seconds)
}

func parseDiscardsFile(name string) (f discardsFile, ok bool) {
	parts := discardsFileName.FindStringSubmatch(name)
	if parts == nil {
		return f, false
	}
	f.label = parts[1]
	_, err := fmt.Sscanf(parts[2], "%d-%d-%d", &f.table, &f.revision, &f.seconds)
	return f, err == nil
}

// Drain durably writes out a log's copies that follow a place, and returns the place that it has reached.
func (d Discards) Drain(log *raftlog.Log, after uint64, c Catalog) (out Written, reached uint64, _ error) {
	for {
		discards, next, err := log.Discards(after, discardBatchBytes)
		if err == nil && next != after {
			err = d.write(withPrepares(undecodedLines(discards), log), c, &out)
		}
		if err != nil || next == after {
			return out, after, err
		}
		after = next
	}
}

// SaveLog durably keeps what the deletion of a closed log would discard. It needs no catalog, and leaves the decoding to [Discards.Tend].
func (d Discards) SaveLog(dir string) error {
	lines := undecodedLines(raftlog.ReadDiscards(d.FS, dir))
	if len(lines) == 0 {
		return nil
	}
	return d.save(rand.Text()+undecodedSuffix, lines)
}

// Tend deletes the files that are too old or of deleted tables, erases dropped columns from the others, and decodes what [Discards.SaveLog] has left.
// It must not run at the same time as that.
func (d Discards) Tend(c Catalog) (out Written, err error) {
	names, _ := d.FS.List(d.Dir) // most nodes have no such folder
	slices.Sort(names)
	for _, name := range names {
		file, decoded := parseDiscardsFile(name)
		switch {
		case decoded:
			err = errors.Join(err, d.tend(file, c))
		case strings.HasSuffix(name, undecodedSuffix):
			err = errors.Join(err, d.replace(name, func(lines []line) error { return d.write(lines, c, &out) }))
		case strings.HasSuffix(name, draftSuffix):
			err = errors.Join(err, d.FS.RemoveAll(d.FS.PathJoin(d.Dir, name)))
		}
	}
	return out, err
}

func (d Discards) tend(file discardsFile, c Catalog) error {
	if c.Now.Sub(base.Time(time.Duration(file.seconds)*time.Second)) > KeepDiscardsFor || file.table != 0 && c.Deleted(file.table) {
		return d.remove(file.name())
	}
	table := c.Table(file.table)
	if table == nil || table.LastDrop(table.Revision()) <= file.revision {
		return nil
	}
	var dropped []string
	for _, change := range table.History()[file.revision:] {
		dropped = append(dropped, change.Drop...)
	}
	return d.replace(file.name(), func(lines []line) error {
		lines, err := erase(lines, dropped)
		if err != nil {
			return err
		}
		file.revision = table.Revision()
		return d.save(file.name(), lines)
	})
}

// write decodes some lines into new files.
func (d Discards) write(undecoded []line, c Catalog, out *Written) error {
	byTable := map[base.TableID][]line{} // zero for the catalog
	for _, l := range undecoded {
		command := l.rangeCommand()
		if command == nil {
			byTable[0] = append(byTable[0], l.decodeCatalog())
			continue
		}
		id, hasRows := command.Key.Table(), command.OnePhase != nil || command.Prepare != nil
		table, deleted := c.Table(id), c.Deleted(id)
		out.Erased = out.Erased || hasRows && (deleted || table != nil && table.LastDrop(table.Revision()) > 0)
		if !deleted {
			byTable[id] = append(byTable[id], l.decodeRange(command, table)...)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byTable)) {
		file, name := discardsFile{table: id, seconds: int64(max(c.Now.Sub(0), 0) / time.Second)}, "catalog"
		if table := c.Table(id); table != nil {
			file.revision, name = table.Revision(), table.Definition().Name
		} else if id != 0 {
			name = "unknown"
		}
		file.label = fmt.Sprintf("%s.%s-%s", url.PathEscape(name), c.Wall.UTC().Format("20060102T150405Z"), rand.Text()[:6])
		if err := d.save(file.name(), byTable[id]); err != nil {
			return err
		}
		out.Files = append(out.Files, Replica{Table: name, Path: d.FS.PathJoin(d.Dir, file.name()), Pending: len(byTable[id])})
	}
	return nil
}

func (d Discards) save(name string, lines []line) error {
	return writeFile(d.FS, d.FS.PathJoin(d.Dir, name), func(w io.Writer) error { return encodeLines(w, lines) })
}

// replace removes a file once its lines have been saved elsewhere. One that cannot be read stays.
func (d Discards) replace(name string, save func([]line) error) error {
	path := d.FS.PathJoin(d.Dir, name)
	file, err := d.FS.Open(path)
	if err != nil {
		return err
	}
	lines, err := decodeLines(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("%s cannot be read, so delete it once you have looked at it: %w", path, err)
	}
	if err := save(lines); err != nil {
		return err
	}
	return d.remove(name)
}

func (d Discards) remove(name string) error {
	if err := d.FS.Remove(d.FS.PathJoin(d.Dir, name)); err != nil {
		return err
	}
	return syncDir(d.FS, d.Dir)
}
