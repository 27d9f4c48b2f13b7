package pull

// A shard cannot see whether others will write to its folder. So its parts stay staged until the copy is whole there,
// and the shard that brings the last of them shows all. Each stages before it counts, so one of them finds the copy whole.
// Only the user can say that a folder is to show less. A shard that waits leaves an empty file, so that it can fail once its waits prove to be in vain.

import (
	"errors"
	"fmt"
	"os"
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
	waits     []shardWait
}

// shardWait says that a shard has left its parts of an instant staged, since the folder last showed a copy.
type shardWait struct {
	shard   client.Shard
	instant client.Timestamp
}

var errInVain = errors.New("the other shards have not come")

const waitFormat = ".shard-%d-of-%d-at-%d.waits"

func (w shardWait) fileName() string {
	return fmt.Sprintf(waitFormat, w.shard.I, w.shard.N, uint64(w.instant))
}

func waitsIn(dir string) (waits []shardWait, _ error) {
	entries, err := os.ReadDir(dir + ".")
	for _, e := range entries {
		var w shardWait
		if _, err := fmt.Sscanf(e.Name(), waitFormat, &w.shard.I, &w.shard.N, &w.instant); err == nil && w.fileName() == e.Name() {
			waits = append(waits, w)
		}
	}
	return waits, err
}

// wait records that the shard's parts stay staged. It fails if the other shards do not seem to come, since the folder would stay as it is for good.
func (t turnout) wait() error {
	if name := t.dir + (shardWait{t.own, t.instant}).fileName(); isAbsent(name) {
		if err := writeSynced(name, nil, 0o666); err != nil {
			return err
		}
	}
	inVain := 0
	for _, w := range t.waits {
		if w.shard == t.own && w.instant < t.instant {
			inVain++
		}
	}
	// A shared folder may have lost a night, and its shards may run one after another, so a failure then would keep the others from coming.
	if isLate := slices.ContainsFunc(t.swaps, t.isLateFor); isLate || t.seemsShared() && inVain < 2 || inVain == 0 && t.old.Shard != t.own {
		return nil
	}
	return fmt.Errorf("shard %s stays hidden, and %s is not up to date, since %w: pull them into it too, or add --own-folder if they go elsewhere", t.own, t.dir, errInVain)
}

// seemsShared reports whether anything shows that other shards write to the folder.
func (t turnout) seemsShared() bool {
	hasOthers := func(s partsSwap) bool { return len(s.Stale) > 1 || t.lists(s) && t.old.Shard.N <= 1 }
	return !t.showsShardAlready() && slices.ContainsFunc(t.swaps, hasOthers) || slices.ContainsFunc(t.waits, func(w shardWait) bool { return w.shard.N == t.own.N && w.shard != t.own })
}

// isOfAll reports whether the copy is whole, and not just because its tables are so small that a shard which is alone has them all.
func (t turnout) isOfAll() bool {
	needsOthers := func(s partsSwap) bool { return len(s.Fresh) > 1 || len(s.Fresh) == 1 && !t.own.Has(0) }
	return t.isWhole() && (slices.ContainsFunc(t.swaps, needsOthers) || !t.ownFolder && t.seemsShared())
}

// forgetWaits is for a folder that shows the instant.
func (t turnout) forgetWaits() {
	for _, w := range t.waits {
		if w.instant <= t.instant {
			_ = removeIfThere(t.dir + w.fileName()) // the next copy tries again
		}
	}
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
