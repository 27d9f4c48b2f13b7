package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// TestGoldenClusters holds what a released folder means. These tests run the released programs themselves.

// latest is later than every commit.
const latest client.Timestamp = math.MaxUint64

// halfPull is a pull that was frozen part of the way through its export.
type halfPull struct {
	file    string
	resumer string // the executable that goes on after the upgrade; empty if the frozen process does

	cmd    *exec.Cmd
	state  pullState
	export client.Export
}

func (u *upgrade) pullHalf(executable, name, resumer string) *halfPull {
	u.t.Helper()
	p := &halfPull{file: filepath.Join(u.t.TempDir(), name), resumer: resumer}
	p.cmd = u.command(executable, "pull", "ledger", "-o", p.file, "--limit-rate", "120kB", "--parallel", "1")
	p.state = startUntilSaved(u.t, p.cmd, p.file, 0)
	noError(u.t, p.cmd.Process.Signal(syscall.SIGSTOP))
	var err error
	p.export, err = u.admin.Export(u.t.Context(), p.state.Export.ID)
	noError(u.t, err)
	if resumer != "" {
		killPull(u.t, p.cmd, p.file)
	} else if _, err := os.Stat(p.file); err == nil {
		u.t.Fatal("the pull ended before the upgrade")
	}
	return p
}

func (u *upgrade) finishPull(p *halfPull) {
	u.t.Helper()
	if p.resumer == "" {
		noError(u.t, p.cmd.Wait())
		return
	}
	out, err := u.command(p.resumer, "pull", "ledger", "-o", p.file, "--json").Output()
	var result struct {
		ExportID    string `json:"export_id"`
		ResumedFrom int64  `json:"resumed_from"`
	}
	noError(u.t, errors.Join(err, json.Unmarshal(out, &result)))
	if result.ExportID != p.export.ID || result.ResumedFrom < p.state.Mark.Offset {
		u.t.Errorf("after %+v, pull printed %s", p.state, out)
	}
}

// curlHalf leaves half of a new export in a file, cut in mid-row.
func (u *upgrade) curlHalf() (export client.Export, file string) {
	u.t.Helper()
	export, err := u.admin.CreateExport(u.t.Context(), client.ExportRequest{Table: "ledger"})
	noError(u.t, err)
	file = filepath.Join(u.t.TempDir(), "curl.ndjson")
	noError(u.t, u.command(needTool(u.t, "curl"), "-fsS", "--noproxy", "*", "-r", fmt.Sprint("0-", export.Bytes/2), "-o", file, export.URL).Run())
	if half := readText(u.t, file); int64(len(half)) != export.Bytes/2+1 {
		u.t.Fatalf("curl took %d of %d bytes", len(half), export.Bytes)
	}
	return export, file
}

func (u *upgrade) finishCurl(url, file string) {
	u.t.Helper()
	cmd := u.command(needTool(u.t, "sh"), "-c", "next_node() { sleep 1; }; is_whole() { :; }\n"+recipe(u.t, "Download with curl"))
	cmd.Env = append(cmd.Env, "url="+url, "file="+file, "no_proxy=*")
	noError(u.t, cmd.Run())
}

func TestUpgradeOfAClusterKilledUnderLoad(t *testing.T) {
	fromEachRelease(t, testUpgradeOfAClusterKilledUnderLoad)
}

func testUpgradeOfAClusterKilledUnderLoad(t *testing.T, u *upgrade) {
	finishTransfers := u.startTransfers()
	u.awaitTransfers()
	snapshot, err := u.admin.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: "before", Tables: []string{"ledger"}})
	noError(t, err)
	curled, curlFile := u.curlHalf()
	lateCurled, lateCurlFile := u.curlHalf()
	pulls := []*halfPull{
		u.pullHalf(u.old, "old-then-old.ndjson", u.old),
		u.pullHalf(u.old, "old-then-today.ndjson", u.today),
		u.pullHalf(u.old, "old-then-today.ndjson.zst", u.today),
		u.pullHalf(u.today, "today-then-today.ndjson", u.today),
		u.pullHalf(u.old, "old-throughout.ndjson", ""),
		u.pullHalf(u.today, "today-throughout.ndjson", ""),
	}
	latePulls := []*halfPull{
		u.pullHalf(u.old, "old-then-old-from-export-nodes.ndjson", u.old),
		u.pullHalf(u.old, "old-then-today-from-export-nodes.ndjson", u.today),
	}
	u.awaitTransfers()

	u.install(u.today, u.Nodes()...)
	for _, p := range pulls {
		if p.resumer == "" {
			noError(t, p.cmd.Process.Signal(syscall.SIGCONT))
		}
	}
	u.awaitOwnData()
	u.awaitTransfers()
	for _, p := range pulls {
		u.finishPull(p)
	}
	u.finishCurl(curled.URL, curlFile)

	// Instants that were pinned before there were export nodes are served by them too.
	for range 2 {
		_, err := u.AddExportNode(t.Context())
		noError(t, err)
	}
	await(t, "an old export to move to an export node", func() bool {
		lateCurled, err = u.admin.Export(t.Context(), lateCurled.ID)
		return err == nil && u.NodeAt(lateCurled.URL).Export
	})
	u.awaitTransfers()
	u.finishCurl(lateCurled.URL, lateCurlFile)
	for _, p := range latePulls {
		u.finishPull(p)
	}
	finishTransfers()

	for _, p := range append(pulls, latePulls...) {
		wantFile(t, p.file, u.replay(p.export.SnapshotTS))
	}
	wantFile(t, curlFile, u.replay(curled.SnapshotTS))
	wantFile(t, lateCurlFile, u.replay(lateCurled.SnapshotTS))
	if bytes.Equal(u.replay(snapshot.SnapshotTS), u.replay(latest)) {
		t.Error("the table did not change")
	}
	for _, executable := range []string{u.old, u.today} {
		u.pulls(executable, snapshot.SnapshotTS, "--snapshot", "before")
		u.pulls(executable, latest)
	}
}

// awaitRefusal waits until a node takes no reads, checks that it takes no write either, and that witness has logged why.
func (u *upgrade) awaitRefusal(n, witness *localcluster.Node, logged int) {
	u.t.Helper()
	await(u.t, "the node to refuse", func() bool {
		a, _ := u.try(time.Second, n, http.MethodGet, "/healthz", "")
		return a.status == http.StatusServiceUnavailable
	})
	u.via(n).get("/v1/tables/ledger/row?id=0").fails(503, "unavailable")
	u.via(n).txn(addOp("ledger", 0, 1000)).fails(503, "unavailable")
	await(u.t, "the log to name the cause", func() bool {
		return strings.Contains(readText(u.t, witness.Log)[logged:], "the peer runs another release, ")
	})
}

func TestUpgradeOneNodeAtATimeIsRefusedAndLosesNothing(t *testing.T) {
	fromEachRelease(t, testUpgradeOneNodeAtATimeIsRefusedAndLosesNothing)
}

func testUpgradeOneNodeAtATimeIsRefusedAndLosesNothing(t *testing.T, u *upgrade) {
	one, two, three := u.Nodes()[0], u.Nodes()[1], u.Nodes()[2]
	finishTransfers := u.startTransfers()
	u.awaitTransfers()

	// A rolling upgrade waits until every node is up, so it stops at its first node.
	u.install(u.today, three)
	u.awaitRefusal(three, three, 0)
	u.awaitTransfers()
	await(t, "the status to show a node that is not up", func() bool { return u.status().UnderReplicated > 0 })
	u.install(u.old, three)
	u.awaitOwnData()

	// Whoever goes on regardless has no majority until the second node is back, and then one of the new release, on an operator's word.
	u.install(u.today, one)
	u.awaitTransfers()
	logged := len(readText(t, two.Log))
	u.install(u.today, two)
	u.vouchUntil(one, "/v1/tables")
	noError(t, two.WaitReady(t.Context()))
	u.awaitRefusal(three, two, logged)
	u.awaitTransfers()

	one.Kill()
	downgrade := u.command(u.old, one.Command[1:]...)
	downgrade.Stderr = nil
	if out, err := downgrade.CombinedOutput(); err == nil || !strings.Contains(string(out), u.from.refusal) {
		t.Fatalf("on an upgraded folder, the old release gave %v and %s", err, out)
	}
	u.install(u.today, one, three)
	u.awaitOwnData()
	u.awaitTransfers()
	finishTransfers()
	u.pulls(u.today, latest)
}

func TestUpgradeIsUndoneFromCopiesOfAllFolders(t *testing.T) {
	fromEachRelease(t, testUpgradeIsUndoneFromCopiesOfAllFolders)
}

func testUpgradeIsUndoneFromCopiesOfAllFolders(t *testing.T, u *upgrade) {
	write := func() {
		finish := u.startTransfers()
		u.awaitTransfers()
		finish()
	}
	write()
	before, copies := u.committed(), t.TempDir()
	for _, n := range u.Nodes() {
		noError(t, errors.Join(n.Stop(), os.CopyFS(filepath.Join(copies, filepath.Base(n.Dir)), os.DirFS(n.Dir))))
	}
	u.install(u.today, u.Nodes()...)
	u.awaitOwnData()
	write()
	u.pulls(u.today, latest)

	for _, n := range u.Nodes() {
		noError(t, errors.Join(n.Stop(), os.RemoveAll(n.Dir), os.Rename(filepath.Join(copies, filepath.Base(n.Dir)), n.Dir)))
	}
	u.install(u.old, u.Nodes()...)
	u.awaitOwnData()
	u.transfers = before
	write()
	u.pulls(u.old, latest)
}

// The earlier releases start a copy only once every storage node that it lists has answered.
func TestUpgradeIsUndoneIfADeadNodeWasRemovedFirst(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, u *upgrade) {
		living, copies := u.Nodes(), map[*localcluster.Node]string{}
		u.addNodes(1)
		u.awaitWhole()
		dead := u.Nodes()[3]
		id := u.storeID(dead)
		dead.Kill()
		noError(t, u.command(u.old, "nodes", "remove", fmt.Sprint(id)).Run())
		u.awaitWhole()
		time.Sleep(2 * time.Second) // for the members to be saved
		killNodes(living...)
		for _, n := range living {
			copies[n] = t.TempDir()
			noError(t, faults.CopyFolder(copies[n], n.Dir))
		}
		u.install(u.today, living...)
		u.awaitWhole()
		if u.from.isBeforeTheThird() { // which remembers whom it has removed, so that the node would exit
			u.install(u.today, dead)
			u.awaitLogged(dead, "data stays in place")
		}
		killNodes(u.Nodes()...)
		for _, n := range living {
			noError(t, faults.Restore(n.Dir, copies[n]))
		}
		u.install(u.old, living...)
		u.awaitWhole()
		u.pulls(u.old, latest)
	})
}

// The nodes that were added after the first upgrade are left running by mistake.
func TestUpgradeAfterARollbackKeepsWhatWasWrittenSince(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, u *upgrade) {
		founders, copies := u.Nodes(), map[*localcluster.Node]string{}
		killNodes(founders...)
		for _, n := range founders {
			copies[n] = t.TempDir()
			noError(t, faults.CopyFolder(copies[n], n.Dir))
		}
		u.install(u.today, founders...)
		u.awaitOwnData()
		u.addsToday = true
		u.addNodes(3)
		u.awaitWhole()
		time.Sleep(2 * time.Second) // for the members and the marks to be saved
		killNodes(founders...)
		for _, n := range founders {
			noError(t, faults.Restore(n.Dir, copies[n]))
		}
		u.install(u.old, founders...)
		u.insist(founders[0], http.MethodPost, "/v1/tables", accountsTable("since")).is(201)

		killNodes(founders...)
		for _, n := range founders {
			u.install(u.today, n)
			u.awaitLogged(n, "from before an upgrade")
			time.Sleep(time.Second) // for more rounds of questions
		}
		killNodes(u.Nodes()...)
		u.install(u.today, founders...)
		for _, n := range founders {
			u.insist(n, http.MethodGet, "/v1/tables/since", "").is(200)
		}
	})
}

func TestUpgradeBesideANodeThatMissedARollbackKeepsWhatWasWrittenSince(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, u *upgrade) {
		rolledBack, missed := u.Nodes()[:2], u.Nodes()[2]
		killNodes(u.Nodes()...)
		for _, n := range rolledBack { // the copy is upgraded, so that the earlier release takes the folder that comes back for its own
			noError(t, errors.Join(os.Rename(n.Dir, n.Dir+".old"), faults.CopyFolder(n.Dir, n.Dir+".old")))
		}
		u.install(u.today, u.Nodes()...)
		u.awaitOwnData()
		time.Sleep(2 * time.Second) // for the marks to be saved
		killNodes(u.Nodes()...)
		for _, n := range rolledBack {
			noError(t, errors.Join(os.RemoveAll(n.Dir), os.Rename(n.Dir+".old", n.Dir)))
		}
		u.install(u.old, rolledBack...)
		u.insist(rolledBack[0], http.MethodPost, "/v1/tables", accountsTable("since")).is(201)

		u.install(u.today, u.Nodes()...)
		for _, n := range rolledBack {
			u.awaitLogged(n, "its data stays in place")
		}
		killNodes(u.Nodes()...)
		noError(t, faults.EmptyFolder(missed.Dir))
		u.install(u.today, u.Nodes()...)
		u.vouchUntil(rolledBack[0], "/v1/tables")
		for _, n := range u.Nodes() {
			u.insist(n, http.MethodGet, "/v1/tables/since", "").is(200)
		}
	})
}

func TestAFolderFromBeforeTheUpgradeDoesNotStartBesideItsWitnesses(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, u *upgrade) {
		restored, backup := u.Nodes()[0], t.TempDir()
		killNodes(u.Nodes()...)
		noError(t, faults.CopyFolder(backup, restored.Dir))
		u.install(u.today, u.Nodes()...)
		u.awaitOwnData()
		u.insist(restored, http.MethodPost, "/v1/tables", accountsTable("since")).is(201)
		time.Sleep(2 * time.Second) // for the marks to be saved
		restored.Kill()
		noError(t, faults.Restore(restored.Dir, backup))
		startNodes(t, restored)
		u.awaitLogged(restored, "from before an upgrade")
		u.refusesFor(3*time.Second, restored)
		for _, n := range u.Nodes()[1:] {
			n.Kill()
			startNodes(t, n)
			u.vouchUntil(n, "/v1/tables")
			u.insist(n, http.MethodGet, "/v1/tables/since", "").is(200)
		}
	})
}

func TestUpgradeOfHalfTheNodesCanBeTakenBack(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, u *upgrade) {
		_, err := u.AddNode(t.Context())
		noError(t, err)
		u.awaitWhole()
		time.Sleep(2 * time.Second) // for every node to save the fourth
		half := u.Nodes()[:2]
		u.install(u.today, half...)
		for _, n := range half {
			u.awaitLogged(n, "waiting for peers")
		}
		u.install(u.old, half...)
		u.awaitOwnData()
	})
}
