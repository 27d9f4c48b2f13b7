package control

import (
	"maps"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestThePaceOfRepairCountsOnlyWhatWasCopied(t *testing.T) {
	type ranges = map[base.RangeID]replication
	whole, lacking := replication{held: 3}, func(bytes int64) replication { return replication{2, 1, bytes} }
	var b backlogLog
	for _, step := range []struct {
		what   string
		ranges ranges
		rate   int64
	}{
		{"a failure", ranges{1: lacking(200), 2: lacking(400), 3: lacking(400), 4: whole}, 0},
		{"a copy", ranges{1: whole, 2: lacking(400), 3: lacking(400), 4: whole}, 100},
		{"a further failure", ranges{1: whole, 2: lacking(400), 3: lacking(400), 4: lacking(1200)}, 50},
		{"another copy", ranges{1: whole, 2: whole, 3: lacking(400), 4: lacking(1200)}, 100},
		{"the last copies", ranges{1: whole, 2: whole, 3: whole, 4: whole}, 0},
		{"a new failure", ranges{1: lacking(500), 2: lacking(400)}, 0},
		{"deleting rows", ranges{1: lacking(100), 2: lacking(400)}, 0},
		{"deleting a table", ranges{1: lacking(100)}, 0},
	} {
		b = b.with(maps.All(step.ranges))
		must.Equal(t, "bytes a second after "+step.what, b.rate(), step.rate)
	}
}
