package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const rehearsedRows = 60_000

// loadBooks creates two tables whose balances are all zero.
func loadBooks(t *testing.T, cluster *localcluster.Cluster) {
	var rows strings.Builder
	for id := range rehearsedRows {
		fmt.Fprintf(&rows, `{"id":%d,"bank":%d,"balance":0,"memo":"m%0200x"}`+"\n", id, id%10, id)
	}
	file := filepath.Join(t.TempDir(), "rows.ndjson")
	noError(t, os.WriteFile(file, []byte(rows.String()), 0o600))
	for _, table := range []string{"debits", "credits"} {
		tidemark(t, cluster, "load", table, file, "--create", "--key", "id")
	}
}

// moveMoney keeps taking from a row of one of those tables, and giving to the same row of the other. It returns once it has begun.
func moveMoney(t *testing.T, c *client.Client) (moved *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	moved = new(atomic.Int64)
	for seed := range uint64(4) {
		group.Go(func() {
			for keys := rand.NewZipf(rand.New(rand.NewPCG(seed, 0)), 1.01, 1, rehearsedRows-1); ctx.Err() == nil; {
				key := fmt.Appendf(nil, `{"id":%d}`, keys.Uint64()*7919%rehearsedRows)
				if _, err := c.Commit(ctx, client.Add("debits", key, "balance", -1), client.Add("credits", key, "balance", 1)); err == nil {
					moved.Add(1)
				}
			}
		})
	}
	await(t, "transfers", func() bool { return moved.Load() > 100 })
	return moved, func() { cancel(); group.Wait() }
}

// killWhen kills a command once a condition holds.
func killWhen(t *testing.T, cmd *exec.Cmd, what string, holds func() bool) {
	noError(t, cmd.Start())
	await(t, what, holds)
	_ = cmd.Process.Kill()
	_ = cmd.Wait() // it was killed, or else it had done its share
}

func TestAClusterThatIsDestroyedComesBackFromItsBackup(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), filepath.Join(t.TempDir(), "backup")
	first := startWatched(t, localcluster.Config{Nodes: 3, ExportNodes: 1})
	admin := newClient(t, first, client.Config{})
	loadBooks(t, first)
	awkward := createAwkward(newCaller(t, first), "awkward")
	acme := must.Get(admin.CreateKey(ctx, client.Key{Name: "acme", Role: "partner", ExpiresAt: time.Now().Add(time.Hour), Grants: []client.Grant{
		{Table: "credits", Columns: []string{"id", "balance"}, Where: []client.Condition{{Column: "bank", Op: "=", Value: []byte("7")}}},
	}}))
	rotated := must.Get(admin.RotateKey(ctx, "acme", time.Hour))
	tidemark(t, first, "schedules", "create", "yearly", "--tables", "credits,debits", "--cron", "0 2 29 2 *", "--time-zone", "Europe/Berlin")
	settings := func(c *client.Client) []any {
		keys, schedule := must.Get(c.Keys(ctx)), must.Get(c.Schedules(ctx))[0]
		keys[0].ETag, keys[1].ETag, schedule.ETag = "", "", ""
		return []any{keys, schedule, must.Get(c.Tables(ctx)), must.Get(c.PublicKey(ctx))}
	}

	moved, stop := moveMoney(t, admin)
	before := moved.Load()
	killWhen(t, command(t, first, "backup", dir, "--name", "n", "--shard", "1/2"), "a part", func() bool { return must.Get(filepath.Glob(dir+"/tables/*/*")) != nil })
	tidemark(t, first, "backup", dir)
	stop()
	must.Equal(t, "the snapshots that are left", len(must.Get(admin.Snapshots(ctx))), 0)
	want := settings(admin)
	first.Kill()

	second := startCluster(t, 5)
	admin = newClient(t, second, client.Config{})
	killWhen(t, command(t, second, "restore", dir, "--shard", "1/2"), "the loads", func() bool { return len(must.Get(admin.Loads(ctx))) > 0 })
	must.Equal(t, "the tables after half of a restore", len(must.Get(admin.Tables(ctx))), 0)
	tidemark(t, second, "restore", dir)
	must.Equal(t, "the settings", settings(admin), want)
	must.Equal(t, "the awkward rows", tidemark(t, second, "pull", "awkward", "-o", "-"), awkward)

	debits, credits := strings.Fields(tidemark(t, second, "pull", "debits", "-o", "-")), strings.Fields(tidemark(t, second, "pull", "credits", "-o", "-"))
	must.Equal(t, "the rows", []int{len(debits), len(credits)}, []int{rehearsedRows, rehearsedRows})
	var sum int64
	var granted strings.Builder
	for id, row := range credits {
		balance := gjson.Get(row, "balance").Int()
		must.Equal(t, "the other side of "+row, gjson.Get(debits[id], "balance").Int(), -balance)
		sum += balance
		if id%10 == 7 {
			fmt.Fprintf(&granted, `{"id":%d,"balance":%d}`+"\n", id, balance)
		}
	}
	if sum < before {
		t.Errorf("%d transfers were acknowledged before the backup, and it has %d", before, sum)
	}
	for _, secret := range []string{acme.Key, rotated.Key} {
		must.Equal(t, "the partner's rows", tidemark(t, second, "pull", "credits", "-o", "-", "--key", secret), granted.String())
		_, err := newClient(t, second, client.Config{Key: secret}).CreateExport(ctx, client.ExportRequest{Table: "debits"})
		must.Equal(t, "its export of another table", client.CodeOf(err), client.Forbidden)
	}
	lake := t.TempDir() + "/"
	tidemark(t, second, "pull", "credits", "-o", lake, "--format", "parquet", "--key", acme.Key)
	tidemark(t, second, "verify", lake, "--public-key", fmt.Sprint(want[3]))
	tidemark(t, second, "verify", dir)
}
