package whole

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// behindTheirBacks freezes a majority of the counter's range with its clocks, and runs a story that takes those for gone.
// They then wake where they reach only each other, and must not serve a read with the secret that the story was given.
func behindTheirBacks(t *testing.T, story func(c *Cluster, frozen []*Machine, ids []base.NodeID)) {
	var answers []error
	outcome := Try(t, Options{Storage: 5}, func(c *Cluster) { // the rig's own tables may be left without their nodes, so its verdict does not count
		c.Clients.Rest(true)
		c.addCounter("counter")
		var key client.Key
		c.Must(func(m *Machine) error {
			return m.Change(http.MethodPost, "/v1/keys", `{"name":"app","role":"writer"}`, &key)
		})
		two, ids := c.countersMajority()
		read := func(m *Machine) error {
			return m.Call(http.MethodGet, counterRow, "", nil, "Authorization", "Bearer "+key.Key)
		}
		for _, m := range two {
			c.check(read(m))
		}
		for _, m := range two {
			m.Suspend()
		}
		time.Sleep(failoverTime)
		story(c, two, ids)
		c.Isolate(two...)
		got := make(chan error)
		for _, m := range two {
			m.Resume()
			defer c.Retire(m)
			go func() { got <- read(m) }()
		}
		answers = []error{<-got, <-got}
		c.Fatalf("the story is over")
	})
	if answers == nil {
		t.Fatal(outcome.Err)
	}
	for _, err := range answers {
		if err == nil || !strings.Contains(err.Error(), "has not heard from the meta group") {
			t.Errorf("a read at a node that has woken gives %v, and should say that the node is cut off", err)
		}
	}
}

func (c *Cluster) giveUpAll(ids []base.NodeID) {
	for _, id := range ids {
		c.GiveUp(uint32(id))
	}
}

func TestVotersThatWereOnlyFrozenWhenGivenUpServeNoDeletedTable(t *testing.T) {
	behindTheirBacks(t, func(c *Cluster, frozen []*Machine, ids []base.NodeID) {
		c.giveUpAll(ids)
		admin := c.adminAt(Without(c.Storage, frozen...)[0])
		defer admin.Close()
		c.check(admin.DeleteTable(context.Background(), "counter"))
	})
}

func TestVotersThatWereOnlyFrozenWhenGivenUpServeNoDeletedKey(t *testing.T) {
	needLongTests(t)
	behindTheirBacks(t, func(c *Cluster, frozen []*Machine, ids []base.NodeID) {
		c.giveUpAll(ids)
		admin := c.adminAt(Without(c.Storage, frozen...)[0])
		defer admin.Close()
		c.check(admin.DeleteKey(context.Background(), "app"))
	})
}

func (c *Cluster) overwriteCounter() {
	c.Must(func(m *Machine) error {
		return m.Change(http.MethodPost, "/v1/txn", `{"ops":[{"op":"put","table":"counter","row":{"id":1,"n":1}}]}`, nil)
	})
}

func TestVotersThatWereOnlyFrozenWhenTheirRangeWasRecoveredServeNoOldRow(t *testing.T) {
	needLongTests(t)
	behindTheirBacks(t, func(c *Cluster, _ []*Machine, ids []base.NodeID) {
		c.giveUpAll(ids)
		time.Sleep(outageTime)
		c.recoverAll(func() {})
		c.overwriteCounter()
	})
}

func TestVotersThatWereOnlyFrozenWhenClonesTookTheirPlacesServeNoOldRow(t *testing.T) {
	needLongTests(t)
	behindTheirBacks(t, func(c *Cluster, frozen []*Machine, _ []base.NodeID) {
		for _, m := range frozen {
			clone := c.Add(meta.StorageNode)
			clone.PutBack(m.Image())
			clone.Start()
		}
		c.overwriteCounter()
	})
}
