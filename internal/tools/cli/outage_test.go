package cli

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
)

func TestAnOutageWithNoNodeDownNamesItsCause(t *testing.T) {
	for want, outage := range map[string]client.Outage{
		"the disks of nodes 1, 2 have gone back":                                            {WentBack: []uint32{1, 2}},
		"wait for 'tidemark nodes vouch'":                                                   {Vouch: true},
		"state on node 2, and no running node can supply it: see 'tidemark ranges recover'": {LostState: []uint32{2}},
		"no leader has been elected":                                                        {},
	} {
		if got := describeOutage(outage); !strings.Contains(got, want) {
			t.Errorf("%q lacks %q", got, want)
		}
	}
}

func TestRecoverSaysWhatItsOwnTableWaitsFor(t *testing.T) {
	var said strings.Builder
	printOutagesOf(&said, "ledger", client.Status{Outages: []client.Outage{{Table: "rates", Ranges: 1}, {Table: "ledger", Ranges: 1, Vouch: true}}})
	if got := said.String(); !strings.Contains(got, "tidemark nodes vouch") || strings.Contains(got, "rates") {
		t.Errorf("it said %q", got)
	}
}
