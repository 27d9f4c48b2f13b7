package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

//msgp:vartuple Verdict Findings

// A committed write has its turn once no undecided sharer can come before it. Those sharers are its blockers. The range does not wait
// to hear from their coordinators: its leader asks the meta group, which knows of each that it has committed, or that it will be later.

// Verdict is what the meta group has on an attempt.
type Verdict struct {
	Txn TxnID
	TS  base.Timestamp // zero unless it has committed
}

// Findings are the meta group's verdicts on some attempts, at one moment.
type Findings struct {
	Verdicts []Verdict
	// An attempt with no timestamp will commit, if at all, above Highest. Or else it has
	// committed at or below Forgotten, and every one of its ranges has that in its log.
	Highest, Forgotten base.Timestamp
}

// mostUnapplied is how many writes to a key may wait in the log's own queue before findings are logged to let them go.
const mostUnapplied = 1024

// Blockers returns the attempts for which some command's answer, or a read, is waiting, in no order.
func (r *Range) Blockers() (blockers []TxnID) {
	listed := map[*Prepared]bool{}
	list := func(holders []holder) {
		for _, h := range holders {
			if h.txn.Judged && !listed[h.txn] {
				blockers, listed[h.txn] = append(blockers, h.txn.Txn), true
			}
		}
	}
	list(r.awaitedByReads())
	for l, inLog := range r.awaitedLocks() {
		q := &l.queue
		if !inLog && l.preview != nil {
			q = l.preview
		}
		list(q.undecided)
	}
	return blockers
}

// awaitedLocks returns the shared locks of the attempts that have watchers, each with whether a preview would not do for one of those.
func (r *Range) awaitedLocks() map[*lock]bool {
	locks := map[*lock]bool{}
	for txn, inLog := range r.watched {
		for i := range txn.Writes {
			if l := r.locks[txn.Writes[i].Key]; l.shared() {
				locks[l] = locks[l] || inLog || r.inherited(txn)
			}
		}
	}
	return locks
}

func (l *lock) shared() bool { return l != nil && len(l.undecided)+len(l.committed) > 1 }

// learn applies findings from the log. They are later there than any commit that the meta group had forgotten.
func (r *Range) learn(f *Findings) {
	for _, v := range f.Verdicts {
		if txn := r.prepared[v.Txn]; v.TS != 0 {
			r.commit(v.Txn, v.TS)
		} else if txn != nil && txn.TS == 0 && txn.Above < f.Highest {
			txn.Above = f.Highest
			for i := range txn.Writes {
				key := txn.Writes[i].Key
				l := r.locks[key]
				l.raise(txn, txn.Above)
				if l.preview != nil {
					l.preview.raise(txn, txn.Above)
				}
				r.drain(key, l)
			}
		}
	}
	r.readyPins()
}

// previewFindings reports false if they must go through the log.
//
// A leader may have been deposed, and so lack a commit that its successor has logged and the meta group has forgotten.
// It therefore believes that an attempt is still open only if it knows that the attempt is above all that are forgotten.
func (r *Range) previewFindings(f *Findings) bool {
	for l, inLog := range r.awaitedLocks() {
		if inLog || len(l.committed) > mostUnapplied {
			return false
		}
	}
	if slices.ContainsFunc(f.Verdicts, func(v Verdict) bool {
		txn := r.prepared[v.Txn]
		return txn != nil && txn.TS == 0 && (r.sharesDoubt(txn) || v.TS == 0 && max(txn.Above, txn.knownAbove) < f.Forgotten)
	}) {
		return false
	}
	for _, v := range f.Verdicts {
		switch txn := r.prepared[v.Txn]; {
		case txn == nil || txn.TS != 0:
		case v.TS != 0:
			r.previewCommit(txn, v.TS)
		default:
			txn.knownAbove = max(txn.knownAbove, f.Highest)
			for i := range txn.Writes {
				if key := txn.Writes[i].Key; r.locks[key].shared() {
					r.editPreview(key, func(q *queue) { q.raise(txn, f.Highest) })
				}
			}
		}
	}
	return true
}

// raise notes that a holder, if it is undecided, can only commit above a timestamp.
func (q *queue) raise(txn *Prepared, above base.Timestamp) {
	if i, found := q.findUndecided(txn); found {
		q.undecided[i].ts = max(q.undecided[i].ts, above)
	}
}
