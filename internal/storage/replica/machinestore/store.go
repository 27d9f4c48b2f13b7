// Package machinestore is the store as a replica's machine sees it. It adds hints, turns for huge commands, and a way out of a bad block.
//
// Every write needs the row that it replaces, and reading that from the database is the dearest part of a command. So the leader, which applies
// first, passes on what it had to read, as hints. They only save work: all replicas have the same records before the same command.
package machinestore

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// maxHintBytes bounds the hints in one message, and those that a follower holds.
const maxHintBytes = 1 << 20

// Store is a replica's [statemachine.Store]. Only Receive, Passed and HintBytes are safe for concurrent use.
type Store struct {
	*store.Buffer
	OnBadBlock func(error) // if it returns, the machine finds no record there

	index     uint64 // of the command that is being applied; zero between commands
	sharing   bool
	made      []raftpb.Entry
	madeBytes int
	turn      hugeTurn
	ahead     readAhead

	mu            sync.Mutex
	received      []raftpb.Entry // in the order in which the machine will ask
	receivedBytes int
}

// Begin comes before the command of an entry is applied. It waits for a turn if the entry is huge.
func (s *Store) Begin(index uint64, entryBytes int) {
	s.index = index
	s.turn.count(entryBytes)
}

// End comes after the command. Any turn is kept until [Store.ReleaseTurn], so that its writes can be saved first.
func (s *Store) End() { s.index = 0 }

// MakeHints says whether the next commands should make hints of what they read.
func (s *Store) MakeHints(on bool) { s.sharing = on }

// Get implements [statemachine.Store].
func (s *Store) Get(key string) []byte {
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
func (s *Store) Scan(start, end string, yield func(key, value []byte) bool) {
	var timeSlice wait.TimeSlice
	timeSlice.GiveWayIfOver()
	s.check(s.TryScan(start, end, func(key, value []byte) bool {
		timeSlice.GiveWayIfOver()
		return yield(key, value)
	}))
}

// ScanEach implements [statemachine.MultiScanner].
func (s *Store) ScanEach(intervals []statemachine.Interval, yield func(i int, key, value []byte) bool) {
	s.check(s.TryScanEach(intervals, yield))
}

func (s *Store) check(err error) {
	if err != nil {
		s.OnBadBlock(err)
	}
}

// Set implements [statemachine.Store].
func (s *Store) Set(key string, value []byte) {
	s.countWrite(value)
	s.Buffer.Set(key, value)
}

// Patch implements [statemachine.Patcher].
func (s *Store) Patch(key string, value []byte, change statemachine.Change) {
	s.countWrite(value)
	s.Buffer.Patch(key, value, change)
}

func (s *Store) countWrite(value []byte) {
	if s.index != 0 {
		s.turn.count(len(value))
	}
}

func (s *Store) getForCommand(key string) []byte {
	hint, hinted := s.next(key)
	if value, known := s.Cached(key); known { // this comes first, since the command itself may have changed it
		return value
	}
	if hinted {
		return hint
	}
	value, err := s.load(key)
	s.check(err)
	if size := wire.EntryOverhead + len(key) + len(value); s.sharing && s.madeBytes+size <= maxHintBytes {
		s.made, s.madeBytes = append(s.made, wire.NewHint(s.index, key, value)), s.madeBytes+size
	}
	return value
}

// next takes the first hint for this command, if it is about key.
func (s *Store) next(key string) (value []byte, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropBefore(s.index)
	if len(s.received) > 0 && s.received[0].Index == s.index {
		if value, ok = wire.HintedValue(s.received[0].Data, key); ok {
			s.dropFirst()
		}
	}
	return value, ok
}

// Passed frees the hints of the commands up to an index, which an idle replica would otherwise keep for ever.
func (s *Store) Passed(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropBefore(index + 1)
}

func (s *Store) dropBefore(index uint64) {
	for len(s.received) > 0 && s.received[0].Index < index {
		s.dropFirst()
	}
}

func (s *Store) dropFirst() {
	s.receivedBytes -= wire.EntryOverhead + len(s.received[0].Data)
	s.received[0].Data, s.received = nil, s.received[1:]
	if len(s.received) == 0 {
		s.received = nil // an empty slice would keep its array
	}
}

// Receive keeps as many hints as fit in the range's share of its node's memory. A follower that is behind has some for every range.
func (s *Store) Receive(hints []raftpb.Entry, share int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, hint := range hints {
		if s.receivedBytes+wire.EntryOverhead+len(hint.Data) > min(share, maxHintBytes) {
			return
		}
		s.received, s.receivedBytes = append(s.received, hint), s.receivedBytes+wire.EntryOverhead+len(hint.Data)
	}
}

// HintBytes returns the size of the hints that have been received, and are still held.
func (s *Store) HintBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.receivedBytes
}

// TakeMade returns the hints that have been made since the last call.
func (s *Store) TakeMade() []raftpb.Entry {
	made := s.made
	s.made, s.madeBytes = nil, 0
	return made
}

// BadBlock is the panic that takes a machine out of a read that has failed.
type BadBlock struct{ Err error }

// Unwind is a [Store.OnBadBlock] that panics with a [BadBlock].
func Unwind(err error) { panic(BadBlock{err}) }
