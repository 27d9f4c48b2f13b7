package folder

import (
	"encoding/json"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	endingsName               = "logged-endings"
	endingsSince base.Version = 5
)

// Endings says, for each export that a node knows of, whether it has logged the export's end.
type Endings map[meta.ExportID]bool

// SaveEndings durably replaces the record of those. It reports false if the folder's version has none.
func (f *Folder) SaveEndings(endings Endings) (saved bool, _ error) {
	if f.Version() < endingsSince {
		return false, nil
	}
	body, err := json.Marshal(endings)
	if err == nil {
		err = f.saveChecked(endingsName, body)
	}
	return err == nil, err
}

// Endings returns what [Folder.SaveEndings] last saved, or nil.
func (f *Folder) Endings() (endings Endings, _ error) {
	body, err := f.readChecked(endingsName)
	if body == nil {
		return nil, err
	}
	if err := json.Unmarshal(body, &endings); err != nil {
		return nil, err
	}
	return endings, nil
}
