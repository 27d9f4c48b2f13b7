package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// smallDisk is the size of the tests' file system. The guard keeps a fifth of it in reserve.
const (
	smallDisk    = 256 << 20
	smallReserve = smallDisk / 5
)

// mountSmallDisk puts a file system of smallDisk bytes at dir. It skips the test if this process may not mount one, except in CI.
func mountSmallDisk(t *testing.T, dir string) {
	t.Helper()
	out, err := exec.Command("mount", "-t", "tmpfs", "-o", fmt.Sprint("mode=700,size=", smallDisk), "tmpfs", dir).CombinedOutput()
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("CI must be able to mount a small disk: %v: %s", err, out)
	} else if err != nil {
		t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	t.Cleanup(func() { noError(t, exec.Command("umount", "--lazy", dir).Run()) })
}

// churnOnSmallDisk starts one node on a file system of its own, if this process may mount one.
func churnOnSmallDisk(t *testing.T, rows, width int) *churn {
	dir := t.TempDir()
	mountSmallDisk(t, dir)
	cluster := startWatched(t, localcluster.Config{Dir: dir, Nodes: 1})
	c := newChurn(t, cluster, rows, width, 4, 0)

	// From here on a refused write fails the test: it is not tried again.
	c.client = newClient(t, cluster, client.Config{RetryFor: time.Nanosecond})
	return c
}

// leaveFree has another program's file take all of the disk but some bytes.
func (c *churn) leaveFree(bytes int64) {
	c.Helper()
	c.settledCPU()
	f, err := os.CreateTemp(c.cluster.Dir(), "ballast")
	noError(c, err)
	defer f.Close()
	_, err = f.Write(make([]byte, c.status().Nodes[0].DiskFreeBytes-bytes))
	noError(c, err)
}

func (c *churn) settledCache() int64 {
	c.settledCPU()
	return c.status().CacheBytes
}

// tryExport returns false if the cluster is too busy for one.
func (c *churn) tryExport() bool {
	c.Helper()
	_, err := c.client.CreateExport(c.Context(), client.ExportRequest{Table: churnTable})
	if client.CodeOf(err) != client.Busy {
		noError(c, err)
	}
	return err == nil
}

func TestTheDiskGuardActsInOrder(t *testing.T) {
	needLongTests(t)
	c := churnOnSmallDisk(t, 20_000, 1667)
	var all []instant
	for _, writes := range []float64{0.05, 1, 1, 0.05} { // the first two share theirs, so the third frees most
		all = append(all, c.export(client.ExportRequest{}))
		c.replace(writes)
		c.settledCPU() // the guard looks ahead, and would rightly act on such a burst
	}
	time.Sleep(5 * time.Second) // and on the replicas' buffers, which reach the store this much later
	c.wantFile(all[0])
	cached := c.settledCache()
	wantActive := func(active ...bool) {
		t.Helper()
		c.write(0.001)
		for i, in := range all {
			if e := c.state(in); (e.State == "active") != active[i] || !active[i] && e.Reason != "budget" {
				t.Fatalf("export %d is %s (%s)", i, e.State, e.Reason)
			}
		}
	}

	c.leaveFree(smallReserve * 7 / 8)
	time.Sleep(2 * time.Second)
	if c.tryExport() {
		t.Fatal("a new instant was granted")
	}
	wantActive(true, true, true, true)
	if left := c.settledCache(); left < cached || left < smallReserve/8 {
		t.Fatalf("the cache went too soon: %d of %d bytes are left", left, cached)
	}

	c.leaveFree(smallReserve * 7 / 16) // the cache alone makes up enough of that
	c.until("the cache to go", func() bool { return c.status().CacheBytes == 0 })
	time.Sleep(2 * time.Second)
	wantActive(true, true, true, true)

	c.leaveFree(smallReserve * 7 / 16)
	c.until("an instant to end", func() bool { return c.status().Snapshots < len(all) })
	time.Sleep(7 * time.Second) // it has freed enough, so no other follows
	wantActive(true, true, false, true)
	for _, i := range []int{0, 1, 3} {
		c.wantFile(all[i])
	}

	c.leaveFree(smallReserve / 6)
	c.untilKept()
	wantActive(false, false, false, false)

	ballast, err := filepath.Glob(filepath.Join(c.cluster.Dir(), "ballast*"))
	noError(t, err)
	for _, file := range ballast {
		noError(t, os.Remove(file))
	}
	c.until("a new instant", c.tryExport)
}

// The instants here would need several disks, and the writes would fill the reserve in three seconds.
// None of them may be refused.
func TestHistoryCannotFillTheDisk(t *testing.T) {
	needLongTests(t)
	c := churnOnSmallDisk(t, 70_000, 1667)
	c.export(client.ExportRequest{})
	ended := false
	for step := 0; !ended || step < 100; step++ {
		if step > 600 {
			t.Fatalf("the guard never acted: %+v", c.status())
		}
		if step%10 == 0 {
			c.tryExport()
		}
		pace := time.After(250 * time.Millisecond)
		c.replace(0.025)
		<-pace
		exports, err := c.client.Exports(t.Context())
		noError(c, err)
		for _, e := range exports {
			ended = ended || e.Reason == "budget"
		}
	}
}

func TestAFullDiskRefusesWritesAndRecovers(t *testing.T) {
	t.Parallel()
	c := churnOnSmallDisk(t, 1000, 256)
	var err error
	add := func() bool {
		if _, err = c.client.Commit(c.Context(), client.Add(churnTable, c.key(0), ledger.BalanceColumn, 1)); err == nil {
			c.added[0]++
		}
		return err == nil
	}
	c.leaveFree(smallReserve / 32)
	c.until("a refusal", func() bool { return !add() })
	if client.CodeOf(err) != client.Unavailable || !strings.Contains(err.Error(), "the disk is full") {
		t.Fatalf("a write got %v", err)
	}
	if nodes := tidemark(t, c.cluster, "nodes"); !strings.Contains(nodes, "disk low") {
		t.Errorf("an operator sees\n%s", nodes)
	}
	if level := c.status().Nodes[0].DiskPressure; level != 5 {
		t.Errorf("the pressure is %d", level)
	}
	_, err = c.client.Get(c.Context(), churnTable, c.key(0))
	noError(c, err)

	ballast, err := filepath.Glob(filepath.Join(c.cluster.Dir(), "ballast*"))
	noError(c, err)
	noError(c, os.Remove(ballast[0]))
	c.until("a write to succeed", add)
	c.wantFile(c.export(client.ExportRequest{}))
}
