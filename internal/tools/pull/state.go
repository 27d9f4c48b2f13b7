package pull

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// The state of a slice has a version of its own, since a release that knows no slices would take it for that of the whole table.
// So has that of a renewal, since a release that knows none would not check that the new export is the same file.
const stateVersion, sliceVersion, renewalVersion = 1, 2, 3

// state is what one run leaves for the next.
type state struct {
	Version int `json:"version"`
	// Expired is all that is left of a run whose snapshot expired.
	Expired bool `json:"expired,omitempty"`

	Request        client.ExportRequest `json:"request"`
	Container      Container            `json:"container"`
	IdempotencyKey string               `json:"idempotency_key"`
	Export         *client.Export       `json:"export,omitempty"`
	Mark           mark                 `json:"mark"`
	Writers        writers              `json:"writers,omitzero"`
	Renewal        *renewal             `json:"renewal,omitempty"`
	// Earlier is the export that brought the bytes so far, until Export is known to be the same file.
	Earlier *client.Export `json:"earlier,omitempty"`
	// Typed is the text from which the conditions were read.
	Typed []string `json:"typed_where,omitempty"`
	// Batch takes the place of Request in the state of a folder's manifest.
	Batch []client.ExportRequest `json:"batch,omitempty"`
	// These describe the file that becomes the target, once it is complete.
	Finished *fingerprint `json:"finished,omitempty"`
	SHA256   *Sums        `json:"sha256,omitempty"`

	Changes *writtenChanges `json:"changes,omitempty"`
}

// mark says that a prefix of the part file holds the export up to a position.
type mark struct {
	client.Position
	File   fingerprint `json:"file"`
	Hashes *hashState  `json:"hashes,omitempty"` // release 0.1 saved none
}

// serves reports whether the saved run asked for the same bytes as this one. Limits such as the lease may differ.
func (s *state) serves(req client.ExportRequest, container Container) bool {
	return s.Request.Table == req.Table && s.Request.Format == req.Format && s.Request.Since == req.Since &&
		s.Request.Snapshot == req.Snapshot && sameJSON(s.Request.MaxLateSeconds, req.MaxLateSeconds) &&
		s.Container == container && sameJSON(s.Request.Columns, req.Columns) && sameJSON(s.Request.Where, req.Where)
}

// sameJSON compares values as the state would hold them.
func sameJSON(a, b any) bool {
	x, errX := json.Marshal(a)
	y, errY := json.Marshal(b)
	return errX == nil && errY == nil && bytes.Equal(x, y)
}

func loadState(path string) (state, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return state{}, err
	}
	var s state
	if json.Unmarshal(data, &s) != nil || s.Version == 0 {
		return state{}, unusable(path + " is damaged")
	}
	if s.Version < stateVersion || s.Version > renewalVersion {
		return state{}, fmt.Errorf("%s was written by another release of tidemark: finish with that one, or delete the file", path)
	}
	return s, nil
}

// save replaces the state durably. Only its owner may read it: it holds the signed URL.
// If it succeeds, any run that takes over later will find this state.
func (r *run) save() error {
	r.state.Version = max(r.state.Version, stateVersion)
	if s := r.state; s.Request.Columns != nil || s.Request.Where != nil || s.Request.Since != "" || s.Export != nil && s.Export.Preparing() {
		r.state.Version = max(r.state.Version, sliceVersion)
	}
	if r.state.Renewal != nil || r.state.Earlier != nil {
		r.state.Version = renewalVersion
	}
	data, err := json.Marshal(r.state)
	if err != nil {
		return err
	}
	return r.writeDurably(r.paths.state, r.paths.newState(r.claim.token), data, 0o600)
}

// writeDurably replaces a file by way of a temporary one.
func (r *run) writeDurably(path, temporary string, data []byte, mode os.FileMode) error {
	if err := r.claim.check(); err != nil { // a run that has been taken over puts no more files beside the target
		return err
	}
	if err := errors.Join(writeSynced(temporary, data, mode), r.claim.check()); err != nil {
		return errors.Join(err, removeIfThere(temporary))
	}
	if err := durable.Rename(temporary, path); err != nil {
		return err
	}
	return r.claim.check()
}

func writeSynced(path string, data []byte, mode os.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	return errors.Join(writeAll(f, data), durable.Sync(f), f.Close())
}
