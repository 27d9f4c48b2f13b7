package whole

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// The load is that on the fault suite's registers. Delayed packets stand for its starved cores or slow disk, which make each round as long.
func TestWritesThatFightOverRowsKeepTheSuitesLimitWhenRoundsAreSlow(t *testing.T) {
	const rows, writes, limit = 8, 300, 2 * time.Second
	var late atomic.Int64
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		c.Must(func(m *Machine) error {
			return m.Change(http.MethodPost, "/v1/tables", `{"name":"registers","columns":[{"name":"id","type":"int64"}],"primary_key":["id"]}`, nil)
		})
		c.Must(func(m *Machine) error {
			return m.Change(http.MethodPost, "/v1/tables/registers/split", `{"keys":[{"id":4}]}`, nil)
		})
		c.AwaitWhole()
		offer := func() {
			var writing sync.WaitGroup
			for i := range writes {
				condition := map[bool]string{true: `,"if_version":"0"`}[i%3 == 0]
				body := fmt.Sprintf(`{"ops":[{"op":"delete","table":"registers","key":{"id":%d}%s},{"op":"delete","table":"registers","key":{"id":%d}}]}`,
					i%rows, condition, (i+rows/2)%rows)
				writing.Go(func() {
					if began := time.Now(); c.Storage[i%3].Call(http.MethodPost, "/v1/txn", body, nil) != nil || time.Since(began) > limit {
						late.Add(1)
					}
				})
				time.Sleep(2 * time.Second / 10 / rows) // so each row has ten writes a second
			}
			writing.Wait()
		}
		offer()
		if late.Load() > 0 {
			c.Fatalf("%d writes were late or refused while rounds were quick", late.Load())
		}
		for _, m := range c.Storage {
			m.SetDelay(40 * time.Millisecond)
		}
		offer()
	})
	known.Bug(t, "starved-suite", func() error {
		if late.Load() > 0 {
			return known.Broken("%d of %d writes were refused, or took over %v", late.Load(), writes, limit)
		}
		return nil
	})
}
