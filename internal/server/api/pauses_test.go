package api

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

func TestAPauseAgesOnlyWhatIsReadSoonAfterIt(t *testing.T) {
	var p pauses
	// Each is a second at which the process runs, and the longest wait then.
	for _, step := range [][2]time.Duration{{1, 0}, {2, 0}, {10, 8}, {11, 9}, {20, 18}, {21, 19}, {22, 20}, {23, 0}, {30, 7}} {
		must.Equal(t, "the longest wait", p.longestWait(step[0]*time.Second), step[1]*time.Second)
	}
}

func TestAFrameThatWaitedOutAPauseSparesTheTableThatReplacedItsOwn(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.cluster.data.Change(func(c *meta.Catalog) { c.Tables[0].Succeeded = fakeNow.Add(-5 * time.Second) })
	n.do("GET", "/v1/tables", "").want(200)
	s, p := n.dialStream(), &n.server.streams.pauses
	p.mu.Lock()
	p.seen, p.began, p.ended = boottime.Now(), boottime.Now()-10*time.Second, boottime.Now()+time.Hour // however slow this test is
	p.mu.Unlock()
	s.call(stream.Commit, 1, "k", deleteOne).answerTo(1).wantError(409, base.Conflict, "created again")
	s.call(stream.Commit, 1, "k"+stream.SentMark+fakeNow.Header(), deleteOne).answerTo(1).want(200)
}
