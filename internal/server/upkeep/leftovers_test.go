package upkeep

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

func (m moment) last() raftlog.Position {
	return raftlog.Position{Term: 1, Index: record.Origin.Index + uint64(len(m.logs[leftHalf]))}
}

// stateless takes the replica's state away, and gives it the log between two moments.
func (d disk) stateless(from, until moment) source {
	log := replica.StatelessLog{Range: leftHalf, Marks: []raftlog.Position{from.last(), until.last()}}
	for _, e := range until.logs[leftHalf][len(from.logs[leftHalf]):] {
		log.Commands = append(log.Commands, wire.Command(&e))
	}
	stored := archive(func(in statemachine.Interval) (store.Page, error) {
		page := d.NewBuffer().Page(in, wire.PageBytes)
		return store.Page{Keys: page.Keys, Values: page.Values, Shadowed: d.NewBuffer().Shadowed(page), Next: page.Next}, nil
	})
	whole := base.Descriptor{Span: base.TableSpan(1)}
	unsure := must.Get(stored.unsaved(must.Get(ranges.Open(ranges.NewRebuild(whole, counters, 1<<20).State(), nil)), []replica.StatelessLog{log}))
	return source{
		recovery.Replica{Descriptor: whole, Stateless: true, Damaged: true, Doubtful: []base.Span{whole.Span}, Of: leftHalf, Logs: []recovery.Log{{Range: leftHalf, Marks: entriesOf(log.Marks)}}},
		func(in statemachine.Interval) recovery.Page {
			page := pageToSend(in, must.Get(stored(in)), nil, nil)
			page.Unsure = slices.DeleteFunc(slices.Clone(unsure), func(u recovery.Unsure) bool { return !in.Contains(u.Key) })
			return page
		},
	}
}

// Each log begins at a moment when no write was prepared.
func TestARowIsCurrentOrIsLeftOutBesideAStatelessReplicaThatIsAhead(t *testing.T) {
	quick.SkipUnlessLong(t)
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed)
			h.onePhase = seed%3 > 0
			past := []moment{h.run(0)}
			for len(past) < 40 {
				past = append(past, h.run(1+h.IntN(4)))
			}
			stateless := func(until int) source {
				saved := 1 + h.IntN(until)
				from := h.IntN(saved + 1)
				for len(must.Get(ranges.LockedRows([][]byte{past[from].states[leftHalf]}))) > 0 {
					from--
				}
				bad := slices.DeleteFunc(slices.Sorted(maps.Keys(past[saved].store)), func(key string) bool { return seed%2 == 0 || !h.oneIn(4) || key[:1] != statemachine.RowSpace })
				return newDisk(t, past[saved/2], past[saved], bad).stateless(past[from], past[until])
			}
			now, furthest, other := past[len(past)-1], stateless(len(past)-1), stateless(20+h.IntN(20))
			checkSources(t, now, []source{furthest})
			checkSources(t, now, []source{other, furthest})
			for range 6 {
				lagging := past[h.IntN(len(past))]
				behind := sourcesOf(t, newDisk(t, lagging, lagging, nil).replay(lagging))
				lacking := checkSources(t, now, append(behind, furthest))
				checkSources(t, now, append(behind, other, furthest))
				if lagging.last() == now.last() {
					must.Equal(t, "the rows that are left out beside a replica that has come as far", lacking, nil)
				}
			}
		})
	}
}

func TestAStatelessReplicaThatLagsBringsBackNoRowThatAnotherHasChangedOrDeleted(t *testing.T) {
	h, hidden := newHistory(1), statemachine.RowSpace+string(counterKey(2))
	write := func(id int, row string) {
		w := ranges.Write{Key: counterKey(id), Replace: true}
		if row != "" {
			w.Row = must.Get(counters.ParseRow(nil, []byte(row)))
		}
		h.commitAlone(transaction{writes: []ranges.Write{w}}, h.timestamp(), 0)
	}
	empty := h.run(0)
	for id := range 4 {
		write(id, fmt.Sprintf(`{"id":%d,"n":1}`, id))
	}
	early := h.run(0)
	write(1, "")
	write(2, `{"id":2,"n":2}`)
	now := h.run(0)
	lagging, furthest := newDisk(t, early, early, nil).stateless(early, early), newDisk(t, empty, now, []string{hidden}).stateless(now, now)
	must.Equal(t, "the rows that are left out", checkSources(t, now, []source{lagging, furthest}), []string{hidden})
}

// A replica's log begins like this after a snapshot, which brings the prepared write in its state.
// Nothing that is left says which row the commit wrote, so each is served as it was, and named as one that may be out of date.
func TestARecoveryNamesARowWhosePreparedWriteIsOnlyInALostState(t *testing.T) {
	h, key := newHistory(1), counterKey(1)
	put := func(n int) []ranges.Write {
		return []ranges.Write{{Key: key, Replace: true, Row: must.Get(counters.ParseRow(nil, fmt.Appendf(nil, `{"id":1,"n":%d}`, n)))}}
	}
	id := ranges.TxnID{Coordinator: 1, Serial: 1, Began: h.now}
	h.commitAlone(transaction{writes: put(1)}, h.timestamp(), 0)
	h.send(ranges.Command{Key: key, Prepare: &ranges.Prepare{Txn: id, Anchor: key, Writes: put(2), Joint: true, Judged: true}})
	saved := h.run(0)
	h.tellAll(ranges.Command{Commit: &ranges.Commit{Txn: id, TS: h.timestamp()}})
	now, record := h.run(0), statemachine.RowSpace+string(key)
	must.Equal(t, "whether the commit has changed the row", slices.Equal(saved.store[record], now.store[record]), false)

	made, named := recovered(counters, []source{newDisk(t, saved, saved, nil).stateless(saved, now)})
	must.Equal(t, "the row", made.store[record], saved.store[record])
	must.Equal(t, "whether the loss names it", slices.ContainsFunc(named, func(s base.Span) bool { return s.Contains(key) }), true)
}
