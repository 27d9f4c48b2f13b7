package rescue

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

// Tails durably writes a file with the rows that the tails of a host's logs leave, and with its pending writes. Each such line names its table.
// The changes of the catalog in the meta group's tail follow.
func Tails(files vfs.FS, path string, host *replica.Host) error {
	return writeFile(files, path, func(w io.Writer) error {
		done := map[*replica.Replica]bool{}
		for more := true; more; { // a replica that has just started may still split
			more = false
			for _, r := range host.Replicas() {
				if done[r] || r.Descriptor().ID == base.MetaRange {
					continue
				}
				done[r], more = true, true
				if err := writeTail(w, r); err != nil {
					return err
				}
			}
		}
		return writeCatalogTail(w, host)
	})
}

func writeTail(w io.Writer, r *replica.Replica) error {
	m, written := r.ReplayTail(ranges.Guessing{}.Rows)
	if m == nil {
		return nil
	}
	var out []byte
	for _, state := range m.States {
		unreadable := false
		part, err := ranges.Open(state, m.Store(func(error) { unreadable = true }))
		if err != nil {
			return err
		}
		lines := part.AppendPendingLines(nil)
		for _, record := range slices.Sorted(maps.Keys(written)) {
			unreadable = false
			if longer := part.AppendKeyLine(lines, record); !unreadable {
				lines = longer
			}
		}
		table, _ := json.Marshal(part.TableName()) // a string always encodes
		for line := range bytes.Lines(lines) {
			out = fmt.Appendf(out, `{"table":%s,%s`, table, line[1:])
		}
	}
	_, err := w.Write(out)
	return err
}

// Discard durably removes a file that has turned out to be needless.
func Discard(files vfs.FS, path string) error {
	dir, err := files.OpenDir(files.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(files.Remove(path), dir.Sync(), dir.Close())
}
