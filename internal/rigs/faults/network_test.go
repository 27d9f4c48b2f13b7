package faults

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestLinksShareOnlyALookThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c census
		looks := 0
		look := func() holders {
			looks++
			time.Sleep(time.Second)
			return holders{"look": looks}
		}
		early := time.Now()
		time.Sleep(time.Second)
		during := time.Now().Add(time.Second / 2)
		must.Equal(t, "the look for the first link", c.since(early, look)["look"], 1)
		must.Equal(t, "the look for one as old", c.since(early, look)["look"], 1)
		must.Equal(t, "the look for one that came during the first", c.since(during, look)["look"], 2)
	})
}
