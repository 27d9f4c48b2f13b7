package whole

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// countersMajority returns the leader and one follower of the counter's first range, and their ids in order.
func (c *Cluster) countersMajority() (two []*Machine, ids []base.NodeID) {
	c.AwaitWhole()
	var list struct{ Ranges []client.Range }
	c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables/counter/ranges", "", &list) })
	first := list.Ranges[0]
	followers := slices.DeleteFunc(first.Replicas, func(url string) bool { return url == first.Leader })
	for _, url := range []string{first.Leader, followers[0]} {
		m := c.Storage[slices.IndexFunc(c.Storage, func(m *Machine) bool { return m.advertises(client.Node{URL: url}) })]
		two, ids = append(two, m), append(ids, base.NodeID(c.ID(m)))
	}
	slices.Sort(ids)
	return two, ids
}

// adminAt returns a Go client that gives up after 8 s. The caller must close it.
func (c *Cluster) adminAt(m *Machine) *client.Client {
	return must.Get(client.New(client.Config{URLs: []string{m.URL()}, Key: c.key, DialContext: c.outside.dial, RetryFor: 8 * time.Second}))
}

func (c *Cluster) mustFail(what string, err error, with string) {
	if err == nil || !strings.Contains(err.Error(), with) {
		c.Fatalf("%s gives %v, and should fail with %s", what, err, with)
	}
}

func (c *Cluster) mustBePending(err error, ids []base.NodeID) {
	if pending, ok := errors.AsType[*client.PendingError](err); !ok || !slices.Equal(pending.WaitingFor, ids) || client.CodeOf(err) != client.Pending {
		c.Fatalf("the change should wait for %v, and gives: %v", ids, err)
	}
}

func TestADeletionIsPendingWhileAMajorityOfARangeCouldStillServe(t *testing.T) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		const row = "/v1/tables/counter/row?id=1"
		c.addCounter("counter")
		frozen, ids := c.countersMajority()
		others, ctx := Without(c.Storage, frozen...), context.Background()
		admin := c.adminAt(others[0])
		defer admin.Close()
		key := must.Get(admin.CreateKey(ctx, client.Key{Name: "doomed", Role: "writer"}))
		keys := must.Get(admin.Keys(ctx))
		var table client.TaggedTable
		must.Do(others[0].Call(http.MethodGet, "/v1/tables/counter", "", &table))
		deleteKey := func() error { return admin.DeleteKeyIfMatch(ctx, "doomed", keys[len(keys)-1].ETag) }
		deleteTable := func() error { return admin.DeleteTableIfMatch(ctx, "counter", table.ETag) }
		mustRefuse := func(machines []*Machine) {
			for _, m := range machines {
				c.mustFail("the key", m.Call(http.MethodGet, row, "", nil, "Authorization", "Bearer "+key.Key), "unauthorized")
				c.mustFail("the table", m.Call(http.MethodGet, row, "", nil), "table_not_found")
			}
		}

		frozen[0].Suspend()
		frozen[1].Suspend()
		c.mustBePending(deleteKey(), ids)
		c.mustBePending(deleteTable(), ids)
		mustRefuse(others)
		err := admin.CreateTable(ctx, table.Table)
		c.mustFail("a new table of that name", err, fmt.Sprintf("the nodes %v could still serve", ids))

		time.AfterFunc(3*time.Second, frozen[0].Resume)
		if err := errors.Join(deleteKey(), deleteTable()); err != nil {
			c.Fatalf("once a majority is back: %v", err)
		}
		frozen[0].Suspend()
		if err := errors.Join(deleteKey(), deleteTable()); err != nil {
			c.Fatalf("a repeat of a complete deletion: %v", err)
		}
		c.Mend()
		c.AwaitWhole()
		mustRefuse(c.Storage)
	})
}

func TestAReplacedTableIsWithheldUntilItsOldRowsCannotBeRead(t *testing.T) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		frozen, ids := c.countersMajority()
		others, ctx := Without(c.Storage, frozen...), context.Background()
		admin := c.adminAt(others[0])
		defer admin.Close()
		frozen[0].Suspend()
		frozen[1].Suspend()
		time.Sleep(5 * time.Second)
		load := must.Get(admin.BeginLoad(ctx, client.LoadRequest{Table: "counter", Replace: true, DiscardWrites: true}))
		must.Do(fillLoad(others, load, countRow(1, 7)))

		c.mustBePending(admin.FinishLoad(ctx, load), ids)
		const why = "waits until no node can serve its old rows"
		c.mustFail("a read", others[1].Call(http.MethodGet, "/v1/tables/counter/row?id=1", "", nil), why)
		c.mustFail("a write", others[1].Call(http.MethodPost, "/v1/txn", `{"ops":[`+addOne("counter")+`]}`, nil), why)
		c.mustFail("an export", others[1].Call(http.MethodPost, "/v1/exports", `{"table":"counter"}`, nil), why)

		c.Mend()
		if err := admin.FinishLoad(ctx, load); err != nil {
			c.Fatalf("once the nodes are back: %v", err)
		}
		if n, err := countIn(frozen, "counter", 1); n != 7 {
			c.Fatalf("the new table has %d: %v", n, err)
		}
	})
}

func TestGivingUpANodeEndsADeletionsWaitAndOtherTablesNeverWait(t *testing.T) {
	var ended bool
	// The rig's own tables may lose ranges too, so its verdict does not count.
	outcome := Try(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		dead, ids := c.countersMajority()
		admin, ctx := c.adminAt(Without(c.Storage, dead...)[0]), context.Background()
		defer admin.Close()
		gone := c.ID(dead[0])
		c.Retire(dead[0])
		dead[1].Suspend()
		time.Sleep(5 * time.Second)
		c.mustBePending(admin.DeleteTable(ctx, "counter"), ids)
		c.addCounter("other")
		if err := admin.DeleteTable(ctx, "other"); err != nil {
			c.Fatalf("a table whose ranges all work: %v", err)
		}
		c.GiveUp(gone)
		c.addCounter("counter")
		ended = true
	})
	if !ended {
		t.Error(outcome.Err)
	}
}

// Removing a node does not say that it has stopped. Every table is deleted, so that nothing else keeps the two in the cluster.
func TestRemovingTwoFrozenNodesCompletesNoDeletion(t *testing.T) {
	needLongStories(t)
	var afterRemoval, afterGiveUp error
	// The rig's own tables go too, so its verdict does not count.
	Try(t, Options{Storage: 5, DeadAfter: 5 * time.Second}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.addCounter("counter")
		two, ids := c.countersMajority()
		via := Without(c.Storage, two...)[0]
		var list struct{ Tables []struct{ Name, ETag string } }
		c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables", "", &list) })
		deleteAll := func() (ofCounter error) {
			for _, table := range list.Tables {
				if err := via.Call(http.MethodDelete, "/v1/tables/"+table.Name, "", nil, "If-Match", table.ETag); table.Name == "counter" {
					ofCounter = err
				}
			}
			return ofCounter
		}
		for _, m := range two {
			m.Suspend()
		}
		time.Sleep(failoverTime)
		c.mustFail("the deletion", deleteAll(), ": 202 ")
		for _, id := range ids {
			c.Remove(uint32(id))
		}
		time.Sleep(outageTime)
		afterRemoval = deleteAll()
		for _, id := range ids {
			c.GiveUp(uint32(id))
		}
		afterGiveUp = deleteAll()
	})
	if afterRemoval == nil || !strings.Contains(afterRemoval.Error(), ": 202 ") || afterGiveUp != nil {
		t.Errorf("the deletion got %v once they were removed, and %v once they were given up", afterRemoval, afterGiveUp)
	}
}

// An empty node takes a frozen follower's address just as its leader freezes too. Nobody has said that either has stopped.
func TestAFrozenNodeThatWasOnlyReplacedServesNoDeletedTable(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.addCounter("counter")
		two, _ := c.countersMajority()
		admin := c.adminAt(Without(c.Storage, two...)[0])
		defer admin.Close()
		two[1].Suspend()
		successor, before := c.Add(two[1].Role), c.Logged("started")
		successor.TakeName(two[1].Name())
		c.Publish()
		successor.Start()
		for end := time.Now().Add(failoverTime); c.Logged("started") == before && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
		two[0].Suspend()
		time.Sleep(failoverTime)
		err := admin.DeleteTable(context.Background(), "counter")
		if err != nil && client.CodeOf(err) != client.Pending {
			c.Fatalf("delete the table: %v", err)
		}
		c.Isolate(two...)
		two[1].Resume()
		two[0].Resume()
		if err == nil && two[0].Call(http.MethodGet, counterRow, "", nil) == nil {
			c.Fatalf("a row is served after its table's deletion got 204")
		}
		c.Retire(two[1])
		c.Clients.Rest(false)
	})
}
