package meta

import (
	"encoding/binary"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Only the key that made a request can repeat it, so its outcomes are deleted some time after the key. From format 5 they are listed by key for that.

const (
	outcomeIndexSpace = spentSpace + "i" // then a key's id, and the place of one of its outcomes
	deletedKeySpace   = spentSpace + "k" // then when a deleted key's outcomes may go, and its id

	// spentAfter lets the calls that were under way at a key's deletion, such as that very one, still learn their outcomes.
	spentAfter = time.Hour
)

func sortable(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

// setOutcome records the outcome of a key's request at a place.
func (m *Machine) setOutcome(by KeyID, place string, done *Done) {
	m.store.Set(place, statemachine.Encode(nil, done))
	if m.Format >= outcomeSweepsSince {
		m.store.Set(outcomeIndexSpace+sortable(uint64(by))+place, []byte{1})
	}
}

func (m *Machine) noteDeletedKey(id KeyID) {
	if m.Format >= outcomeSweepsSince {
		m.store.Set(deletedKeySpace+sortable(uint64(m.Now.Add(spentAfter)))+sortable(uint64(id)), []byte{1})
	}
}

// sweepOutcomes deletes some of those whose keys are long gone. before is the time of the last command.
func (m *Machine) sweepOutcomes(before base.Time) {
	if m.Format < outcomeSweepsSince || m.Now/base.Time(sweepEvery) == before/base.Time(sweepEvery) {
		return
	}
	room, now := sweptAtOnce, sortable(uint64(m.Now))
	for _, deleted := range m.places(deletedKeySpace, "", room) {
		if deleted > now {
			return
		}
		index := outcomeIndexSpace + deleted[len(now):]
		places := m.places(index, "", room)
		for _, place := range places {
			m.store.Delete(place)
			m.store.Delete(index + place)
		}
		room -= len(places)
		if room == 0 {
			return
		}
		m.store.Delete(deletedKeySpace + deleted)
	}
}
