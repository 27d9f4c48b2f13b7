package upkeep

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestAnInstantWhoseHistoryCompressesWellIsSpared(t *testing.T) {
	repetitive, random := seenBy(1, 1, 30_000), seenBy(2, 2, 40_000)
	files := map[statemachine.Interval]int64{repetitive.Within(base.TableSpan(1)): 1200, random.Within(base.TableSpan(2)): 40_000}
	h := weigh([]rangeHistory{
		{1, []ranges.Bucket{repetitive}, pins{1}}, {1, []ranges.Bucket{repetitive}, pins{1}}, {2, []ranges.Bucket{random}, pins{2}},
	}, func(in statemachine.Interval) int64 { return files[in] }, 1000)
	must.Equal(t, "the bytes of disk, in hundreds", (h.live+50)/100, 422)
	must.Equal(t, "the instants that end", h.toFree(h.excess(meta.Budget{Limit: 32_000, History: 42_200})), pins{2})
}
