package upkeep

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

var histories = flag.Uint64("histories", 100, "how many random histories to recover")

type unpaced struct{ replica.Network }

func (unpaced) Pace(context.Context, int) error { return nil }

// disk is a replica that was last saved at some moment.
type disk struct {
	*store.Store
	saved moment
	bad   []string
}

// newDisk puts some of a moment's records in a bad block, above their versions of an earlier moment.
func newDisk(t *testing.T, earlier, saved moment, bad []string) disk {
	files := vfs.NewMem()
	cfg := store.Config{FS: files, Dir: "/store", CacheBytes: 1 << 20, Damaged: true, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}
	db := must.Get(store.Open(cfg))
	flush := func(keys []string, value func(string) []byte) {
		b := db.NewBuffer()
		for _, key := range keys {
			b.Set(key, value(key))
		}
		b.Commit()
		db.Flush()
	}
	flush(slices.AppendSeq(slices.Clone(bad), maps.Keys(saved.store)), func(key string) []byte {
		if slices.Contains(bad, key) {
			return earlier.store[key]
		}
		return saved.store[key]
	})
	sound := must.Get(files.List("/store"))
	flush(bad, saved.store.Get)
	must.Do(db.Close())
	for _, name := range must.Get(files.List("/store")) {
		if strings.HasSuffix(name, ".sst") && !slices.Contains(sound, name) {
			file := must.Get(files.OpenReadWrite("/store/"+name, vfs.WriteCategoryUnspecified))
			must.Get(file.WriteAt([]byte("spoilt"), 0))
			must.Do(file.Close())
		}
	}
	db = must.Get(store.Open(cfg))
	t.Cleanup(func() { must.Do(db.Close()) })
	return disk{db, saved, bad}
}

// replay gives the replica the logs of a later moment.
func (d disk) replay(until moment) *replay.Result {
	applied := raftlog.Position{Term: 1, Index: record.Origin.Index + uint64(len(d.saved.logs[leftHalf]))}
	return replay.Replayer{
		Range: leftHalf, Store: d.Store, LogStart: raftlog.Position{Term: 1, Index: 1 + applied.Index/2},
		Open: func(_ base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
			return ranges.Open(state, s)
		},
		EntriesAfter: func(rec record.Record) iter.Seq[raftpb.Entry] {
			return slices.Values(until.logs[leftHalf][rec.Applied.Index-record.Origin.Index:])
		},
		SplitEntries: func(id base.RangeID) iter.Seq[raftpb.Entry] { return slices.Values(until.logs[id]) },
	}.Around(record.Record{Applied: applied, State: d.saved.states[leftHalf]}, math.MaxUint64, ranges.Guessing{})
}

// source is a replica that a recovery can read.
type source struct {
	recovery.Replica
	read func(statemachine.Interval) recovery.Page
}

func sourcesOf(t *testing.T, left ...*replay.Result) (all []source) {
	k := Keeper{Config: Config{Host: &replica.Host{Config: replica.Config{Damaged: true, Network: unpaced{}}}}}
	for _, m := range left {
		for _, part := range m.WithParts() {
			all = append(all, source{must.Get(k.describe(t.Context(), part)), func(in statemachine.Interval) recovery.Page {
				page, unsure := part.Sift(in)
				return pageToSend(in, page, unsure, part.Marks())
			}})
		}
	}
	return all
}

// recovered returns the range that is made of some replicas, and the keys that its recovery names.
func recovered(table *schema.Table, left []source) (moment, []base.Span) {
	var replicas []recovery.Replica
	for i, s := range left {
		s.Node = base.NodeID(i)
		replicas = append(replicas, s.Replica)
	}
	d, made := base.Descriptor{ID: 9, Span: base.TableSpan(1)}, records{}
	a := recovery.Assembly{
		Stretches: recovery.Stretches(d.Span, replicas), State: ranges.NewRebuild(d, table, 1<<20),
		Read: func(c *recovery.Replica, start, end string) (recovery.Page, error) {
			return left[c.Node].read(statemachine.Interval{Start: start, End: end}), nil
		},
		Set:      func(key string, value []byte) error { made[key] = value; return nil },
		SetAside: func([]byte) error { return nil },
	}
	must.Do(a.Run())
	return moment{store: made, states: map[base.RangeID][]byte{d.ID: a.State.State()}}, recovery.LossOf(a.Stretches).Unreadable
}

// checkRecovery returns the records of the rows that are left out.
func checkRecovery(t *testing.T, truth moment, left ...*replay.Result) []string {
	t.Helper()
	return checkSources(t, truth, sourcesOf(t, left...))
}

func checkSources(t *testing.T, truth moment, left []source) (lacking []string) {
	t.Helper()
	made, named := recovered(truth.table, left)
	made.verdicts = truth.verdicts
	got, want := made.settled(), truth.settled()
	for id := range historyKeys {
		key := counterKey(id)
		switch record := statemachine.RowSpace + string(key); {
		case slices.Equal(got[record], want[record]):
		case got[record] == nil && slices.ContainsFunc(named, func(s base.Span) bool { return s.Contains(key) }):
			lacking = append(lacking, record)
		default:
			t.Fatalf("from %d replicas, after %d entries, row %d is %x and not %x", len(left), len(truth.logs[leftHalf]), id, got[record], want[record])
		}
	}
	for key, outcome := range got {
		if strings.HasPrefix(key, statemachine.RepeatSpace) && !slices.Equal(outcome, want[key]) {
			t.Fatalf("the outcome under %q is %q and not %q", key, outcome, want[key])
		}
	}
	return lacking
}

func TestARecoveredRowIsCurrentOrIsLeftOutAndNamed(t *testing.T) {
	quick.SkipUnlessLong(t)
	recoverHistories(t, false)
}

func TestARecoveredRowIsCurrentThoughNoHeavyPutIsTriedAgain(t *testing.T) {
	quick.SkipUnlessLong(t)
	recoverHistories(t, true)
}

func recoverHistories(t *testing.T, abandons bool) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed)
			h.onePhase, h.abandons = seed%3 > 0 || abandons, abandons
			early, behind, saved := h.run(30), h.run(h.IntN(30)), h.run(h.IntN(20))
			someOf := func(m moment) []string {
				keys := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(m.store)), maps.Keys(early.store)))))
				return slices.DeleteFunc(keys, func(key string) bool { return !h.oneIn(4) || seed%2 == 0 && key[:1] != statemachine.RowSpace })
			}
			best, other, sound := newDisk(t, early, saved, someOf(saved)), newDisk(t, early, behind, someOf(behind)), newDisk(t, early, early, nil)
			h.splits, h.pins = seed%5 < 2, seed%7 < 2
			for past := []moment{early, behind, saved}; len(past) < 15; {
				now := h.run(1 + h.IntN(10))
				past = append(past, now)
				lacking := checkRecovery(t, now, best.replay(now))
				if !h.onePhase && !h.pins && slices.ContainsFunc(lacking, func(key string) bool { return !slices.Contains(best.bad, key) && best.reads(key) }) {
					t.Fatalf("the rows %q are left out, though each write has a verdict and only %q cannot be read", lacking, best.bad)
				}
				checkRecovery(t, now, best.replay(now), sound.replay(past[h.IntN(len(past))]))
				checkRecovery(t, now, best.replay(now), other.replay(past[len(past)-1-h.IntN(3)]))
				must.Equal(t, "the rows that are left out beside a sound replica", checkRecovery(t, now, best.replay(now), sound.replay(now)), nil)
			}
		})
	}
}

// reads reports whether no filter takes a record to be in the bad block.
func (d disk) reads(key string) bool {
	_, err := d.NewBuffer().TryGet(key)
	return err == nil
}

var memos = must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
	{Name: "id", Type: schema.Int64}, {Name: "memo", Type: schema.String, Nullable: true},
}}))

// The log does not say whether such a put was refused, and its coordinator may never have tried again.
func TestARecoveryAppliesNoPutThatWasRefusedForTheSizeOfAnUnreadableRow(t *testing.T) {
	const allowance = 1000
	for name, c := range map[string]struct {
		hidden, readable int // the lengths of two rows that the put replaces
		dropped, served  bool
	}{
		"a short row":                   {hidden: 10, served: true},
		"a long row":                    {hidden: 2 * allowance},
		"two that are long together":    {hidden: allowance * 2 / 3, readable: allowance * 2 / 3},
		"a row whose length is dropped": {hidden: 2 * allowance, dropped: true},
	} {
		t.Run(name, func(t *testing.T) {
			h, record := newHistoryOf(1, memos, 1<<20), statemachine.RowSpace+string(counterKey(1))
			var revision base.Revision
			put := func(allowance int64, lengths ...int) {
				ts := h.timestamp()
				alone := &ranges.OnePhase{TS: ts, Age: ranges.Age(ts), Allowance: allowance, Revision: revision}
				for i, length := range lengths {
					row := must.Get(memos.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"memo":%q}`, 1+i, strings.Repeat("x", length))))
					alone.Writes = append(alone.Writes, ranges.Write{Key: counterKey(1 + i), Replace: true, Row: row})
				}
				h.send(ranges.Command{Key: counterKey(1), OnePhase: alone})
			}
			empty := h.run(0)
			put(0, c.hidden, c.readable, 5*allowance)
			if c.dropped { // an instant keeps the values from being erased
				h.tellAll(ranges.Command{Arm: h.timestamp()})
				h.tellAll(ranges.Command{Alter: []schema.Change{{Drop: []string{"memo"}}}, Convert: 1 << 20})
				revision++
			}
			saved := h.run(0)
			put(allowance, 0, 0)
			now := h.run(0)
			must.Equal(t, "whether the put has passed", !slices.Equal(now.store[record], saved.store[record]), c.served)
			lacking := checkRecovery(t, now, newDisk(t, empty, saved, []string{record}).replay(now))
			must.Equal(t, "whether its row is served", !slices.Contains(lacking, record), c.served)
		})
	}
}
