package pull

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/quarrytide/tidemark/client"
)

const stateVersion = 1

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
	Finished       *digest              `json:"finished,omitempty"` // of the file that becomes the target
}

// mark says that a prefix of the part file holds the export up to a position.
type mark struct {
	client.Position
	File digest `json:"file"`
}

// serves reports whether the saved run was after the same bytes. Limits such as the lease may differ.
func (s *state) serves(req client.ExportRequest, container Container) bool {
	return s.Request.Table == req.Table && s.Request.Format == req.Format &&
		s.Request.Snapshot == req.Snapshot && s.Container == container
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
	if s.Version != stateVersion {
		return state{}, fmt.Errorf("%s was written by another release of tidemark: finish with that one, or delete the file", path)
	}
	return s, nil
}

// save replaces the state durably. Only its owner may read it: it holds the signed URL.
func (r *run) save() error {
	r.state.Version = stateVersion
	data, err := json.Marshal(r.state)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(r.paths.newState, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return renameDurably(r.paths.newState, r.paths.state)
}

// paths are the files of one pull. The names are fixed, so a crash leaves nothing that the next
// run does not clear away.
type paths struct {
	target, part, converted, state, newState, lock string
}

func pathsFor(target string) paths {
	part := target + ".part"
	return paths{
		target: target, part: part, converted: part + ".out",
		state: part + ".json", newState: part + ".json.new", lock: part + ".lock",
	}
}

func (p paths) removeData() error {
	for _, path := range []string{p.part, p.converted} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
