package whole

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// In these stories every node is up, and one disk has gone back, so no operator is needed.

// logEnd returns a function that cuts a machine's log back to where it ends now.
func logEnd(m *Machine) (cut func()) {
	read := func(files vfs.FS) (string, []byte) {
		path := slices.Max(slices.DeleteFunc(filesUnder(files, Dir+"/data/log"), func(path string) bool { return !strings.HasSuffix(path, ".log") }))
		file := must.Get(files.Open(path))
		defer file.Close()
		return path, must.Get(io.ReadAll(file))
	}
	_, data := read(newDisk(m.Image()))
	end := len(bytes.TrimRight(data, "\x00"))
	return func() {
		m.EditDisk(func(files vfs.FS) {
			path, data := read(files)
			file := must.Get(files.Create(path, vfs.WriteCategoryUnspecified))
			must.Get(file.Write(data[:end]))
			must.Do(file.Close())
		})
	}
}

func TestALogThatIsCutShortInAFullRestartNeedsNoOperator(t *testing.T) {
	needLongStories(t)
	for name, end := range map[string]func(*Machine){"its store is behind the cut": (*Machine).Kill, "its store is beyond the cut": (*Machine).Stop} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
				witness, cutOne := c.Storage[0], c.Storage[1]
				cut := logEnd(cutOne)
				c.Storage[2].PowerOff()
				c.addCounter("counter")
				c.count(c.Storage[:2], "kept", 5)
				time.Sleep(c.between(0, 5*time.Second))
				witness.PowerOff()
				end(cutOne)
				cut()
				cutPower(0, c.Storage[1:]...)
				c.mustOnlyRead(5, 10*time.Second)
				witness.Start()
				c.mustCount(c.Storage, 5)
			})
		})
	}
}

func TestAnOldImageWhosePeersWereAllReplacedNeedsNoOperator(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		putBack := imagesOf(c.Storage[0])
		for _, m := range c.Storage[1:] {
			m.Wipe()
			m.Start()
			c.AwaitWhole()
		}
		c.addCounter("counter")
		c.count(c.Storage, "kept", 5)
		putBack()
		cutPower(time.Second, c.Storage...)
		c.mustCount(c.Storage, 5)
	})
}
