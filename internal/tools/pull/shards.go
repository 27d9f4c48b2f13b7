package pull

// A shard cannot see whether others will write to its folder. So its parts stay staged until the copy is whole there,
// and the shard that brings the last of them shows all. Each stages before it counts, so one of them finds the copy whole.
// Only the user can say that a folder is to show less.

import (
	"slices"

	"github.com/quarrytide/tidemark/client"
)

// turnout is what a shard finds in a folder, once it has staged its parts of an instant.
type turnout struct {
	dir       string
	old       folderListing // the folder's manifest, which may be of other tables
	own       client.Shard
	ownFolder bool // see [Job.OwnFolder]
	instant   client.Timestamp
	swaps     []partsSwap
}

func (t turnout) isWhole() bool {
	return !slices.ContainsFunc(t.swaps, func(s partsSwap) bool { return s.missing > 0 })
}

// mayShow reports whether the folder may show the parts that have come.
func (t turnout) mayShow() bool {
	return t.isWhole() || (t.ownFolder || t.showsShardAlready()) && !slices.ContainsFunc(t.swaps, t.isLateFor)
}

// showsShardAlready reports whether the folder has been given to only some shards of these tables.
func (t turnout) showsShardAlready() bool {
	isUnlisted := func(s partsSwap) bool { return !t.lists(s) }
	lacksParts := func(s partsSwap) bool {
		folder := partsIn(t.dir, s.Table)
		return slices.ContainsFunc(listingOf(t.old, s.Table).Parts, func(part client.ManifestPart) bool { return !folder.has(part) })
	}
	return t.old.Shard.N > 1 && !slices.ContainsFunc(t.swaps, isUnlisted) && slices.ContainsFunc(t.swaps, lacksParts)
}

func (t turnout) lists(s partsSwap) bool { return listingOf(t.old, s.Table).Table != "" }

// isLateFor reports whether a swap would remove another shard's parts of a later instant.
func (t turnout) isLateFor(s partsSwap) bool {
	return len(s.Stale) > 0 && instantOfPart(s.Stale[0]) > t.instant && t.lists(s) && t.old.Shard.N > 1 && t.old.Shard != t.own
}
