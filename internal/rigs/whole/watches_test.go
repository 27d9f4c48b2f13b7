package whole

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// copyCounter replaces the counter's table with the count that it reads once the load has begun. So a swap that discards a write loses count.
// aim is called just before the beginning and the swap.
func copyCounter(machines []*Machine, aim func()) (swapped bool, err error) {
	var load client.Load
	aim()
	err = persist(machines, func(m *Machine) error {
		return m.Call(http.MethodPost, "/v1/loads", `{"table":"counter","replace":true,"lease_s":600}`, &load)
	})
	if err != nil {
		return false, err
	}
	n, err := countIn(machines, "counter", 1)
	if err == nil {
		err = fillLoad(machines, load, countRow(1, n))
	}
	if err != nil {
		return false, err
	}
	aim()
	var refused bool
	err = persist(machines, func(m *Machine) error {
		err := m.Call(http.MethodPost, "/v1/loads/"+load.ID+"/finish", "", nil)
		refused = refused || strings.Contains(fmt.Sprint(err), "was not replaced")
		if refused {
			return m.Call(http.MethodDelete, "/v1/loads/"+load.ID, "", nil)
		}
		return err
	})
	return !refused, err
}

func TestNoSwapDiscardsAWriteThatRacesItInAStorm(t *testing.T) {
	needLongTests(t)
	Run(t, Options{Seed: *firstSeed, Storage: 3, Export: 1}, func(c *Cluster) {
		c.addCounter("counter")
		c.addCounter("tally")
		all, rng := c.Machines(), rand.New(rand.NewPCG(c.Rand.Uint64(), 0))
		var added atomic.Int64
		var over atomic.Bool
		var users sync.WaitGroup
		var sent, swaps, refusals int
		// Half of the calls have a write start within a few milliseconds, through any node, in one range or in two.
		aim := func() {
			if rng.IntN(2) == 0 {
				return
			}
			sent++
			id, ops, first := fmt.Sprint("race-", sent), []string{addOne("counter"), addOne("tally")}[:1+rng.IntN(2)], rng.IntN(len(all))
			delay := time.Duration(rng.IntN(8000)) * time.Microsecond
			users.Go(func() {
				time.Sleep(delay)
				if _, err := commitOnce(slices.Concat(all[first:], all[:first]), id, ops...); err != nil {
					t.Error(err)
				}
				added.Add(1)
			})
			time.Sleep(time.Duration(rng.IntN(8000)) * time.Microsecond)
		}
		users.Go(func() {
			for ; !over.Load(); time.Sleep(time.Second) {
				switch swapped, err := copyCounter(all, aim); {
				case err != nil:
					t.Error(err)
					return
				case swapped:
					swaps++
				default:
					refusals++
				}
			}
		})
		for range 3 {
			c.Storm(10, all)
			c.Mend()
			c.AwaitWhole()
			time.Sleep(10 * time.Second)
		}
		over.Store(true)
		users.Wait()
		n, err := countIn(all, "counter", 1)
		t.Logf("%d writes, %d swaps and %d refusals", sent, swaps, refusals)
		if err != nil || int64(n) != added.Load() || swaps == 0 || refusals == 0 {
			c.Fatalf("%d writes have added %d, beside %d swaps and %d refusals: %v", added.Load(), n, swaps, refusals, err)
		}
	})
}
