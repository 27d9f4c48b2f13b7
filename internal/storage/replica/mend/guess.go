package mend

import (
	"iter"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// A bad block may have had a later version of each record that lies beneath it, but seldom had.
// So those versions are tried, and are taken if the state proves that they are all current.
// None is brought forward through the log: that would give it the right version, whatever it held.

// guess returns a whole excerpt if it can find one, and otherwise the one that it was given.
func (t *taking) guess(part statemachine.Audit, e peerview.Excerpt) peerview.Excerpt {
	gaps := statemachine.Union(lacking(e))
	isKnown := func(key string, _ []byte) bool { _, known := e.Known[key]; return known }
	var beneath []map[string][]byte
	patches := map[string][][]byte{}
	for _, v := range t.upToGoal {
		found := map[string][]byte{}
		for _, gap := range gaps {
			read := v.read(gap)
			maps.Copy(found, read.Beneath)
			for key, some := range read.Patches {
				patches[key] = append(patches[key], some...)
			}
		}
		maps.DeleteFunc(found, isKnown)
		if len(found) > 0 {
			beneath = append(beneath, found)
		}
	}
	for _, preferred := range slices.Concat(beneath, patched(part, beneath, patches)) {
		guesses := map[string][]byte{}
		for _, found := range append(slices.Clip(beneath), preferred) {
			maps.Copy(guesses, found)
		}
		maps.DeleteFunc(guesses, isKnown)
		if part.Proves(valuesOf(e.Known), valuesOf(guesses)) {
			whole := peerview.NewExcerpt()
			maps.Copy(whole.Known, guesses)
			maps.Copy(whole.Known, e.Known)
			return whole
		}
	}
	return e
}

// patched returns each view's versions as any view's patches leave them. One replica may have lost a row's base, and another its patch.
func patched(part statemachine.Audit, beneath []map[string][]byte, patches map[string][][]byte) (all []map[string][]byte) {
	made := map[string][]byte{}
	for key, some := range patches {
		for _, patch := range some { // those of the latest view come last
			for _, found := range beneath {
				if record := tryPatch(part, found[key], patch); record != nil {
					made[key] = record
				}
			}
		}
	}
	if len(made) == 0 {
		return nil
	}
	for _, found := range beneath {
		found = maps.Clone(found)
		maps.Copy(found, made)
		all = append(all, found)
	}
	return all
}

// tryPatch returns nil unless a patch makes its own record from an earlier one.
func tryPatch(part statemachine.Audit, earlier, patch []byte) []byte {
	if earlier == nil {
		return nil
	}
	return store.TryPatch(patch, func(script []byte) []byte {
		row, _ := contain.Value(func() ([]byte, error) { return part.Splice(earlier, script), nil }) // a panic is only a wrong guess
		return row
	})
}

// valuesOf leaves out the keys that have no record.
func valuesOf(records map[string][]byte) iter.Seq[[]byte] {
	return slices.Values(slices.DeleteFunc(slices.Collect(maps.Values(records)), func(value []byte) bool { return value == nil }))
}
