package folder

import (
	"os"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestSavedTimersComeBackWholeOrNotAtAll(t *testing.T) {
	f, left := memberFolder(t), meta.Remainders{{Lease: meta.LeaseID{Export: "e", Created: 7}, Left: time.Hour}}
	must.Equal(t, "before any are saved", must.Get(f.Timers()), nil)
	must.Do(f.SaveTimers(left))
	must.Equal(t, "the saved timers", must.Get(f.Timers()), left)
	text := must.Get(os.ReadFile(f.Data(timersName)))
	for i := range text {
		text[i] ^= 1
		must.Do(os.WriteFile(f.Data(timersName), text, 0o600))
		if got, err := f.Timers(); err == nil || got != nil {
			t.Fatalf("with byte %d changed, they are %v, %v", i, got, err)
		}
		text[i] ^= 1
	}
}
