package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
)

// A store may have the only copy of rows that its cluster has lost in a rollback. The marks that show this are in the log, which may be lost first.
// So a copy of them is put beside the tables before the manifest names any more of those. The file is the marks, and then their checksum.

const (
	marksName               = "marks"
	marksSince base.Version = 5
)

// marks returns nil before the version that brought the file.
func (cfg Config) marks() []byte {
	if cfg.Marks == nil || cfg.Version == nil || cfg.Version() < marksSince {
		return nil
	}
	return cfg.Marks()
}

// keepMarks lets a failure stop nothing, since an older copy shows less but nothing false. The directory is synced with the manifest's next note.
func (w *manifestWitness) keepMarks() {
	marks := w.marks()
	if bytes.Equal(marks, w.keptMarks) {
		return
	}
	if err := w.writeMarks(marks); err != nil {
		w.logger.Warn("could not copy the log's marks to the store", "error", err)
		return
	}
	w.keptMarks = marks
}

func (w *manifestWitness) writeMarks(marks []byte) error {
	path := w.PathJoin(w.dir, marksName)
	draft, err := w.plain.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = draft.Write(binary.BigEndian.AppendUint32(bytes.Clone(marks), crc32.Checksum(marks, castagnoli)))
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return w.plain.Rename(path+".new", path)
}

// ReadMarks returns the last [Config.Marks] of a closed store, or nil if they are missing or damaged.
func ReadMarks(fs vfs.FS, dir string) []byte {
	data, err := readFile(fs, fs.PathJoin(dir, marksName))
	end := len(data) - crc32.Size
	if err != nil || end < 0 || crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return nil
	}
	return data[:end]
}
