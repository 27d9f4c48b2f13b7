package raftlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mostPadding keeps a damaged length from filling the disk.
const mostPadding = 64 << 20

// CutShortError is the [ErrCorrupt] of a log whose last file has lost its end, and that is whole up to there.
type CutShortError struct {
	// Seq is that of the last record that is left.
	Seq uint64

	segment        segmentID
	path           string
	length, needed int64
}

func (e *CutShortError) Error() string {
	return fmt.Sprintf("%v: segment %d is cut short at offset %d", ErrCorrupt, e.segment, e.length)
}

func (e *CutShortError) Unwrap() error { return ErrCorrupt }

// Accept fills the file up with zeros, so that the log opens without its end. Nothing in the log shows the loss afterwards.
func (e *CutShortError) Accept(fs vfs.FS) error {
	if e.needed-e.length > mostPadding {
		return e
	}
	file, err := fs.OpenReadWrite(e.path, diskCategory)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, e.needed-e.length), e.length)
	return errors.Join(err, file.Sync(), file.Close())
}
