package whole

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestTwoOfThreeNodesServeOnceAMoveIsGivenUp(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		a, b, dead := c.Storage[0], c.Storage[1], c.Storage[2]
		dead.PowerOff()
		c.MustServe(HealTime)
		a.Stop()
		time.Sleep(6 * time.Second)
		moved := c.Add(meta.StorageNode)
		moved.PutBack(a.Image())
		moved.Start()
		c.awaitLogged("waiting for peers")
		b.Restart()
		time.Sleep(8 * time.Second)
		c.Retire(moved)
		a.Start()
		known.Bug(t, "waits-for-operator", func() error {
			if !c.Clients.Write(time.Minute) {
				return known.Broken("two of three nodes have run on their own folders for a minute, and nothing commits")
			}
			return nil
		})
		var status client.Status
		c.check(a.callWithSecret(http.MethodGet, "/v1/status", "", &status))
		if len(status.Outages) == 0 || !status.Outages[0].Vouch {
			c.Fatalf("status asks for no vouch: %+v", status.Outages)
		}
		c.Vouch()
		c.MustServe(10 * time.Second)
	})
}

func TestANodeThatHeldNothingFollowsTwoMoves(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 4, DeadAfter: 10 * time.Second}, func(c *Cluster) {
		late := c.Storage[3]
		late.PowerOff()
		time.Sleep(outageTime)
		for range 2 {
			for _, m := range c.Storage {
				m.PowerOff()
				m.TakeName("new-" + m.Name())
			}
			c.Publish()
			for _, m := range c.Storage[:3] {
				m.Start()
			}
			c.MustServe(HealTime)
			time.Sleep(2 * c.DeadAfter)
		}
		late.Start()
		if !Await(30*time.Second, func() bool { return late.Call(http.MethodGet, "/healthz", "", nil) == nil }) {
			c.Fatalf("the node that missed two moves does not serve")
		}
	})
}

func TestALoadGoesOnWhenOneNodeHasRestartedAndAnotherIsDown(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.AwaitWhole()
		b := c.beginBulkLoad(1, 2, 0)
		defer b.Close()
		c.Storage[0].Restart()
		c.AwaitWhole()
		c.Storage[1].PowerOff()
		ctx, cancel := context.WithTimeout(context.Background(), 45*time.Second)
		defer cancel()
		b.must("sending the parts", b.SendParts(ctx, b.load, b.parts, nil))
		c.MustServe(HealTime)
		c.Mend()
		b.must("abandoning the load", b.AbandonLoad(context.Background(), b.load.ID))
	})
}

func TestANodeOnASlowLinkServesWhileTheCatalogGrowsByMegabytes(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 1, Export: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		far, admin := c.Export[0], c.adminAt(c.Storage[0])
		defer admin.Close()
		far.SetDelay(300 * time.Millisecond)
		fails := func() bool { return far.Call(http.MethodGet, "/healthz", "", nil) != nil }
		if Await(10*time.Second, fails) {
			c.Fatalf("the delay alone keeps the node from serving")
		}
		var creating errgroup.Group
		for i := range 30 {
			def := client.Table{Name: fmt.Sprint("wide", i), PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}
			for j := range 1599 {
				def.Columns = append(def.Columns, client.Column{Name: fmt.Sprintf("%0250d-%04d", i, j), Type: "int64"})
			}
			creating.Go(func() (err error) {
				Await(100*time.Second, func() bool {
					err = admin.CreateTable(context.Background(), def)
					return client.CodeOf(err) != client.Busy
				})
				return err
			})
		}
		stopped := Await(2*time.Minute, fails)
		if err := creating.Wait(); err != nil {
			c.Fatalf("creating the tables: %v", err)
		}
		if stopped {
			c.Fatalf("the node stopped serving while the catalog crossed its link")
		}
		far.SetDelay(0)
	})
}
