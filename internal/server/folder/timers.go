package folder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const timersName = "lease-timers"

// SaveTimers durably replaces the record of what the node's timers leave of the leases. However old it gets, it never shows too little.
func (f *Folder) SaveTimers(left meta.Remainders) error {
	draft, body := f.Data(timersName+".new"), statemachine.Encode(nil, &left)
	if err := f.writeFile(draft, binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))); err != nil {
		return err
	}
	if err := f.fs.Rename(draft, f.Data(timersName)); err != nil {
		return err
	}
	return f.syncDir(f.Data())
}

// Timers returns what [Folder.SaveTimers] last saved, if anything.
func (f *Folder) Timers() (left meta.Remainders, err error) {
	text, err := f.readFile(f.Data(timersName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	end := len(text) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(text[:end]) != binary.BigEndian.Uint32(text[end:]) {
		return nil, fmt.Errorf("%s does not match its checksum", timersName)
	}
	if _, err := left.UnmarshalMsg(text[:end]); err != nil {
		return nil, err
	}
	return left, nil
}
