package whole

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestAWriteIsAnsweredWhileOneNodeIsDeadAndAnotherTakesSecondsToSync(t *testing.T) {
	needLongStories(t)
	const syncTime, syncs = 4 * time.Second, 15
	const put = `{"op":"put","table":%q,"row":{"id":%d,"n":0}}`
	for name, ops := range map[string]func(i int) string{
		"in one range":  func(int) string { return fmt.Sprintf(put, "counter", 1) },
		"across ranges": func(i int) string { return fmt.Sprintf(put+","+put, "counter", i, "other", i) },
	} {
		for _, leads := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", the slow node is the meta leader: ", leads), func(t *testing.T) {
				Run(t, Options{Storage: 3}, func(c *Cluster) {
					c.addCounter("counter")
					c.addCounter("other")
					sound := c.Oracle()
					rest := Without(c.Storage, sound)
					dead, slow := rest[0], rest[1]
					if leads {
						sound, slow = slow, sound
					}
					dead.PowerOff()
					c.MustServe(HealTime)
					c.Clients.Rest(true) // see [Machine.StallLog]
					time.Sleep(30 * time.Second)
					answers := make(chan error, syncs)
					for i := range syncs {
						slow.StallLog(syncTime)
						go func() { answers <- sound.Call(http.MethodPost, "/v1/txn", `{"ops":[`+ops(i)+`]}`, nil) }()
						time.Sleep(syncTime - time.Millisecond) // so that the next sync is stalled as it begins
					}
					for range syncs {
						if err := <-answers; err != nil {
							c.Fatalf("two of three nodes run, and a write got: %v", err)
						}
					}
					dead.Start()
				})
			})
		}
	}
}

func TestASlowLeaderHandsOverThoughOneOfItsLinksIsCut(t *testing.T) {
	needLongStories(t)
	const syncTime = 4 * time.Second
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.restWithCounter()
		slow := c.Oracle()
		rest := Without(c.Storage, slow)
		c.Cut(slow, rest[0])
		time.Sleep(3 * time.Second)
		write := func() error {
			return rest[1].Call(http.MethodPost, "/v1/txn", `{"ops":[{"op":"put","table":"counter","row":{"id":1,"n":0}}]}`, nil)
		}
		for range 4 {
			slow.StallLog(syncTime)
			go write() //nolint:errcheck // it only keeps the logs busy
			time.Sleep(syncTime - time.Millisecond)
		}
		if c.Oracle() == slow {
			c.Fatalf("%v still leads the meta group, which has two sound voters", slow)
		}
	})
}
