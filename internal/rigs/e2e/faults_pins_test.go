package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// killOneRange kills every replica of one of the table's ranges, but not the meta group's majority.
// It returns a key of a range that still has its own.
func (r *rig) killOneRange() (liveID int) {
	r.t.Helper()
	var victims []string
	last, since := "", time.Now()
	await(r.t, "a range to settle apart from the meta group", func() bool {
		var table struct{ Ranges []struct{ Replicas []string } }
		noError(r.t, json.Unmarshal([]byte(r.via().get("/v1/tables/t/ranges").is(200).body), &table))
		if placement := fmt.Sprint(table); placement != last {
			last, since = placement, time.Now()
		}
		var metaGroup []string // the nodes that have a replica more than the table accounts for
		for _, n := range r.status().Nodes {
			if n.Replicas > strings.Count(last, n.URL) {
				metaGroup = append(metaGroup, n.URL)
			}
		}
		for _, doomed := range table.Ranges {
			victims = doomed.Replicas
			survives := func(group []string) bool {
				return len(slices.DeleteFunc(slices.Clone(group), func(url string) bool { return slices.Contains(victims, url) })) > len(group)/2
			}
			for i, other := range table.Ranges {
				liveID = i * 1000
				if survives(metaGroup) && survives(other.Replicas) {
					return time.Since(since) > 2*time.Second
				}
			}
		}
		return false
	})
	var nodes []*localcluster.Node
	for _, url := range victims {
		nodes = append(nodes, r.NodeAt(url))
	}
	killNodes(nodes...)
	return liveID
}

func TestAnExportNeverSkipsADeadRange(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	path := r.export("")
	r.raiseBalances()
	liveID := r.killOneRange()
	survivor := r.running()[0]
	r.insist(survivor, http.MethodGet, fmt.Sprint("/v1/tables/t/row?id=", liveID), "").is(200)

	if a, _ := r.try(12*time.Second, survivor, http.MethodPost, "/v1/exports", `{"table":"t"}`); !notYet(a) {
		t.Errorf("with a range down, a new export got %d %s", a.status, a.body)
	}
	began := time.Now()
	a, err := r.try(40*time.Second, survivor, http.MethodGet, path, "")
	if got := a.body; a.status == 200 && (err == nil || !strings.HasPrefix(r.file, got)) || a.status != 200 && a.status != 503 {
		t.Fatalf("with a range down, a download got %d and %d bytes, %v", a.status, len(got), err)
	}
	if silence := time.Since(began); silence > 30*time.Second {
		t.Errorf("the download was kept waiting for %v", silence)
	}
	r.revive()
	r.serves(fmt.Sprint(path, "?offset=", len(a.body)), r.file[len(a.body):])
}

func TestNoPinOutlivesItsCreator(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	liveID := r.killOneRange() // which holds the pin half made
	survivor := r.running()[0]
	write := txnBody(addOp("t", liveID, 1))
	r.insist(survivor, http.MethodPost, "/v1/txn", write).is(200)
	asked := make(chan answer, 1)
	go func() {
		a, _ := r.try(time.Minute, survivor, http.MethodPost, "/v1/exports", `{"table":"t"}`)
		asked <- a
	}()
	time.Sleep(2 * time.Second) // the live ranges are told at once, and nothing outside shows it
	r.insist(survivor, http.MethodPost, "/v1/txn", write).is(200)
	creators := []*localcluster.Node{survivor}
	for _, n := range r.status().Nodes {
		if n.Oracle {
			creators = append(creators, r.NodeAt(n.URL))
		}
	}
	killNodes(creators...)
	if a := <-asked; a.status != 0 {
		t.Fatalf("the pin was not cut short: it got %d %s", a.status, a.body)
	}

	r.revive()
	r.awaitClean()
	r.raiseBalances()
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if s := r.status(); s.Snapshots > 0 || s.HistoryBytes > 0 {
			t.Fatalf("some range still keeps what it overwrites: %+v", s)
		}
	}
	r.via().get("/v1/exports").is(200).has("exports", "[]")
}

func TestANodeThatMissedAReleaseCleansUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	path := r.export("")
	r.raiseBalances()
	r.serves(path, r.file)
	await(t, "history and cached pieces to show", func() bool { s := r.status(); return s.HistoryBytes > 0 && s.CacheBytes > 0 })
	absent := r.Nodes()[2]
	absent.Kill()
	r.insist(r.Nodes()[0], http.MethodDelete, path, "").is(204)
	r.awaitClean()

	noError(t, absent.Start())
	r.insist(absent, http.MethodGet, path, "").expired("released")
	r.awaitWhole()
	time.Sleep(5 * time.Second) // the most that the status may lag, so that it now counts the node
	r.awaitClean()
}

func TestAnExportEndsInMidDownload(t *testing.T) {
	t.Parallel()
	const limit, within = 3 * time.Second, 5 * time.Second
	for reason, settings := range map[string]string{"lease": `,"lease_s":3`, "idle": `,"idle_s":3`, "budget": `,"storage_budget_bytes":100000`} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			earliest := time.Now().Add(limit)
			path := r.export(settings)
			resp, err := r.open(t.Context(), r.Nodes()[0], http.MethodGet, path, "")
			noError(t, err)
			defer resp.Body.Close()
			head := make([]byte, 1000)
			_, err = io.ReadFull(resp.Body, head)
			noError(t, err)
			latest := time.Now().Add(limit + within)
			if reason == "budget" {
				earliest = time.Now()
				r.raiseBalances()
				latest = time.Now().Add(2 * within) // held_bytes may be that old
			}

			for _, n := range r.Nodes() {
				awaitEnd(r.via(n), path, reason)
				if now := time.Now(); now.Before(earliest) || now.After(latest) {
					t.Errorf("node %d ended it at %v, not between %v and %v", n.Number, now, earliest, latest)
				}
			}
			time.Sleep(within)
			rest, err := io.ReadAll(resp.Body)
			if got := string(head) + string(rest); err == nil || !strings.HasPrefix(r.file, got) {
				t.Errorf("the download gave %d of %d bytes, and then %v; want a right start and an abort", len(got), len(r.file), err)
			}
			killNodes(r.Nodes()...)
			for _, n := range r.Nodes() {
				noError(t, n.Start())
			}
			for _, n := range r.Nodes() {
				r.insist(n, http.MethodGet, path+"?offset=1000", "").expired(reason)
			}
			r.awaitClean()
		})
	}
}

// The first answers after an outage come before the new meta leader's first look at the leases.
func TestALeaseThatRanOutDuringAnOutageIsNeverServed(t *testing.T) {
	t.Parallel()
	const lease, within = 3 * time.Second, 5 * time.Second
	r := newRig(t, 3)
	path := r.export(fmt.Sprint(`,"lease_s":`, lease.Seconds()))
	killNodes(r.Nodes()...)
	time.Sleep(lease + within)

	first := make(chan answer, len(r.Nodes()))
	for _, n := range r.Nodes() {
		noError(t, n.Start())
		go func() {
			a, _ := r.try(time.Second, n, http.MethodHead, path, "")
			for end := time.Now().Add(time.Minute); notYet(a) && time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
				a, _ = r.try(time.Second, n, http.MethodHead, path, "")
			}
			first <- a
		}()
	}
	for range r.Nodes() {
		(<-first).is(410)
	}
	r.via().get(path).expired("lease")
}

func TestBothRowsArriveAcross100000DeletedKeys(t *testing.T) {
	t.Parallel()
	const gap, batch = 100_000, 10_000
	c := newCaller(t, startCluster(t, 1))
	c.post("/v1/tables", accountsTable("t")).is(201)
	row := func(id int) string { return fmt.Sprintf(`{"id":%d,"balance":1,"memo":null}`, id) }
	fillGap := func(op func(id int) string) {
		for first := 1; first <= gap; first += batch {
			ops := make([]string, batch)
			for i := range ops {
				ops[i] = op(first + i)
			}
			c.txn(ops...).is(200)
		}
	}
	c.txn(putOp("t", row(0)), putOp("t", row(gap+1))).is(200)
	fillGap(func(id int) string { return putOp("t", row(id)) })
	fillGap(func(id int) string { return deleteOp("t", id) })
	url := c.post("/v1/exports", `{"table":"t"}`).is(201).has("rows", "2").text("url")

	// The smallest page stops between the two.
	first := c.get(url + "?page_bytes=1").is(200)
	first.holds(row(0) + "\n")
	c.get(url + "?page_bytes=1&resume=" + first.header.Get("Tidemark-Resume-Token")).is(200).holds(row(gap+1) + "\n")
	c.get(url).is(200).holds(row(0) + "\n" + row(gap+1) + "\n")
}
