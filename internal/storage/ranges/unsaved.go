package ranges

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:ignore UnsavedRow Archived loggedWrites

// A log cannot be applied without the state that goes with it. It still shows which of the stored rows may be out of date.
// Each of its writes counts, unless the stored row is as late, or a record shows that it was not made. A row that is absent shows nothing.
// Nor does the place of a stored transaction of one phase, since that may be a second copy of one that has left the log.

// UnsavedRow is a row that a log may have changed since it was stored.
type UnsavedRow struct {
	Versions [][]byte // that it may have
	Last     base.Timestamp
}

// undecided stands for the timestamp of a prepare whose verdict no log has. A commit is acknowledged before it is logged.
const undecided base.Timestamp = math.MaxUint64

// loggedWrites are those of one transaction in one log.
type loggedWrites struct {
	writes   []Write
	ts       base.Timestamp
	prepared bool
}

// Archived is some of a stateless replica's records.
type Archived struct {
	Records  map[string][]byte
	Shadowed map[string]bool // those that a bad block may have replaced
}

// UnsavedRows compares the logs of some ranges of this one's table with their stored records. stored returns those of some keys that there are.
func (r *Range) UnsavedRows(logs [][][]byte, stored func(keys map[string]bool) (Archived, error)) (map[string]UnsavedRow, error) {
	table, wanted := r.span().Start.Table(), map[string]bool{}
	for _, command := range slices.Concat(logs...) {
		if commandIn(command).writesTo(table) {
			for _, key := range slices.Concat(Guessing{}.Rows(command), Recalls(command)) {
				wanted[key] = true
			}
		}
	}
	archived, err := stored(wanted)
	if err != nil {
		return nil, err
	}
	get := func(key string) []byte { return archived.Records[key] }
	txns, d := possibleWrites(logs, table, get), newTaints(nil)
	isSure := func(key base.Key) bool {
		record := statemachine.RowSpace + string(key)
		return get(record) != nil && !archived.Shadowed[record] && d.rows[key] == nil && r.span().Contains(key)
	}
	for _, txn := range txns {
		settled := (!txn.prepared || txn.ts == undecided) && slices.ContainsFunc(txn.writes, func(w Write) bool {
			return isSure(w.Key) && r.refuses(w, Current(get, w.Key), txn.ts)
		})
		version := txn.ts
		if version == undecided {
			version = 0
		}
		for _, w := range txn.writes {
			if old := Current(get, w.Key); old.TS < txn.ts && r.span().Contains(w.Key) && (!settled || !isSure(w.Key)) {
				d.suppose(r, w, old, version).guessed = txn.ts
			}
		}
	}
	rows, likeliest := map[string]UnsavedRow{}, r.likeliestRows(txns, get)
	for record, versions := range d.Unsure() {
		key := base.Key(record[len(statemachine.RowSpace):])
		if v := likeliest[key]; v.Row != nil && !slices.ContainsFunc(versions, func(kept []byte) bool { return slices.Equal(kept, v.encode()) }) {
			versions = append(versions, v.encode())
		}
		rows[record] = UnsavedRow{versions, d.rows[key].guessed}
	}
	return rows, nil
}

func (r *Range) refuses(w Write, old Version, ts base.Timestamp) bool {
	_, failure := r.check(nil, &w, old)
	return failure != nil || old.TS >= ts
}

func (c *Command) writesTo(table base.TableID) bool {
	writes, _ := c.writes()
	return writes != nil && c.Key.Table() == table
}

// possibleWrites returns, by timestamp, the logged writes that are not shown to have been refused or aborted.
func possibleWrites(logs [][][]byte, table base.TableID, get func(string) []byte) (txns []loggedWrites) {
	commits, listed := map[TxnID]base.Timestamp{}, map[attemptPart]bool{}
	for _, command := range slices.Concat(logs...) {
		for _, v := range commandIn(command).Verdicts() {
			commits[v.Txn] = max(commits[v.Txn], v.TS)
		}
	}
	for _, log := range logs {
		unheld := unheldIn(log, commits)
		for i, command := range log {
			c := commandIn(command)
			switch writes, ts := c.writes(); {
			case !c.writesTo(table):
			case c.OnePhase != nil && !hasOtherOutcome(command, get):
				txns = append(txns, loggedWrites{writes: writes, ts: ts})
			case c.Prepare != nil && (commits[c.Prepare.Txn] != 0 || !unheld[i] && !hasOtherOutcome(command, get)):
				id := c.Prepare.Txn
				writes = slices.DeleteFunc(writes, func(w Write) bool { return listed[attemptPart{id, w.Key}] })
				for _, w := range writes {
					listed[attemptPart{id, w.Key}] = true
				}
				txns = append(txns, loggedWrites{writes: writes, ts: cmp.Or(commits[id], undecided), prepared: true})
			}
		}
	}
	slices.SortStableFunc(txns, func(a, b loggedWrites) int { return cmp.Compare(a.ts, b.ts) })
	return txns
}

// unheldIn returns the places of the uncommitted prepares that a later command shows to hold no locks, since a refused one gets no abort.
// That command ends the attempt, tries its transaction again, or commits a write that could not have shared a key with it.
func unheldIn(log [][]byte, commits map[TxnID]base.Timestamp) map[int]bool {
	type holding struct {
		place int
		write Write
	}
	unheld, committing := map[int]bool{}, map[TxnID][]Write{}
	byTxn, byPart, byKey := map[TxnID][]int{}, map[transactionPart]*Prepare{}, map[base.Key][]holding{}
	end := func(id TxnID) {
		for _, place := range byTxn[id] {
			unheld[place] = true
		}
	}
	pass := func(writes []Write) {
		for _, w := range writes {
			byKey[w.Key] = slices.DeleteFunc(byKey[w.Key], func(h holding) bool {
				unheld[h.place] = unheld[h.place] || !h.write.mode().SharesWith(w.mode())
				return unheld[h.place]
			})
		}
	}
	for i, command := range log {
		c := commandIn(command)
		switch p := c.Prepare; {
		case c.Abort != nil:
			end(*c.Abort)
		case c.Decide != nil:
			end(c.Decide.Txn)
		case p != nil:
			part := transactionPart{p.Age, p.Writes[0].Key}
			if last := byPart[part]; last != nil && last.Txn.Coordinator == p.Txn.Coordinator && last.Txn.Serial < p.Txn.Serial {
				end(last.Txn)
			}
			byPart[part] = p
			if commits[p.Txn] != 0 {
				committing[p.Txn] = p.Writes
				break
			}
			byTxn[p.Txn] = append(byTxn[p.Txn], i)
			for _, w := range p.Writes {
				byKey[w.Key] = append(byKey[w.Key], holding{i, w})
			}
		}
		for _, v := range c.Verdicts() {
			if v.TS != 0 {
				pass(committing[v.Txn])
				delete(committing, v.Txn)
			}
		}
	}
	return unheld
}

// hasOtherOutcome reports whether a command's transaction is stored as having failed, or as having committed at another try.
func hasOtherOutcome(command []byte, get func(string) []byte) bool {
	c := commandIn(command)
	return slices.ContainsFunc(Recalls(command), func(key string) bool {
		var o Outcome
		_, err := o.UnmarshalMsg(get(key))
		return err == nil && (c.OnePhase != nil && o.TS != c.OnePhase.TS || c.Prepare != nil && o.Txn != c.Prepare.Txn)
	})
}

// likeliestRows returns what the decided transactions make if the stored rows judge their conditions. So no add builds on a write that has failed.
func (r *Range) likeliestRows(txns []loggedWrites, get func(string) []byte) map[base.Key]Version {
	rows := map[base.Key]Version{}
	current := func(key base.Key) Version {
		if v, changed := rows[key]; changed {
			return v
		}
		return Current(get, key)
	}
	for _, txn := range txns {
		refuses := func(w Write) bool { return r.refuses(w, current(w.Key), txn.ts) }
		if txn.ts == undecided || !txn.prepared && slices.ContainsFunc(txn.writes, refuses) {
			continue
		}
		for _, w := range txn.writes {
			if old := current(w.Key); old.TS < txn.ts {
				row, _ := r.evaluate(new(w.unconditional()), old)
				rows[w.Key] = Version{TS: txn.ts, Row: row}
			}
		}
	}
	return rows
}
