package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"golang.org/x/time/rate"
)

// A transfer says why it waits once it has stood still for a sixtieth of --retry-for or a minute, and for
// longer than an election takes. So cron sends no mail about an outage that passes by itself.
const stallShare, leastStall, longestStall = 60, 5 * time.Second, time.Minute

// explainStalls has the command say why it stands still, and again each minute.
func (f *clientFlags) explainStalls() {
	notices := &rate.Sometimes{Interval: time.Minute}
	f.onStall = func(cause error, stalled time.Duration) {
		if stalled > max(min(f.retryFor/stallShare, longestStall), leastStall) {
			notices.Do(func() { f.explainWait(cause) })
		}
	}
}

func (f *clientFlags) explainWait(cause error) {
	if _, isTerminal := display.TerminalOf(f.stderr()); isTerminal {
		fmt.Fprint(f.stderr(), display.ClearLine) // a progress bar may be there
	}
	fmt.Fprintf(f.stderr(), "tidemark: %v. Trying %s.\n", cause, cmp.Or(f.tryingFor, "for up to "+f.retryFor.String()))
}
