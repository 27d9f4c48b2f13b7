package raftlog

import (
	"cmp"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// Witness notes that a peer's Seq has reached seq. The next Append stores it.
func (l *Log) Witness(node base.NodeID, seq uint64) {
	m := &l.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	if seq > m.highest[node] {
		m.highest[node] = seq
		m.changed[node] = seq
	}
}

// Witnessed returns the highest Seq heard from a peer, or zero.
func (l *Log) Witnessed(node base.NodeID) uint64 {
	l.marks.mu.Lock()
	defer l.marks.mu.Unlock()
	return l.marks.highest[node]
}

// runMark is added to a node's id for the mark that has the number of its latest run. No node has so high an id.
const runMark base.NodeID = 1 << 31

// NoteRun notes the number of a peer's run. The next Append stores it, so no entry that comes later is durable without it.
func (l *Log) NoteRun(node base.NodeID, number uint64) { l.Witness(runMark|node, number) }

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
	return l.Skip(l.Witnessed(self) + jump)
}

// Skip raises the Seq to a higher one, durably. It takes turns with Append.
func (l *Log) Skip(to uint64) error {
	if err := l.files.makeRoom(l.Seq()); err != nil {
		return err
	}
	l.encoder.begin(to, l.files.floor, l.marks.unsaved())
	return l.commit(true, nil)
}

type mark struct {
	node base.NodeID
	seq  uint64
}

// marks holds the highest Seq heard from each peer.
type marks struct {
	mu      sync.Mutex
	highest map[base.NodeID]uint64
	changed map[base.NodeID]uint64 // the part of highest that no record holds yet
}

func (m *marks) all() []mark     { return m.list(m.highest) }
func (m *marks) unsaved() []mark { return m.list(m.changed) }

func (m *marks) list(from map[base.NodeID]uint64) []mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	list := make([]mark, 0, len(from))
	for node, seq := range from {
		list = append(list, mark{node, seq})
	}
	slices.SortFunc(list, func(a, b mark) int { return cmp.Compare(a.node, b.node) })
	return list
}

// saved takes in the marks of a record that was written or replayed.
func (m *marks) saved(list []mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, k := range list {
		if k.seq >= m.highest[k.node] {
			m.highest[k.node] = k.seq
			delete(m.changed, k.node)
		}
	}
}
