package replica

import (
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Adopt durably creates this node's replica or observer of a range that begins with rows, unless it has one.
// fill supplies the rows. Every member must be given the same rows and the same state.
//
// Unlike [Host.Bootstrap], it keeps no founding record, since a salvage takes that for a range without rows.
func (h *Host) Adopt(d base.Descriptor, state []byte, fill func(*store.Import) error) error {
	rec := record.Record{ID: observerID(h.Node), Applied: record.Origin, State: state}
	if member, ok := d.On(h.Node); ok {
		rec.ID = member.ID
	} else if !d.Observers().Has(h.Node) {
		return errors.New("the range is for other nodes")
	}
	if _, another := h.arriving.LoadOrStore(d.ID, nil); !another {
		defer h.arriving.Delete(d.ID)
	}
	if err := h.adopt(d, rec, fill); !errors.Is(err, errHasIt) {
		return err
	}
	return nil
}

func (h *Host) adopt(d base.Descriptor, rec record.Record, fill func(*store.Import) error) error {
	admit := func() error {
		if h.Replica(d.ID) != nil {
			return errHasIt
		}
		return h.admit(d, rec)
	}
	if err := admit(); err != nil {
		return err
	}
	files := h.Store.NewImport()
	defer files.Discard()
	if err := fill(files); err != nil {
		return err
	}
	if err := record.FinishImport(files, d.ID, rec); err != nil {
		return err
	}
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if err := admit(); err != nil {
		return err
	}
	files.Commit()
	h.add(d.ID, rec).start(d.Replicas[0].ID.Node())
	return nil
}

// isArriving reports whether [Host.Adopt] is at work on a range, so that a snapshot would only bring the same rows again.
func (h *Host) isArriving(id base.RangeID) bool {
	_, arriving := h.arriving.Load(id)
	return arriving
}
