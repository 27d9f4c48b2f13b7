package upstream

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAFollowerIsNeverASynchronousStandby(t *testing.T) {
	for list, want := range map[string]bool{"": false, "FIRST 1 (a, b)": false, "*": true, "ANY 2 (a, *)": true, `a, "Tidemark Follow"`: true} {
		must.Equal(t, list, namesStandby(list, "tidemark follow"), want)
	}
}

func TestReleasesThatLoseChangesAreKnown(t *testing.T) {
	for version, want := range map[int]bool{140020: true, 150012: true, 150013: false, 160008: true, 160009: false, 170004: true, 170005: false, 180000: false, 190000: false} {
		must.Equal(t, fmt.Sprint(version), losesChanges(version), want)
	}
}

func TestATimelineEndsWhereItsHistorySays(t *testing.T) {
	const history = "1\t0/3000158\tno recovery target specified\n\n3\t1/A0\tbefore 2027-01-05\n"
	must.Equal(t, "the ends", []LSN{endOfTimeline(history, 1), endOfTimeline(history, 2), endOfTimeline(history, 3)}, []LSN{0x3000158, 0, 1<<32 | 0xA0})
}

func TestAProbeSeesAcrossTheWraparound(t *testing.T) {
	p := Probe{nextXID: 1<<32 + 10, running: []uint64{1<<32 - 2}}
	for xid, want := range map[uint32]bool{1<<32 - 3: true, 1<<32 - 2: false, 9: true, 10: false} {
		must.Equal(t, "whether it is seen", p.Sees(xid), want)
	}
	must.Equal(t, "the oldest that is not", p.OldestUnseen(), 1<<32-2)
}
