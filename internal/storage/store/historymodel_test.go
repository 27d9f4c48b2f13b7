package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const modelRows, modelBuckets = 240, 4

func modelBucket(n int) string {
	return statemachine.CommonShelf + string(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(n)))
}

func oldKey(bucket, row int) string { return fmt.Sprintf("%s%06d", modelBucket(bucket), row) }

func contents(view *View) model {
	found := model{}
	view.Scan("a", "z", func(key, value []byte) bool {
		found[string(key)] = string(value)
		return true
	})
	return found
}

func (m model) clear(in statemachine.Interval) {
	maps.DeleteFunc(m, func(key, _ string) bool { return in.Contains(key) })
}

func runFileNames(fs vfs.FS) []string {
	names, _ := fs.List("store/runs") // there may be no folder
	return names
}

// modelRange is a replica of some rows.
type modelRange struct {
	first, end int
	buffer     *Buffer
}

func (r modelRange) within(bucket int) statemachine.Interval {
	return statemachine.Interval{Start: oldKey(bucket, r.first), End: oldKey(bucket, r.end)}
}

// historyModel drives a store as replicas do. Every commit also sets a position, which says what the store must then hold.
type historyModel struct {
	*testing.T
	random *rand.Rand
	disk   *disktest.Crashable
	store  *Store
	ranges []modelRange
	states []model // by position
	views  map[*View]model
	frozen map[*Frozen]model

	mu       sync.Mutex
	version  base.Version
	cuts     *rand.Rand
	durable  int // a position that a flush has passed
	crashes  []crash
	refusals int // how many of the next writes to runs find the disk full
}

// crash is the disk that a power cut would have left.
type crash struct {
	disk    *vfs.MemFS
	durable int
}

// beforeWrite cuts the power before each change of the disk, but for most of those that only lengthen a table.
func (m *historyModel) beforeWrite(op errorfs.Op) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || m.cuts == nil || op.Kind == errorfs.OpFileWrite && isTable(op.Path) {
		return nil
	}
	kept := []int{0, 50, 100}[m.cuts.IntN(3)]
	if !strings.Contains(op.Path, "runs") && kept == 50 {
		kept = 0 // Pebble's own renames count on a file system that keeps their order
	}
	m.crashes = append(m.crashes, crash{m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: m.cuts}), m.durable})
	if strings.Contains(op.Path, "runs") && op.Kind != errorfs.OpRemove && m.refusals > 0 && m.cuts.IntN(3) == 0 {
		m.refusals--
		return syscall.ENOSPC
	}
	return nil
}

func (m *historyModel) locked(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

func (m *historyModel) open() {
	fs := roomyFS{errorfs.Wrap(m.disk, errorfs.InjectorFunc(m.beforeWrite))}
	cfg := quietConfig(fs)
	cfg.Version = func() (v base.Version) {
		m.locked(func() { v = m.version })
		return v
	}
	m.store = must.Get(Open(cfg))
	m.store.Flush()
	for i := range m.ranges {
		m.ranges[i].buffer = m.store.NewBuffer()
	}
	m.locked(func() { m.cuts = rand.New(rand.NewPCG(m.random.Uint64(), 0)) })
}

func (m *historyModel) close() {
	m.closeReaders()
	m.locked(func() { m.cuts = nil })
	must.Do(m.store.Close())
}

func (m *historyModel) now() model { return m.states[len(m.states)-1] }

// next returns the state that the next commit will make.
func (m *historyModel) next() model {
	state := maps.Clone(m.now())
	state[positionKey] = fmt.Sprint(len(m.states))
	m.states = append(m.states, state)
	return state
}

func (m *historyModel) value() []byte {
	value := make([]byte, []int{20, leastRunValueBytes - 1, leastRunValueBytes, 900, 3000, 3000}[m.random.IntN(6)])
	for i := range value[:len(value)>>m.random.IntN(2)] {
		value[i] = byte(m.random.IntN(128))
	}
	return value
}

// save has a replica keep and release history in any order, and commit that.
func (m *historyModel) save(r modelRange) {
	state := m.next()
	for range 1 + m.random.IntN(3) {
		bucket := m.random.IntN(modelBuckets)
		switch m.random.IntN(8) {
		case 0, 1:
			r.buffer.Release(r.within(bucket))
			state.clear(r.within(bucket))
		case 2:
			key := oldKey(bucket, r.first+m.random.IntN(r.end-r.first))
			r.buffer.Delete(key)
			delete(state, key)
		default:
			for range m.random.IntN(20) {
				key, value := oldKey(bucket, r.first+m.random.IntN(r.end-r.first)), m.value()
				r.buffer.Set(key, value)
				state[key] = string(value)
			}
		}
	}
	r.buffer.Set(positionKey, []byte(state[positionKey]))
	r.buffer.Commit()
}

// receive replaces a replica's history, as a Raft snapshot does.
func (m *historyModel) receive(r modelRange) {
	m.flush()
	state := m.next()
	var cleared []statemachine.Interval
	for bucket := range modelBuckets {
		cleared = append(cleared, r.within(bucket))
		state.clear(r.within(bucket))
	}
	im := m.store.NewReplacement(cleared)
	defer im.Discard()
	for bucket := range modelBuckets {
		for row := r.first; row < r.end; row += 1 + m.random.IntN(30) {
			state[oldKey(bucket, row)] = string(m.value())
			must.Do(im.Set([]byte(oldKey(bucket, row)), []byte(state[oldKey(bucket, row)])))
		}
	}
	must.Do(im.Set([]byte(positionKey), []byte(state[positionKey])), im.Finish())
	im.Commit()
}

func (m *historyModel) flush() {
	m.store.Flush()
	m.locked(func() { m.durable = len(m.states) - 1 })
}

// checkWhole returns the position of a view, which must have just what was committed up to there.
func (m *historyModel) checkWhole(what string, view *View, least int) (position int) {
	defer view.Close()
	found := contents(view)
	_, _ = fmt.Sscan(found[positionKey], &position) // there is none at first
	if position < least || !maps.Equal(found, m.states[position]) {
		m.Fatalf("%s has %d records at position %d, and not the %d of that position, or %d was durable", what, len(found), position, len(m.states[position]), least)
	}
	return position
}

func (m *historyModel) checkSound(s *Store) {
	for _, table := range s.TableFiles() {
		must.Do(s.ScrubTable(table, unpaced))
	}
}

// checkCrashes returns the last, or nil.
func (m *historyModel) checkCrashes() (last *vfs.MemFS, count int) {
	var crashes []crash
	m.locked(func() { crashes, m.crashes = m.crashes, nil })
	for _, c := range crashes {
		s := must.Get(Open(latestConfig(c.disk, false)))
		m.checkWhole("a store that has crashed", s.View(), c.durable)
		m.checkSound(s)
		must.Do(s.Close())
		last = c.disk
	}
	return last, len(crashes)
}

// restart goes on from a crash, with whatever that has left in the files.
func (m *historyModel) restart() {
	m.close()
	if last, _ := m.checkCrashes(); last != nil {
		m.disk = disktest.NewCrashable(last)
	}
	m.open()
	position := m.checkWhole("a store that has restarted", m.store.View(), 0)
	m.states = m.states[:position+1]
	m.locked(func() { m.durable, m.crashes = position, nil })
}

func (m *historyModel) closeReaders() {
	for view, want := range m.views {
		must.Equal(m, "an old view has not changed", maps.Equal(contents(view), want), true)
		view.Close()
	}
	for frozen, want := range m.frozen {
		for key, value := range want {
			must.Equal(m, "a frozen record has not changed", string(must.Get(frozen.Get(key))) == value, true)
		}
		frozen.Close()
	}
	m.views, m.frozen = map[*View]model{}, map[*Frozen]model{}
}

func (m *historyModel) checkReads(r modelRange) {
	m.checkWhole("a view", m.store.View(), len(m.states)-1)
	m.checkWhole("a durable view", m.store.DurableView(), m.durable)
	key := oldKey(m.random.IntN(modelBuckets), m.random.IntN(modelRows))
	must.Equal(m, "a lookup is right", string(r.buffer.Get(key)) == m.now()[key], true)
}

// checkPages reads the files one by one, as a recovery does.
func (m *historyModel) checkPages() {
	m.flush()
	want, found := maps.Clone(m.now()), model{}
	delete(want, positionKey)
	for in := allBuckets; in.Start < in.End; {
		records, page := m.store.readEachFile(in, 64<<10)
		page = page.with(records)
		for i, key := range page.Keys {
			found[key] = string(page.Values[i])
		}
		must.Equal(m, "doubts", len(page.Tainted), 0)
		in.Start = page.Next
	}
	must.Equal(m, "the pages are right", maps.Equal(found, want), true)
}

func (m *historyModel) step() {
	i := m.random.IntN(len(m.ranges))
	switch r, n := m.ranges[i], m.random.IntN(100); {
	case n < 52:
		m.save(r)
	case n < 55 && r.end-r.first > 20:
		at := (r.first + r.end) / 2
		m.ranges[i].end = at
		m.ranges = append(m.ranges, modelRange{at, r.end, m.store.NewBuffer()})
	case n < 57:
		m.receive(r)
	case n < 61:
		m.flush()
	case n < 63:
		must.Do(m.store.db.Compact(m.Context(), []byte("a"), []byte("z"), false))
	case n < 67:
		m.views[m.store.View()] = m.now()
	case n < 69:
		m.frozen[m.store.Freeze()] = m.now()
	case n < 73:
		m.closeReaders()
	case n < 75:
		m.restart()
	case n < 77:
		m.checkPages()
	case n < 79:
		m.locked(func() { m.refusals = 2 })
	case n < 90:
		time.Sleep(time.Duration(m.random.IntN(5000)) * time.Millisecond)
	default:
		m.checkReads(r)
	}
}

func TestHistoryAgreesWithAModelThroughCrashesAtEveryWrite(t *testing.T) {
	quick.SkipUnlessLong(t)
	seeds := uint64(2)
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		seeds = 24
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runHistoryModel(t, seed) })
		})
	}
}

func runHistoryModel(t *testing.T, seed uint64) {
	const steps, upgradeAt = 200, 20
	m := &historyModel{T: t, random: rand.New(rand.NewPCG(seed, 1)), disk: disktest.NewCrashable(vfs.NewCrashableMem()), states: []model{{}}, version: runsSince - 1}
	m.ranges = []modelRange{{first: 0, end: modelRows / 2}, {first: modelRows / 2, end: modelRows}}
	m.closeReaders()
	m.open()
	crashes, files := 0, map[string]bool{}
	for step := range steps {
		if step == upgradeAt {
			m.flush()
			must.Equal(t, "files of runs before the upgrade", len(runFileNames(m.disk)), 0)
			m.locked(func() { m.version = runsSince })
		}
		m.step()
		for _, name := range runFileNames(m.disk) {
			files[name] = true
		}
		if m.random.IntN(4) == 0 {
			_, count := m.checkCrashes()
			crashes += count
		}
	}
	m.closeReaders()
	for _, i := range m.random.Perm(len(m.ranges) * modelBuckets) {
		r, state := m.ranges[i/modelBuckets], m.next()
		r.buffer.Release(r.within(i % modelBuckets))
		r.buffer.Set(positionKey, []byte(state[positionKey]))
		r.buffer.Commit()
		state.clear(r.within(i % modelBuckets))
		m.checkReads(r)
		time.Sleep(time.Second)
	}
	time.Sleep(gatherLimit + unlinkTime)
	must.Equal(t, "files of runs that are left, and their bytes", []int64{int64(len(runFileNames(m.disk))), m.store.runs.Bytes()}, []int64{0, 0})
	must.Equal(t, "history that counts as unflushed", m.store.UnflushedHistoryBytes(), 0)
	m.close()
	m.checkCrashes()
	t.Logf("%d files of runs, and over %d crashes", len(files), crashes)
	must.Equal(t, "there were runs and crashes", len(files) > 5 && crashes > 100, true)
}
