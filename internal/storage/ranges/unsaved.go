package ranges

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:ignore UnsavedRow loggedWrites

// A log cannot be applied without the state that goes with it. It still shows which of the stored rows may be out of date.

// UnsavedRow is a row that a log may have changed since it was stored.
type UnsavedRow struct {
	Versions [][]byte // that it may have
	Last     base.Timestamp
}

// loggedWrites are those of one transaction in one log.
type loggedWrites struct {
	writes    []Write
	ts        base.Timestamp
	committed bool
	outcomes  []string // where one of one phase may have its own
}

// UnsavedRows compares the logs of some ranges of this one's table with their stored records. stored returns those of some keys that there are.
func (r *Range) UnsavedRows(logs [][][]byte, stored func(keys map[string]bool) (map[string][]byte, error)) (map[string]UnsavedRow, error) {
	byLog, wanted := writesIn(logs, r.span().Start.Table()), map[string]bool{}
	for _, txn := range slices.Concat(byLog...) {
		for _, w := range txn.writes {
			wanted[statemachine.RowSpace+string(w.Key)] = true
		}
		for _, key := range txn.outcomes {
			wanted[key] = true
		}
	}
	records, err := stored(wanted)
	if err != nil {
		return nil, err
	}
	get := func(key string) []byte { return records[key] }
	var unsaved []loggedWrites
	for _, log := range byLog {
		unsaved = append(unsaved, unsavedPart(log, get)...)
	}
	slices.SortStableFunc(unsaved, func(a, b loggedWrites) int { return cmp.Compare(a.ts, b.ts) })
	d := newDoubts(nil)
	for _, txn := range unsaved {
		r.supposeUnsaved(d, txn, get)
	}
	rows := map[string]UnsavedRow{}
	for record, versions := range d.Unsure() {
		if key := base.Key(record[len(statemachine.RowSpace):]); r.span().Contains(key) {
			rows[record] = UnsavedRow{versions, d.rows[key].guessed}
		}
	}
	return rows, nil
}

// writesIn returns each log's transactions of one phase, and its prepares that some log commits.
func writesIn(logs [][][]byte, table base.TableID) [][]loggedWrites {
	commits, byLog := map[TxnID]base.Timestamp{}, make([][]loggedWrites, len(logs))
	for _, command := range slices.Concat(logs...) {
		for _, v := range commandIn(command).verdicts() {
			commits[v.Txn] = max(commits[v.Txn], v.TS)
		}
	}
	listed := map[attemptPart]bool{}
	for i, log := range logs {
		for _, command := range log {
			c := commandIn(command)
			switch writes, ts := c.writes(); {
			case writes == nil || c.Key.Table() != table:
			case c.OnePhase != nil:
				byLog[i] = append(byLog[i], loggedWrites{writes, ts, false, Recalls(command)})
			case commits[c.Prepare.Txn] != 0 && !listed[attemptPart{c.Prepare.Txn, writes[0].Key}]:
				listed[attemptPart{c.Prepare.Txn, writes[0].Key}] = true
				byLog[i] = append(byLog[i], loggedWrites{writes, commits[c.Prepare.Txn], true, nil})
			}
		}
	}
	return byLog
}

// unsavedPart leaves out the transactions of one phase whose fate is stored: those with an outcome, and all up to the last entry that wrote a stored version.
// A prepare before that may have had its commit later, so it stays.
func unsavedPart(log []loggedWrites, get func(string) []byte) (unsaved []loggedWrites) {
	saved := 0
	for i, txn := range log {
		if slices.ContainsFunc(txn.writes, func(w Write) bool { return Current(get, w.Key).TS == txn.ts }) {
			saved = i + 1
		}
	}
	for i, txn := range log {
		if txn.committed || i >= saved && !slices.ContainsFunc(txn.outcomes, func(key string) bool { return get(key) != nil }) {
			unsaved = append(unsaved, txn)
		}
	}
	return unsaved
}

func (r *Range) supposeUnsaved(d *doubts, txn loggedWrites, get func(string) []byte) {
	refuses := func(w Write) bool {
		old := Current(get, w.Key)
		_, failure := r.check(nil, &w, old)
		return old.TS >= txn.ts || failure != nil && d.rows[w.Key] == nil
	}
	if !txn.committed && slices.ContainsFunc(txn.writes, refuses) {
		return
	}
	for _, w := range txn.writes {
		if old := Current(get, w.Key); old.TS < txn.ts {
			d.suppose(r, w, old, txn.ts).guessed = txn.ts
		}
	}
}
