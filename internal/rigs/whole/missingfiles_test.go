package whole

import (
	"path"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// deleteRunning deletes the files of a running node that match a pattern under its data folder.
func (c *Cluster) deleteRunning(m *Machine, pattern string) {
	deleted := 0
	m.do("delete files", func() {
		for _, name := range filesUnder(newDisk(m.process.disk.afterKill()), Dir) {
			if must.Get(path.Match(Dir+"/data/"+pattern, name)) && m.process.disk.Remove(name) == nil {
				m.Harmed, deleted = true, deleted+1
			}
		}
	}, ": ", pattern)
	if deleted == 0 {
		c.Fatalf("%v has no %s", m, pattern)
	}
}

func TestFilesThatRunningNodesLoseAreMadeUpForBeforeARestartNeedsThem(t *testing.T) {
	for i, pattern := range []string{"log/*.log", "store/marker.manifest.*", "store/marker.format-version.*", "identity.json"} {
		t.Run(pattern, func(t *testing.T) {
			if i > 0 {
				needLongStories(t)
			}
			eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
				for _, m := range c.Storage[:2] {
					c.deleteRunning(m, pattern)
					time.Sleep(25 * time.Second)
					c.AwaitWhole()
				}
				for _, m := range c.Storage {
					m.Kill()
				}
				c.Mend()
				c.MustServe(failoverTime)
			})
		})
	}
}
