package raftlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// A file of the spill has some blocks, a label for each, the number of those (4 bytes), and the labels' checksum (4).
const (
	spillSuffix      = ".spill"
	spillTrailerSize = 8
	// spillStep is how much of a file is handed to the disk at a time, so that no backlog gathers ahead of the log's syncs.
	spillStep = 256 << 10
	// A block counts as at least leastBlockCost against the budget, which thus also bounds the memory that the labels take.
	leastBlockCost = 16 << 10
)

// label describes a block, which is some consecutive entries of one term.
type label struct {
	Range    base.RangeID
	Replica  base.ReplicaID
	After    Position // the entry before the first
	Last     Position
	Offset   int64
	Size     uint32
	Checksum uint32
}

func (l label) cost() int64 { return max(int64(l.Size), leastBlockCost) }

type block struct {
	label
	file *spillFile
}

func (b block) read() ([]raftpb.Entry, error) {
	encoded := make([]byte, b.Size)
	if err := b.file.readAt(encoded, b.Offset); err != nil {
		return nil, err
	}
	if checksum(encoded) != b.Checksum {
		return nil, errChecksum
	}
	var m raftpb.Message
	err := m.Unmarshal(encoded)
	return m.Entries, err
}

type spillFile struct {
	segment // only its file
	path    string
	cost    int64
	used    int // blocks that are still kept
}

func spillName(serial uint64) string { return fmt.Sprintf("%010d%s", serial, spillSuffix) }

func parseSpillName(name string) (serial uint64, ok bool) {
	serial, err := strconv.ParseUint(strings.TrimSuffix(name, spillSuffix), 10, 64)
	return serial, err == nil && spillName(serial) == name
}

func openSpillFile(fs vfs.FS, path string) (*spillFile, []label, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, nil, err
	}
	f := &spillFile{segment: segment{file: file}, path: path}
	labels, err := f.labels()
	if err != nil {
		return nil, nil, errors.Join(err, f.close())
	}
	for _, l := range labels {
		f.cost += l.cost()
	}
	return f, labels, nil
}

func (f *spillFile) labels() ([]label, error) {
	info, err := f.file.Stat()
	if err != nil || info.Size() < spillTrailerSize {
		return nil, errors.Join(errChecksum, err)
	}
	trailer, end := make([]byte, spillTrailerSize), info.Size()-spillTrailerSize
	if err := f.readAt(trailer, end); err != nil {
		return nil, err
	}
	size := int64(le.Uint32(trailer)) * int64(binary.Size(label{}))
	if size == 0 || size > end {
		return nil, errChecksum
	}
	encoded := make([]byte, size)
	if err := f.readAt(encoded, end-size); err != nil || checksum(encoded) != le.Uint32(trailer[4:]) {
		return nil, errors.Join(errChecksum, err)
	}
	labels := make([]label, le.Uint32(trailer))
	_, err = binary.Decode(encoded, le, labels)
	return labels, err
}

// spillWriter makes a file, once it is given a block.
type spillWriter struct {
	fs     vfs.FS
	path   string
	room   int64 // what is left of the budget
	file   vfs.File
	out    *bufio.Writer
	labels []label
	end    int64
}

func (w *spillWriter) add(l label, entries []raftpb.Entry) error {
	encoded, err := (&raftpb.Message{Entries: entries}).Marshal()
	if err != nil {
		return err
	}
	l.Offset, l.Size, l.Checksum = w.end, uint32(len(encoded)), checksum(encoded)
	w.room -= l.cost()
	if w.room < 0 {
		return ErrSpillFull
	}
	if w.file == nil {
		file, err := w.fs.Create(w.path, diskCategory)
		if err != nil {
			return err
		}
		w.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: spillStep})
		w.out = bufio.NewWriterSize(w.file, spillStep)
	}
	w.labels, w.end = append(w.labels, l), w.end+int64(len(encoded))
	_, err = w.out.Write(encoded)
	return err
}

// finish makes the file durable, so that it outlasts a power cut of this node, and closes it.
func (w *spillWriter) finish() error {
	encoded, err := binary.Append(nil, le, w.labels)
	_, _ = w.out.Write(le.AppendUint32(le.AppendUint32(encoded, uint32(len(w.labels))), checksum(encoded))) // Flush has the error
	return errors.Join(err, w.out.Flush(), w.file.Sync(), w.file.Close(), syncDir(w.fs, w.fs.PathDir(w.path)))
}
