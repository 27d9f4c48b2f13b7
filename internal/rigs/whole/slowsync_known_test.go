package whole

import (
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestAWriteIsAnsweredWhileOneNodeIsDeadAndAnotherTakesSecondsToSync(t *testing.T) {
	needLongStories(t)
	const syncTime, syncs = 4 * time.Second, 15
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		sound := c.Oracle()
		rest := Without(c.Storage, sound)
		rest[0].PowerOff()
		c.MustServe(HealTime)
		c.Clients.Rest(true) // see [Machine.StallLog]
		time.Sleep(30 * time.Second)
		answers := make(chan error, syncs)
		for range syncs {
			rest[1].StallLog(syncTime)
			go func() {
				answers <- sound.Call(http.MethodPost, "/v1/txn", `{"ops":[{"op":"put","table":"counter","row":{"id":1,"n":0}}]}`, nil)
			}()
			time.Sleep(syncTime - time.Millisecond) // so that the next sync is stalled as it begins
		}
		var failed error
		for range syncs {
			if err := <-answers; err != nil {
				failed = err
			}
		}
		known.Bug(t, "slow-pair-times-out", func() error {
			if failed != nil {
				return known.Broken("two of three nodes run, and a write got: %v", failed)
			}
			return nil
		})
		rest[0].Start()
	})
}
