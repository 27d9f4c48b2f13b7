package pull

import (
	"slices"

	"github.com/quarrytide/tidemark/client"
)

// partsSwap is the step of a [plan] that replaces one table's Parquet parts.
type partsSwap struct {
	Table string                `json:"table"`
	Stale []string              `json:"stale"` // in order
	Fresh []client.ManifestPart `json:"fresh"` // those that have come, from any shard
	// Changes names all the new parts if they are changes, for the folder's record.
	Changes []string `json:"changes,omitempty"`

	missing int // how many parts have not come
}

// swapTo returns the step that takes a folder from what it has now to a manifest's parts.
func swapTo(dir, table string, parts []client.ManifestPart, own client.Shard) (partsSwap, error) {
	folder := partsIn(dir, table)
	shown, err := folder.shown() // before the count, so that if another shard has begun to remove these, all fresh parts are found
	s := partsSwap{Table: table, Stale: slices.DeleteFunc(shown, namedIn(parts))}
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

func (s partsSwap) isConfined() bool {
	return isFileName(s.Table) && !slices.ContainsFunc(s.Stale, func(name string) bool { return !isPartName(name) }) &&
		!slices.ContainsFunc(s.Fresh, func(p client.ManifestPart) bool { return !isPartName(p.Name) })
}

func (s partsSwap) check(dir string) error {
	folder := partsIn(dir, s.Table)
	defer folder.tidy()
	if err := folder.inStaging(func() error { return nil }); err != nil { // the plan may be an earlier release's
		return changedIfGone(folder.path, err)
	}
	if i := slices.IndexFunc(s.Fresh, func(p client.ManifestPart) bool { return !folder.has(p) }); i >= 0 {
		return changedError(folder.staged(s.Fresh[i].Name))
	}
	_, err := s.namesToShow(folder)
	return err
}

// carryOut writes the record last, so that it never names as changes what has not been shown.
func (s partsSwap) carryOut(dir string) error {
	if err := partsIn(dir, s.Table).show(s); err != nil {
		return err
	}
	return recordChanges(dir, s.Table, s.Changes)
}
