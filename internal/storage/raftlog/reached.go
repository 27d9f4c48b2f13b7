package raftlog

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Synced records that a disk has lost from the end of the log look like a torn tail. Peers remember a Seq that shows the loss.
// For a write that no peer has to see, a second file does. It has two slots, each a Seq and its checksum.
// They lie in different blocks and are overwritten in turn, so a crash can spoil only one.
const (
	reachedName  = "reached"
	slotSize     = 12
	slotDistance = 4096
)

// reached is that file.
type reached struct {
	file vfs.File // nil until there is one
	seqs [2]uint64
}

func (r *reached) seq() uint64 { return max(r.seqs[0], r.seqs[1]) }

func encodeSlot(seq uint64) []byte {
	b := le.AppendUint64(nil, seq)
	return le.AppendUint32(b, checksum(b))
}

// Attest durably notes, apart from the log, how far that has come. From then on, [Open] refuses a log that ends sooner.
// It takes turns with Append, and its errors mean the same.
func (l *Log) Attest() error {
	f, r, seq := l.files, &l.files.reached, l.Seq()
	switch {
	case f.err != nil || seq == r.seq():
		return f.err
	case r.file == nil:
		return f.createReached(seq)
	}
	older := 0
	if r.seqs[1] < r.seqs[0] {
		older = 1
	}
	if _, err := r.file.WriteAt(encodeSlot(seq), int64(older*slotDistance)); err != nil {
		return fmt.Errorf("note how far the raft log has come: %w", err)
	}
	if err := r.file.SyncData(); err != nil {
		return f.fail(err)
	}
	r.seqs[older] = seq
	return nil
}

// createReached makes the file. It gets its name only once it is durable.
func (f *files) createReached(seq uint64) error {
	data, staging := make([]byte, 2*slotDistance), f.path(reachedName+".tmp")
	copy(data, encodeSlot(seq))
	copy(data[slotDistance:], encodeSlot(seq))
	file, err := f.fs.OpenReadWrite(staging, diskCategory)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		if err = file.Sync(); err != nil {
			err = f.fail(err)
		} else {
			err = f.fs.Rename(staging, f.path(reachedName))
		}
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	f.reached = reached{file, [2]uint64{seq, seq}}
	if err := syncDir(f.fs, f.dir); err != nil {
		return f.fail(err)
	}
	return nil
}

// checkReached opens the file, if there is one, and compares it with the Seq at which the log ends.
func (f *files) checkReached(seq uint64) error {
	r, path := &f.reached, f.path(reachedName)
	if _, err := f.fs.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	file, err := f.fs.OpenReadWrite(path, diskCategory)
	if err != nil {
		return err
	}
	r.file = file
	for i := range r.seqs {
		slot := make([]byte, slotSize)
		if _, err := file.ReadAt(slot, int64(i*slotDistance)); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if le.Uint32(slot[8:]) == checksum(slot[:8]) {
			r.seqs[i] = le.Uint64(slot)
		}
	}
	switch {
	case r.seq() == 0:
		return fmt.Errorf("%w: %s is damaged", ErrCorrupt, path)
	case r.seq() > seq:
		return fmt.Errorf("%w: %s says that its log had reached %d, and it ends at %d", ErrCorrupt, path, r.seq(), seq)
	}
	return nil
}
