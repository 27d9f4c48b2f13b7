package week

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// warehouse is a kind of target, as the partner uses it.
type warehouse interface {
	// args returns sync's TARGET, and any flags that go with it.
	args() []string
	// read returns all tables as one reader sees them, or an empty view before the first copy. It is called while syncs run.
	read(ctx context.Context) (view, error)
	// check fails the test unless the target is as a sync that has succeeded should leave it.
	check(t *testing.T)
}

// week is one run of [runWeek].
type week struct {
	*rig
	house  warehouse
	reader *reader
	luck   *rand.Rand
	kills  int
}

// seedOr returns the seed that the environment gives, or else the test's own.
func seedOr(seed uint64) uint64 {
	if text := os.Getenv("TIDEMARK_WEEK_SEED"); text != "" {
		return seed + 1000*must.Get(strconv.ParseUint(text, 10, 32))
	}
	return seed
}

// runWeek syncs a live ledger into a warehouse for a week of bad nights, while a reader checks that it only ever sees one whole instant.
func runWeek(t *testing.T, seed uint64, open func(*rig) warehouse) {
	needTool(t, "strace")
	seed = seedOr(seed)
	r := newRig(t, seed, 4000)
	w := &week{rig: r, house: open(r), luck: rand.New(rand.NewPCG(seed, 1))}
	w.reader = startReader(t, w.house)

	w.night("monday")
	w.link.dropAfterEvery(40_000 + w.luck.Int64N(40_000))
	w.night("tuesday")
	w.missNight("wednesday")

	w.alter("accounts", client.TableChange{Add: []client.Column{{Name: "tier", Type: schema.String, Nullable: true}}})
	w.alter("entries", client.TableChange{Drop: []string{"note"}, Add: []client.Column{{Name: "fee", Type: schema.Int64, Nullable: true}}})
	w.night("thursday")

	w.trade()
	w.take(w.snapshot("friday"), "--snapshot", "friday")
	w.grant(true, "accounts", "entries", "rates") // the instant stays the same
	w.take(w.view(), "--snapshot", "friday")

	w.replace("entries", 300)
	w.link.dropAfterEvery(40_000 + w.luck.Int64N(40_000))
	w.night("saturday")

	w.grant(false, "accounts", "entries", "rates")
	w.trade()
	w.take(w.view()) // of the present

	_, drops := w.link.totals()
	t.Logf("seed %d: %d kills, %d drops of the link, %d reads", seed, w.kills, drops, w.reader.stop())
	if w.kills == 0 || drops == 0 {
		t.Error("the week had no kill, or no drop")
	}
}

// night takes a snapshot, which the ledger has moved on from by the time of the sync.
func (w *week) night(name string) {
	w.trade()
	want := w.snapshot(name)
	w.trade()
	w.take(want, "--snapshot", name)
	must.Do(w.admin.DeleteSnapshot(w.t.Context(), name))
}

// missNight has the link fail during a sync, and stay down.
func (w *week) missNight(name string) {
	w.trade()
	w.snapshot(name)
	w.link.failAfter(6000 + w.luck.Int64N(6000))
	w.sync(4, append(w.house.args(), "--snapshot", name, "--deadline", "2s")...)
	w.link.mend()
	w.reader.awaitRead()
}

// take kills syncs at later and later steps, until one ends by itself.
func (w *week) take(want view, flags ...string) {
	w.t.Log("sync", flags)
	w.reader.allow(want)
	w.shell(": > then.log")
	args := slices.Concat(w.house.args(), flags, []string{"--then", `echo "$TIDEMARK_SNAPSHOT_TS" >> then.log`})
	for step := 1 + w.luck.IntN(20); w.killAt(allSteps, step, args...) != ""; step += 1 + w.luck.IntN(20+step/4) {
		w.kills++
	}
	w.link.mend()
	w.reader.awaitNewest()

	ran := w.shell("cat then.log")
	again := w.sync(0, args...)
	must.Equal(w.t, "a rerun is up to date", again.UpToDate, true)
	must.Equal(w.t, "the command has run for the copy", slices.Contains(strings.Fields(ran), again.SnapshotTS), true)
	must.Equal(w.t, "the commands after a rerun", w.shell("cat then.log"), ran)
	must.Equal(w.t, "the exports that are left", len(w.activeExports()), 0)
	w.house.check(w.t)
}

// replace puts a bulk load in a table's place.
func (w *week) replace(name string, rows int) {
	t := w.tables[name]
	clear(t.rows)
	var text strings.Builder
	for range rows {
		r := w.newRow(name)
		t.rows[r["id"].(int)] = r
		must.Do(json.NewEncoder(&text).Encode(r))
	}
	must.Do(os.WriteFile(w.dir+"/new.ndjson", []byte(text.String()), 0o666))
	w.shell(fmt.Sprintf("tidemark load %s new.ndjson --replace --url %s --key %s", name, w.cluster.URLs()[0], w.cluster.AdminKey()))
}

// reader reads a warehouse again and again. It may see only the last copy that it saw, or the one that is on its way.
type reader struct {
	t    *testing.T
	stop func() (reads int)

	mu      sync.Mutex
	allowed []view // the oldest first
	reads   int
}

func startReader(t *testing.T, house warehouse) *reader {
	ctx, cancel := context.WithCancel(context.Background())
	r, done := &reader{t: t, allowed: []view{{}}}, make(chan struct{})
	r.stop = func() int {
		cancel()
		<-done
		return r.reads
	}
	t.Cleanup(func() { r.stop() })
	go func() {
		defer close(done)
		for ; !t.Failed(); time.Sleep(5 * time.Millisecond) {
			seen, err := house.read(ctx)
			if ctx.Err() != nil {
				return
			}
			if _, isLake := house.(*lake); isLake && err == nil {
				r.allowEachTableAlone(seen)
			}
			r.saw(seen, err)
		}
	}()
	return r
}

func (r *reader) saw(seen view, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads++
	if i := slices.IndexFunc(r.allowed, seen.equal); err != nil || i < 0 {
		r.t.Errorf("the reader got the error %v, and saw\n%vin the place of one of\n%v", err, seen, r.allowed)
	} else {
		r.allowed = r.allowed[i:]
	}
}

// allowEachTableAlone lets each table be at any of the copies that are allowed. One that has been seen at a later copy may not go back.
func (r *reader) allowEachTableAlone(seen view) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, lines := range seen {
		i := slices.IndexFunc(r.allowed, func(v view) bool { return slices.EqualFunc(v[name], lines, slices.Equal) })
		for earlier := range i {
			r.allowed[earlier] = maps.Clone(r.allowed[earlier])
			r.allowed[earlier][name] = lines
		}
	}
	r.allowed = slices.CompactFunc(r.allowed, view.equal)
}

func (r *reader) state() (reads, allowed int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reads, len(r.allowed)
}

func (r *reader) allow(next view) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.allowed = append(r.allowed, next)
}

// awaitRead waits for a read that begins after this call.
func (r *reader) awaitRead() {
	before, _ := r.state()
	await(r.t, "the reader", func() bool {
		reads, _ := r.state()
		return reads > before+1 || r.t.Failed()
	})
	if r.t.Failed() {
		r.t.FailNow()
	}
}

func (r *reader) awaitNewest() {
	r.awaitRead()
	if _, allowed := r.state(); allowed > 1 {
		r.t.Fatal("the reader still sees the earlier copy, after a sync that succeeded")
	}
}
