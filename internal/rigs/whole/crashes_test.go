package whole

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
)

func TestANodeThatIsRestartedJustAfterAnothersCrashNeedsNoOperator(t *testing.T) {
	needLongStories(t)
	for leader := range 3 {
		t.Run(fmt.Sprint("the meta leader ", []string{"crashes", "restarts", "stays"}[leader]), func(t *testing.T) {
			Run(t, Options{Storage: 3}, func(c *Cluster) {
				c.AwaitWhole()
				oracle := c.Oracle()
				order := append(Without(c.Storage, oracle), oracle)
				order[leader], order[2] = order[2], order[leader]
				order[0].Kill()
				time.Sleep(3 * time.Second)
				order[1].Stop()
				order[2].Restart()
				order[1].Start()
				c.MustServe(20 * time.Second)
			})
		})
	}
}

func TestANodeThatIsRestartedJustAfterAnotherMachineGoesSilentNeedsNoOperator(t *testing.T) {
	story := shownBy(t, Options{Storage: 3}, func(c *Cluster) error {
		c.Storage[2].PowerOff()
		time.Sleep(5 * time.Second)
		c.Storage[1].Stop()
		c.Storage[1].Start()
		time.Sleep(5 * time.Second)
		return serves(c.Storage[0], counterRow)
	})
	if err := story(); err != nil {
		t.Error(err)
	}
}

func TestANodeThatStopsDuringAnothersShortPauseLeavesThatItsVote(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.AwaitWhole()
		rest := Without(c.Storage, c.Oracle())
		rest[0].Pause()
		time.AfterFunc(4500*time.Millisecond, rest[0].Resume)
		rest[1].Stop()
		c.MustServe(20 * time.Second)
	})
}

func TestAClusterThatIsStoppedNodeByNodeKeepsItsVoters(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.AwaitWhole()
		for _, m := range c.Storage {
			m.Stop()
			time.Sleep(time.Second)
		}
		c.Storage[0].Start()
		c.Storage[1].Start()
		time.Sleep(3 * time.Second)
		c.Vouch()
		time.Sleep(identity.FarewellLife - 3*time.Second) // until then, the third node could grant the successors of old images
		c.MustServe(20 * time.Second)
	})
}
