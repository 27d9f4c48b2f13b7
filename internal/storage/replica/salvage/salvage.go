// Package salvage brings back the replicas of a node that has a bad block among their saved states. Without it, a range
// that has no other voter would be down for good.
//
// It begins before any replica runs. The log still says which replicas there are, and those whose records or their spares can be read stay.
// Each other one takes a state from which its log goes on, and then applies its log again. One that gets none is missing,
// but its log and its vote are not. The others start without it, and [Salvager.Resupply] keeps asking.
//
// It commits as it goes. A replica's record is in the store only while all of its other records are, so it can begin again at any point.
package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Host runs the node's replicas.
type Host interface {
	peerview.Host
	// Describe opens a saved state, and returns a snapshot of it that cannot be scanned.
	Describe(base.RangeID, record.Record) snapshot.Snapshot
	// Has reports whether a range has a replica here.
	Has(base.RangeID) bool
	// Running returns the descriptor and the id of each replica, as of one moment.
	Running() map[base.RangeID]snapshot.Snapshot
	// Add calls write while only a split can add a replica. It then starts that of a range, if the store has gained its record.
	Add(id base.RangeID, write func(running map[base.RangeID]snapshot.Snapshot) error) (added bool, _ error)
}

// Salvager salvages the replicas of one node.
type Salvager struct {
	record.Disk
	Host   Host
	Node   base.NodeID
	Peers  []base.NodeID // the other storage nodes
	Logger *slog.Logger
}

// attempt asks the peers once, and takes what they offer.
type attempt struct {
	*Salvager
	placed map[base.RangeID]snapshot.Snapshot // the replicas that have a record, without their states
	// patient says to fail, and so be run again, if a peer that answers may soon supply more. That saves copying the rows that are here.
	patient bool
	resumed bool // no state has been lost since the last start
	late    bool // the replicas are running
}

// UnfinishedKey has a value until a salvage has ended. It comes before every replica's record.
const UnfinishedKey = statemachine.StateSpace + "\x00"

// patientTries is how often a start is put off for a peer that answers.
const patientTries = 3

// replicaSpaces are the kinds of record that lie in the intervals of some machine.
var replicaSpaces = []string{statemachine.RowSpace, statemachine.HistorySpace, statemachine.RepeatSpace, statemachine.MetaSpace, statemachine.PieceSpace}

// RunIfNeeded returns once the replicas' records can be read, and reports whether it had to salvage them.
func (s *Salvager) RunIfNeeded(damaged bool) (salvaged bool, _ error) {
	view, all, unfinished := s.Store.View(), record.WholeSpace(statemachine.StateSpace), false
	bad := view.TryScan(all.Start, all.End, func(key, _ []byte) bool {
		unfinished = unfinished || string(key) == UnfinishedKey
		return damaged
	})
	view.Close()
	if bad == nil && !unfinished {
		return false, nil
	}
	for try := 0; ; try++ {
		err := (&attempt{Salvager: s, placed: map[base.RangeID]snapshot.Snapshot{}, patient: try < patientTries, resumed: bad == nil}).run()
		if err == nil || errors.Is(err, errNoMetaState) {
			return true, err
		}
		s.Logger.Error("the state of some replicas is in a bad block, and has yet to be restored", "error", err)
		if err := wait.For(s.Host.Context(), mend.LongestPause); err != nil {
			return true, err
		}
	}
}

var errNoMetaState = errors.New("the meta group's state is in a bad block, and there is no peer to supply it. The store's files are kept as they were in its folder before-salvage")

// run takes what the peers offer now. It waits for none that is silent, since that one may be waiting for this node.
func (s *attempt) run() error {
	offers, _, catchingUp := s.askPeers()
	if !s.resumed {
		if err := s.Store.MakeArchive(); err != nil {
			return fmt.Errorf("keep the store as it was: %w", err)
		}
	}
	if err := s.keepReadable(); err != nil {
		return err
	}
	offers = append(offers, s.foundings()...) // no sooner, since opening a machine reads among the records
	sortOffers(offers)
	for _, o := range offers {
		if err := s.take(o); err != nil && s.patient && !errors.Is(err, peerview.ErrUnreadable) {
			return fmt.Errorf("range %d on node %d: %w", o.ID, o.peer, err)
		} else if err != nil {
			s.Logger.Warn("a peer cannot supply a range whose state is lost here", "range", o.ID, "node", o.peer, "error", err)
		}
	}
	missing := s.missing()
	if len(s.Peers) == 0 && slices.Contains(missing, base.MetaRange) {
		return errNoMetaState
	}
	if len(missing) > 0 && catchingUp && s.patient {
		return fmt.Errorf("a peer is still applying its log, and may then have the ranges %v", missing)
	}
	if len(missing) > 0 {
		s.Logger.Warn("no peer has supplied some replicas, which stay missing until a peer, a split or a recovery brings them back", "ranges", missing)
	} else {
		s.Logger.Info("took the state that was lost from the peers")
	}
	s.deleteRest()
	return nil
}

func (s *attempt) missing() []base.RangeID {
	return s.LogsWithout(func(id base.RangeID) bool { _, placed := s.placed[id]; return placed })
}

// DropArchive deletes the files that a salvage has kept, once no replica is missing.
func (s *Salvager) DropArchive() {
	for len(s.LogsWithout(s.Host.Has)) > 0 {
		if wait.For(s.Host.Context(), mend.LongestPause) != nil {
			return
		}
	}
	if err := s.Store.DropArchives(); err != nil {
		s.Logger.Warn("could not delete the store as it was before a salvage", "error", err)
	}
}

// hasAll reports whether the salvage may end although some peers are silent. Those may have a range that has split off only there.
// A voter sends that when it returns. A learner never would.
func (s *attempt) hasAll(silent int) bool {
	loneVoters := len(s.placed) == 0
	for _, part := range s.placed {
		loneVoters = loneVoters || part.Descriptor.Voters() == 1
	}
	return len(s.missing()) == 0 && (silent == 0 || silent <= len(s.Peers)/2 && !loneVoters)
}

// keepReadable replaces the replicas' records with those that can be read.
func (s *attempt) keepReadable() error {
	files := s.Store.NewImport()
	defer files.Discard()
	err := files.Set([]byte(UnfinishedKey), []byte{1})
	for _, id := range s.Log.Groups() {
		found := s.lookUpRecord(id)
		for _, key := range slices.Sorted(maps.Keys(found)) {
			if err == nil {
				err = files.Set([]byte(key), found[key])
			}
		}
	}
	if err := cmp.Or(err, files.Finish()); err != nil {
		return err
	}
	files.ReplaceSpace(statemachine.StateSpace[0])
	for id, rec := range s.Records(0, math.MaxUint64) {
		s.place(s.Host.Describe(id, rec))
	}
	return nil
}

// lookUpRecord returns all the values of a replica's record, or none. A scan would fail at an older version too, or at a neighbour.
func (s *attempt) lookUpRecord(id base.RangeID) map[string][]byte {
	stored, found, readable := s.Store.NewBuffer(), map[string][]byte{}, true
	lookUp := func(key string) (value []byte, certain bool) {
		if value, err := stored.TryGet(key); err == nil {
			return value, true
		}
		return s.Store.FindInFiles(key)
	}
	spare, _ := lookUp(store.SpareOf(record.PartKey(id, 0)))
	has := func(key string) bool {
		value, certain := lookUp(key)
		if !certain && spare != nil {
			value, certain = lookUp(store.SpareOf(key))
		}
		readable = readable && certain
		if value != nil {
			found[key] = value
		}
		return value != nil
	}
	for part := 0; has(record.PartKey(id, part)); part++ {
		continue
	}
	has(record.SettledKey(id))
	has(record.ReleasedKey(id))
	if !readable {
		return nil
	}
	return found
}

func (s *attempt) place(part snapshot.Snapshot) {
	part.Record.State, part.Scan = nil, nil
	s.placed[part.Descriptor.ID] = part
}

// take puts an offer in the store, if it is of use.
func (s *attempt) take(o offer) error {
	if _, wanted := s.wants(o.Descriptor); !wanted {
		return nil
	}
	member, _ := o.On(s.Node)
	changes := s.Store.NewBuffer()
	defer changes.Discard()
	if o.founding != nil {
		part := s.Host.Describe(o.ID, *o.founding)
		return s.replace(changes, member.ID, part, func(in statemachine.Interval) error { changes.DeleteRange(in.Start, in.End); return nil })
	}
	part, reader, err := peerview.Open(s.Host, o.peer, o.ID, "", member.ID)
	if err != nil {
		return err
	}
	defer reader.Hold(o.peer)()
	return s.replace(changes, member.ID, part, func(in statemachine.Interval) error { return mend.Overwrite(s.Store, changes, reader, in) })
}

// replace makes way for a replica, and has fill bring the records of each of its intervals.
func (s *attempt) replace(changes *store.Buffer, replica base.ReplicaID, part snapshot.Snapshot, fill func(statemachine.Interval) error) error {
	displaced, wanted := s.wants(part.Descriptor)
	if member, _ := part.Descriptor.On(s.Node); !wanted || member.ID != replica || !s.LogReaches(part.Descriptor.ID, part.Record) {
		return nil
	}
	if len(displaced) > 0 && part.Scan != nil { // they must not go for a copy that has a hole
		for _, in := range part.Intervals {
			if err := part.Scan(in.Start, in.End, func(_, _ []byte) bool { return true }); err != nil {
				return err
			}
		}
	}
	if len(displaced) > 0 && s.late {
		return errInTheWay
	}
	for _, id := range displaced {
		in := record.Interval(id)
		changes.DeleteRange(in.Start, in.End)
		delete(s.placed, id)
	}
	changes.Commit()
	for _, in := range part.Intervals {
		if err := fill(in); err != nil {
			if s.late { // a snapshot may come before the next try
				s.deleteRecords(part.Intervals)
			}
			return err
		}
	}
	record.Set(changes, part.Descriptor.ID, part.Record)
	changes.Commit()
	s.place(part)
	return nil
}

// deleteRest deletes the records that belong to no replica, since a snapshot would add its own to them.
func (s *attempt) deleteRest() {
	var all, owned []statemachine.Interval
	for _, space := range replicaSpaces {
		all = append(all, record.WholeSpace(space))
	}
	for _, part := range s.placed {
		owned = append(owned, part.Intervals...)
	}
	s.deleteRecords(statemachine.Without(all, owned))
	s.Store.Flush()
	s.Store.NoteOwned(owned) // in one write, where each replica would make its own
}

func (s *attempt) deleteRecords(intervals []statemachine.Interval) {
	changes := s.Store.NewBuffer()
	for _, in := range intervals {
		changes.DeleteRange(in.Start, in.End)
	}
	changes.Commit()
}

// end keeps later starts from taking the salvage up again.
func (s *attempt) end() {
	changes := s.Store.NewBuffer()
	changes.Delete(UnfinishedKey)
	changes.Commit()
	s.Store.Flush()
}
