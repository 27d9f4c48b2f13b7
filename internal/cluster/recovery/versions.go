package recovery

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// DoubtsSince is the first version at which a recovery's messages say what is in doubt.
const DoubtsSince base.Version = 5

// At returns the answer as it may be sent at a version. Where that cannot say that a row is in doubt, the row is withheld.
func (a Answer) At(version base.Version) Answer {
	if version >= DoubtsSince {
		return a
	}
	a.Replicas = slices.Clone(a.Replicas)
	for i := range a.Replicas {
		c := &a.Replicas[i]
		c.Knows, c.Unconfirmed, c.Logs, c.Of = nil, nil, nil, 0
	}
	page := Page{Next: a.Page.Next}
	for i, key := range a.Page.Keys {
		if _, shadowed := slices.BinarySearch(a.Page.Shadowed, key); !shadowed && a.Page.unsure(key) == nil {
			page.Keys, page.Values = append(page.Keys, key), append(page.Values, a.Page.Values[i])
		}
	}
	a.Page = page
	return a
}
