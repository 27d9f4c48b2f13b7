package whole

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node"
)

// The meta group gets its three voters first. The image is from when the founder was still the only voter of many other ranges.
func TestAnImageFromTheMiddleOfGrowthServesNoOldRow(t *testing.T) {
	const ranges = 100
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		founder := c.Storage[0]
		var keys []string
		for id := range ranges {
			keys = append(keys, fmt.Sprintf(`{"id":%d}`, id))
		}
		putAll := func(n int) {
			var ops []string
			for id := range ranges {
				ops = append(ops, putCount("counts", id, n))
			}
			if _, err := commitOnce(c.Storage, fmt.Sprint("all", n), ops...); err != nil {
				c.Fatalf("%w", err)
			}
		}
		c.Must(func(m *Machine) error {
			return m.Change(http.MethodPost, "/v1/tables", `{"name":"counts","columns":[{"name":"id","type":"int64"},{"name":"n","type":"int64"}],"primary_key":["id"]}`, nil)
		})
		c.Must(func(m *Machine) error {
			return m.Call(http.MethodPost, "/v1/tables/counts/split", `{"keys":[`+strings.Join(keys, ",")+`]}`, nil)
		})
		putAll(1)
		for range 2 {
			m := c.Add(meta.StorageNode)
			m.SetDelay(50 * time.Millisecond)
			m.Start()
		}
		Await(time.Minute, func() bool { return c.Status().UnderReplicated > ranges*3/4 })
		Await(time.Minute, func() bool { return c.Status().UnderReplicated <= ranges*2/3 })
		image := founder.Image()
		if short := c.Status().UnderReplicated; short < ranges/4 || short > ranges {
			c.Fatalf("%d ranges lack replicas, so the image is not from the middle of the growth", short)
		}
		c.Heal()
		c.AwaitWhole()
		putAll(2)

		founder.PutBack(image)
		founder.Start()
		for id := range ranges {
			if n, err := countIn([]*Machine{founder}, "counts", id); n != 2 || err != nil {
				c.Fatalf("row %d is %d, after 2 was acknowledged: %v", id, n, err)
			}
		}
	})
}

func TestAnExportNodeThatJoinsAndCannotCallBackStopsNoLoneVoter(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		voter, exporter := c.Storage[0], c.Add(meta.ExportNode)
		exporter.Tune = func(cfg *node.Config) { cfg.Join = []string{strings.TrimPrefix(voter.URL(), "http://")} }
		exporter.Resolve(voter.Name(), exporter)
		c.unlist(exporter) // it can serve no client
		exporter.Start()
		c.keepsServing(20*time.Second, voter)
		exporter.Resolve(voter.Name(), voter)
		c.Export = append(c.Export, exporter)
	})
}
