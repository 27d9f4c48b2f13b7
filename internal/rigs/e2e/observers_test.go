package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// observed is a rig with export nodes, whose table has had balance added up so far.
type observed struct {
	*rig
	balance int
}

func newObserved(t *testing.T, exportNodes int, flags ...string) *observed {
	r := &rig{Cluster: startWatched(t, localcluster.Config{Nodes: 3, ExportNodes: exportNodes, NodeFlags: flags}), t: t}
	r.file = createAccounts(r.via(), "t")
	return &observed{r, 1}
}

// sum adds up a metric over some nodes.
func (o *observed) sum(metric string, nodes ...*localcluster.Node) (sum int) {
	o.t.Helper()
	pattern := regexp.MustCompile(`(?m)^tidemark_` + metric + ` (\S+)$`)
	for _, n := range nodes {
		var found []string
		await(o.t, "the metric "+metric, func() bool { // a node that has just started may lack it
			found = pattern.FindStringSubmatch(o.insist(n, http.MethodGet, "/metrics", "").is(200).body)
			return found != nil
		})
		sum += int(must.Get(strconv.ParseFloat(found[1], 64)))
	}
	return sum
}

// awaitShares waits until some export nodes each hold so many observers, and lack none.
func (o *observed) awaitShares(each int, nodes ...*localcluster.Node) {
	o.t.Helper()
	await(o.t, fmt.Sprint(each, " observers on each export node"), func() bool {
		return !slices.ContainsFunc(nodes, func(n *localcluster.Node) bool {
			return o.sum("replicas", n) != each || o.sum("observers_missing", n) != 0 || o.sum("observer_lag_milliseconds", n) > 1000
		})
	})
}

// night pins an instant between two writes, and checks its bytes. It returns how many bytes the storage nodes scanned or rendered.
func (o *observed) night(via *localcluster.Node) (rendered int) {
	o.t.Helper()
	done := func() int {
		return o.sum("export_rendered_bytes_total", o.Nodes()...) + o.sum("export_scanned_bytes_total", o.Nodes()...)
	}
	before := done()
	o.raiseBalances()
	path := o.export("")
	o.raiseBalances()
	o.balance += 2
	o.insist(via, http.MethodGet, path, "").is(200).holds(accountsAt(o.balance - 1))
	o.insist(o.Nodes()[0], http.MethodDelete, path, "").is(204)
	return done() - before
}

// awaitQuietNight runs nights until the storage nodes render nothing. For a few seconds after a change, some node may still ask them.
func (o *observed) awaitQuietNight(via *localcluster.Node) {
	o.t.Helper()
	await(o.t, "a night that only observers render", func() bool { return o.night(via) == 0 })
}

func TestObserversRenderTheExportsAndFollowSplitsAndNodes(t *testing.T) {
	t.Parallel()
	t.Run("by default", func(t *testing.T) { followSplitsAndNodes(t, 8) })
	t.Run("with one observer", func(t *testing.T) { followSplitsAndNodes(t, 4, "--observers=1") })
}

// followSplitsAndNodes expects each of two export nodes to have so many of eight ranges.
func followSplitsAndNodes(t *testing.T, each int, flags ...string) {
	t.Parallel()
	o := newObserved(t, 1, flags...)
	first := o.ExportNodes()[0]
	o.awaitShares(4, first)
	o.awaitQuietNight(first)

	seeds := o.sum("observer_seeds_total", first)
	o.via().post("/v1/tables/t/split", `{"keys":[{"id":500},{"id":1500},{"id":2500},{"id":3500}]}`).is(204)
	o.awaitShares(8, first)
	must.Equal(t, "seeds after splits", o.sum("observer_seeds_total", first), seeds)
	must.Equal(t, "bytes that storage nodes rendered", o.night(first), 0)

	second, err := o.AddExportNode(t.Context())
	noError(t, err)
	o.awaitShares(each, first, second)
	o.awaitQuietNight(second)

	id := strconv.Itoa(o.storeID(second))
	second.Kill()
	tidemark(t, o.Cluster, "nodes", "remove", id)
	o.awaitShares(8, first)
	o.awaitQuietNight(first)

	o.via().delete("/v1/tables/t").is(204)
	o.awaitShares(0, first)
}

func TestAnExportNodeThatFailsHarmsNothingAndGetsItsObserversBack(t *testing.T) {
	t.Parallel()
	o := newObserved(t, 2)
	victim, other, backup := o.ExportNodes()[0], o.ExportNodes()[1], t.TempDir()
	o.awaitShares(4, victim, other)
	held := o.export("")
	noError(t, victim.Stop())
	noError(t, faults.CopyFolder(backup, victim.Dir))
	noError(t, victim.Start())

	restart := func(damage func(dir, backup string) error) func() {
		return func() {
			noError(t, damage(victim.Dir, backup))
			noError(t, victim.Start())
		}
	}
	for _, fault := range []struct {
		name     string
		do, undo func()
	}{
		{"paused", func() { noError(t, victim.Pause()) }, func() { noError(t, victim.Resume()) }},
		{"killed", victim.Kill, func() { noError(t, victim.Start()) }},
		{"rolled back", victim.Kill, restart(faults.Restore)},
		{"emptied", victim.Kill, restart(emptyDisk)},
	} {
		t.Log("the export node is", fault.name)
		o.awaitShares(4, victim, other)
		fault.do()
		o.night(other)
		must.Equal(t, "ranges that are under-replicated", o.status().UnderReplicated, 0)
		fault.undo()
		o.night(victim)
		o.insist(victim, http.MethodGet, held, "").is(200).holds(o.file)
	}
	o.awaitShares(4, victim, other)
	o.awaitQuietNight(victim)
}

func TestAFullExportNodeDropsItsObserversAndRefusesNothing(t *testing.T) {
	t.Parallel()
	o := newObserved(t, 1)
	victim := o.ExportNodes()[0]
	victim.Kill()
	mountSmallDisk(t, victim.Dir)
	noError(t, victim.Start())
	o.awaitShares(4, victim)
	held, ballast := o.export(""), filepath.Join(victim.Dir, "ballast")

	noError(t, os.WriteFile(ballast, make([]byte, o.sum("disk_free_bytes", victim)-smallReserve/10), 0o600))
	await(t, "the observers to be dropped", func() bool {
		o.night(victim)
		time.Sleep(100 * time.Millisecond)
		return o.sum("replicas", victim) == 0
	})
	o.insist(victim, http.MethodGet, held, "").is(200).holds(o.file)

	noError(t, os.Remove(ballast))
	o.awaitShares(4, victim)
	o.awaitQuietNight(victim)
}

func TestObserversKeepNoRowsThatARollbackHasUndone(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := &rig{Cluster: startWatched(t, localcluster.Config{Nodes: 1, ExportNodes: 1}), t: t}
	r.file = createAccounts(r.via(), "t")
	o, storage, exporter := &observed{r, 1}, r.Nodes()[0], r.ExportNodes()[0]
	o.awaitShares(4, exporter)
	backup := r.backUp(storage)
	write := func(count int, amount int64) {
		for range count {
			r.insist(storage, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, amount))).is(200)
		}
	}
	write(20, 1)
	time.Sleep(3 * time.Second) // for the observers to follow, and the marks to be saved
	noError(t, errors.Join(exporter.Stop(), storage.Stop(), faults.Restore(storage.Dir, backup), storage.Start()))
	write(60, 0)
	startNodes(t, exporter)
	r.awaitObjection(storage, wentBack)
	r.vouchAt(storage)
	r.insist(exporter, http.MethodGet, firstRow, "").is(200)
	o.awaitShares(4, exporter)
	o.awaitQuietNight(exporter)
	must.Equal(t, "the mismatches", o.sum("export_mismatches_total", exporter), 0)
}
