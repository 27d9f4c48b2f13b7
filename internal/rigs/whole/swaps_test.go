package whole

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

// persist calls f with each machine in turn until it succeeds. It may be used beside a story, since it ends nothing.
func persist(machines []*Machine, f func(*Machine) error) (err error) {
	for began, i := time.Now(), 0; time.Since(began) < 5*time.Minute; i++ {
		if err = f(machines[i%len(machines)]); err == nil {
			break
		}
		time.Sleep(20 * time.Millisecond)
	}
	return err
}

// commitOnce sends a transaction, with one id and new dates, until it has committed.
func commitOnce(machines []*Machine, id string, ops ...string) (string, error) {
	var answer struct{ TS string }
	err := persist(machines, func(m *Machine) error {
		header, err := m.call(http.MethodGet, "/healthz", "", nil)
		if err != nil {
			return err
		}
		return m.Call(http.MethodPost, "/v1/txn", `{"ops":[`+strings.Join(ops, ",")+`]}`, &answer, "Idempotency-Key", id, base.SentHeader, header.Get(base.TimeHeader))
	})
	return answer.TS, err
}

func putCount(table string, id, n int) string {
	return fmt.Sprintf(`{"op":"put","table":%q,"row":{"id":%d,"n":%d}}`, table, id, n)
}

func addOne(table string) string {
	return fmt.Sprintf(`{"op":"add","table":%q,"key":{"id":1},"column":"n","delta":1}`, table)
}

func countIn(machines []*Machine, table string, id int) (int, error) {
	var read struct{ Row struct{ N int } }
	err := persist(machines, func(m *Machine) error {
		return m.Call(http.MethodGet, fmt.Sprintf("/v1/tables/%s/row?id=%d", table, id), "", &read)
	})
	return read.Row.N, err
}

func countRow(id, n int) string { return fmt.Sprintf(`{"id":%d,"n":%d}`+"\n", id, n) }

// fillLoad stores the only part of a load.
func fillLoad(machines []*Machine, load client.Load, rows string) error {
	return persist(machines, func(m *Machine) error {
		var part struct {
			ID     string
			Stored bool
		}
		path := "/v1/loads/" + load.ID + "/parts"
		err := m.Call(http.MethodPost, path, "{}", &part)
		path += "/" + part.ID
		if err == nil && !part.Stored {
			err = m.Call(http.MethodPost, path+"/rows?batch=0", rows, nil)
		}
		for err == nil && !part.Stored {
			err = m.Call(http.MethodPost, path+"/finish", "", &part)
		}
		return err
	})
}

// swapCounter replaces the counter's table with one whose row 0 has a number, whatever is written meanwhile.
func swapCounter(machines []*Machine, number int) error {
	var load client.Load
	err := persist(machines, func(m *Machine) error {
		return m.Call(http.MethodPost, "/v1/loads?discard_writes=true", `{"table":"counter","replace":true,"lease_s":600}`, &load)
	})
	if err == nil {
		err = fillLoad(machines, load, countRow(0, number)+countRow(1, 0))
	}
	if err != nil {
		return err
	}
	return persist(machines, func(m *Machine) error { return m.Call(http.MethodPost, "/v1/loads/"+load.ID+"/finish", "", nil) })
}

func TestSwapsInAStormShowNoOldRowAndApplyNothingTwice(t *testing.T) {
	needLongTests(t)
	Run(t, Options{Seed: *firstSeed, Storage: 3, Export: 1}, func(c *Cluster) {
		c.addCounter("counter")
		c.addCounter("tally")
		all, before := c.Machines(), c.lease(time.Hour)
		var swapped, tallied atomic.Int64
		var over atomic.Bool
		var users sync.WaitGroup
		repeat := func(pause time.Duration, do func(i int) error) {
			users.Go(func() {
				for i := 1; !over.Load(); i++ {
					if err := do(i); err != nil {
						t.Error(err)
						return
					}
					time.Sleep(pause)
				}
			})
		}
		repeat(5*time.Second, func(i int) error {
			defer swapped.Store(int64(i))
			return swapCounter(all, i)
		})
		for n, m := range all {
			repeat(100*time.Millisecond, func(int) error {
				least := swapped.Load()
				if least == 0 {
					return nil
				}
				number, err := countIn([]*Machine{m}, "counter", 0)
				if err == nil && int64(number) < least {
					return fmt.Errorf("%v reads table %d after swap %d", m, number, least)
				}
				return err
			})
			repeat(0, func(i int) error {
				id, ops, via := fmt.Sprint(n, "-", i), []string{addOne("counter"), addOne("tally")}[:1+i%2], slices.Concat(all[n:], all[:n])
				first, err := commitOnce(via, id, ops...)
				tallied.Add(int64(i % 2))
				if err != nil {
					return err
				}
				time.Sleep(time.Second)
				if again, err := commitOnce(via, id, ops...); err != nil || again != first {
					return fmt.Errorf("a repeat got %v in place of %v: %w", again, first, err)
				}
				return nil
			})
		}
		for range 3 {
			c.Storm(10, all)
			c.Mend()
			c.AwaitWhole()
		}
		over.Store(true)
		users.Wait()
		if n, err := countIn(all, "tally", 1); err != nil || int64(n) != tallied.Load() {
			c.Fatalf("%d transactions have added %d: %v", tallied.Load(), n, err)
		}
		var row json.RawMessage
		if err := c.Export[0].Call(http.MethodGet, before, "", &row); err != nil || string(row) != `{"id":1,"n":0}` {
			c.Fatalf("the export from before %d swaps gives %s: %v", swapped.Load(), row, err)
		}
		c.release(before)
	})
}

func TestAReplacedTablesRangesGoOnceNoRepeatCanCome(t *testing.T) {
	needLongTests(t)
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.addCounter("counter")
		c.Must(func(*Machine) error { return swapCounter(c.Storage, 1) })
		time.Sleep(base.OutcomeLifetime - 5*time.Second)
		kept := c.Status().Ranges
		if !Await(10*time.Second, func() bool { return c.Status().Ranges < kept }) {
			c.Fatalf("there are still %d ranges", kept)
		}
	})
}

func TestATableThatHasLostARangeAppliesNoRetryTwiceOnceItIsReplaced(t *testing.T) {
	needLongTests(t)
	err := errors.New("the story has not come to its swap")
	// The rig's own tables may lose ranges too, so its verdict does not count.
	Try(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		c.AwaitWhole()
		c.Must(func(*Machine) error { _, err := commitOnce(c.Storage, "before", addOne("counter")); return err })
		committed := time.Now()
		var list struct{ Ranges []client.Range }
		c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables/counter/ranges", "", &list) })
		lost := slices.DeleteFunc(c.Machines(), func(m *Machine) bool {
			return !slices.Contains(list.Ranges[0].Replicas[:2], "http://"+addrOf(m.Name()))
		})
		ids := []uint32{c.ID(lost[0]), c.ID(lost[1])}
		for _, m := range lost {
			c.Retire(m)
		}
		for _, id := range ids {
			c.GiveUp(id)
		}
		err = c.writeAfterLoss(committed)
	})
	if err != nil {
		t.Error(err)
	}
}

// writeAfterLoss replaces the counter, whose only range is lost with the outcome of a transaction that committed at the given time.
func (c *Cluster) writeAfterLoss(committed time.Time) error {
	began, body := time.Now(), `{"ops":[`+addOne("counter")+`]}`
	err := swapCounter(c.Storage, 1)
	swapped := time.Now()
	if err == nil {
		err = persist(c.Storage, func(m *Machine) error { return m.Call(http.MethodPost, "/v1/txn", body, nil) })
	}
	if err != nil || time.Since(began) > HealTime {
		return fmt.Errorf("a write without an id, after %v: %w", time.Since(began), err)
	}
	for ; time.Since(committed) < base.RepeatWindow; time.Sleep(30 * time.Second) {
		header, _ := c.Storage[0].call(http.MethodGet, "/healthz", "", nil)
		sent := time.Now()
		err := c.Storage[0].Call(http.MethodPost, "/v1/txn", body, nil, "Idempotency-Key", "before", base.SentHeader, header.Get(base.TimeHeader))
		if !strings.Contains(fmt.Sprint(err), "the old range") || time.Since(sent) > time.Second {
			return fmt.Errorf("the retry was not refused at once: after %v, its error is %w", time.Since(sent), err)
		}
	}
	if _, err := commitOnce(c.Storage, "after", addOne("counter")); err != nil || time.Since(swapped) > base.OutcomeLifetime+time.Second {
		return fmt.Errorf("a write with an id, after %v: %w", time.Since(swapped), err)
	}
	if n, err := countIn(c.Storage, "counter", 1); n != 2 {
		return fmt.Errorf("two new transactions have added %d: %w", n, err)
	}
	return nil
}

func needLongTests(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
}
