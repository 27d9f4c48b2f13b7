package upkeep

import (
	"cmp"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTwoNodesThatAreShortOfRoomKeepDifferentRanges(t *testing.T) {
	shared := []base.Descriptor{{ID: 2, Observer: 8, SecondObserver: 9}, {ID: 3, Observer: 9, SecondObserver: 8}}
	sizes := map[base.RangeID]int64{2: 100, 3: 250}
	for self, kept := range map[base.NodeID]base.RangeID{8: 2, 9: 3} {
		must.Equal(t, "the range that is seeded first", firstsFirst(shared, self)[0].ID, kept)
		last := slices.MinFunc(shared, func(a, b base.Descriptor) int {
			return cmp.Compare(sizeToShed(a, self, sizes[a.ID]), sizeToShed(b, self, sizes[b.ID]))
		})
		must.Equal(t, "the range that is dropped last", last.ID, kept)
	}
}
