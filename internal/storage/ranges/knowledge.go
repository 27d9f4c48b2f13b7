package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Knowledge says which of the commits that the meta group has decided a replica has, in some keys.
type Knowledge struct {
	Span base.Span
	// Through is the timestamp of a write in the committed part of its log. A commit gets its timestamp
	// after its prepares, so the replica has the prepare of every commit up to this one.
	Through   base.Timestamp
	Later     []base.Timestamp // the later commits that it has too
	Undecided []Undecided
}

// Undecided is a prepared attempt whose outcome a replica has not heard.
type Undecided struct {
	Txn TxnID
	// It can be applied only above Passed. If it has committed, that was above Least, which is lower if a deposed leader has let later writes pass it.
	Least, Passed base.Timestamp
}

// Unconfirmed is a transaction of one range, from the part of a log that is not known to be committed.
// It may have been acknowledged, or a later leader may have replaced it.
type Unconfirmed struct {
	TS   base.Timestamp
	Keys Bounds
}

// Audit says what a replica has. It takes the state after the last entry that is known to be committed, what the later entries did,
// and the states that those lead to: the replica's own, and then those of the ranges that it splits off.
func Audit(committed []byte, tail []statemachine.Applied, states [][]byte) (all []Knowledge, unconfirmed []Unconfirmed, _ error) {
	before, err := decodeState(committed)
	if err != nil {
		return nil, nil, err
	}
	var waiting []base.Timestamp
	least, owed := map[TxnID]base.Timestamp{}, map[TxnID]bool{}
	for _, v := range before.Owed {
		waiting, owed[v.Txn] = append(waiting, v.TS), true
	}
	for _, txn := range before.Prepared {
		least[txn.Txn] = txn.Above
		if txn.TS != 0 {
			waiting = append(waiting, txn.TS)
		}
	}
	later, unconfirmed := auditTail(before.Prepared, tail)
	for _, encoded := range states {
		s, err := decodeState(encoded)
		if err != nil {
			return nil, nil, err
		}
		k := Knowledge{Span: s.Descriptor.Span, Through: min(before.HighestWrite, s.HighestWrite), Later: slices.Concat(waiting, later)}
		for _, txn := range s.Prepared {
			switch above, committed := least[txn.Txn]; {
			case owed[txn.Txn]:
			case txn.TS != 0:
				k.Later = append(k.Later, txn.TS)
			case committed:
				k.Undecided = append(k.Undecided, Undecided{txn.Txn, min(above, txn.Above), txn.Above})
			default:
				k.Undecided = append(k.Undecided, Undecided{txn.Txn, min(k.Through, txn.Above), txn.Above})
			}
		}
		all, waiting, later = append(all, k), nil, nil // a range that was split off has not had the entries since
	}
	return all, unconfirmed, nil
}

// auditTail returns the commits that some entries bring together with their prepares, and the transactions that they decide by themselves.
func auditTail(prepared []*Prepared, tail []statemachine.Applied) (commits []base.Timestamp, unconfirmed []Unconfirmed) {
	held := map[TxnID]bool{}
	for _, txn := range prepared {
		held[txn.Txn] = true
	}
	for _, e := range tail {
		var c Command
		var verdicts []Verdict
		result, _ := e.Reply.(*Result)
		switch done := result != nil && result.Status == OK; {
		case c.decode(e.Command) != nil:
		case c.OnePhase != nil && done:
			writes := c.OnePhase.Writes
			unconfirmed = append(unconfirmed, Unconfirmed{c.OnePhase.TS, Bounds{writes[0].Key, writes[len(writes)-1].Key}})
		case c.Prepare != nil && done:
			held[c.Prepare.Txn] = true
		case c.Commit != nil && (result == nil || done):
			verdicts = []Verdict{{c.Commit.Txn, c.Commit.TS}}
		case c.Findings != nil && done:
			verdicts = c.Findings.Verdicts
		}
		for _, v := range verdicts {
			if v.TS != 0 && held[v.Txn] {
				commits = append(commits, v.TS)
			}
		}
	}
	return commits, unconfirmed
}
