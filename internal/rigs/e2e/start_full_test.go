package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// startOnFullDisk restarts a lone node after a file in its folder has taken all the room, and that of its reserve unless it is to have one.
func startOnFullDisk(t *testing.T, file string, hasReserve bool) (*localcluster.Cluster, *localcluster.Node) {
	dir := t.TempDir()
	mountSmallDisk(t, dir)
	cluster := startWatched(t, localcluster.Config{Dir: dir, Nodes: 1})
	node := cluster.Nodes()[0]
	reserve := filepath.Join(node.Dir, "reserve")
	await(t, "the node to make its reserve", func() bool {
		info, err := os.Stat(reserve)
		return err == nil && info.Size() > 0
	})
	noError(t, node.Stop())
	if !hasReserve {
		noError(t, os.Remove(reserve))
	}
	node.Log = filepath.Join(t.TempDir(), "node.log") // where there is room
	if os.WriteFile(filepath.Join(node.Dir, file), make([]byte, smallDisk), 0o600) == nil {
		t.Fatal("the disk did not fill")
	}
	noError(t, node.Start())
	return cluster, node
}

func TestANodeThatStartsOnAFullDiskDropsItsSpill(t *testing.T) {
	t.Parallel()
	cluster, _ := startOnFullDisk(t, "data/log/0000000001.spill", false)
	noError(t, cluster.WaitReady(t.Context()))
	newCaller(t, cluster).post("/v1/tables", accountsTable("t")).is(201)
}

func TestANodeStartsOnAFullDiskFromItsReserve(t *testing.T) {
	t.Parallel()
	cluster, node := startOnFullDisk(t, "junk", true)
	noError(t, cluster.WaitReady(t.Context()))
	must.Equal(t, "whether it says so", strings.Contains(readText(t, node.Log), "deleted its reserve to start"), true)
}

func TestANodeThatWaitsForRoomSaysSoAndStops(t *testing.T) {
	t.Parallel()
	_, node := startOnFullDisk(t, "junk", false)
	await(t, "the node to say why it waits", func() bool { return strings.Contains(node.LogTail(20), "the store waits for room") })
	noError(t, node.Stop())
}

func TestANodeWhoseDiskStaysFullCanBeRemoved(t *testing.T) {
	t.Parallel()
	r := newRigWithExits(t, 3)
	leaver := r.Nodes()[2]
	old := r.storeID(leaver)
	noError(t, leaver.Stop())
	mountSmallDisk(t, leaver.Dir)
	noError(t, leaver.Start())
	await(t, "the node to join anew", func() bool { id := r.storeID(leaver); return id != 0 && id != old })
	r.awaitWhole()

	junk := must.Get(os.Create(filepath.Join(leaver.Dir, "junk")))
	fill := func() {
		for block := make([]byte, 4096); ; {
			if _, err := junk.Write(block); err != nil {
				return
			}
		}
	}
	fill()
	var filling sync.WaitGroup
	defer filling.Wait()
	defer junk.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	filling.Go(func() {
		for wait.For(ctx, time.Millisecond) == nil {
			fill()
		}
	})
	_, err := r.AddNode(t.Context())
	noError(t, err)
	tidemark(t, r.Cluster, "nodes", "remove", "--no-wait", fmt.Sprint(r.storeID(leaver)))
	await(t, "the cluster to forget the node", func() bool { return r.storeID(leaver) == 0 })
	await(t, "the node to exit", func() bool { return leaver.PID() == 0 })
	must.Equal(t, "whether it failed", strings.Contains(readText(t, leaver.Log), "the node cannot go on"), false)
	stop()
	noError(t, os.Truncate(junk.Name(), 0))
	noError(t, leaver.Start())
	r.awaitLogged(leaver, "this node was removed from its cluster")
	leaver.Kill()
	r.holdsBalances(1)
}

func TestAddedNodesTakeOverTheRangesOfDisksThatStayFull(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for number := 1; number <= 3; number++ {
		disk := filepath.Join(dir, fmt.Sprint(number))
		noError(t, os.Mkdir(disk, 0o700))
		mountSmallDisk(t, disk)
	}
	r := rigOn(t, startWatched(t, localcluster.Config{Dir: dir, Nodes: 3}))
	// Each disk is left with too little for writes, also when its node gives some back.
	leaveTooLittle := func() {
		for _, n := range r.Nodes()[:3] {
			if spare := int64(must.Get(vfs.Default.GetDiskUsage(n.Dir)).AvailBytes) - smallReserve/32; spare > 0 {
				junk := must.Get(os.CreateTemp(n.Dir, "junk"))
				_, _ = junk.Write(make([]byte, spare)) // the node may have taken some meanwhile
				noError(t, junk.Close())
			}
		}
	}
	write := func() answer {
		leaveTooLittle()
		a, _ := r.try(5*time.Second, r.Nodes()[0], http.MethodPost, "/v1/txn", addToAll(), "Idempotency-Key", "1")
		return a
	}
	await(t, "the disks to count as full", func() bool {
		leaveTooLittle()
		a, _ := r.try(5*time.Second, r.Nodes()[0], http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 0)))
		return strings.Contains(a.body, "the disk is full on nodes [1 2 3]")
	})
	for range 2 {
		must.Get(r.AddNode(t.Context()))
	}
	// A move waits 5 s for a voter that is behind, and each range needs two.
	for deadline := time.Now().Add(90 * time.Second); write().status != 200; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("some range still refuses writes, although two nodes have room for all")
		}
	}
	r.insist(r.Nodes()[3], http.MethodGet, firstRow, "").is(200).has("row.balance", "2")
}
