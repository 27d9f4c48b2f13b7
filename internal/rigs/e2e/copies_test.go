package e2e

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Every third partner cancels its first table. Each answer must have all whose reports were acknowledged before it, and none that has not sent them.
func TestCopiesAreRightInARushThatLosesTheMetaLeader(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	const partners = 600
	cluster := startCluster(t, 3)
	admin := newCaller(t, cluster)
	tables := []string{"accounts", "ledger"}
	for _, table := range tables {
		createAccounts(admin, table)
	}
	var clients [partners]*client.Client
	for i := range clients {
		key := admin.post("/v1/keys", fmt.Sprintf(`{"name":"%d","role":"partner","tables":["accounts","ledger"]}`, i)).is(201).text("key")
		clients[i] = newClient(t, cluster, client.Config{Key: key})
	}
	nextNight(t, admin)
	oracle, _ := oracleAndOther(t, cluster)

	var reporting, acknowledged [partners]atomic.Bool
	take := func(i int) error {
		defer clients[i].Close()
		for n, table := range tables {
			e, err := clients[i].CreateExport(t.Context(), client.ExportRequest{Table: table, Snapshot: "nightly", MaxLateSeconds: new(3600.0)})
			if err != nil {
				return err
			}
			reporting[i].Store(n == 1 && i%3 != 0)
			if n == 0 && i%3 == 0 {
				err = clients[i].DeleteExport(t.Context(), e.ID)
			} else {
				err = clients[i].FinishExport(t.Context(), e.ID, "")
			}
			if err != nil {
				return err
			}
		}
		acknowledged[i].Store(i%3 != 0)
		return nil
	}
	var rush sync.WaitGroup
	var over atomic.Bool
	defer rush.Wait()
	rush.Go(func() {
		defer over.Store(true)
		var group errgroup.Group
		group.SetLimit(16)
		for i := range partners {
			if i == partners/2 {
				oracle.Kill()
			}
			group.Go(func() error { return take(i) })
		}
		if err := group.Wait(); err != nil {
			t.Error(err)
		}
	})

	operator := newClient(t, cluster, client.Config{})
	for answers, last := 1, false; !last; answers++ {
		last = over.Load()
		var due [partners]bool
		for i := range due {
			due[i] = acknowledged[i].Load()
		}
		began := time.Now()
		nights, err := operator.Copies(t.Context())
		noError(t, err)
		must.Equal(t, "the partners", len(nights[0].Partners), partners)
		for _, p := range nights[0].Partners {
			i, delivered := must.Get(strconv.Atoi(p.Partner)), p.State == client.CopyDelivered
			if delivered && !reporting[i].Load() || due[i] && !delivered || last && !delivered && p.State != client.CopyMissing {
				t.Fatalf("answer %d has %+v", answers, p)
			}
		}
		if last {
			t.Logf("answer %d was the last, and took %v", answers, time.Since(began))
		}
		time.Sleep(50 * time.Millisecond)
	}
}
