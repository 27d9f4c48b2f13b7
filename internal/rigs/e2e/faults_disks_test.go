package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func emptyDisk(dir, _ string) error { return faults.EmptyFolder(dir) }

func corruptFiles(pattern string) func(dir, backup string) error {
	return func(dir, _ string) error {
		files, err := faults.Corrupt(dir, pattern, rand.New(rand.NewPCG(1, 1)))
		if err == nil && files == 0 {
			err = fmt.Errorf("there is no %s to damage", pattern)
		}
		return err
	}
}

// exportAlone downloads from one node while no other runs, so that the bytes are its own replicas'.
func (r *rig) exportAlone(alone *localcluster.Node, want map[string]string) {
	r.t.Helper()
	paths := slices.Collect(maps.Keys(want))
	unconfirmed := func(a answer) bool {
		return a.status == 503 && (strings.Contains(a.body, "has not heard from the meta group") || strings.Contains(a.body, "the meta group has no working leader"))
	}
	var answers []answer
	for tries := 0; answers == nil || slices.ContainsFunc(answers, unconfirmed); tries++ {
		if tries == 5 {
			r.t.Fatalf("node %d does not serve its own replicas' bytes", alone.Number)
		}
		killNodes(r.Nodes()...)
		noError(r.t, os.RemoveAll(filepath.Join(alone.Dir, "cache")))
		r.revive()
		for _, path := range paths {
			r.listPieces(alone, strings.Split(path, "/")[2]) // so that it knows where the pieces lie; this renders none
		}
		answers = r.askAsOthersDie(alone, paths)
	}
	for i, path := range paths {
		answers[i].is(200).holds(want[path])
	}
}

// askAsOthersDie has the other nodes confirm that some exports are active, and kills them before one node has read their answers.
// That node never runs at the same time as they do. If a step takes too long, it gets no confirmation, and answers 503.
func (r *rig) askAsOthersDie(alone *localcluster.Node, paths []string) []answer {
	const step = 100 * time.Millisecond
	others := slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return n == alone })
	for _, n := range others {
		noError(r.t, n.Pause())
	}
	answers := make([]answer, len(paths))
	var asking sync.WaitGroup
	for i, path := range paths {
		asking.Go(func() {
			var err error
			if answers[i], err = r.try(time.Minute, alone, http.MethodGet, path, "", "Accept", "application/json"); err != nil {
				r.t.Errorf("node %d broke off a download of its own replicas' bytes: %v", alone.Number, err)
			}
		})
	}
	time.Sleep(step)
	noError(r.t, alone.Pause())
	for _, n := range others {
		noError(r.t, n.Resume())
	}
	time.Sleep(step)
	killNodes(others...)
	noError(r.t, alone.Resume())
	asking.Wait()
	return answers
}

func (r *rig) listPieces(n *localcluster.Node, export string) {
	r.t.Helper()
	for offset := 0; ; {
		var list struct{ Pieces []struct{ Offset, Bytes int } }
		a := r.insist(n, http.MethodGet, fmt.Sprintf("/v1/exports/%s/pieces?offset=%d", export, offset), "").is(200)
		noError(r.t, json.Unmarshal([]byte(a.body), &list))
		if len(list.Pieces) == 0 {
			return
		}
		last := list.Pieces[len(list.Pieces)-1]
		offset = last.Offset + last.Bytes
	}
}

func TestADamagedNodeIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(dir, backup string) error{
		"empty disk":    emptyDisk,
		"old copy":      faults.Restore,
		"corrupt log":   corruptFiles(faults.LogFiles),
		"corrupt store": corruptFiles(faults.StoreFiles),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			victim, backup := r.Nodes()[2], t.TempDir()
			store := r.storeID(victim)
			path := r.export("")
			noError(t, faults.CopyFolder(backup, victim.Dir))
			balance := 1
			await(t, "rows to reach the store's files", func() bool {
				r.raiseBalances()
				balance++
				files, _ := filepath.Glob(filepath.Join(victim.Dir, faults.StoreFiles))
				return name != "corrupt store" || len(files) > 0
			})

			victim.Kill()
			noError(t, damage(victim.Dir, backup))
			noError(t, victim.Start())
			r.insist(victim, http.MethodGet, "/v1/tables/t/row?id=3999", "").is(200).has("row.balance", fmt.Sprint(balance))
			r.serves(path, r.file)
			r.holdsBalances(balance)
			await(t, "the node to catch up, or else to give up its data", func() bool { id := r.storeID(victim); return id != 0 && (id == store) == (name == "old copy") })
			r.awaitWhole()
			now := r.export("")
			r.exportAlone(victim, map[string]string{path: r.file, now: accountsAt(balance)})
		})
	}
}

// A node that has forgotten a write, and one that never saw it, are a majority that must not act.
func TestAForgetfulNodeMakesNoMajority(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(dir, backup string) error{"empty disk": emptyDisk, "old copy": faults.Restore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			witness, forgetful, absent, backup := r.Nodes()[0], r.Nodes()[1], r.Nodes()[2], t.TempDir()
			killNodes(forgetful, absent)
			noError(t, faults.CopyFolder(backup, forgetful.Dir))
			startNodes(t, forgetful)
			r.vouchAt(forgetful)
			r.raiseBalances()

			killNodes(witness, forgetful)
			noError(t, forget(forgetful.Dir, backup))
			noError(t, forgetful.Start())
			noError(t, absent.Start())
			for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				for _, n := range r.running() {
					if a, _ := r.try(time.Second, n, http.MethodGet, "/v1/tables/t/row?id=0", ""); !notYet(a) {
						t.Fatalf("node %d answered %d %s without the only node that has the last write", n.Number, a.status, a.body)
					}
				}
			}
			startNodes(t, witness)
			if name == "empty disk" { // which has no vote to confirm the others with
				r.vouchAt(witness)
			}
			r.awaitWhole()
			r.holdsBalances(2)
		})
	}
}

func TestReplicasAgreeAfterAllAreKilled(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	before := r.export("")
	const acknowledged = 3
	for range acknowledged {
		r.raiseBalances()
	}
	last, began := addToAll(), time.Now()
	r.via().post("/v1/txn", last).is(200)
	dead := make(chan struct{})
	time.AfterFunc(time.Since(began)*2/3, func() { killNodes(r.Nodes()...); close(dead) })
	_, _ = r.try(time.Minute, r.Nodes()[0], http.MethodPost, "/v1/txn", last, "Idempotency-Key", "cut short")
	<-dead

	r.revive()
	await(t, "the transaction that was cut short to settle", func() bool {
		a, _ := r.try(time.Minute, r.Nodes()[1], http.MethodPost, "/v1/txn", last, "Idempotency-Key", "cut short")
		return a.status == 200
	})
	after := r.export("")
	for _, n := range r.Nodes() {
		r.exportAlone(n, map[string]string{before: r.file, after: accountsAt(1 + acknowledged + 2)})
	}
}

func TestAnExportOutlivesEveryReplicaThatItBeganOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	path := r.export("")
	r.raiseBalances()
	for _, n := range r.Nodes() {
		store := r.storeID(n)
		n.Kill()
		noError(t, faults.EmptyFolder(n.Dir))
		noError(t, n.Restart(t.Context()))
		await(t, "the cluster to forget the lost store", func() bool { return r.storeID(n) != store })
		r.awaitWhole()
	}
	r.serves(path, r.file)
	r.holdsBalances(2)
}
