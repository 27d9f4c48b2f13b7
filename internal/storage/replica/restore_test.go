package replica

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/metarestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// register is a notebook that stands in for the meta group. The text that it keeps is summedMark, and then its sum.
type register struct {
	*notebook
	sum recordsum.Sum
}

const summedMark, registerRows = "summed", 40

func openRegister(n *notebook) register {
	r := register{notebook: n}
	must.Do(json.Unmarshal(n.kept[len(summedMark):], &r.sum))
	n.kept, n.store = []byte(summedMark), metaRecords{recordsum.Store{Store: n.store, Machine: r}}
	return r
}

func (r register) AppendState(dst []byte) []byte {
	return append(r.notebook.AppendState(dst), must.Get(json.Marshal(r.sum))...)
}

func (r register) RecordSum() recordsum.Sum { return r.sum }
func (register) Intervals() []statemachine.Interval {
	return []statemachine.Interval{{Start: statemachine.MetaSpace, End: statemachine.MetaSpace + "\xff"}}
}

const crowd = 200_000

func crowdRow(i int) string { return fmt.Sprintf("c%06d", i) }

// Apply adds two commands to the notebook's: one writes a crowd of rows, and one erases every other of those.
func (r register) Apply(term uint64, command []byte) (out statemachine.Outcome) {
	for i := range crowd {
		switch string(command) {
		case "crowd":
			out = r.notebook.Apply(term, []byte(crowdRow(i)+" ."))
		case "thin":
			out = r.notebook.Apply(term, []byte("erase "+crowdRow(i|1)))
		default:
			return r.notebook.Apply(term, command)
		}
	}
	return out
}

// Trace hides the notebook's, since the meta group is no [statemachine.Tracer].
func (register) Trace() {}

// metaRecords turns a notebook's rows into the meta group's kind of record.
type metaRecords struct{ statemachine.Store }

func (s metaRecords) Get(key string) []byte { return s.Store.Get(statemachine.MetaSpace + key[1:]) }
func (s metaRecords) Delete(key string)     { s.Store.Delete(statemachine.MetaSpace + key[1:]) }
func (s metaRecords) Set(key string, value []byte) {
	s.Store.Set(statemachine.MetaSpace+key[1:], value)
}

// registerRig has a register of wide rows on each of some nodes.
type registerRig struct {
	*rig
	want map[string]string
}

func withRegister(t *testing.T, nodes base.NodeID, test func(registerRig)) {
	withLogOf(t, 64<<20, nodes, 1, func(_ *testing.T, plain *rig) {
		r, d := registerRig{plain, map[string]string{}}, base.Descriptor{ID: base.MetaRange, Generation: base.FirstGeneration}
		for id := range nodes {
			d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(base.FirstGeneration, id+1)})
		}
		for id := nodes; id > 0; id-- {
			none := recordsum.Of(r.host(id).Store.NewBuffer(), record.WholeSpace(statemachine.MetaSpace))
			r.host(id).Bootstrap(d, slices.Concat(statemachine.Encode(nil, &d), []byte(summedMark), must.Get(json.Marshal(none))))
		}
		for i := range registerRows {
			key, value := wideRow(i)
			r.apply(string(key) + " " + value)
		}
		r.trusted = true
		test(r)
	})
}

func (r registerRig) apply(commands ...string) {
	r.t.Helper()
	for _, command := range commands {
		var leader *Replica
		r.await("a leader", func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Keys(r.disks)), func(id base.NodeID) bool {
				if h := r.host(id); h != nil {
					leader = h.Replica(base.MetaRange)
				}
				return leader != nil && leader.Leads()
			})
		})
		r.check(propose(leader, command))
		switch word, rest, _ := strings.Cut(command, " "); word {
		case "erase":
			delete(r.want, statemachine.MetaSpace+rest)
		case "crowd", "thin": // the test says what these leave
		default:
			r.want[statemachine.MetaSpace+word] += rest
		}
	}
}

// forgetFounding keeps a node from founding the group again.
func (r registerRig) forgetFounding(id base.NodeID) {
	time.Sleep(time.Second)
	founding := r.host(id).Store.NewBuffer()
	founding.Delete(record.FoundingKey(base.MetaRange))
	founding.Commit()
}

// spoil stops a node, and flips a bit in some wide rows.
func (r registerRig) spoil(id base.NodeID, rows ...int) {
	r.forgetFounding(id)
	r.checkpoint(id)
	r.crash(id)
	for _, i := range rows {
		_, value := wideRow(i)
		flip(r.t, r.disks[id], value[1000:1016])
	}
	r.damaged = append(r.damaged, id)
}

func (r registerRig) startAll() {
	r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Hints })
	for _, id := range r.damaged {
		r.start(id)
	}
	time.Sleep(2 * mend.UnreadablePause)
}

// records returns nil if the node cannot read them all.
func (r registerRig) records(id base.NodeID) (all map[string]string) {
	if rep := r.host(id).Replica(base.MetaRange); rep != nil {
		rep.Inspect(func(m statemachine.Machine) {
			found, in := map[string]string{}, m.Intervals()[0]
			if rep.buffer.TryScan(in.Start, in.End, func(key, value []byte) bool { found[string(key)] = string(value); return true }) == nil {
				all = found
			}
		})
	}
	return all
}

func (r registerRig) goesOnWhole() {
	r.t.Helper()
	for range 2 {
		for id := range r.disks {
			if got := r.records(id); !maps.Equal(got, r.want) || got == nil {
				r.t.Fatalf("node %d can read %d records of %d, or has other values than it should", id, len(got), len(r.want))
			}
			r.restart(id)
		}
		time.Sleep(mend.LongestPause)
		r.apply("b010 .", "b020 .")
		time.Sleep(time.Second)
	}
}

// Node 1 misses some commands, and the two others apply them. Then all three get bad blocks.
func TestTheMetaGroupGoesOnWhileEachRecordCanBeReadSomewhere(t *testing.T) {
	const fresh = registerRows + 1
	_, text := wideRow(fresh)
	for name, c := range map[string]struct {
		behind, ahead []int
		commands      []string
	}{
		"a record of the later copies' bad block has been deleted": {[]int{10}, []int{20, 22}, []string{"b010 !", "erase b021"}},
		"the bad blocks hide the same keys":                        {[]int{10}, []int{11}, []string{"b010 !"}},
		"only the log has a record":                                {[]int{10}, []int{fresh}, []string{"erase b010", "b020+ " + text}},
		"the earlier copy has to be restored before the later":     {[]int{10}, []int{20}, []string{"b020 !"}},
	} {
		t.Run(name, func(t *testing.T) {
			withRegister(t, 3, func(r registerRig) {
				r.spoil(1, c.behind...)
				r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
					return m.Kind == wire.Hints || m.Kind == wire.OpenView || m.Kind == wire.Versions
				})
				r.start(1)
				time.Sleep(mend.LongestPause)
				r.apply(c.commands...)
				r.spoil(2, c.ahead...)
				r.spoil(3, c.ahead...)
				r.crash(1)
				r.startAll()
				r.goesOnWhole()
			})
		})
	}
}

// hideCrowd stops a node, before or after it compacts its last flush, and spoils every block from one row of the crowd to another.
func (r registerRig) hideCrowd(id base.NodeID, from, to int, compacted bool) {
	r.forgetFounding(id)
	if compacted {
		r.checkpoint(id)
	} else {
		r.host(id).Checkpoint()
	}
	r.crash(id)
	r.damaged = append(r.damaged, id)
	for _, name := range must.Get(r.disks[id].List("/store")) {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		file := must.Get(r.disks[id].OpenReadWrite("/store/"+name, vfs.WriteCategoryUnspecified))
		table, err := sstable.NewMemReader(must.Get(io.ReadAll(file)), sstable.ReaderOptions{})
		if err != nil { // the compaction had begun to write it; a store that did use it would not start
			must.Do(file.Close(), r.disks[id].Remove("/store/"+name))
			continue
		}
		offset := func(row int) int64 {
			return int64(must.Get(table.EstimateDiskUsage(nil, []byte(statemachine.MetaSpace+crowdRow(row)), sstable.NoReadEnv)))
		}
		must.Get(file.WriteAt(make([]byte, offset(to)-offset(from)), offset(from)))
		must.Do(table.Close(), file.Sync(), file.Close())
	}
}

// Node 1 has twice the records that the others have lost, and no file or later entry says which of them were deleted.
func TestTheMetaGroupGoesOnHoweverManyRecordsAreHidden(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
	for name, compacted := range map[string]bool{"before a compaction": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withRegister(t, 3, func(r registerRig) {
				r.apply("crowd")
				r.hideCrowd(1, crowd*1/20, crowd*9/20, compacted)
				r.apply("thin")
				for i := 0; i < crowd; i += 2 {
					r.want[statemachine.MetaSpace+crowdRow(i)] = "."
				}
				r.hideCrowd(2, crowd*11/20, crowd*19/20, compacted)
				r.hideCrowd(3, crowd*11/20, crowd*19/20, compacted)
				r.startAll()
				r.goesOnWhole()
			})
		})
	}
}

func TestTheMetaGroupTakesRecordsFromACopyThatHasLostItsState(t *testing.T) {
	withRegister(t, 2, func(r registerRig) {
		var state []byte
		r.host(1).Replica(base.MetaRange).Inspect(func(m statemachine.Machine) { state = m.AppendState(nil) })
		r.spoil(2, 20)
		r.spoil(1, 10)
		flip(t, r.disks[1], string(state[len(state)-30:][:16]))
		r.startAll()
		r.goesOnWhole()
	})
}

func TestALoneMetaGroupTakesItsRecordsFromALogThatIsWhole(t *testing.T) {
	withRegister(t, 1, func(r registerRig) {
		_, text := wideRow(10)
		r.damaged = []base.NodeID{1}
		r.restart(1, text)
		time.Sleep(time.Second)
		r.goesOnWhole()
	})
}

func TestALoneMetaGroupDropsABadBlockOfDeletedRecords(t *testing.T) {
	withRegister(t, 1, func(r registerRig) {
		r.checkpoint(1)
		r.damaged = []base.NodeID{1} // so that nothing is compacted
		r.restart(1)
		for i := range registerRows {
			r.apply(fmt.Sprintf("erase b%03d", i))
		}
		r.damaged = nil
		r.spoil(1, 10)
		r.startAll()
		r.goesOnWhole()
	})
}

// Node 1 can read an earlier version of the record, and has not logged the later one.
func TestNoEarlierVersionOfAMetaRecordTakesThePlaceOfOneThatIsGone(t *testing.T) {
	withRegister(t, 3, func(r registerRig) {
		r.spoil(1)
		r.apply("b020 !")
		r.spoil(2, 20)
		r.spoil(3, 20)
		r.lose(func(_, to base.NodeID, m *wire.Message) bool { return to == 1 && m.Kind == wire.Plain })
		for _, id := range r.damaged {
			r.start(id)
		}
		time.Sleep(2 * mend.UnreadablePause)
		for _, id := range []base.NodeID{2, 3} {
			must.Equal(t, "records that can be read", len(r.records(id)), 0)
			must.Equal(t, "the reason", r.host(id).Replica(base.MetaRange).Restore().Error(), metarestore.ErrRecordGone.Error())
		}
		r.heal()
		time.Sleep(2 * mend.UnreadablePause)
		r.goesOnWhole()
	})
}
