package delays

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestALineNamesTheStepsAndPlacesOfAPeriodsDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines := make(chan string, 2)
		l := New(slog.New(slog.NewTextHandler(base.WriterFunc(func(p []byte) (int, error) {
			lines <- string(p)
			return len(p), nil
		}), nil)))
		l.Note(Show, Long-1, 1, 1)
		l.Note(Prepare, time.Second, 2, 7)
		l.Note(Prepare, Long, 3, 7)
		l.Note(Prepare, Long, 3, 7)
		l.Note(Decide, Long, 0, 0)
		time.Sleep(3 * period)
		want := `msg="requests were delayed" decide.count=1 decide.longest_ms=200 ` +
			"prepare.count=3 prepare.longest_ms=1000 prepare.node=3 prepare.at_node=2 prepare.range=7 prepare.at_range=3\n"
		if got := <-lines; !strings.HasSuffix(got, want) || len(lines) > 0 {
			t.Errorf("the log has %q and %d more lines, want only %q", got, len(lines), want)
		}
	})
}
