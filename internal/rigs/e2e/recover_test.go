package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// recover runs the command with some input, and returns all that it printed.
func (r *rig) recover(input string, flags ...string) (string, error) {
	cmd := command(r.t, r.Cluster, append([]string{"ranges", "recover", "t"}, flags...)...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), nil
	out, err := cmd.CombinedOutput()
	r.t.Logf("ranges recover %v: %v\n%s", flags, err, out)
	return string(out), err
}

func wantSaid(t *testing.T, out string, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if !strings.Contains(out, text) {
			t.Fatalf("the output lacks %q:\n%s", text, out)
		}
	}
}

func TestRangesThatHaveLostTwoNodesAreRecoveredFromTheThird(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 5, "--dead-after", "8s")
	c := newClient(t, r.Cluster, client.Config{})
	r.raiseBalances()
	export := r.export("")
	out, err := r.recover("")
	noError(t, err)
	wantSaid(t, out, "no range of t is lost")

	r.awaitWhole()
	ranges, err := c.Ranges(t.Context(), "t")
	noError(t, err)
	on := ranges[0].Replicas[:2]
	lost := slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return !slices.Contains(on, n.URL) })
	r.raiseBalances()
	killNodes(lost...)
	await(t, "a refusal while the nodes may only be restarting", func() bool {
		out, err := r.recover("", "--yes")
		return err != nil && strings.Contains(out, "tidemark nodes give-up")
	})
	await(t, "the plan", func() bool { plan, _ := c.PlanRecovery(t.Context(), "t"); return plan.Plan != "" })
	out, err = r.recover("n\n")
	must.Equal(t, "it fails without consent", err != nil, true)
	wantSaid(t, out, "the start", "the replica on node", "These exports will end", "nothing was recovered")
	r.insist(r.running()[0], http.MethodPost, "/v1/tables/t/recovery", `{"plan":"another"}`).is(409)

	out, err = r.recover("y\n")
	noError(t, err)
	wantSaid(t, out, "recovered ")
	r.insist(r.running()[0], http.MethodGet, export, "").is(410).has("error.reason", "recovered")
	r.raiseBalances()
	r.holdsBalances(4)

	r.revive() // with a majority of the old ranges
	r.raiseBalances()
	r.holdsBalances(5)
}

func TestAClusterThatHasLostTwoOfThreeDisksIsRecoveredFromTheThird(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	r.raiseBalances()
	export, lost := r.export(""), r.Nodes()[1:]
	ids := []int{r.storeID(lost[0]), r.storeID(lost[1])}
	wantSaid(t, r.bySecret("ranges", "recover", "--yes"), "has not lost its majority")
	r.awaitWhole()
	time.Sleep(time.Second) // for the first node to have every write
	killNodes(lost...)
	wantSaid(t, r.bySecret("status"), "tidemark ranges recover")
	var giving sync.WaitGroup
	for _, id := range ids {
		giving.Go(func() { r.bySecret("nodes", "give-up", fmt.Sprint(id)) })
	}
	giving.Wait()
	out := r.bySecret("ranges", "recover", "--yes")
	t.Log(out)
	wantSaid(t, out, "The tables will be: t", "These API keys will work", "These exports will end", "recovered the meta group")
	out, err := r.recover("", "--yes")
	noError(t, err)
	wantSaid(t, out, "recovered 4 ranges")
	r.insist(r.running()[0], http.MethodGet, export, "").is(410).has("error.reason", "recovered")
	r.raiseBalances()
	r.holdsBalances(3)
}

func TestNoRecoveryOfTheMetaGroupGoesOnWithoutAWordOnEachLoad(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	r.insist(r.running()[0], http.MethodPost, "/v1/loads", `{"table":"t","replace":true}`).is(201)
	r.awaitWhole()
	time.Sleep(time.Second) // for the first node to have every write
	lost := r.Nodes()[1:]
	ids := []int{r.storeID(lost[0]), r.storeID(lost[1])}
	killNodes(lost...)
	var giving sync.WaitGroup
	for _, id := range ids {
		giving.Go(func() { r.bySecret("nodes", "give-up", fmt.Sprint(id)) })
	}
	giving.Wait()
	out, err := command(t, r.Cluster, "ranges", "recover", "--yes", "--secret-file", r.SecretFile()).CombinedOutput()
	t.Log(string(out))
	must.Equal(t, "it fails with only --yes", err != nil, true)
	wantSaid(t, string(out), "nothing was recovered", "--unfinished t@2")
	wantSaid(t, r.bySecret("ranges", "recover", "--yes", "--unfinished", "t"), "The tables will be: t\n", "recovered the meta group")
}

func TestARowInABadBlockOnEveryNodeIsAllThatARecoveryLoses(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	memos, n := r.putMemos(100), r.Nodes()[0]
	r.awaitWhole()
	for _, n := range r.Nodes() {
		noError(t, n.Stop())
	}
	for _, n := range r.Nodes() {
		flipIn(t, n, memos[50][:16])
		noError(t, os.WriteFile(filepath.Join(n.Dir, "data", "bad-block"), nil, 0o600))
		noError(t, n.Start())
	}
	r.awaitWrite(n)
	_, _ = r.try(time.Second, n, http.MethodPost, "/v1/txn", txnBody(addOp("t", 50, 1)))
	await(t, "the status to show it", func() bool {
		return strings.Contains(r.insist(n, http.MethodGet, "/v1/status", "").body, `"unavailable":1`)
	})

	out, err := r.recover("", "--yes")
	noError(t, err)
	wantSaid(t, out, "a bad block")
	for _, n := range r.Nodes() {
		r.awaitLogged(n, "setting this node's data aside")
	}
	r.awaitWhole()
	r.hasAllButUnreadable(memos)
}

// A lone node has no peer to be rebuilt from, so it must become sound again in place.
func TestALoneNodeWithABadBlockIsRecoveredAndExportsAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	memos, n := r.putMemos(100), r.Nodes()[0]
	noError(t, n.Stop())
	flipIn(t, n, memos[50][:16])
	noError(t, n.Start())
	await(t, "the node to meet its bad block", func() bool {
		a, _ := r.try(time.Second, n, http.MethodGet, "/v1/tables/t/row?id=50", "")
		if !notYet(a) {
			t.Fatalf("an unreadable row got %d %s", a.status, a.body)
		}
		return strings.Contains(readText(t, n.Log), "'tidemark ranges recover' gives them up")
	})
	r.insist(n, http.MethodGet, "/v1/tables/t/row?id=3999", "").is(200)

	out, err := r.recover("", "--yes")
	noError(t, err)
	wantSaid(t, out, "a bad block", "recovered 1 range")
	r.awaitLogged(n, "no bad block any more")
	r.hasAllButUnreadable(memos)
	r.awaitWhole()
}

// hasAllButUnreadable requires that row 50 is lost, and besides it only a few rows that the recovery has named.
func (r *rig) hasAllButUnreadable(memos []string) {
	r.t.Helper()
	n := r.running()[0]
	var report client.Recovery
	await(r.t, "the list of recoveries", func() bool { // it is refused while a node that is being rebuilt is down
		var err error
		report, err = newClient(r.t, r.Cluster, client.Config{}).PlanRecovery(r.t.Context(), "t")
		return err == nil
	})
	var from, before int
	if len(report.Recovered) == 1 {
		_, _ = fmt.Sscanf(fmt.Sprintf("%s", report.Recovered[0].Unreadable), `[{{"id":%d} {"id":%d}}]`, &from, &before) // a failure leaves zeros
	}
	if from > 50 || before <= 50 || before-from > 5 {
		r.t.Fatalf("the report is %+v", report)
	}
	exported := r.insist(n, http.MethodGet, r.export(""), "").is(200).body
	for id, memo := range memos {
		if !strings.Contains(exported, memo) && (id < from || id >= before) {
			r.t.Fatalf("row %d is lost, and was not named", id)
		}
	}
	r.insist(n, http.MethodGet, "/v1/tables/t/row?id=50", "").is(404)
}

func TestTheOnlyVoterOfTwoHealsFromItsLearnerWithNoWriteAndNoOperator(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newPair(t)
	memos, voter := r.putMemos(200), r.Nodes()[0]
	noError(t, voter.Stop())
	flipIn(t, voter, memos[50][:16])
	noError(t, voter.Start())
	r.holdsMemos(voter, memos)
	r.awaitLogged(voter, "no bad block any more")
	r.awaitWhole()
	r.holdsMemos(voter, memos)
}

func TestARangeWithNoCopyComesBackEmptyAndTheRestOfItsTableIsWhole(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 6, "--dead-after", "2s")
	c := newClient(t, r.Cluster, client.Config{})
	ranges, err := c.Ranges(t.Context(), "t")
	noError(t, err)
	holders := slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return !slices.Contains(ranges[0].Replicas, n.URL) })
	killNodes(holders[:2]...)
	time.Sleep(10 * time.Second) // for the meta group and the other ranges to replace them
	killNodes(holders[2])
	var out string
	await(t, "the recovery", func() bool {
		out, err = r.recover("", "--yes")
		return err == nil && strings.Contains(out, "recovered ")
	})
	wantSaid(t, out, `the start`, "no replica: these keys come back empty")
	n, rest := r.running()[0], accountsAt(1)
	r.insist(n, http.MethodGet, "/v1/tables/t/row?id=0", "").is(404)
	report, err := c.PlanRecovery(t.Context(), "t")
	noError(t, err)
	for _, lost := range slices.Backward(report.Recovered) {
		for _, span := range slices.Backward(lost.Empty) {
			at := func(key []byte, end int) int {
				if key == nil {
					return end
				}
				return strings.Index(accountsAt(1), strings.TrimSuffix(string(key), "}")+",")
			}
			rest = rest[:at(span.From, 0)] + rest[at(span.Before, len(rest)):]
		}
	}
	r.serves(r.export(""), rest)
}
