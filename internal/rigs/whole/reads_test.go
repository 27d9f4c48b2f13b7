package whole

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

const counterRow = "/v1/tables/counter/row?id=1"

// besideTheMetaLeader divides five nodes into a majority of the counter's range, the meta leader, and the rest.
func (c *Cluster) besideTheMetaLeader() (two []*Machine, leader *Machine, rest []*Machine) {
	for range 10 {
		two, _ = c.countersMajority()
		leader = c.Oracle()
		if !slices.Contains(two, leader) {
			return two, leader, Without(Without(c.Storage, two...), leader)
		}
		leader.Restart()
		time.Sleep(failoverTime)
	}
	c.Fatalf("the counter's range always needs the meta leader")
	return nil, nil, nil
}

func TestReadsGoOnWhileTheMetaGroupHasNoLeader(t *testing.T) {
	Run(t, Options{Storage: 5, Export: 1}, func(c *Cluster) {
		c.addCounter("counter")
		two, leader, rest := c.besideTheMetaLeader()
		leader.Pause()
		rest[0].Pause()
		rest[1].StallLog(4 * time.Second) // so it cannot vote for a successor
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			for _, m := range slices.Concat(two, c.Export) {
				began := time.Now()
				if err := m.Call(http.MethodGet, counterRow, "", nil); err != nil || time.Since(began) > 50*time.Millisecond {
					c.Fatalf("a read through %v took %v: %v", m, time.Since(began), err)
				}
			}
		}
	})
}

// The node's clocks stand still, so its view has not lapsed when it wakes. By then the meta group is down, and only the range can tell it.
func TestAFrozenNodeHearsOfADeletionFromTheRangeThatItReads(t *testing.T) {
	Run(t, Options{Storage: 5, Export: 1}, func(c *Cluster) {
		c.addCounter("counter")
		var key client.Key
		c.Must(func(m *Machine) error {
			return m.Call(http.MethodPost, "/v1/keys", `{"name":"doomed","role":"writer"}`, &key)
		})
		two, _ := c.countersMajority()
		frozen := c.Export[0]
		read := func() error {
			return frozen.Call(http.MethodGet, counterRow, "", nil, "Authorization", "Bearer "+key.Key)
		}
		if err := read(); err != nil {
			c.Fatalf("before the deletion: %v", err)
		}
		frozen.Suspend()
		c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, "/v1/keys/doomed", "", nil) })
		for _, m := range Without(c.Storage, two...) {
			m.Pause()
		}
		frozen.Resume()
		c.mustFail("a read with the deleted key", read(), "has not heard from the meta group")
	})
}
