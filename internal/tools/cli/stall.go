package cli

import (
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"golang.org/x/time/rate"
)

// A transfer says why it waits once it has stood still for a sixtieth of --retry-for, and for
// longer than an election takes. So cron sends no mail about an outage that passes by itself.
const stallShare, leastStall = 60, 5 * time.Second

// explainStalls has the command say why it stands still, and again each minute.
func (f *clientFlags) explainStalls() {
	notices := &rate.Sometimes{Interval: time.Minute}
	f.onStall = func(cause error, stalled time.Duration) {
		if stalled > max(f.retryFor/stallShare, leastStall) {
			notices.Do(func() { f.explainWait(cause) })
		}
	}
}

func (f *clientFlags) explainWait(cause error) {
	if _, isTerminal := display.TerminalOf(f.stderr()); isTerminal {
		fmt.Fprint(f.stderr(), display.ClearLine) // a progress bar may be there
	}
	fmt.Fprintf(f.stderr(), "tidemark: %v. Trying for up to %s.\n", cause, f.retryFor)
}
