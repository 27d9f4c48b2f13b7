package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The store flushes only when the test says so, and the log never grows long enough to force that.
func TestTheLogIsShedOnlyBehindAFlush(t *testing.T) {
	withRig(t, 1, 1, func(t *testing.T, r *rig) {
		h, leader, want := r.host(1), r.leader("k", 1), ""
		add := func(text string) {
			must.Do(propose(leader, "k "+text))
			want += text
		}
		for h.Log.Size() < 3*h.LogBytes/2 {
			add(strings.Repeat("x", 1<<10))
		}
		grown := h.Log.Size()
		time.Sleep(2 * saveEvery)
		must.Equal(t, "the log's size before any flush", h.Log.Size(), grown)

		for range 2 {
			add("y")
			h.Checkpoint()
			time.Sleep(saveEvery)
		}
		if size := h.Log.Size(); size > h.LogBytes+h.LogBytes/8 {
			t.Fatalf("the log still has %d of %d bytes", size, grown)
		}
		add("z")
		r.crash(1)
		r.start(1)
		r.reads(r.leader("k", 1), "k", want)
	})
}
