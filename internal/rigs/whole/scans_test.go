package whole

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

type counts struct {
	Rows []struct{ Row struct{ N int } }
	TS   uint64 `json:"ts,string"`
}

type plainRequest struct{ method, path, body string }

// bothWays has the scan and the read of the counter's first two rows.
var bothWays = []plainRequest{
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

// The write has its timestamp long before it reaches its range, which is read meanwhile.
func TestASlowWriteDoesNotLandBeneathARead(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		two, _ := c.countersMajority()
		slow, written := Without(c.Storage, two[0], c.Oracle())[0], make(chan string, 1)
		slow.SetDelay(30 * time.Millisecond)
		go func() { written <- must.Get(commitOnce([]*Machine{slow}, "slow", addOne("counter"))) }()
		var lastWithout uint64
		for len(written) == 0 {
			var got counts
			must.Do(two[0].Call(http.MethodGet, bothWays[0].path, "", &got))
			if got.Rows[0].Row.N == 0 {
				lastWithout = got.TS
			}
			time.Sleep(time.Millisecond)
		}
		if ts := must.Get(strconv.ParseUint(<-written, 10, 64)); ts < lastWithout {
			c.Fatalf("the read at %d lacks the write at %d", lastWithout, ts)
		}
	})
}

// The node's clocks stand still, so its view has not lapsed when it wakes. The requests are waiting for it.
func TestAFrozenNodeServesNoRowsByARightThatHasGone(t *testing.T) {
	// The second table is new to the node, which therefore gets a later view between the two.
	twoTables := []plainRequest{
		{http.MethodPost, "/v1/read", `{"reads":[{"table":"counter","key":{"id":1}},{"table":"later","key":{"id":1}}]}`},
		{http.MethodPost, "/v1/txn", `{"ops":[` + addOne("counter") + "," + addOne("later") + `]}`},
	}
	for refusal, change := range map[string]plainRequest{
		"unauthorized":    {http.MethodDelete, "/v1/keys/doomed", ""},
		"forbidden":       {http.MethodPatch, "/v1/keys/doomed", `{"tables":["later"]}`},
		"table_not_found": {http.MethodDelete, "/v1/tables/counter", ""},
	} {
		t.Run(refusal, func(t *testing.T) {
			Run(t, Options{Storage: 4}, func(c *Cluster) {
				c.addCounter("counter")
				var key client.Key
				c.Must(func(m *Machine) error {
					return m.Call(http.MethodPost, "/v1/keys", `{"name":"doomed","role":"writer"}`, &key)
				})
				two, _ := c.countersMajority()
				frozen := Without(c.Storage, two[0], two[1], c.Oracle())[0]
				frozen.Suspend()
				c.addCounter("later")
				c.Must(func(m *Machine) error { return m.Change(change.method, change.path, change.body, nil) })
				var calls sync.WaitGroup
				defer calls.Wait()
				for _, r := range slices.Concat(bothWays, twoTables, []plainRequest{{http.MethodGet, counterRow, ""}}) {
					calls.Go(func() {
						var err error
						Await(time.Minute, func() bool { // a node admits few reads at once of a table whose rows it has yet to see
							err = frozen.Call(r.method, r.path, r.body, nil, "Authorization", "Bearer "+key.Key)
							return !strings.Contains(fmt.Sprint(err), `"busy"`)
						})
						if !strings.Contains(fmt.Sprint(err), refusal) {
							t.Errorf("%v gives %v", r, err)
						}
					})
				}
				time.Sleep(50 * time.Millisecond)
				for _, m := range Without(c.Storage, frozen) { // so that it hears from its clients first
					m.SetDelay(100 * time.Millisecond)
				}
				frozen.Resume()
			})
		})
	}
}
