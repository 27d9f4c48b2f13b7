// Package rescue writes out the rows of replicas that the cluster has gone on without, and the log entries that a node has discarded,
// since they may have the only copy of some writes.
package rescue

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
)

// Replica says what has been written of one.
type Replica struct {
	Table string `json:"table"`
	// Path is the file of its rows. If it has pending writes, those are in a file beside that.
	Path    string `json:"path"`
	Rows    int    `json:"rows"`
	Pending int    `json:"pending"`
	// Damaged says that a bad block has hidden rows, or later versions of them.
	Damaged bool `json:"damaged"`
}

// Write durably puts a replica's files in a folder, which it makes if need be. A file has its name only once it is whole.
func Write(files vfs.FS, dir string, m *replay.Result) (Replica, error) {
	out, parts, err := writePending(files, dir, m)
	if err != nil {
		return out, err
	}
	out.Path = strings.TrimSuffix(out.Path, pendingSuffix) + ".ndjson"
	err = writeFile(files, out.Path, func(w io.Writer) error { return out.copyRows(w, m, parts) })
	return out, err
}

// WritePending is [Write] for the pending writes alone. If there are none, it writes no file.
func WritePending(files vfs.FS, dir string, m *replay.Result) (Replica, error) {
	out, _, err := writePending(files, dir, m)
	return out, err
}

// WriteOlder keeps the records of rows that a recovery leaves out of a range, which fill passes on. If there are none, it leaves no file.
func WriteOlder(files vfs.FS, dir string, in *ranges.Range, fill func(keep func(record []byte) error) error) (Replica, error) {
	out := Replica{Table: in.TableName()}
	out.Path = files.PathJoin(dir, fmt.Sprintf("%s.%d.older.ndjson", url.PathEscape(out.Table), in.Descriptor().ID))
	err := writeFile(files, out.Path, func(w io.Writer) error {
		return fill(func(record []byte) error {
			out.Rows++
			_, err := w.Write(in.AppendRowLine(nil, record))
			return err
		})
	})
	if err == nil && out.Rows == 0 {
		err = files.Remove(out.Path)
	}
	return out, err
}

const pendingSuffix, draftSuffix = ".pending", ".new"

// writePending also returns the replica, and the ranges that its log splits off.
func writePending(files vfs.FS, dir string, m *replay.Result) (out Replica, parts []*ranges.Range, _ error) {
	out.Damaged = m.Stuck
	var lines []byte
	for _, state := range m.LastStates() {
		part, err := ranges.Open(state, m.Store(func(error) { out.Damaged = true }))
		if err != nil {
			return out, nil, err
		}
		parts, lines = append(parts, part), part.AppendPendingLines(lines)
	}
	for key, versions := range m.Guessed {
		for _, part := range parts {
			if in := ranges.RowsOf(part.Descriptor().Span); in.Start <= key && key < in.End {
				for _, version := range versions {
					lines = part.AppendGuessedLine(lines, key, version)
				}
			}
		}
	}
	out.Table, out.Pending = parts[0].TableName(), bytes.Count(lines, []byte{'\n'})
	// Two replicas of a range that have come equally far are the same, and no others may share a name.
	out.Path = files.PathJoin(dir, fmt.Sprintf("%s.%d-%d-%d%s", url.PathEscape(out.Table), m.Descriptor.ID, m.Reached.Term, m.Reached.Index, pendingSuffix))
	if out.Pending == 0 {
		return out, parts, nil
	}
	return out, parts, writeFile(files, out.Path, func(w io.Writer) error { _, err := w.Write(lines); return err })
}

func (out *Replica) copyRows(w io.Writer, m *replay.Result, parts []*ranges.Range) error {
	var lines []byte
	for _, part := range parts {
		for in := ranges.RowsOf(part.Descriptor().Span); in.Start < in.End; lines = lines[:0] {
			page := m.Page(in)
			for _, record := range page.Values {
				lines = part.AppendRowLine(lines, record)
			}
			if _, err := w.Write(lines); err != nil {
				return err
			}
			in.Start, out.Rows, out.Damaged = page.Next, out.Rows+len(page.Values), out.Damaged || len(page.Tainted) > 0
		}
	}
	return nil
}

func writeFile(files vfs.FS, path string, write func(io.Writer) error) error {
	if err := raftlog.MakeDir(files, files.PathDir(path)); err != nil {
		return err
	}
	draft := path + draftSuffix
	file, err := files.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = files.Rename(draft, path)
	}
	if err != nil {
		return errors.Join(err, files.Remove(draft))
	}
	return syncDir(files, files.PathDir(path))
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
