package folder

import (
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const timersName = "lease-timers"

// SaveTimers durably replaces the record of what the node's timers leave of the leases. However old it gets, it never shows too little.
func (f *Folder) SaveTimers(left meta.Remainders) error {
	return f.saveChecked(timersName, statemachine.Encode(nil, &left))
}

// Timers returns what [Folder.SaveTimers] last saved, if anything.
func (f *Folder) Timers() (left meta.Remainders, _ error) {
	body, err := f.readChecked(timersName)
	if body == nil {
		return nil, err
	}
	if _, err := left.UnmarshalMsg(body); err != nil {
		return nil, err
	}
	return left, nil
}
