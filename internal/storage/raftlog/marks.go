package raftlog

import (
	"cmp"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// Witness notes that a peer's Seq has reached seq, in the run that was last noted. The next Append stores it.
func (l *Log) Witness(node base.NodeID, seq uint64) {
	m := &l.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	m.raise(node, base.Mark{Run: m.of(runMark | node).Highest().Seq, Seq: seq})
}

// Learn is [Log.Witness] for a mark that another node passes on. It also drops those that no longer matter, as [base.Marks.Release] describes.
// They may be back after a restart, until the log has been trimmed.
func (l *Log) Learn(node base.NodeID, mark base.Mark, madeUp uint64) {
	m := &l.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	m.raise(node, mark)
	m.of(node).Release(mark, madeUp)
}

// Marks returns all that has been heard of a peer's log.
func (l *Log) Marks(node base.NodeID) base.Marks {
	l.marks.mu.Lock()
	defer l.marks.mu.Unlock()
	return slices.Clone(*l.marks.of(node))
}

// SeqsByRun returns the Seqs of [Log.Marks] for every peer.
func (l *Log) SeqsByRun() map[base.NodeID][]uint64 {
	seqs := map[base.NodeID][]uint64{}
	for _, m := range l.marks.all() {
		if m.node < gapMark {
			seqs[m.node] = append(seqs[m.node], m.Seq)
		}
	}
	return seqs
}

// HighestMark returns the highest of [Log.Marks].
func (l *Log) HighestMark(node base.NodeID) base.Mark {
	l.marks.mu.Lock()
	defer l.marks.mu.Unlock()
	return l.marks.of(node).Highest()
}

// Witnessed returns the highest Seq heard from a peer, or zero.
func (l *Log) Witnessed(node base.NodeID) uint64 { return l.HighestMark(node).Seq }

// The log keeps three more things as marks, under ids that no node has.
const (
	// runMark is added to a node's id for the mark that has the number of its latest run.
	runMark base.NodeID = 1 << 31
	// gapMark has the first Seq that the log itself skipped as each run began.
	gapMark base.NodeID = 1 << 30
	// nameMark is added to a node's id for the marks that have its names in place of runs.
	nameMark = gapMark | 1<<29
)

// NoteName notes a number that stands for a member, so that the log can tell whose marks it has. One of a higher rank replaces it.
func (l *Log) NoteName(node base.NodeID, name uint64, rank int) {
	l.Learn(nameMark|node, base.Mark{Run: name, Seq: uint64(rank) + 1}, 0)
}

// NoteRun notes the number of a peer's run. The next Append stores it, so no entry that comes later is durable without it.
func (l *Log) NoteRun(node base.NodeID, number uint64) {
	l.Learn(runMark|node, base.Mark{Seq: number}, 0)
}

// NotedRun returns the highest number that [Log.NoteRun] has been given for a peer, or zero.
func (l *Log) NotedRun(node base.NodeID) uint64 { return l.Witnessed(runMark | node) }

// OutrunForeignMarks mends the log of a node whose peers have taken another cluster's Seqs for its own, as those of disk formats 1 and 2 could.
// Marks spread to every node, so the proof is a mark of this node itself that its Seq has not reached: no rollback leaves that.
// The Seq then jumps beyond any such mark, and the node is not taken to have gone back.
func (l *Log) OutrunForeignMarks(self base.NodeID) error {
	const jump = 1 << 40 // a cluster that synced every millisecond would need 35 years
	if l.Witnessed(self) <= l.Seq() {
		return nil
	}
	return l.skip(l.Witnessed(self) + jump)
}

// BeginRun raises the Seq to a run's number, which must be above it and above every gap. It takes turns with Append.
// The same record has the gap, so no crash parts the two. If the disk is full, the first Append that succeeds does both.
func (l *Log) BeginRun(number uint64) error {
	l.run = number
	l.Learn(gapMark, base.Mark{Run: number, Seq: l.Seq() + 1}, 0)
	return l.skip(number)
}

// Gaps returns what [Log.BeginRun] has skipped, in order.
func (l *Log) Gaps() (gaps base.Gaps) {
	for _, m := range l.Marks(gapMark) {
		gaps = append(gaps, [2]uint64{m.Seq - 1, m.Run})
	}
	return gaps
}

// ReleaseGaps drops the gaps below a Seq, unless they are among the [base.KeptGaps] latest.
func (l *Log) ReleaseGaps(madeUp uint64) {
	l.marks.mu.Lock()
	defer l.marks.mu.Unlock()
	for gaps := l.marks.of(gapMark); len(*gaps) > base.KeptGaps && (*gaps)[0].Run <= madeUp; {
		*gaps = (*gaps)[1:]
	}
}

// skip raises the Seq to a higher one, durably.
func (l *Log) skip(to uint64) error {
	if err := l.files.makeRoom(l.Seq()); err != nil {
		return err
	}
	l.encoder.begin(to, l.files.floor, l.marks.unsaved())
	return l.commit(true, nil)
}

// mark is one as a record holds it.
type mark struct {
	node base.NodeID
	base.Mark
}

type markKey struct {
	node base.NodeID
	run  uint64
}

// marks holds what has been heard of each peer.
type marks struct {
	mu      sync.Mutex
	byNode  map[base.NodeID]*base.Marks
	changed map[markKey]uint64 // the Seqs that no record holds yet
}

// of and raise need m.mu.
func (m *marks) of(node base.NodeID) *base.Marks {
	list := m.byNode[node]
	if list == nil {
		list = new(base.Marks)
		m.byNode[node] = list
	}
	return list
}

func (m *marks) raise(node base.NodeID, k base.Mark) {
	if m.of(node).Raise(k) {
		m.changed[markKey{node, k.Run}] = k.Seq
	}
}

func (m *marks) all() (list []mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for node, marks := range m.byNode {
		for _, k := range *marks {
			list = append(list, mark{node, k})
		}
	}
	return sortMarks(list)
}

func (m *marks) unsaved() []mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	list := make([]mark, 0, len(m.changed))
	for key, seq := range m.changed {
		list = append(list, mark{key.node, base.Mark{Run: key.run, Seq: seq}})
	}
	return sortMarks(list)
}

func sortMarks(list []mark) []mark {
	slices.SortFunc(list, func(a, b mark) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.Run, b.Run)) })
	return list
}

// saved takes in the marks of a record that was written or replayed.
func (m *marks) saved(list []mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, k := range list {
		m.of(k.node).Raise(k.Mark)
		if key := (markKey{k.node, k.Run}); k.Seq >= m.changed[key] {
			delete(m.changed, key)
		}
	}
}
