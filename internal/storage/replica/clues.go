package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// This file finds the versions among which [Replica.Restore] chooses. None of them has to be right.

// gatherClues asks every member, this one too. The error names those that have not answered.
func (r *Replica) gatherClues(hidden []statemachine.Interval) (puzzle recordsum.Puzzle, unheard error) {
	puzzle = recordsum.Puzzle{}
	for _, clue := range r.replayFromFounding() {
		if slices.ContainsFunc(hidden, func(in statemachine.Interval) bool { return in.Start <= clue.Key && clue.Key < in.End }) {
			puzzle.Add(clue)
		}
	}
	for _, member := range r.Descriptor().Replicas {
		if err := r.addCluesOf(member.ID.Node(), hidden, puzzle); err != nil {
			unheard = errors.Join(unheard, fmt.Errorf("node %d: %w", member.ID.Node(), err))
		}
	}
	return puzzle, unheard
}

func (r *Replica) addCluesOf(node base.NodeID, hidden []statemachine.Interval, puzzle recordsum.Puzzle) error {
	for _, in := range hidden {
		for in.Start < in.End {
			answer, err := r.askForClues(node, &raftpb.Message{Entries: []raftpb.Entry{{Data: []byte(in.Start)}, {Data: []byte(in.End)}}})
			if err != nil {
				return err
			}
			for pair := range slices.Chunk(answer.Entries, 2) {
				puzzle.Add(recordsum.Clue{Key: string(pair[0].Data), Value: pair[1].Data})
			}
			in.Start = string(answer.Context)
		}
	}
	return nil
}

func (r *Replica) askForClues(node base.NodeID, q *raftpb.Message) (raftpb.Message, error) {
	h := r.host
	if node == h.Node {
		return h.clues(r.rangeID, q)
	}
	answers, err := h.ask(node, wire.Append(h.sender.NewFrame(nil), r.rangeID, wire.Versions, q), tileTime)
	if err != nil || len(answers) != 1 {
		return raftpb.Message{}, cmp.Or(err, wire.ErrShortFrame)
	}
	return answers[0].Message, nil
}

// clues answers a question whose two entries are the ends of an interval, even if the replica here has lost its state.
// The answer is like a tile, but may have a key several times.
func (h *Host) clues(id base.RangeID, q *raftpb.Message) (answer raftpb.Message, _ error) {
	if len(q.Entries) != 2 {
		return answer, wire.ErrShortFrame
	}
	var found []recordsum.Clue
	if r := h.Replica(id); r != nil {
		r.Inspect(func(statemachine.Machine) { // so that nothing is saved meanwhile
			for _, saved := range h.disk().Records(id, id+1) {
				_, found = r.guessReplay(saved, math.MaxUint64, h.Store.NewBuffer())
			}
		})
	}
	h.Store.Flush()
	start := string(q.Entries[0].Data)
	stored, next := h.Store.Versions(statemachine.Interval{Start: start, End: string(q.Entries[1].Data)}, tileBytes)
	found = slices.DeleteFunc(append(found, stored...), func(c recordsum.Clue) bool { return c.Key < start || c.Key >= next })
	slices.SortStableFunc(found, func(a, b recordsum.Clue) int { return cmp.Compare(a.Key, b.Key) })
	size := 0
	for i, c := range found {
		if size >= tileBytes && c.Key != found[i-1].Key {
			next = c.Key
			break
		}
		answer.Entries = append(answer.Entries, raftpb.Entry{Data: []byte(c.Key)}, raftpb.Entry{Data: c.Value})
		size += len(c.Key) + len(c.Value) + 2*entryOverhead
	}
	answer.Context = []byte(next)
	return answer, nil
}

// replayFromFounding returns the replica's records, if its log goes back to when it had none.
func (r *Replica) replayFromFounding() []recordsum.Clue {
	scratch := r.host.Store.NewBuffer()
	founding, _ := scratch.TryGet(record.FoundingKey(r.rangeID)) // it may be in a bad block too
	if founding == nil {
		return nil
	}
	scratch.DeleteRange("", "\xff")
	_, written := r.guessReplay(record.Decode(founding), r.Progress(), scratch)
	for i, c := range written {
		written[i] = recordsum.Clue{Key: c.Key, Value: scratch.Get(c.Key)}
	}
	return written
}

// guessReplay returns all that the entries after a record write, up to the last, if whatever cannot be read is taken to be absent.
// It also returns the machine that they lead to, or nil if that failed on the way.
func (r *Replica) guessReplay(rec record.Record, last uint64, scratch *store.Buffer) (reached statemachine.Machine, written []recordsum.Clue) {
	s := &guessingStore{Buffer: scratch}
	_ = contain.Call(func() error { // a machine that misses a record may panic, and what it has written until then is still of use
		machine, err := r.host.Open(r.rangeID, rec.State, s)
		for e := range r.entriesAfter(rec) {
			if err != nil || e.Index > last {
				break
			}
			if e.Type == raftpb.EntryNormal && len(e.Data) > proposalIDLen {
				machine.Apply(e.Term, e.Data[proposalIDLen:])
			}
		}
		if err == nil {
			reached = machine
		}
		return err
	})
	return reached, s.written
}

// guessingStore passes over bad blocks, and notes each write.
type guessingStore struct {
	*store.Buffer
	written []recordsum.Clue
}

func (s *guessingStore) Get(key string) []byte {
	value, _ := s.TryGet(key)
	return value
}

func (s *guessingStore) Scan(start, end string, yield func(key, value []byte) bool) {
	for start < end {
		page := s.Page(statemachine.Interval{Start: start, End: end}, tileBytes)
		for i, key := range page.Keys {
			if !yield([]byte(key), page.Values[i]) {
				return
			}
		}
		start = page.Next
	}
}

func (s *guessingStore) Set(key string, value []byte) {
	s.written = append(s.written, recordsum.Clue{Key: key, Value: value})
	s.Buffer.Set(key, value)
}

func (s *guessingStore) Delete(key string) { s.Set(key, nil) }
