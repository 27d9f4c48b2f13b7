package whole

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// recoverMeta gives some members up, and recovers the meta group as the command does. Its operator knows that no load has finished unseen.
func (c *Cluster) recoverMeta(gone ...uint32) client.MetaRecovery {
	return c.recoverMetaSaying("unfinished", gone...)
}

// recoverMetaSaying gives every load that the plan lists one end.
func (c *Cluster) recoverMetaSaying(end string, gone ...uint32) (plan client.MetaRecovery) {
	for _, id := range gone {
		c.GiveUp(id)
	}
	c.Must(func(m *Machine) error {
		plan = client.MetaRecovery{}
		if err := m.callWithSecret(http.MethodGet, "/v1/recovery", "", &plan); err != nil {
			return err
		}
		var loads []string
		for _, l := range plan.Loads {
			loads = append(loads, l.ID)
		}
		if loads != nil {
			refusal := m.callWithSecret(http.MethodPost, "/v1/recovery", fmt.Sprintf(`{"plan":%q}`, plan.Plan), nil)
			if !strings.Contains(fmt.Sprint(refusal), "428") {
				c.Fatalf("a recovery without a word on the loads %v got %v", loads, refusal)
			}
			if err := m.callWithSecret(http.MethodGet, "/v1/recovery?"+end+"="+strings.Join(loads, ","), "", &plan); err != nil {
				return err
			}
		}
		return m.callWithSecret(http.MethodPost, "/v1/recovery", string(must.Get(json.Marshal(map[string]any{"plan": plan.Plan, end: loads}))), &plan)
	})
	return plan
}

func (c *Cluster) idsOf(machines []*Machine) (ids []uint32) {
	for _, m := range machines {
		ids = append(ids, c.ID(m))
	}
	return ids
}

func (c *Cluster) change(method, path, body string, answer any) {
	c.Must(func(m *Machine) error { return m.Change(method, path, body, answer) })
}

func (c *Cluster) hasRangeOnlyOn(machines []*Machine) bool {
	return slices.ContainsFunc(c.lastingTables(), func(table string) bool {
		return slices.ContainsFunc(c.rangesOf(table), func(r client.Range) bool { return len(Without(c.machinesOf(r), machines...)) == 0 })
	})
}

// replaceAndHeal recovers the tables, and puts new machines in the place of some.
func (c *Cluster) replaceAndHeal(lost []*Machine) {
	for _, m := range lost {
		c.Retire(m)
	}
	c.recoverTables(func() {})
	for range lost {
		c.Add(meta.StorageNode).Start()
	}
	c.check(c.WholeWithin(3 * time.Minute))
}

func TestTheMetaGroupIsRecoveredFromAMinority(t *testing.T) {
	for _, o := range []Options{{Storage: 2}, {Storage: 3, Export: 1}, {Storage: 5}} {
		eachSeed(t, o, func(c *Cluster) {
			c.addCounter("counter")
			c.AwaitWhole()
			before := must.Get(commitOnce(c.Storage, "before", addOne("counter")))
			c.Clients.Rest(true)
			time.Sleep(20 * time.Second)
			lost := slices.Clone(c.Storage[:(o.Storage+1)/2])
			for o.Storage == 5 && c.hasRangeOnlyOn(lost) {
				c.Rand.Shuffle(len(c.Storage), func(i, j int) { c.Storage[i], c.Storage[j] = c.Storage[j], c.Storage[i] })
				copy(lost, c.Storage)
			}
			if o.Storage == 2 {
				lost[0] = c.Oracle()
			}
			ids := c.idsOf(lost)
			defer c.Clients.Recovering()()
			for _, m := range lost {
				m.PowerOff()
			}
			last := Without(c.Storage, lost...)[0]
			time.Sleep(10 * time.Second)
			if err := last.callWithSecret(http.MethodGet, "/v1/recovery", "", nil); err == nil || !strings.Contains(err.Error(), "are down") {
				c.Fatalf("a plan while the others may return: %v", err)
			}
			if plan := c.recoverMeta(ids...); !plan.Done || len(plan.TableChanges)+len(plan.InDoubt) > 0 || len(plan.Gone) != len(ids) {
				c.Fatalf("the plan was %+v", plan)
			}
			c.replaceAndHeal(lost)
			after := must.Get(commitOnce(c.Storage, "after", addOne("counter")))
			if count := c.column("counter")[1]; count != 2 || must.Get(strconv.Atoi(after)) <= must.Get(strconv.Atoi(before)) {
				c.Fatalf("the count is %d, after commits at %s and at %s", count, before, after)
			}
			c.Clients.Rest(false)
		})
	}
}

func TestTheMetaGroupIsRecoveredFromItsLastDisk(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		c.AwaitWhole()
		c.Clients.Rest(true)
		time.Sleep(20 * time.Second)
		defer c.Clients.Recovering()()
		last, lost := c.Storage[0], slices.Clone(c.Storage[1:])
		ids := c.idsOf(lost)
		for _, m := range lost {
			m.PowerOff()
		}
		last.Stop()
		must.Equal(t, "the rows that can be read out of its folder", c.rescued(last, "counter"), countRow(1, 0))
		last.Start()
		time.Sleep(2 * c.DeadAfter)
		c.recoverMeta(ids...)
		c.Must(func(m *Machine) error {
			return m.Change(http.MethodPost, "/v1/schedules", `{"name":"yearly","tables":["counter"],"cron":"0 0 1 7 *"}`, nil)
		})
		c.recoverTables(func() {})
		c.check(serves(last, counterRow))
		c.replaceAndHeal(lost)
		c.check(last.Call(http.MethodGet, counterRow, "", nil))
		c.Clients.Rest(false)
	})
}

// The survivor was down while a key was deleted and a table created. Only the export node has heard of those.
func TestARecoveredMetaGroupTakesInWhatOnlyOtherNodesHaveHeard(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		var key struct{ Key string }
		c.addCounter("counter")
		c.change(http.MethodPost, "/v1/keys", `{"name":"revoked","role":"admin"}`, &key)
		c.AwaitWhole()
		c.Clients.Rest(true)
		time.Sleep(20 * time.Second)
		defer c.Clients.Recovering()()
		last, lost := c.Storage[0], slices.Clone(c.Storage[1:])
		ids := c.idsOf(lost)
		last.PowerOff()
		time.Sleep(20 * time.Second)
		c.change(http.MethodDelete, "/v1/keys/revoked", "", nil)
		c.addCounter("later")
		before := must.Get(commitOnce(lost, "before", addOne("later")))
		time.Sleep(20 * time.Second)
		for _, m := range lost {
			m.PowerOff()
		}
		last.Start()
		time.Sleep(10 * time.Second)
		plan := c.recoverMeta(ids...)
		cutPower(time.Second, last)
		for _, m := range lost { // they find each other, and must stay out
			m.Start()
		}
		time.Sleep(20 * time.Second)
		for _, m := range lost {
			if m.Call(http.MethodGet, counterRow, "", nil) == nil {
				c.Fatalf("%v serves, though it was given up", m)
			}
			m.PowerOff()
		}
		c.replaceAndHeal(lost)
		after := must.Get(commitOnce(c.Storage, "after", addOne("later")))
		refusal := last.Call(http.MethodGet, "/v1/tables", "", nil, "Authorization", "Bearer "+key.Key)
		if !strings.Contains(fmt.Sprint(refusal), "401") || c.column("later")[1] != 2 || must.Get(strconv.Atoi(after)) <= must.Get(strconv.Atoi(before)) {
			c.Fatalf("the deleted key gets %v, and the count is %d after commits at %s and at %s. The plan was %+v", refusal, c.column("later")[1], before, after, plan)
		}
		c.Clients.Rest(false)
	})
}

// The survivor was down while a key was deleted, and no other node is left to show that.
func TestNoRetryTakesALaterKeyAfterTheMetaGroupsRecovery(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		const path, key = "/v1/keys/k", `{"name":"k","role":"reader"}`
		c.change(http.MethodPost, "/v1/keys", key, nil)
		c.AwaitWhole()
		c.Clients.Rest(true)
		time.Sleep(20 * time.Second)
		defer c.Clients.Recovering()()
		last, lost := c.Storage[0], slices.Clone(c.Storage[1:])
		ids := c.idsOf(lost)
		last.PowerOff()
		time.Sleep(20 * time.Second)
		now := func(m *Machine) string {
			return must.Get(m.call(http.MethodGet, "/v1/tables", "", nil)).Get(base.TimeHeader)
		}
		first := now(lost[0])
		job := func(m *Machine, headers ...string) error {
			return m.Call(http.MethodDelete, path, "", nil, append(headers, "Idempotency-Key", "job", base.SentHeader, now(m))...)
		}
		c.check(job(lost[0], base.FirstSentHeader, first))
		for _, m := range lost {
			m.PowerOff()
		}
		last.Start()
		time.Sleep(10 * time.Second)
		c.recoverMeta(ids...)
		c.replaceAndHeal(lost)
		c.change(http.MethodDelete, path, "", nil)
		c.change(http.MethodPost, "/v1/keys", key, nil)
		time.Sleep(5 * time.Second)
		if dated, undated := job(last, base.FirstSentHeader, first), job(last); !strings.Contains(fmt.Sprint(dated), "first sent before") || !strings.Contains(fmt.Sprint(undated), base.FirstSentHeader) {
			c.Fatalf("the retry got %v, and without its first date %v", dated, undated)
		}
		c.change(http.MethodDelete, path, "", nil)
		c.Clients.Rest(false)
	})
}

func TestRowsAreRescuedFromAStoreThatHasLostAMarker(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		c.count(c.Storage, "kept", 5)
		c.CutLogs(outageTime)
		m := c.Storage[0]
		m.Stop()
		whole := m.Image()
		for _, lost := range []string{"marker.manifest.", "marker.format-version.", "marker."} {
			m.EditDisk(func(files vfs.FS) {
				for _, path := range filesUnder(files, Dir+"/data/store") {
					if strings.HasPrefix(files.PathBase(path), lost) {
						must.Do(files.Remove(path))
					}
				}
			})
			c.mustHaveKeptFive(m)
			m.PutBack(whole)
		}
	})
}

func TestARecoveredMetaGroupGivesNoUnfinishedLoadItsName(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		live := c.beginBulkLoad(1, 2, 0)
		defer live.Close()
		live.must("the first load", live.run())
		unfinished := c.beginBulkLoad(2, 2, 0)
		defer unfinished.Close()
		unfinished.must("half of the second", unfinished.send(unfinished.parts[0]))
		c.AwaitWhole()
		time.Sleep(20 * time.Second)
		defer c.Clients.Recovering()()
		lost := slices.Clone(c.Storage[1:])
		ids := c.idsOf(lost)
		for _, m := range lost {
			m.PowerOff()
		}
		time.Sleep(10 * time.Second)
		if plan := c.recoverMeta(ids...); len(plan.TableChanges) != 1 || plan.TableChanges[0].Change != "set_aside" {
			c.Fatalf("the plan was %+v", plan)
		}
		c.replaceAndHeal(lost)
		c.change(http.MethodGet, "/v1/tables/bulk", "", nil)
		live.check()
		c.Clients.Rest(false)
	})
}

// The survivor has every row of the load, but was down when that finished.
func TestALoadThatFinishedUnseenGetsItsNameOnTheOperatorsWord(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		old := c.beginBulkLoad(1, 2, 0)
		defer old.Close()
		old.must("the first load", old.run())
		b := c.beginBulkLoad(2, 2, 0)
		defer b.Close()
		for _, part := range b.parts {
			b.must("a part", b.send(part))
		}
		c.AwaitWhole()
		time.Sleep(5 * time.Second)
		defer c.Clients.Recovering()()
		last, lost := c.Storage[0], slices.Clone(c.Storage[1:])
		ids := c.idsOf(lost)
		last.PowerOff()
		time.Sleep(10 * time.Second)
		b.must("its end", b.finish())
		for _, m := range lost {
			m.PowerOff()
		}
		last.Start()
		time.Sleep(10 * time.Second)
		if plan := c.recoverMetaSaying("finished", ids...); len(plan.Loads) != 1 {
			c.Fatalf("the plan was %+v", plan)
		}
		c.replaceAndHeal(lost)
		b.check()
		c.Clients.Rest(false)
	})
}

// The load's second part was never sent, so no node has those keys.
func TestNoDeletionWaitsForKeysThatARecoveredMetaGroupFoundNoReplicaOf(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.change(http.MethodPost, "/v1/keys", `{"name":"unwanted","role":"reader"}`, nil)
		b := c.beginBulkLoad(1, 2, 0)
		defer b.Close()
		b.must("half of a load", b.send(b.parts[0]))
		c.AwaitWhole()
		time.Sleep(20 * time.Second)
		defer c.Clients.Recovering()()
		lost := slices.Clone(c.Storage[1:])
		ids := c.idsOf(lost)
		for _, m := range lost {
			m.PowerOff()
		}
		time.Sleep(10 * time.Second)
		setAside := c.recoverMeta(ids...).TableChanges[0].Table
		c.change(http.MethodDelete, "/v1/keys/unwanted", "", nil)
		c.change(http.MethodDelete, "/v1/tables/"+setAside, "", nil)
		c.addCounter(setAside)
		c.replaceAndHeal(lost)
		c.Clients.Rest(false)
	})
}
