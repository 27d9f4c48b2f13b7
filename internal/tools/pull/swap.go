package pull

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// partsSwap is the step of a [plan] that replaces one table's Parquet parts.
type partsSwap struct {
	Table string                `json:"table"`
	Stale []string              `json:"stale"` // in order
	Fresh []client.ManifestPart `json:"fresh"` // those that have come, from any shard
	// Changes names all the new parts if they are changes, for the folder's record.
	Changes []string `json:"changes,omitempty"`

	missing int                       // how many parts have not come
	rolls   map[client.Timestamp]roll // who had signed in before those were counted
}

// swapTo returns the step that takes a folder from what it has now to a manifest's parts.
func swapTo(dir, table string, parts []client.ManifestPart, own client.Shard) (partsSwap, error) {
	folder := partsIn(dir, table)
	rolls, err := rollsOf(dir, table)
	if err != nil {
		return partsSwap{}, err
	}
	shown, err := folder.shown() // before the count, so that if another shard has begun to remove these, all fresh parts are found
	s := partsSwap{Table: table, Stale: slices.DeleteFunc(shown, namedIn(parts)), rolls: rolls}
	for i, p := range parts {
		switch has := folder.has(p); {
		case !has && own.Has(i):
			return s, changedError(folder.staged(p.Name))
		case !has:
			s.missing++
			continue
		}
		s.Fresh = append(s.Fresh, p)
	}
	return s, err
}

func (s partsSwap) removesWholeTable(old folderListing) bool {
	for i, name := range s.Stale {
		if numberOfPart(name) != i {
			return false
		}
	}
	// No shard has two parts in a row. A single part counts as the whole table unless the manifest says that there are more.
	return len(s.Stale) > 1 || len(s.Stale) == 1 && len(listingOf(old, s.Table).Parts) <= 1
}

func (s partsSwap) isConfined() bool {
	return isFileName(s.Table) && !slices.ContainsFunc(s.Stale, func(name string) bool { return !isPartName(name) }) &&
		!slices.ContainsFunc(s.Fresh, func(p client.ManifestPart) bool { return !isPartName(p.Name) })
}

func (s partsSwap) check(dir string) error {
	folder := partsIn(dir, s.Table)
	if i := slices.IndexFunc(s.Fresh, func(p client.ManifestPart) bool { return !folder.has(p) }); i >= 0 {
		return changedError(folder.staged(s.Fresh[i].Name))
	}
	return nil
}

// carryOut removes the earlier copy before it shows the new one, so that the folder never has parts of both.
func (s partsSwap) carryOut(dir string) error {
	folder := partsIn(dir, s.Table)
	for _, name := range s.Stale {
		if err := removeIfThere(folder.placed(name)); err != nil {
			return err
		}
	}
	if err := recordChanges(dir, s.Table, s.Changes); err != nil {
		return err
	}
	for _, p := range s.Fresh {
		err := os.Rename(folder.staged(p.Name), folder.placed(p.Name))
		if err != nil && (!errors.Is(err, fs.ErrNotExist) || !folder.has(p)) {
			return changedIfGone(folder.staged(p.Name), err)
		}
	}
	return durable.SyncFolder(string(folder))
}
