// Package rescue writes out the rows of replicas that the cluster has gone on without, since they may have the only copy of some writes.
package rescue

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"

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
	out := Replica{Damaged: m.Stuck}
	var parts []*ranges.Range // the replica, and the ranges that its log splits off
	var pending []byte
	for _, state := range m.States {
		part, err := ranges.Open(state, m.Store(func(error) { out.Damaged = true }))
		if err != nil {
			return out, err
		}
		parts, pending = append(parts, part), part.AppendPendingLines(pending)
	}
	out.Table, out.Pending = parts[0].TableName(), bytes.Count(pending, []byte{'\n'})
	// Two replicas of a range that have come equally far are the same, and no others may share a name.
	stem := files.PathJoin(dir, fmt.Sprintf("%s.%d-%d-%d", url.PathEscape(out.Table), m.Descriptor.ID, m.Reached.Term, m.Reached.Index))
	out.Path = stem + ".ndjson"
	err := raftlog.MakeDir(files, dir)
	if err == nil && len(pending) > 0 {
		err = writeFile(files, stem+".pending", func(w io.Writer) error { _, err := w.Write(pending); return err })
	}
	if err == nil {
		err = writeFile(files, out.Path, func(w io.Writer) error { return out.copyRows(w, m, parts) })
	}
	return out, err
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
			in.Start, out.Rows, out.Damaged = page.Next, out.Rows+len(page.Values), out.Damaged || len(page.Doubtful) > 0
		}
	}
	return nil
}

func writeFile(files vfs.FS, path string, write func(io.Writer) error) error {
	draft := path + ".new"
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
	dir, err := files.OpenDir(files.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
