package whole

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Each admin hides one bank after another, by sending back a listing with one more condition and no etag. So most listings are stale.
func TestAdminsWhoRaceThroughFaultsUndoNoLimit(t *testing.T) {
	const admins, banksEach = 4, 12
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		grantNow := func() (client.Grant, error) {
			keys, err := b.admin.Keys(ctx)
			if err != nil {
				return client.Grant{}, err
			}
			return keys[slices.IndexFunc(keys, func(k client.Key) bool { return k.Name == "acme" })].Grants[0], nil
		}
		must.Get(b.admin.ChangeKey(ctx, "acme", client.KeyChange{Grants: []client.Grant{{Table: "a", Where: bankIs(">=", "0")}}}))
		var refusals atomic.Int64
		hide := func(bank int) bool {
			grant, err := grantNow()
			if err != nil {
				return false
			}
			time.Sleep(time.Second)
			if !slices.ContainsFunc(grant.Where, func(w client.Condition) bool { return w.Op == "!=" && string(w.Value) == fmt.Sprint(bank) }) {
				grant.Where = append(grant.Where, bankIs("!=", fmt.Sprint(bank))...)
			}
			_, err = b.admin.ChangeKey(ctx, "acme", client.KeyChange{Grants: []client.Grant{grant}})
			if strings.Contains(fmt.Sprint(err), "would widen") {
				refusals.Add(1)
			}
			return err == nil
		}
		var racing sync.WaitGroup
		for admin := range admins {
			racing.Go(func() {
				for i := range banksEach {
					Await(10*time.Minute, func() bool { return hide(admin*banksEach + i) })
				}
			})
		}
		for range 4 {
			time.Sleep(3 * time.Second)
			victim := c.Pick(append(c.Machines(), c.Oracle()))
			c.End(victim)
			victim.Start()
			c.AwaitWhole()
		}
		racing.Wait()
		grant, err := grantNow()
		c.check(err)
		if hidden := len(grant.Where) - 1; hidden != admins*banksEach || refusals.Load() == 0 {
			c.Fatalf("%d of %d banks are hidden, after %d refusals", hidden, admins*banksEach, refusals.Load())
		}
		b.end()
	})
}
