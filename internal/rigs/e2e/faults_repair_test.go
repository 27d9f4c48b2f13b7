package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const firstRow = "/v1/tables/t/row?id=0"

// newRigWithExits is [newRig] for a test in which nodes exit by themselves.
func newRigWithExits(t *testing.T, nodes int) *rig {
	t.Helper()
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary(t), Dir: t.TempDir(), Nodes: nodes})
	noError(t, err)
	t.Cleanup(cluster.Kill)
	return rigOn(t, cluster)
}

func (r *rig) awaitLogged(n *localcluster.Node, text string) {
	r.t.Helper()
	await(r.t, fmt.Sprintf("node %d to log %q", n.Number, text), func() bool { return strings.Contains(readText(r.t, n.Log), text) })
}

func setAside(n *localcluster.Node) []string {
	folders, _ := filepath.Glob(filepath.Join(n.Dir, "set-aside-*"))
	return folders
}

func TestANodeThatFailsDuringItsRepairTakesNoRangeWithIt(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	victim, witness := r.Nodes()[2], r.Nodes()[0]
	var keys []string
	for id := 50; id < accountRows; id += 100 {
		keys = append(keys, fmt.Sprintf(`{"id":%d}`, id))
	}
	r.insist(witness, http.MethodPost, "/v1/tables/t/split", `{"keys":[`+strings.Join(keys, ",")+`]}`).is(204)
	r.awaitWhole()
	installed := func() int { return strings.Count(readText(t, victim.Log), "installed a replica") }
	const failures = 5
	for failure := range failures {
		victim.Kill()
		before := installed()
		noError(t, faults.EmptyFolder(victim.Dir))
		noError(t, victim.Start())
		for deadline := time.Now().Add(time.Minute); installed() <= before+3*failure; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the node is not being rebuilt:\n%s", victim.LogTail(10))
			}
		}
		victim.Kill()
		r.raiseBalances() // in every range
	}
	noError(t, faults.EmptyFolder(victim.Dir))
	r.revive()
	r.holdsBalances(1 + failures)
}

func TestNodesThatBootWithoutTheirDisksLoseNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5)
	var pair []*localcluster.Node
	var list struct{ Ranges []struct{ Replicas []string } }
	noError(t, json.Unmarshal([]byte(r.insist(r.Nodes()[0], http.MethodGet, "/v1/tables/t/ranges", "").is(200).body), &list))
	for _, n := range r.Nodes() {
		if slices.Contains(list.Ranges[0].Replicas[:2], n.URL) {
			pair = append(pair, n)
		}
	}
	killNodes(pair...)
	for _, n := range pair {
		noError(t, os.Rename(n.Dir, n.Dir+".disk"))
		noError(t, n.Start())
	}
	for _, n := range pair {
		r.awaitLogged(n, "the cluster cannot spare the data of node")
	}
	killNodes(pair...)
	for _, n := range pair {
		noError(t, os.RemoveAll(n.Dir))
		noError(t, os.Rename(n.Dir+".disk", n.Dir))
	}
	r.revive()
	r.holdsBalances(1)
}

func TestALoneNodeWithADamagedLogStopsWithItsDataInPlace(t *testing.T) {
	t.Parallel()
	r := newRigWithExits(t, 1)
	n := r.Nodes()[0]
	n.Command = append(n.Command, "--join", strings.Replace(n.Addr, "127.0.0.1", "localhost", 1))
	file := filepath.Join(n.Dir, "data", "log", "0000000001.log")
	noError(t, n.Stop())
	early := []byte(readText(t, file))
	r.revive()
	r.raiseBalances()
	n.Kill()
	whole := []byte(readText(t, file))
	for complaint, damage := range map[string]func() error{
		"its log is missing":  func() error { return os.Remove(file) },
		"is cut short":        func() error { return os.WriteFile(file, whole[:len(bytes.TrimRight(whole, "\x00"))-1], 0o600) },
		"its log had reached": func() error { return os.WriteFile(file, early, 0o600) },
	} {
		noError(t, damage())
		noError(t, n.Start())
		await(t, "the node to stop", func() bool { return n.PID() == 0 })
		if log := n.LogTail(2); n.ExitError() == nil || !strings.Contains(log, complaint) || setAside(n) != nil {
			t.Fatalf("it should say %q. It ended with %v, set %v aside, and logged:\n%s", complaint, n.ExitError(), setAside(n), log)
		}
	}
	noError(t, os.WriteFile(file, whole, 0o600))
	r.revive()
	r.holdsBalances(2)
}

// neverReadsOtherThan fails the test if a node gives the first row another balance. The node may stop, or go on refusing.
func (r *rig) neverReadsOtherThan(n *localcluster.Node, want string) {
	for deadline := time.Now().Add(time.Minute); n.PID() != 0 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if a, err := r.try(5*time.Second, n, http.MethodGet, firstRow, ""); err == nil && !notYet(a) {
			if got := a.is(200).text("row.balance"); got != want {
				r.t.Fatalf("the balance is %s after %s was acknowledged", got, want)
			}
			return
		}
	}
}

func TestALoneNodeNoticesThatItsLastRecordsAreZeros(t *testing.T) {
	t.Parallel()
	r := newRigWithExits(t, 1)
	n := r.Nodes()[0]
	file := filepath.Join(n.Dir, "data", "log", "0000000001.log")
	before := []byte(readText(t, file))
	r.insist(n, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))).is(200)
	n.Kill()
	zeroed := make([]byte, len(readText(t, file)))
	copy(zeroed, before)
	noError(t, os.WriteFile(file, zeroed, 0o600))
	noError(t, n.Start())
	r.neverReadsOtherThan(n, "2")
	r.awaitLogged(n, "its log had reached")
}

func TestARestartWaitsForNoDeadNodeThatHoldsNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5, "--dead-after", "3s")
	restarted, other := r.Nodes()[0], r.Nodes()[1]
	killNodes(r.Nodes()[4])
	r.awaitEmptied()
	killNodes(r.Nodes()[3])
	r.awaitEmptied()
	killNodes(r.Nodes()[:3]...)
	for _, n := range r.Nodes()[:3] {
		noError(t, n.Start())
	}
	r.holdsBalances(1)
	r.awaitEmptied()

	// One that does hold something is waited for, until an operator vouches for the others.
	killNodes(r.Nodes()[2], restarted, other)
	noError(t, restarted.Start())
	noError(t, other.Start())
	await(t, "the status to ask for a vouch", func() bool { return strings.Contains(r.bySecret("status"), "'tidemark nodes vouch'") })
	if out := r.bySecret("nodes", "vouch"); strings.Contains(out, "still unavailable") {
		t.Errorf("after a vouch:\n%s", out)
	}
	r.holdsBalances(1)
}

// awaitEmptied waits until the ranges are whole, and the dead nodes hold nothing.
func (r *rig) awaitEmptied() {
	r.t.Helper()
	await(r.t, "the dead nodes' replicas to be rebuilt", func() bool {
		s := r.status()
		for _, node := range s.Nodes {
			if running := r.NodeAt(node.URL).PID() != 0; running != (node.State == "up") || !running && node.Replicas > 0 {
				return false
			}
		}
		return s.UnderReplicated == 0
	})
}

func TestANodeThatWasRemovedWhileDownStaysOut(t *testing.T) {
	t.Parallel()
	r := newRigWithExits(t, 4)
	n := r.Nodes()[3]
	id := fmt.Sprint(r.storeID(n))
	noError(t, n.Stop())
	tidemark(t, r.Cluster, "nodes", "remove", id)
	for _, says := range []string{"drained and removed", "was removed from its cluster"} {
		noError(t, n.Start())
		await(t, "the node to stop", func() bool { return n.PID() == 0 })
		r.awaitLogged(n, says)
	}
	r.awaitWhole()
}

func TestANodeThatLacksASmallFileIsRebuiltAndTidiesUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	victim := r.Nodes()[2]
	for _, pattern := range []string{"store/marker.format-version.*", "identity.json"} {
		old := r.storeID(victim)
		noError(t, victim.Stop())
		paths, _ := filepath.Glob(filepath.Join(victim.Dir, "data", pattern))
		noError(t, os.Remove(paths[0]))
		noError(t, victim.Start())
		await(t, "the node to give up its data", func() bool { id := r.storeID(victim); return id != 0 && id != old })
		r.awaitWhole()
		await(t, "the old data to be deleted", func() bool { return setAside(victim) == nil })
	}
	r.holdsBalances(1)
}

func TestDataThatWasSetAsideMakesRoomForItsRebuilding(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.rebuildOnAFullDisk(r.Nodes()[2], func(uint64) uint64 { return smallDisk - smallReserve })
}

func TestDataThatWasSetAsideMakesRoomForANewLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.rebuildOnAFullDisk(r.Nodes()[2], func(free uint64) uint64 { return free - 256<<10 })
}

func TestADamagedNodeOnAFullDiskRemembersItsCluster(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	victim := r.Nodes()[2]
	r.rebuildOnAFullDisk(victim, func(free uint64) uint64 {
		victim.Command[slices.Index(victim.Command, "--join")+1] = victim.Addr
		return free
	})
}

// rebuildOnAFullDisk damages a node whose data takes so many more bytes of a small disk, and waits for its repair.
func (r *rig) rebuildOnAFullDisk(victim *localcluster.Node, fill func(free uint64) uint64) {
	t := r.t
	replaced := func(damage func()) {
		old := r.storeID(victim)
		noError(t, victim.Stop())
		damage()
		noError(t, victim.Start())
		await(t, "the node to give up its data", func() bool { id := r.storeID(victim); return id != 0 && id != old })
		r.awaitWhole()
	}
	replaced(func() { mountSmallDisk(t, victim.Dir) })
	replaced(func() {
		noError(t, os.Remove(filepath.Join(victim.Dir, "data", "log", "0000000001.log")))
		disk, err := vfs.Default.GetDiskUsage(victim.Dir)
		noError(t, err)
		noError(t, os.WriteFile(filepath.Join(victim.Dir, "data", "rows"), make([]byte, fill(disk.AvailBytes)), 0o600))
	})
	r.holdsBalances(1)
}

func TestNodesLeftOverFromARollbackKeepTheirDataUntilTheyAreEmptied(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	founders, copies := r.Nodes(), t.TempDir()
	copyOf := func(n *localcluster.Node) string { return filepath.Join(copies, fmt.Sprint(n.Number)) }
	killNodes(founders...)
	for _, n := range founders {
		noError(t, faults.CopyFolder(copyOf(n), n.Dir))
	}
	r.revive()
	for range 2 {
		_, err := r.AddNode(t.Context())
		noError(t, err)
	}
	r.raiseBalances()
	r.awaitWhole()
	killNodes(r.Nodes()...)
	keptToken := gjson.Get(readText(t, filepath.Join(r.Nodes()[3].Dir, "data", "identity.json")), "token").String()
	for _, n := range founders {
		noError(t, faults.Restore(n.Dir, copyOf(n)))
	}
	keeps, emptied := r.Nodes()[3], r.Nodes()[4]
	startNodes(t, r.Nodes()...)
	r.awaitObjection(founders[0], "rolled back together")
	r.vouchAt(founders[0])
	for _, n := range r.Nodes()[3:] {
		r.awaitLogged(n, "this node's data stays in place")
		r.refusesFor(2*time.Second, n)
	}
	emptied.Kill()
	noError(t, faults.EmptyFolder(emptied.Dir))
	startNodes(t, emptied)
	await(t, "the later node to be given the other's id", func() bool { return r.storeID(emptied) == 4 })
	for range 2 { // beside the node that keeps its old id
		killNodes(r.Nodes()...)
		startNodes(t, r.Nodes()...)
		r.insist(emptied, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
		r.refusesFor(2*time.Second, keeps)
	}
	must.Equal(t, "the folders that it has set aside", len(setAside(keeps)), 0)
	identity := gjson.Parse(readText(t, filepath.Join(keeps.Dir, "data", "identity.json")))
	must.Equal(t, "its id and token", identity.Get("node").String()+" "+identity.Get("token").String(), "4 "+keptToken)
	if _, err := os.Stat(filepath.Join(keeps.Dir, "data", "condemned")); err == nil {
		t.Error("it has marked its data as unfit for use")
	}
	keeps.Kill()
	noError(t, faults.EmptyFolder(keeps.Dir))
	r.revive()
	killNodes(r.Nodes()...)
	r.revive()
	r.holdsBalances(1)
	for _, n := range founders {
		if id := r.storeID(n); id > len(founders) {
			t.Errorf("node %d gave up its data, and joined again as %d", n.Number, id)
		}
	}
}

func TestTheWaitInARollingRestartEndsOnlyOnAWholeCluster(t *testing.T) {
	t.Parallel()
	needTool(t, "jq")
	recipe := codeUnder(t, "upgrades.md", "Upgrades and restarts")
	for status, want := range map[string]string{
		"": "waits", `{"under_replicated":0,"nodes":[{"state":"down"}]}`: "waits", `{"under_replicated":0,"nodes":[{"state":"up"}]}`: "ends",
	} {
		// The restart fails, and the cluster takes a moment to notice that the node has stopped.
		const stubs = `systemctl() { false; }; seen='{"under_replicated":0,"nodes":[{"state":"up"}]}'; tidemark() { printf %s "$seen"; }
			sleep() { if [ "$noticed" ]; then echo waits; exit; fi; noticed=yes seen=$STATUS; }` + "\n"
		cmd := exec.CommandContext(t.Context(), "sh", "-c", stubs+recipe+"echo ends")
		cmd.Env = append(os.Environ(), "STATUS="+status)
		if out, err := cmd.Output(); err != nil || !strings.HasSuffix(string(out), want+"\n") {
			t.Errorf("with the status %q, it printed %q and gave %v", status, out, err)
		}
	}
}
