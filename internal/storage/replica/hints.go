package replica

import (
	"encoding/binary"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// maxHintBytes bounds the hints in one message, and those that a follower holds.
	maxHintBytes  = 1 << 20
	entryOverhead = 48 // the size of a raftpb.Entry
)

// A hint is a record as it stood before some committed command. It travels as an entry with that command's index:
//
//	the key's length (a varint), the key, the value (nothing if there was no record)
func newHint(index uint64, key string, value []byte) raftpb.Entry {
	data := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen16+len(key)+len(value)), uint64(len(key)))
	return raftpb.Entry{Index: index, Data: append(append(data, key...), value...)}
}

// hintedValue returns the value in a hint, if the hint is about key.
func hintedValue(hint []byte, key string) (value []byte, ok bool) {
	length, n := binary.Uvarint(hint)
	if n <= 0 || length != uint64(len(key)) || len(hint) < n+len(key) || string(hint[n:n+len(key)]) != key {
		return nil, false
	}
	if value = hint[n+len(key):]; len(value) == 0 {
		return nil, true
	}
	return value, true
}

// hintedStore is a replica's [statemachine.Store]. Every write needs the row that it replaces, and reading that from
// the database is the dearest part of a command. So the leader, which applies first, passes on what it had to read.
// Hints only save work: all replicas have the same records before the same command.
type hintedStore struct {
	*store.Buffer
	onBadBlock func(error) // if it returns, the machine finds no record there

	// These are guarded by the replica's mu.
	index     uint64 // of the command that is being applied; zero between commands
	sharing   bool
	made      []raftpb.Entry
	madeBytes int
	turn      hugeTurn

	mu            sync.Mutex
	received      []raftpb.Entry // in the order in which the machine will ask
	receivedBytes int
}

// Get implements [statemachine.Store].
func (s *hintedStore) Get(key string) []byte {
	if s.index == 0 {
		value, err := s.TryGet(key)
		s.check(err)
		return value
	}
	value := s.getForCommand(key)
	s.turn.count(len(value))
	return value
}

// Scan implements [statemachine.Store]. No read waits for a command, so none should wait for its core either.
func (s *hintedStore) Scan(start, end string, yield func(key, value []byte) bool) {
	var stint wait.Stint
	stint.GiveWayIfOver()
	s.check(s.TryScan(start, end, func(key, value []byte) bool {
		stint.GiveWayIfOver()
		return yield(key, value)
	}))
}

// ScanEach implements [statemachine.MultiScanner].
func (s *hintedStore) ScanEach(intervals []statemachine.Interval, yield func(i int, key, value []byte) bool) {
	s.check(s.TryScanEach(intervals, yield))
}

func (s *hintedStore) check(err error) {
	if err != nil {
		s.onBadBlock(err)
	}
}

// Set implements [statemachine.Store].
func (s *hintedStore) Set(key string, value []byte) {
	if s.index != 0 {
		s.turn.count(len(value))
	}
	s.Buffer.Set(key, value)
}

func (s *hintedStore) getForCommand(key string) []byte {
	hint, hinted := s.next(key)
	if value, known := s.Cached(key); known { // this comes first, since the command itself may have changed it
		return value
	}
	if hinted {
		return hint
	}
	value, err := s.Load(key)
	s.check(err)
	if size := entryOverhead + len(key) + len(value); s.sharing && s.madeBytes+size <= maxHintBytes {
		s.made, s.madeBytes = append(s.made, newHint(s.index, key, value)), s.madeBytes+size
	}
	return value
}

// next takes the first hint for this command, if it is about key.
func (s *hintedStore) next(key string) (value []byte, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropBefore(s.index)
	if len(s.received) > 0 && s.received[0].Index == s.index {
		if value, ok = hintedValue(s.received[0].Data, key); ok {
			s.dropFirst()
		}
	}
	return value, ok
}

// passed frees the hints of the commands up to an index, which an idle replica would otherwise keep for ever.
func (s *hintedStore) passed(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropBefore(index + 1)
}

func (s *hintedStore) dropBefore(index uint64) {
	for len(s.received) > 0 && s.received[0].Index < index {
		s.dropFirst()
	}
}

func (s *hintedStore) dropFirst() {
	s.receivedBytes -= entryOverhead + len(s.received[0].Data)
	if s.received[0].Data, s.received = nil, s.received[1:]; len(s.received) == 0 {
		s.received = nil // an empty slice would keep its array
	}
}

// receive keeps as many hints as fit in the range's share of its node's memory. A follower that is behind has some for every range.
func (s *hintedStore) receive(hints []raftpb.Entry, share int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, hint := range hints {
		if s.receivedBytes+entryOverhead+len(hint.Data) > min(share, maxHintBytes) {
			return
		}
		s.received, s.receivedBytes = append(s.received, hint), s.receivedBytes+entryOverhead+len(hint.Data)
	}
}

// takeMade returns the hints that have been made since the last call.
func (s *hintedStore) takeMade() []raftpb.Entry {
	made := s.made
	s.made, s.madeBytes = nil, 0
	return made
}

// share has hints go to the followers with whatever is next sent to their nodes.
func (g *group) share(made []raftpb.Entry) {
	if len(made) == 0 {
		return
	}
	lane := transport.Ordinary
	if dataBytes(made) >= transport.HeavyBytes {
		lane = transport.Heavy
	}
	for _, member := range g.Descriptor().Replicas {
		if member.ID != g.id && !member.Demoted { // which is too far behind to use them
			g.stepper.out.AddQuietly(lane, g.rangeID, wire.Hints, &raftpb.Message{From: uint64(g.id), To: uint64(member.ID), Entries: made})
		}
	}
}

// withholdCommit keeps news of a commit from a follower until the leader has applied it, so that the hints arrive first.
func (g *group) withholdCommit(m *raftpb.Message) {
	if g.appliedIndex >= g.confirmations.structural && m.Commit <= g.appliedIndex+closeEnough {
		m.Commit = min(m.Commit, g.appliedIndex)
	}
}
