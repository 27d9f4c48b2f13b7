package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// No operator can recover the meta group, so its state has a sum of its records. A replica with a bad block gathers every version
// of the hidden keys that any member can find, and takes the ones that match its own sum. So it needs no leader, and no
// member that has come as far. It stays at its own entry, and has exactly the records that it had, or else changes nothing.

var (
	errNoSum      = errors.New("its state has no sum of its records")
	errRecordGone = errors.New("some record in its bad blocks can be read on no member that answers")
)

// keepMetaWhole runs on a damaged node. It does not wait for a command to need a bad block, since the other copies may get worse.
func (h *Host) keepMetaWhole() {
	for pause := firstMendPause; wait.For(h.ctx, pause) == nil; pause = min(2*pause, holePause) {
		if r := h.Replica(base.MetaRange); r != nil {
			if err := r.Restore(); err != nil && pause > longestMendPause {
				h.Logger.Error("cannot restore the meta group's records yet", "error", err)
			}
		}
	}
}

// Restore returns nil once the meta group's replica has read all of its records from the disk, or written them anew.
// If it finds the first bad block of a store, the node fails as at any other read.
func (r *Replica) Restore() error {
	h, in, hasSum := r.host, wholeSpace(statemachine.MetaSpace), false
	if err := h.Store.ScrubWithin(in); !store.IsCorrupt(err) {
		return err
	} else if !h.Damaged {
		h.Fail(err)
	}
	r.Inspect(func(m statemachine.Machine) {
		summed, ok := m.(recordsum.Machine)
		hasSum = ok && summed.RecordSum() != nil
	})
	if !hasSum {
		return errNoSum
	}
	_, hidden := h.readFiles(in)
	puzzle, unheard := r.gatherClues(hidden)
	err := errChanged
	r.Inspect(func(m statemachine.Machine) {
		r.save()
		h.Store.Flush()
		readable, _ := h.readFiles(in)
		for key, value := range readable {
			puzzle.Add(recordsum.Clue{Key: key, Value: value})
		}
		if records, solved := puzzle.Solve(m.(recordsum.Machine).RecordSum()); !solved {
			err = errors.Join(errRecordGone, unheard)
		} else if err = h.replaceSpace(in.Start[0], records); err == nil {
			h.Logger.Info("restored the meta group's records around bad blocks", "records", len(records), "entry", r.applied.Index)
		}
	})
	return err
}

// readFiles returns the newest versions that can be read of what has been flushed, and where bad blocks may hide others.
func (h *Host) readFiles(in statemachine.Interval) (readable map[string][]byte, hidden []statemachine.Interval) {
	readable = map[string][]byte{}
	for stored := h.Store.NewBuffer(); in.Start < in.End; {
		page := stored.Page(in, tileBytes)
		for i, key := range page.Keys {
			readable[key] = page.Values[i]
		}
		in.Start, hidden = page.Next, append(hidden, page.Doubtful...)
	}
	return readable, statemachine.Union(hidden)
}

// replaceSpace durably puts some records in the place of all of their kind.
func (h *Host) replaceSpace(space byte, records map[string][]byte) error {
	files := h.Store.NewImport()
	defer files.Discard()
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if err := files.Set([]byte(key), records[key]); err != nil {
			return fmt.Errorf("write the records anew: %w", err)
		}
	}
	if err := files.Finish(); err != nil {
		return fmt.Errorf("write the records anew: %w", err)
	}
	files.ReplaceSpace(space)
	return nil
}
