package backups

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

const moments = 20

// trial is a continuous backup of a cluster under load.
type trial struct {
	*history
	rng  *rand.Rand
	runs []*running // the last is the writer
}

func (x *trial) writer() *running { return x.runs[len(x.runs)-1] }

// run starts one whose copies go stale within the trial.
func (x *trial) run() { x.runs = append(x.runs, x.continuously("moments", "--keep=80s")) }

func (x *trial) killAt(request func(*http.Request) bool, fault bucketserver.Fault) {
	var once atomic.Bool
	victim := x.writer()
	x.server.Inject(func(r *http.Request) bucketserver.Fault {
		if !request(r) || once.Swap(true) {
			return bucketserver.Pass
		}
		victim.kill()
		return fault
	})
	await(x.t, "the request at which to kill", victim.hasEnded)
	x.server.Inject(nil)
	x.run()
}

func writes(name string) func(*http.Request) bool {
	return func(r *http.Request) bool { return r.Method == http.MethodPut && strings.Contains(r.URL.Path, name) }
}

// spoil gives some of the next requests a fault.
func (x *trial) spoil(fault bucketserver.Fault, every, count int32) {
	var seen atomic.Int32
	x.server.Inject(func(*http.Request) bucketserver.Fault {
		if n := seen.Add(1); n%every == 0 && n <= every*count {
			return fault
		}
		return bucketserver.Pass
	})
	await(x.t, "the bucket's faults", func() bool { return seen.Load() >= every*count })
	x.server.Inject(nil)
}

func (x *trial) killNode() {
	nodes := x.cluster.AllNodes()
	node := nodes[x.rng.IntN(len(nodes))]
	time.Sleep(time.Duration(x.rng.IntN(1000)) * time.Millisecond)
	node.Kill()
	x.writer().covers()
	must.Do(node.Restart(x.t.Context()))
	await(x.t, "the cluster to be whole", func() bool {
		status, err := x.admin.Status(x.t.Context())
		return err == nil && status.UnderReplicated+status.Unavailable == 0
	})
}

func (x *trial) faults() []func() {
	return []func(){
		x.killNode, x.killNode,
		func() { x.killAt(writes("/data/"), bucketserver.Pass) },
		func() { x.killAt(writes("/journal/"), bucketserver.Fail) },
		func() { x.killAt(writes("/latest.json"), bucketserver.Fail) },
		func() { x.spoil(bucketserver.Fail, 1, 12) },
		func() { x.spoil(bucketserver.LoseAnswer, 2, 6) },
		func() { // a second writer, while the first is frozen
			first := x.writer()
			time.Sleep(time.Duration(x.rng.IntN(1000)) * time.Millisecond)
			must.Do(first.cmd.Process.Signal(syscall.SIGSTOP))
			x.run()
			x.writer().covers()
			must.Do(first.cmd.Process.Signal(syscall.SIGCONT))
			first.ends(1, "has taken over")
		},
		func() { // and while it runs
			first := x.writer()
			x.run()
			first.ends(1, "has taken over")
		},
		func() { // the cluster lets go of the last instant
			id := must.Get(x.admin.Backups(x.t.Context())).Backups[0].ID
			must.Do(x.admin.DeleteBackup(x.t.Context(), id))
		},
	}
}

func restoresToRandomMomentsEqualTheReplay(t *testing.T, v *vault) {
	seed := must.Get(strconv.ParseUint(cmp.Or(os.Getenv("TIDEMARK_BACKUP_SEED"), "1"), 10, 64))
	x := &trial{history: newHistory(v.newRig(t, 3, 1)), rng: rand.New(rand.NewPCG(seed, 0))}
	loaded, stop := context.WithCancel(t.Context())
	defer stop()
	var load errgroup.Group
	for worker := range 4 {
		load.Go(func() error { return x.transact(loaded, worker, rand.New(rand.NewPCG(seed, uint64(1+worker)))) })
	}
	x.run()
	x.writer().covers()
	faults := x.faults()
	for step, i := range x.rng.Perm(len(faults)) {
		x.reshape(step)
		faults[i]()
		x.writer().covers()
	}
	stop()
	must.Do(load.Wait())
	x.cluster.Kill()
	var reported []backup.Round
	for _, run := range x.runs {
		run.kill()
		reported = append(reported, run.rounds()...)
	}
	v.wantNothingInTheClear(t, "moments")

	spans := x.spans("moments")
	t.Logf("%d transfers, %d instants reported, and the spans %v", len(x.transfers), len(reported), spans)
	var weighted []backup.Span
	for _, span := range spans {
		weighted = append(weighted, slices.Repeat([]backup.Span{span}, span.Instants)...)
	}
	for i := range moments {
		span := weighted[x.rng.IntN(len(weighted))]
		moment := span.From.Add(time.Duration(x.rng.Int64N(int64(span.To.Sub(span.From)) + 1)))
		flags := []string{at(moment), "--revive-keys"}
		if i == moments-1 {
			moment, flags = time.Now(), nil
		}
		t.Run(fmt.Sprint("moment ", i), func(t *testing.T) {
			fresh := v.newRig(t, 1, 0)
			if i%4 == 0 {
				interrupted := fresh.reading("restore", "moments", flags...)
				await(t, "the restore's loads", func() bool { return interrupted.hasEnded() || len(must.Get(fresh.admin.Loads(t.Context()))) > 0 })
				interrupted.kill()
				flags = append(flags, "--replace") // in case it had finished
			}
			restored := fresh.restore("moments", flags...)
			if restored.SnapshotTime.After(moment) || slices.ContainsFunc(reported, func(r backup.Round) bool {
				return r.SnapshotTime.After(restored.SnapshotTime) && !r.SnapshotTime.After(moment)
			}) {
				t.Fatalf("a restore at %v has taken the instant %v", moment, restored.SnapshotTime)
			}
			x.check(fresh, restored.SnapshotTS)
		})
	}
	left, err := os.ReadDir(v.dir)
	must.Equal(t, "what the commands have left on the disk", fmt.Sprint(left, err), "[] <nil>")
}
