package whole

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// spoilMeta spoils blocks of the meta group's records, in a random order, until each that is left has the last copy of some record.
func (c *Cluster) spoilMeta() (spoilt, all int) {
	var blocks []dataBlock
	copies := map[storedRecord]int{}
	for _, m := range c.Storage {
		for _, b := range blocksOf(m) {
			if strings.HasPrefix(b.records[0].key, statemachine.MetaSpace) {
				blocks = append(blocks, b)
				for _, r := range b.records {
					copies[r]++
				}
			}
		}
	}
	for _, i := range c.Rand.Perm(len(blocks)) {
		if b := blocks[i]; !slices.ContainsFunc(b.records, func(r storedRecord) bool { return r.value != "" && copies[r] == 1 }) {
			for _, r := range b.records {
				copies[r]--
			}
			b.spoil()
			spoilt++
		}
	}
	return spoilt, len(blocks)
}

// One node stops before the keys are deleted, so its copy is of an earlier entry, and has them alive.
func TestAMetaGroupWithBadBlocksOnEveryCopyComesBackByItself(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		const keys = 300
		change := func(method, path, body string) {
			c.Must(func(m *Machine) error { return m.Change(method, path, body, nil) })
		}
		for i := range keys {
			change(http.MethodPost, "/v1/keys", fmt.Sprintf(`{"name":"k%d","role":"admin"}`, i))
		}
		c.CutLogs(outageTime) // or the first node could replay its own from the start
		c.Pick(c.Storage).Stop()
		for i := 0; i < keys; i += 30 {
			change(http.MethodDelete, fmt.Sprint("/v1/keys/k", i), "")
		}
		for _, m := range c.Storage {
			m.Stop()
		}
		spoilt, all := c.spoilMeta()
		t.Logf("%d blocks of %d are bad", spoilt, all)
		c.Mend()
		c.MustServe(outageTime)
		time.Sleep(outageTime) // for the scrubbers to find the rest
		c.AwaitWhole()
		var list struct{ Keys []struct{ Name string } }
		c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/keys", "", &list) })
		for i := range keys {
			if alive := slices.Contains(list.Keys, struct{ Name string }{fmt.Sprint("k", i)}); alive != (i%30 != 0) {
				c.Fatalf("whether key %d is alive is %v", i, alive)
			}
		}
	})
}
