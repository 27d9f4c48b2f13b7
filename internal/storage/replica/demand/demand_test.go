package demand

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheHottestShareFollowsTheLatestWork(t *testing.T) {
	var c Counter
	for i := range sampleCount {
		c.Add(base.Key(fmt.Sprint(i)), sampleEvery)
	}
	must.Equal(t, "whether keys that share the work have a small share", c.HottestShare() < 0.1, true)
	for range sampleCount * sampleEvery {
		c.Add("hot", 1)
	}
	must.Equal(t, "the share of the only key", c.HottestShare(), 1)
	must.Equal(t, "the total", c.Total(), 2*sampleCount*sampleEvery)
}
