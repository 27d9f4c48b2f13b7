package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestANodeThatWaitsForRoomSaysSoAndStops(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mountSmallDisk(t, dir)
	node := startWatched(t, localcluster.Config{Dir: dir, Nodes: 1}).Nodes()[0]
	noError(t, node.Stop())
	node.Log = filepath.Join(t.TempDir(), "node.log") // where there is room
	if os.WriteFile(filepath.Join(node.Dir, "junk"), make([]byte, smallDisk), 0o600) == nil {
		t.Fatal("the disk did not fill")
	}
	noError(t, node.Start())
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
	leaver.Kill()
	r.holdsBalances(1)
}
