package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const modelGroups, modelNodes = 4, 3

// model is the whole content of a log, held naively.
type model struct {
	seq    uint64
	marks  [modelNodes]uint64
	groups map[base.RangeID]modelGroup
}

type modelGroup struct {
	replica   base.ReplicaID
	hardState raftpb.HardState
	compacted Position
	entries   []raftpb.Entry
}

func (g modelGroup) last() uint64 { return g.compacted.Index + uint64(len(g.entries)) }

func (m model) with(w Write) model {
	m.groups = maps.Clone(m.groups)
	if w.Drop {
		delete(m.groups, w.Range)
		if w.Reset == nil {
			return m
		}
	}
	g := m.groups[w.Range]
	if w.Reset != nil {
		g.replica, g.compacted, g.entries = w.Replica, *w.Reset, nil
	}
	if !raft.IsEmptyHardState(w.HardState) {
		g.hardState = w.HardState
	}
	if len(w.Entries) > 0 {
		g.entries = slices.Concat(g.entries[:w.Entries[0].Index-g.compacted.Index-1], w.Entries)
	}
	m.groups[w.Range] = g
	return m
}

// compactedLike returns m compacted as far as other is, within what durable allows.
func (m model) compactedLike(other model, durable map[base.RangeID]uint64) model {
	m.groups = maps.Clone(m.groups)
	for id, g := range m.groups {
		for len(g.entries) > 0 && g.compacted.Index < min(other.groups[id].compacted.Index, durable[id]) {
			g.compacted, g.entries = Position{g.entries[0].Index, g.entries[0].Term}, g.entries[1:]
		}
		if len(g.entries) == 0 {
			g.entries = nil
		}
		m.groups[id] = g
	}
	return m
}

// content reads a whole log through its public methods.
func content(t testing.TB, l *Log) model {
	t.Helper()
	m := model{seq: l.Seq(), groups: make(map[base.RangeID]modelGroup)}
	for node := range m.marks {
		m.marks[node] = l.Witnessed(base.NodeID(node))
	}
	for _, id := range l.Groups() {
		g := l.Group(id)
		first, last := must.Get(g.FirstIndex()), must.Get(g.LastIndex())
		mg := modelGroup{g.Replica(), g.HardState(), Position{first - 1, must.Get(g.Term(first - 1))}, nil}
		for _, e := range must.Get(g.Entries(first, last+1, math.MaxUint64)) {
			if term := must.Get(g.Term(e.Index)); term != e.Term {
				t.Fatalf("range %d: Term(%d) = %d, but the entry has %d", id, e.Index, term, e.Term)
			}
			mg.entries = append(mg.entries, e)
		}
		m.groups[id] = mg
	}
	return m
}

// simulation drives a log and its model through random operations, full disks and crashes.
type simulation struct {
	t    *testing.T
	rng  *rand.Rand
	disk *vfs.MemFS
	log  *Log

	now     model
	history []model                 // what a crash may leave: the last synced state and all after it
	durable map[base.RangeID]uint64 // as last told to Trim

	// The disk's writes count these down. At zero the power is cut, or the disk is full once.
	untilCrash, untilFull atomic.Int64
	wreck                 atomic.Pointer[vfs.MemFS]
	crashSeed             uint64

	seen map[string]int
}

func (s *simulation) inject(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	if s.untilCrash.Add(-1) == 0 {
		rng := rand.New(rand.NewPCG(s.crashSeed, 0))
		s.wreck.Store(s.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * rng.IntN(5), RNG: rng}))
	}
	if (op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFilePreallocate) && s.untilFull.Add(-1) == 0 {
		return syscall.ENOSPC
	}
	return nil
}

// open opens the log, through any crashes that strike meanwhile.
func (s *simulation) open() {
	for {
		if wreck := s.wreck.Swap(nil); wreck != nil {
			s.disk = wreck
		}
		s.untilFull.Store(0)
		s.untilCrash.Store(1 + s.rng.Int64N(150))
		s.crashSeed = s.rng.Uint64()
		l, err := Open(errorfs.Wrap(s.disk, errorfs.InjectorFunc(s.inject)), "data/log", 16<<10)
		if err != nil {
			s.t.Fatal(err)
		}
		s.log = l
		if s.wreck.Load() == nil {
			break
		}
		s.seen["crash in Open"]++
		must.Do(l.Close())
	}
	s.log.cacheLimit = 8 << 10

	got := content(s.t, s.log)
	i := slices.IndexFunc(s.history, func(m model) bool { return reflect.DeepEqual(got, m.compactedLike(got, s.durable)) })
	if i < 0 {
		s.t.Fatalf("the recovered log, at seq %d, is none of the %d possible ones from seq %d", got.seq, len(s.history), s.history[0].seq)
	}
	if i < len(s.history)-1 {
		s.seen["writes lost"]++
	}
	s.now, s.history, s.durable = got, []model{got}, nil
}

func (s *simulation) randomWrite(m model) Write {
	w := Write{Range: base.RangeID(1 + s.rng.IntN(modelGroups))}
	g, exists := m.groups[w.Range]
	switch p := s.rng.IntN(100); {
	case p < 2:
		w.Drop = true
		return w
	case p < 5 || !exists:
		w.Drop, w.Replica = p == 2, base.ReplicaID(1+s.rng.IntN(1000))
		w.Reset = &Position{s.rng.Uint64N(50), s.rng.Uint64N(9)}
		g = modelGroup{compacted: *w.Reset}
	}
	if s.rng.IntN(4) == 0 {
		w.HardState = raftpb.HardState{Term: 1 + s.rng.Uint64N(99), Vote: s.rng.Uint64(), Commit: s.rng.Uint64N(99)}
	}
	next := g.last() + 1
	if s.rng.IntN(8) == 0 {
		next -= s.rng.Uint64N(uint64(len(g.entries)) + 1)
	}
	for i := range s.rng.Uint64N(4) {
		w.Entries = append(w.Entries, entry(next+i, s.rng.Uint64N(1<<20), 1+s.rng.IntN(1<<s.rng.IntN(13))))
	}
	return w
}

// attempt runs an operation that should lead to next, and retries it if the disk is full.
func (s *simulation) attempt(name string, next model, synced bool, op func() error) {
	err := op()
	if errors.Is(err, syscall.ENOSPC) {
		s.seen["full disk in "+name]++
		s.verify()
		err = op()
	}
	if err != nil {
		s.t.Fatalf("%s: %v", name, err)
	}
	s.log.files.janitor.Wait() // keeps the run a function of its seed
	s.now = next
	s.verify()
	switch {
	case s.wreck.Load() != nil:
		s.seen["crash in "+name]++
		s.history = append(s.history, next)
		must.Do(s.log.Close())
		s.open()
	case synced:
		s.history = []model{s.now}
	default:
		s.history = append(s.history, s.now)
	}
}

func (s *simulation) verify() {
	got := content(s.t, s.log)
	s.now = s.now.compactedLike(got, s.durable)
	if !reflect.DeepEqual(got, s.now) {
		s.t.Fatalf("the log differs from its model:\n got %v\nwant %v", got, s.now)
	}
}

func (s *simulation) append() {
	if s.rng.IntN(4) == 0 {
		node, seq := s.rng.IntN(modelNodes), s.now.seq+s.rng.Uint64N(5)
		s.log.Witness(base.NodeID(node), seq)
		s.now.marks[node] = max(s.now.marks[node], seq)
	}
	next, sync := s.now, s.rng.IntN(3) == 0
	writes := make([]Write, s.rng.IntN(4))
	for i := range writes {
		writes[i] = s.randomWrite(next)
		next = next.with(writes[i])
	}
	if sync && len(writes) > 0 {
		next.seq++
	}
	s.attempt("Append", next, sync, func() error { return s.log.Append(writes, sync) })
}

// release forgets the copies of discarded entries once there are a few, as a node does. Until then, trims must carry them.
func (s *simulation) release() {
	log, next := s.log, s.now
	next.seq++
	if copies := log.Group(discardsGroup).bounds().last; copies > 4 {
		s.attempt("ReleaseDiscards", next, true, func() error {
			_, err := log.ReleaseDiscards(copies)
			return err
		})
	}
}

func (s *simulation) trim() {
	s.durable = make(map[base.RangeID]uint64)
	for _, id := range s.log.Groups() {
		last := s.now.groups[id].last()
		s.durable[id] = []uint64{0, last + 5, last, s.rng.Uint64N(last + 1)}[s.rng.IntN(4)]
	}
	keep, log, floor := s.rng.Int64N(48<<10), s.log, s.log.files.floor
	durable := func(id base.RangeID) uint64 { return s.durable[id] }
	name, cut := "Trim", func() error { return log.Trim(keep, durable) }
	if keep > 40<<10 {
		name, cut = "Shed", func() error { return log.Shed(durable) }
	}
	if keep < 4<<10 {
		name, cut = "Wipe", func() error {
			if err := log.BeginWipe(); err != nil {
				return err
			}
			return log.Wipe(durable)
		}
	}
	s.attempt(name, s.now, false, cut)
	if log == s.log && log.files.floor > floor {
		s.seen["cut by "+name]++
		s.history = []model{s.now}
	}
	s.durable = nil
}

func (s *simulation) step() {
	if s.rng.IntN(10) == 0 {
		s.untilFull.Store(1 + s.rng.Int64N(3))
	}
	switch p := s.rng.IntN(100); {
	case p < 80:
		s.append()
	case p < 90:
		s.release()
		s.trim()
	case p < 98:
		id := base.RangeID(1 + s.rng.IntN(modelGroups))
		s.log.Group(id).Applied(s.rng.Uint64N(s.now.groups[id].last() + 2))
	default:
		must.Do(s.log.Close())
		if s.wreck.Load() == nil {
			s.history = []model{s.now}
		}
		s.open()
	}
}

func TestLogMatchesModelThroughCrashes(t *testing.T) {
	const seeds = 40
	seen, ran := make(map[string]int), 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := &simulation{t: t, rng: rand.New(rand.NewPCG(seed, 1)), disk: vfs.NewCrashableMem(), seen: seen}
			s.history = []model{{groups: map[base.RangeID]modelGroup{}}}
			s.open()
			for range 500 {
				s.step()
			}
			for id := range base.RangeID(modelGroups + 1) {
				s.log.Group(id).Applied(math.MaxUint64)
			}
			if n := s.log.cachedBytes.Load(); n != 0 {
				t.Errorf("%d bytes count as cached when all is applied", n)
			}
			must.Do(s.log.Close())
			ran++
		})
	}
	t.Log(seen)
	for _, event := range []string{"crash in Open", "crash in Append", "crash in Trim", "full disk in Append", "full disk in Trim", "writes lost", "cut by Trim", "cut by Shed"} {
		if ran == seeds && seen[event] == 0 {
			t.Errorf("no run had the event %q", event)
		}
	}
}
