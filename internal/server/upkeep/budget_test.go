package upkeep

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestNoMorePinsEndThanTheExcessNeeds(t *testing.T) {
	pins := []ranges.PinReport{{TS: 3, Held: 90, Alone: 50}, {TS: 1, Held: 60, Alone: 20}, {TS: 2, Held: 40}}
	for excess, want := range map[int64][]base.Timestamp{-5: nil, 0: nil, 50: {3}, 51: {3, 1}, 71: {3, 1, 2}} {
		must.Equal(t, fmt.Sprint("the pins for ", excess), enoughPins(pins, excess), want)
	}
}
