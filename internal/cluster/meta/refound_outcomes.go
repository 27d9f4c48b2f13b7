package meta

import (
	"math"
	"regexp"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A recovery may lose every trace of a request, or keep its change without its outcome, or its outcome without its change.
// So afterwards a change with no outcome on record is carried out only if it is conditional, or was first sent after the recovery.

// FirstSentSince is the first version at which a change says when it was first sent. A recovery raises the cluster to it.
const FirstSentSince base.Version = 6

// recoverySubject has a history once the group has been recovered. Its time of creation is a date as clients see it.
const recoverySubject Subject = "recovery"

// deletionPlace matches the end of a [deletionKey].
var deletionPlace = regexp.MustCompile(`^\d+ [a-z]+ "`)

// DoubtOutcomes doubts those that are not known to have committed, since the recovery may leave their changes out.
func (m *Machine) DoubtOutcomes(committed func(key string) bool) {
	for _, place := range m.places(doneSpace, "", math.MaxInt) {
		switch {
		case committed(doneSpace + place):
		case deletionPlace.MatchString(place):
			m.store.Delete(doneSpace + place)
		default:
			m.doubtOutcome(place)
		}
	}
}

func (m *Machine) doubtOutcome(id string) {
	m.store.Set(doneSpace+id, statemachine.Encode(nil, &Done{Result: failure(base.ConditionFailed,
		"this request came before the meta group was recovered, and its answer is lost, so it is not carried out again: see whether its change is there, and if not, send it with a new id")}))
}

// noteRecovery records a date that is later than all from before the last recovery, and earlier than all of the present era.
func (m *Machine) noteRecovery() {
	m.setHistory(recoverySubject, History{Created: m.Catalog.Era.Date(m.Now).Add(-eraSkip / 2), Exists: true})
}

// mayPrecedeRecovery refuses a request without an outcome that may have been carried out before the last recovery.
func (m *Machine) mayPrecedeRecovery(o *Origin) *Result {
	if !o.Doubted || o.IfMatch != nil { // the first has no other copy, and the second cannot act twice
		return nil
	}
	recovery, present := m.history(recoverySubject), m.Catalog.Era.Date(m.Now).Add(eraSkip/2)
	switch {
	case !recovery.Exists:
		return nil
	case o.FirstSent == 0:
		return new(failure(base.PreconditionRequired, "the meta group has been recovered, and may have lost the answer to an earlier try of this request, so nothing was done: "+
			"send the header %s, with the %s of the request's first try, and the same value in every retry. If an earlier try may have been carried out and its date is not known, first see whether its change is still wanted",
			base.FirstSentHeader, base.SentHeader))
	case uint64(o.FirstSent-recovery.Created) <= uint64(present-recovery.Created): // it lies between the two, even if dates have started over
		return nil
	}
	return new(failure(base.ConditionFailed, "this request was first sent before the meta group was recovered, and its answer is lost, so it is not carried out again: "+
		"see whether its change is there, and if not, send it with a new id and the present time as %s", base.FirstSentHeader))
}
