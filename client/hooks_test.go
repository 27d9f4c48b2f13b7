package client

import (
	"math"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// AgeCommit makes a commit whose outcome is unknown seem to have been first sent so long ago. A simulation does not reach that clock.
func (c *Client) AgeCommit(idempotencyKey string, age time.Duration) {
	c.openCommits.mu.Lock()
	defer c.openCommits.mu.Unlock()
	for id, d := range c.openCommits.open {
		if id.idempotencyKey == idempotencyKey {
			d.mu.Lock()
			d.since = boottime.Now() - age
			d.mu.Unlock()
		}
	}
}

// OpenCommits returns how many transactions the client remembers.
func (c *Client) OpenCommits() int {
	c.openCommits.mu.Lock()
	defer c.openCommits.mu.Unlock()
	return len(c.openCommits.open)
}

// ShareNoReads has each read of a table make its own calls, as if it were of a range of its own.
func (c *Client) ShareNoReads(table string) {
	reads := &must.Get(c.routesOf(c.background, table)).reads
	reads.Fetches, reads.FetchesOfKey = math.MaxInt, math.MaxInt
}

// Suspect takes a node out of use until it answers a probe.
func (c *Client) Suspect(url string) { c.nodes.suspect(c.nodes.learn(url)) }
