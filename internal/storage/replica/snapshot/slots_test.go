package snapshot

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASnapshotThatLeavesItsLineKeepsNoPlaceThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := NewSlots()
		var releases []func()
		for i := range base.NodeID(MaxSlots) {
			releases = append(releases, must.Get(slots.Take(t.Context(), 10+i)))
		}
		for range 2 * MaxSlotsPerNode {
			patience, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := slots.Take(patience, 2)
			cancel()
			must.Equal(t, "the end of the wait", err, context.DeadlineExceeded)
		}
		for _, release := range releases {
			release()
		}
		for range MaxSlotsPerNode {
			must.Get(slots.Take(t.Context(), 2))
		}
	})
}
