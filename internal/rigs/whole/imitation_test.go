package whole

import (
	"fmt"
	"io"
	"maps"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// contents returns every file of an image, by its path.
func (image Image) contents(dir string) map[string]string {
	all := map[string]string{}
	for _, name := range must.Get(image.files.List(dir)) {
		path := image.files.PathJoin(dir, name)
		if must.Get(image.files.Stat(path)).IsDir() {
			maps.Copy(all, image.contents(path))
			continue
		}
		file := must.Get(image.files.Open(path))
		all[path] = string(must.Get(io.ReadAll(file)))
		must.Do(file.Close())
	}
	return all
}

// This checks the two histories of journal/pledges.md. In the first, the power fails now, and one machine never returns. In the second, the cluster
// first acknowledges more writes. Each machine that returns then has the very same disk, and nothing else, so what serves in one serves in the other.
func TestAPowerCutAndARollbackLeaveTheSameBitsBesideADeadMachine(t *testing.T) {
	needLongStories(t)
	for nodes, putBack := range map[int]int{3: 1, 5: 4} {
		t.Run(fmt.Sprint(putBack, " of ", nodes, " disks"), func(t *testing.T) {
			Run(t, Options{Storage: nodes}, func(c *Cluster) {
				c.restWithCounter()
				dead := c.holdersOf("counter")[0]
				returning := Without(c.Storage, dead)
				for _, m := range returning[putBack:] {
					m.PowerOff()
				}
				images, afterPowerCut := map[*Machine]Image{}, map[*Machine]map[string]string{}
				for _, m := range returning {
					images[m] = m.Image()
					afterPowerCut[m] = images[m].contents(Dir)
				}

				c.count(append(returning[:putBack:putBack], dead), "later", 5)
				dead.PowerOff()
				latest := map[*Machine]Image{}
				for _, m := range returning[:putBack] {
					m.PowerOff()
					latest[m] = m.Image()
					m.PutBack(images[m])
				}
				differs := 0
				for _, m := range returning {
					if m.Running() || len(m.memory.byName) > 0 || !maps.Equal(m.Image().contents(Dir), afterPowerCut[m]) {
						c.Fatalf("%v can tell the two histories apart", m)
					}
					if image, found := latest[m]; found && !maps.Equal(image.contents(Dir), afterPowerCut[m]) {
						differs++
					}
					m.Start()
				}
				if differs == 0 {
					c.Fatalf("no disk has forgotten anything")
				}
				c.mustOnlyRead(5, HealTime)
				for m, image := range latest {
					m.PutBack(image)
				}
			})
		})
	}
}
