package whole

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// No range keeps recent versions until it is asked for some, and every range has a write soon after each timestamp.
func TestTheFirstScanOfManyBusyRangesIsAnswered(t *testing.T) {
	const ranges = 32
	Run(t, Options{Storage: 1, Export: 1}, func(c *Cluster) {
		c.addCounter("counter")
		each := func(text func(id int) string) string {
			var all []string
			for id := 1; id <= ranges; id++ {
				all = append(all, text(id))
			}
			return strings.Join(all, ",")
		}
		putAll := func(n int) error {
			return c.Storage[0].Call(http.MethodPost, "/v1/txn", `{"ops":[`+each(func(id int) string { return putCount("counter", id, n) })+`]}`, nil)
		}
		c.check(putAll(0))
		c.Must(func(m *Machine) error {
			return m.Call(http.MethodPost, "/v1/tables/counter/split", `{"keys":[`+each(func(id int) string { return fmt.Sprintf(`{"id":%d}`, id) })+`]}`, nil)
		})
		ctx, stop := context.WithCancel(context.Background())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer stop()
		writer.Go(func() {
			for n := 1; ctx.Err() == nil; n++ {
				_ = putAll(n)
				time.Sleep(20 * time.Millisecond)
			}
		})
		time.Sleep(2 * time.Second)

		c.Export[0].SetDelay(10 * time.Millisecond)
		var got counts
		c.check(c.Export[0].Call(http.MethodGet, "/v1/tables/counter/rows", "", &got))
		must.Equal(t, "the rows", len(got.Rows), ranges)
		for _, row := range got.Rows {
			must.Equal(t, "a row's count", row.Row.N, got.Rows[0].Row.N)
		}
	})
}
