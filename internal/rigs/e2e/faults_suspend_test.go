package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// newSuspendableRig starts a cluster whose nodes can be given to [faults.Suspend].
func newSuspendableRig(t *testing.T, nodes int, build func(context.Context, string) (string, error)) *rig {
	needLongTests(t) // it builds the standard library anew
	executable, err := build(t.Context(), t.TempDir())
	noError(t, err)
	return rigOn(t, startWatched(t, localcluster.Config{Binary: executable, Nodes: nodes, OnNew: faults.GiveClock}))
}

// firstAnswers has requests wait at a suspended node, resumes it, and returns the first definite answer to each.
func (r *rig) firstAnswers(n *localcluster.Node, resume func() error, method, path, body string, headers ...string) []answer {
	answers := make([]answer, 32)
	done := make(chan struct{})
	for i := range answers {
		go func() {
			for end := time.Now().Add(time.Minute); notYet(answers[i]) && time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
				answers[i], _ = r.try(15*time.Second, n, method, path, body, headers...)
			}
			done <- struct{}{}
		}()
	}
	time.Sleep(200 * time.Millisecond)
	err := resume()
	for range answers {
		<-done
	}
	noError(r.t, err)
	return answers
}

// All of its clocks stand still meanwhile.
func TestALeaderThatWasSuspendedServesNoStaleRead(t *testing.T) {
	t.Parallel()
	const row = "/v1/tables/t/row?id=0"
	r := newSuspendableRig(t, 3, faults.BuildFreezable)
	for balance := 2; balance <= 4; balance++ {
		leader := r.NodeAt(gjson.Get(r.insist(r.Nodes()[0], http.MethodGet, "/v1/tables/t/ranges", "").is(200).body, "ranges.0.leader").Str)
		other := r.Nodes()[(slices.Index(r.Nodes(), leader)+1)%3]
		r.insist(leader, http.MethodGet, row, "").is(200) // so that it has just heard from a majority
		resume, err := faults.Suspend(leader)
		noError(t, err)
		r.insist(other, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))).is(200)
		for _, a := range r.firstAnswers(leader, resume, http.MethodGet, row, "") {
			a.is(200).has("row.balance", fmt.Sprint(balance))
		}
		r.awaitWhole()
	}
}

// roles returns the meta leader and another node.
func (r *rig) roles() (oracle, other *localcluster.Node) {
	await(r.t, "an oracle", func() bool {
		for _, n := range r.status().Nodes {
			if n.Oracle {
				oracle = r.NodeAt(n.URL)
			} else {
				other = r.NodeAt(n.URL)
			}
		}
		return oracle != nil
	})
	return oracle, other
}

func TestANodeThatWasFrozenWithItsClocksActsOnNothingOld(t *testing.T) {
	t.Parallel()
	r := newSuspendableRig(t, 3, faults.BuildFreezable)
	write := txnBody(addOp("t", accountRows-1, 1))

	oracle, other := r.roles()
	r.insist(oracle, http.MethodPost, "/v1/txn", write).is(200)
	resume, err := faults.Suspend(oracle)
	noError(t, err)
	// This is in another range, so the row that is written next has no newer version to object.
	floor := r.insist(other, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))).is(200).number("ts")
	for _, a := range r.firstAnswers(oracle, resume, http.MethodPost, "/v1/txn", write) {
		if ts := a.is(200).number("ts"); ts <= floor {
			t.Fatalf("it committed at %d after %d was acknowledged", ts, floor)
		}
	}

	for method, call := range map[string][2]string{http.MethodGet: {"/v1/tables/t/row?id=0", ""}, http.MethodPost: {"/v1/txn", write}} {
		r.awaitWhole()
		oracle, other = r.roles()
		key := r.insist(other, http.MethodPost, "/v1/keys", `{"name":"doomed","role":"admin"}`).is(201).text("key")
		resume, err = faults.Suspend(other)
		noError(t, err)
		r.insist(oracle, http.MethodDelete, "/v1/keys/doomed", "").is(204)
		for _, a := range r.firstAnswers(other, resume, method, call[0], call[1], "Authorization", "Bearer "+key) {
			a.fails(401, "unauthorized")
		}
	}
}

// With one node, nobody else has counted the time meanwhile.
func TestALeaseThatRanOutDuringASuspensionIsNeverServed(t *testing.T) {
	t.Parallel()
	const lease, within = 3 * time.Second, 5 * time.Second
	r := newSuspendableRig(t, 1, faults.Build)
	path := r.export(fmt.Sprint(`,"lease_s":`, lease.Seconds()))
	resume, err := faults.Suspend(r.Nodes()[0])
	noError(t, err)
	time.Sleep(lease + within)
	for _, a := range r.firstAnswers(r.Nodes()[0], resume, http.MethodHead, path, "") {
		a.is(410)
	}
	r.via().get(path).expired("lease")
}

func TestAFrozenNodeThatWakesAloneServesNoEndedExport(t *testing.T) {
	t.Parallel()
	r := newSuspendableRig(t, 3, faults.BuildFreezable)
	oracle, frozen := r.roles()
	path := r.export("")
	r.serves(path, r.file)
	resume, err := faults.Suspend(frozen)
	noError(t, err)
	r.insist(oracle, http.MethodDelete, path, "").is(204)
	time.Sleep(5 * time.Second)
	killNodes(slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return n == frozen })...)
	noError(t, resume())
	var asking sync.WaitGroup
	for _, asked := range []string{path, "/v1/exports/" + strings.Split(path, "/")[2]} {
		asking.Go(func() {
			if a, _ := r.try(10*time.Second, frozen, http.MethodHead, asked, ""); a.status == 200 {
				t.Errorf("%s is served over 5 s after the export's end", asked)
			}
		})
	}
	asking.Wait()
}

// freezeMajority freezes the first range's leader and one of its followers, of five nodes.
func (r *rig) freezeMajority() (frozen, others []*localcluster.Node, wake func() error) {
	t := r.t
	await(t, "the meta group to have five replicas", func() bool {
		return !gjson.Get(r.insist(r.Nodes()[0], http.MethodGet, "/v1/status", "").is(200).body, "meta_under_replicated").Bool()
	})
	var first gjson.Result
	await(t, "the first range to have a leader and three replicas", func() bool {
		first = gjson.Get(r.insist(r.Nodes()[0], http.MethodGet, "/v1/tables/t/ranges", "").is(200).body, "ranges.0")
		return first.Get("leader").Str != "" && first.Get("replicas.#").Int() == 3
	})
	leader, follower := r.NodeAt(first.Get("leader").Str), r.NodeAt(first.Get("replicas.0").Str)
	if follower == leader {
		follower = r.NodeAt(first.Get("replicas.1").Str)
	}
	others = slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return n == leader || n == follower })
	wakeLeader, wakeFollower := must.Get(faults.Suspend(leader)), must.Get(faults.Suspend(follower))
	return []*localcluster.Node{leader, follower}, others, func() error { return errors.Join(wakeFollower(), wakeLeader()) }
}

// Two frozen nodes of a range could confirm each other's reads when they wake. The second time, they wake once the other three have died.
func TestADeletionWaitsForTwoFrozenNodesWhichThenNeverServeTheKey(t *testing.T) {
	t.Parallel()
	r := newSuspendableRig(t, 5, faults.BuildFreezable)
	key := "Bearer " + r.insist(r.Nodes()[0], http.MethodPost, "/v1/keys", `{"name":"doomed","role":"writer"}`).is(201).text("key")
	etag := gjson.Get(r.insist(r.Nodes()[0], http.MethodGet, "/v1/keys", "").is(200).body, "keys.1.etag").Str
	remove := func(at *localcluster.Node) answer {
		a, _ := r.try(15*time.Second, at, http.MethodDelete, "/v1/keys/doomed", "", "If-Match", etag)
		return a
	}

	frozen, others, wake := r.freezeMajority()
	var pending answer
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) || pending.status == 0; time.Sleep(100 * time.Millisecond) {
		if a := remove(others[0]); !notYet(a) {
			pending = a.is(202)
		}
	}
	var ids []string
	for _, n := range gjson.Get(r.insist(others[0], http.MethodGet, "/v1/status", "").is(200).body, "nodes").Array() {
		if slices.Contains(frozen, r.NodeAt(n.Get("url").Str)) {
			ids = append(ids, n.Get("id").Raw)
		}
	}
	pending.has("waiting_for", "["+strings.Join(ids, ",")+"]")
	for _, n := range others {
		must.Get(r.try(10*time.Second, n, http.MethodGet, firstRow, "", "Authorization", key)).fails(401, "unauthorized")
	}

	must.Do(wake())
	await(t, "the deletion to be complete", func() bool { return remove(others[0]).status == 204 })
	wakeLeader, wakeFollower := must.Get(faults.Suspend(frozen[0])), must.Get(faults.Suspend(frozen[1]))
	time.Sleep(5 * time.Second)
	killNodes(others...)
	must.Do(wakeFollower(), wakeLeader())
	for _, n := range frozen {
		if a, _ := r.try(10*time.Second, n, http.MethodGet, firstRow, "", "Authorization", key); a.status != 401 && a.status != 503 {
			t.Fatalf("after its deletion was complete, a key gets %d %s", a.status, a.body)
		}
	}
}
