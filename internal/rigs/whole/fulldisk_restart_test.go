package whole

import (
	"fmt"
	"testing"
	"time"
)

func TestTwoNodesServeAfterAPowerCutThoughTheThirdHasNoRoom(t *testing.T) {
	for name, hidden := range map[string]bool{"a full disk": false, "a quota": true} {
		t.Run(name, func(t *testing.T) {
			story := shownBy(t, Options{Storage: 3, DeadAfter: neverDead}, func(c *Cluster) error {
				full := c.Storage[2]
				full.Harmed = true
				full.LeaveRoom(freeBytes, hidden)
				full.Restart() // so that its reserve counts
				c.check(c.WholeWithin(2 * time.Minute))
				time.Sleep(5 * time.Second)
				for cut := range 2 { // the other program takes whatever the first start has left
					for _, m := range c.Storage {
						m.PowerOff()
					}
					full.LeaveRoom(0, hidden)
					for _, m := range c.Storage {
						m.Start()
					}
					time.Sleep(time.Minute)
					if refusal := serves(c.Storage[0], counterRow); refusal != nil {
						return fmt.Errorf("a minute after power cut %d: %w", 1+cut, refusal)
					}
				}
				full.LeaveRoom(freeBytes, hidden)
				return c.WholeWithin(2 * time.Minute)
			})
			if err := story(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
