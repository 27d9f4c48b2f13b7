package control

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
)

// abandoned has the lost ranges of tables that have been deleted or replaced. Nothing repairs them, and none needs a quorum again.
type abandoned map[base.RangeID]*remains

// remains is what still matters of an abandoned range. Any one replica serves a pinned instant.
type remains struct {
	pinned  bool
	keepers []base.Replica // if it is pinned, its voters that are up or may return
	askedBy string         // the table whose transactions still ask it for their outcomes, if any
}

func (l *Leader) abandonedRanges(s situation) abandoned {
	hopeful, found := l.mayAnswer(s.members), abandoned{}
	l.inspect(func(m *meta.Machine) {
		for _, t := range m.Catalog.Closing {
			pinned, askedBy := m.Catalog.IsPinned(t.ID), ""
			if m.Now < t.Until {
				askedBy = t.Definition.Name
			}
			useless := func(r base.Replica) bool { return !pinned || r.Learner || !hopeful[r.ID.Node()] }
			for _, r := range m.Ranges.Overlapping(base.TableSpan(t.ID)) {
				if d := r.Descriptor; !mayServeAgain(d, hopeful) {
					found[d.ID] = &remains{pinned, slices.DeleteFunc(slices.Clone(d.Replicas), useless), askedBy}
				}
			}
		}
	})
	return found
}

// missed returns those of some ranges without a quorum that a user could miss. An abandoned one waits only for its keepers.
func (a abandoned) missed(out []base.Descriptor, live placement.Liveness) (missed []base.Descriptor) {
	for _, d := range out {
		if left := a[d.ID]; left != nil {
			d.Replicas = left.keepers
			if len(d.Replicas) == 0 || votersOn(d, live.Up) > 0 {
				continue
			}
		}
		missed = append(missed, d)
	}
	return missed
}

// askedBy returns in order the tables whose transactions need one of the ranges.
func (a abandoned) askedBy() (tables []string) {
	for _, left := range a {
		if left.askedBy != "" {
			tables = append(tables, left.askedBy)
		}
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}
