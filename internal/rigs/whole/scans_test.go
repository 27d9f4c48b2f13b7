package whole

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

type counts struct {
	Rows []struct{ Row struct{ N int } }
}

// bothWays has the scan and the read of the counter's first two rows.
var bothWays = [...]struct{ method, path, body string }{
	{http.MethodGet, "/v1/tables/counter/rows", ""},
	{http.MethodPost, "/v1/read", `{"reads":[{"table":"counter","key":{"id":1}},{"table":"counter","key":{"id":2}}]}`},
}

// Both rows are locked at every moment, and change many times while a read's timestamp is on its way.
func TestASlowReadOfHotRowsShowsWholeTransfers(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.addCounter("counter")
		must.Get(commitOnce(c.Storage, "second", putCount("counter", 2, 0)))
		c.Must(func(m *Machine) error {
			return m.Call(http.MethodPost, "/v1/tables/counter/split", `{"keys":[{"id":2}]}`, nil)
		})
		ctx, stop := context.WithCancel(context.Background())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stop()
		for i := range 6 {
			writers.Go(func() {
				for ctx.Err() == nil {
					_ = c.Storage[i%3].Call(http.MethodPost, "/v1/txn", `{"ops":[`+addOne("counter")+`,{"op":"add","table":"counter","key":{"id":2},"column":"n","delta":-1,"min":-1000000}]}`, nil)
				}
			})
		}
		c.Export[0].SetDelay(20 * time.Millisecond)
		for i, last := 0, 0; i < 10; i++ {
			var got counts
			way := bothWays[i%2]
			if err := c.Export[0].Call(way.method, way.path, way.body, &got); err != nil || got.Rows[0].Row.N <= last || got.Rows[0].Row.N != -got.Rows[1].Row.N {
				c.Fatalf("after %d transfers, %s gives %v: %v", last, way.path, got, err)
			}
			last = got.Rows[0].Row.N
		}
	})
}

// The node's clocks stand still, so its view has not lapsed when it wakes.
func TestAFrozenNodeReadsNoSeveralRowsByARightThatHasGone(t *testing.T) {
	for _, way := range bothWays {
		for path, refusal := range map[string]string{"/v1/keys/doomed": "unauthorized", "/v1/tables/counter": "table_not_found"} {
			t.Run(fmt.Sprint(way.method, " ", refusal), func(t *testing.T) {
				Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
					c.addCounter("counter")
					var key client.Key
					c.Must(func(m *Machine) error {
						return m.Call(http.MethodPost, "/v1/keys", `{"name":"doomed","role":"reader"}`, &key)
					})
					frozen := c.Export[0]
					read := func() error {
						return frozen.Call(way.method, way.path, way.body, nil, "Authorization", "Bearer "+key.Key)
					}
					must.Do(read())
					frozen.Suspend()
					c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, path, "", nil) })
					time.AfterFunc(time.Second, frozen.Resume) // the request is waiting for it
					c.mustFail("a read after the deletion", read(), refusal)
				})
			})
		}
	}
}
