package raftlog

import (
	"errors"
	"os"

	"github.com/quarrytide/tidemark/internal/base"
)

// BeginWipe moves on to a file that has never held anything, and lets no earlier one be reused. It takes turns with Append.
func (l *Log) BeginWipe() error {
	f := l.files
	if f.next != nil { // it may be a reused one
		if err := f.moveOn(l.Seq()); err != nil {
			return err
		}
	}
	f.janitor.Wait()
	if err := f.fs.Remove(f.path(spareName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	f.hasSpare.Store(false)
	if err := f.moveOn(l.Seq()); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.clean = f.active.id
	return nil
}

// BytesToWipe returns the size of the segments that are left from before the last [Log.BeginWipe].
func (l *Log) BytesToWipe() (bytes int64) {
	f := l.files
	f.mu.RLock()
	defer f.mu.RUnlock()
	for id, s := range f.segments {
		if id < f.clean {
			bytes += s.end
		}
	}
	return bytes
}

// Wipe is a [Log.Trim] of those segments, however much it must rewrite.
func (l *Log) Wipe(durable func(base.RangeID) uint64) error {
	f := l.files
	for f.err == nil && f.floor < f.clean {
		_, groups := l.trimCandidates(l.Size()-1, durable)
		if err := l.raiseFloor(f.floor+1, groups); err != nil {
			return err
		}
	}
	return f.err
}
