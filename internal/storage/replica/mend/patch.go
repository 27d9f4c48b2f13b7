package mend

import (
	"bytes"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// patch is some changes to a store. Its deletions of intervals come first.
type patch struct {
	cleared []statemachine.Interval
	written map[string][]byte // nil deletes
}

func newPatch() *patch { return &patch{written: map[string][]byte{}} }

// compare adds what turns the stored records of an interval into some others. It adds nothing, and reports false,
// if it meets a bad block up to the next record before end.
func (p *patch) compare(stored *store.View, in statemachine.Interval, end string, records map[string][]byte) bool {
	differing := maps.Clone(records)
	maps.DeleteFunc(differing, func(_ string, value []byte) bool { return value == nil })
	err := stored.TryScan(in.Start, end, func(key, value []byte) bool {
		if string(key) >= in.End {
			return false
		}
		if wanted := records[string(key)]; bytes.Equal(wanted, value) {
			delete(differing, string(key))
		} else {
			differing[string(key)] = wanted
		}
		return true
	})
	if err == nil {
		maps.Copy(p.written, differing)
	}
	return err == nil
}

// cover adds a deletion of a whole interval, and then some records.
func (p *patch) cover(in statemachine.Interval, records map[string][]byte) {
	p.cleared = append(p.cleared, in)
	maps.Copy(p.written, records)
}

// coverAround adds what turns a stored excerpt into another. It deletes nothing that the other lacks, so reads of that go on failing.
func (p *patch) coverAround(stored, e peerview.Excerpt) {
	cleared := statemachine.Without(stored.Holes, lacking(e))
	p.cleared = append(p.cleared, cleared...)
	for key := range stored.Known {
		if e.Known[key] == nil {
			p.written[key] = nil
		}
	}
	for key, value := range e.Known {
		if value == nil || !bytes.Equal(value, stored.Known[key]) || covers(cleared, key) {
			p.written[key] = value
		}
	}
}

// lacking returns the keys that an excerpt may not know.
func lacking(e peerview.Excerpt) []statemachine.Interval {
	all := slices.Clone(e.Holes)
	for key := range e.Unknown {
		all = append(all, statemachine.Only(key))
	}
	return all
}

func (p *patch) addTo(changes *store.Buffer) {
	for _, in := range statemachine.Union(p.cleared) { // a scan would go into a bad block between two deletions
		changes.DeleteRange(in.Start, in.End)
	}
	for key, value := range p.written {
		changes.Set(key, value)
	}
}

// Overwrite turns the records of an interval into the peer's, and commits the differences a page at a time.
func Overwrite(db *store.Store, changes *store.Buffer, reader *peerview.Reader, in statemachine.Interval) error {
	for in.Start < in.End {
		page, err := reader.Page(in.Start, in.End)
		if err != nil {
			return err
		}
		p, e, stored := newPatch(), peerview.NewExcerpt(), db.View()
		for pair := range slices.Chunk(page.Entries, 2) {
			e.Known[string(pair[0].Data)] = pair[1].Data
		}
		if !p.compare(stored, statemachine.Interval{Start: in.Start, End: string(page.Context)}, in.End, e.Known) {
			p.cover(in, e.Known)
		}
		stored.Close()
		in.Start = string(page.Context)
		if len(p.cleared)+len(p.written) > 0 {
			p.addTo(changes)
			changes.Commit()
		}
	}
	return nil
}
