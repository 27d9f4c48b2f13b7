package pull

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
)

// Shards may write to one folder or to several, and a small table can be whole in a folder that only some of them use.
// So each shard signs in, with an empty file beside the table's folder, once its parts are staged. A whole copy is replaced
// when every shard that brought it has come again. The files are removed once all shards have come, and the manifest then names none.

const signInFormat = "%d-of-%d-at-%d"

func signInPrefix(table string) string { return "." + table + ".shard-" }

func signIn(dir, table string, shard client.Shard, instant client.Timestamp) error {
	path := dir + signInPrefix(table) + fmt.Sprintf(signInFormat, shard.I, shard.N, uint64(instant))
	if !isAbsent(path) {
		return nil
	}
	return writeSynced(path, nil, 0o666)
}

// eachSignIn visits the files with which shards have signed in for a table.
func eachSignIn(dir, table string, visit func(path string, shard client.Shard, instant client.Timestamp)) error {
	entries, err := os.ReadDir(dir + ".")
	for _, e := range entries {
		var shard client.Shard
		var instant uint64
		rest, isOfTable := strings.CutPrefix(e.Name(), signInPrefix(table))
		if _, err := fmt.Sscanf(rest+"\n", signInFormat+"\n", &shard.I, &shard.N, &instant); err == nil && isOfTable && shard.N > 0 {
			visit(dir+e.Name(), shard, client.Timestamp(instant))
		}
	}
	return err
}

// forgetSignIns removes those of the instants that are done with.
func forgetSignIns(dir, table string, done func(client.Timestamp) bool) (err error) {
	listed := eachSignIn(dir, table, func(path string, _ client.Shard, instant client.Timestamp) {
		if done(instant) {
			err = errors.Join(err, removeIfThere(path))
		}
	})
	return errors.Join(listed, err)
}

// roll is a set of shards, in which shard 0 and shard N are one.
type roll map[client.Shard]bool

func onRoll(s client.Shard) client.Shard { return client.Shard{I: s.I % s.N, N: s.N} }

// rollsOf returns the shards that have signed in for a table, by instant.
func rollsOf(dir, table string) (map[client.Timestamp]roll, error) {
	rolls := map[client.Timestamp]roll{}
	return rolls, eachSignIn(dir, table, func(_ string, shard client.Shard, instant client.Timestamp) {
		if rolls[instant] == nil {
			rolls[instant] = roll{}
		}
		rolls[instant][onRoll(shard)] = true
	})
}

// withOwnersOf adds those of n shards that own a table's first parts. They have come even if they are of a release that does not sign in.
func (r roll) withOwnersOf(parts, n int) roll {
	all := roll{}
	for shard := range r {
		all[shard] = true
	}
	for i := range min(parts, n) {
		all[onRoll(client.Shard{I: i + 1, N: n})] = true
	}
	return all
}

func (r roll) includes(other roll) bool {
	for shard := range other {
		if !r[shard] {
			return false
		}
	}
	return true
}

// hasAll reports whether each of n shards is on the roll.
func (r roll) hasAll(n int) bool { return len(r) >= n && r.includes(roll{}.withOwnersOf(n, n)) }

// turnout is what a shard finds in a folder, once it has staged its parts of an instant.
type turnout struct {
	dir     string
	old     folderListing // the folder's manifest, which may be of other tables
	own     client.Shard
	instant client.Timestamp
	swaps   []partsSwap
}

// manifestOf returns the folder's manifest, or the zero value if that does not list a swap's table, and so says nothing of it.
func (t turnout) manifestOf(s partsSwap) folderListing {
	if listingOf(t.old, s.Table).Table == "" {
		return folderListing{}
	}
	return t.old
}

func (t turnout) isWhole() bool {
	return !slices.ContainsFunc(t.swaps, func(s partsSwap) bool { return s.missing > 0 })
}

// isOfAll reports whether the new copy is whole, in a folder that all shards use.
func (t turnout) isOfAll() bool {
	return t.isWhole() && !slices.ContainsFunc(t.swaps, func(s partsSwap) bool {
		old := t.manifestOf(s)
		wasOfAll := old.SnapshotTS != 0 && old.Shard.N <= 1
		return !wasOfAll && !s.rolls[t.instant].withOwnersOf(len(s.Fresh), t.own.N).hasAll(t.own.N)
	})
}

// mustWait reports whether the shard's parts have to stay hidden until others come. It fails if they did not come last time either, and it is new to the folder.
func (t turnout) mustWait() (wait bool, _ error) {
	lacksParts := func(s partsSwap) bool {
		folder := partsIn(t.dir, s.Table)
		return slices.ContainsFunc(listingOf(t.old, s.Table).Parts, func(part client.ManifestPart) bool { return !folder.has(part) })
	}
	switch {
	case t.isWhole():
		return false, nil
	case slices.ContainsFunc(t.swaps, t.isLateFor):
		return true, nil
	}
	isPartial := t.old.Shard.N > 1 && slices.ContainsFunc(t.swaps, lacksParts) // although a small table of the manifest's may be whole
	for _, s := range t.swaps {
		isListed := t.manifestOf(s).SnapshotTS != 0
		if isListed && isPartial || !s.removesWholeTable(t.old) {
			continue
		}
		writers := t.writersOf(s)
		if writers != nil && !writers[onRoll(t.own)] && t.hasWaitedInVain(s) {
			return false, fmt.Errorf("shard %s stays hidden, since %s has a whole copy that only other shards wrote: pull the rest into it too, or empty it if it is now this shard's", t.own, t.dir)
		}
		if writers == nil && !isListed && len(s.Stale) == 1 && t.own.Has(0) && t.hasWaitedInVain(s) {
			return false, fmt.Errorf("shard %s stays hidden, since the one part in %s may be a whole copy: pull the other shards into it too, or empty it if it is this shard's alone", t.own, partsIn(t.dir, s.Table).path)
		}
		wait = wait || writers == nil || !s.rolls[t.instant].includes(writers)
	}
	return wait, nil
}

// isLateFor reports whether a swap would remove other shards' parts of a later instant.
func (t turnout) isLateFor(s partsSwap) bool {
	if len(s.Stale) == 0 || instantOfPart(s.Stale[0]) <= t.instant {
		return false
	} else if old := t.manifestOf(s); old.SnapshotTS != 0 {
		return old.Shard != t.own
	}
	writers := s.rolls[instantOfPart(s.Stale[0])]
	return len(writers) != 1 || !writers[onRoll(t.own)]
}

func (t turnout) hasWaitedInVain(s partsSwap) bool {
	for instant, came := range s.rolls {
		if instant > instantOfPart(s.Stale[0]) && instant < t.instant && came[onRoll(t.own)] {
			return true
		}
	}
	return false
}

// writersOf returns the shards that brought the whole table that a swap removes, or nil if all did.
func (t turnout) writersOf(s partsSwap) roll {
	old := t.manifestOf(s)
	writers, n := s.rolls[instantOfPart(s.Stale[0])], old.Shard.N
	if old.SnapshotTS == 0 {
		n = t.own.N
	} else if n > 1 && writers == nil && len(s.Stale) == 1 && old.Shard.Has(0) {
		writers = roll{onRoll(old.Shard): true}
	}
	if n <= 1 || writers == nil {
		return nil
	}
	writers = writers.withOwnersOf(len(s.Stale), n)
	if writers.hasAll(n) {
		return nil
	}
	return writers
}
