package ranges

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:vartuple Outcome

// Epoch numbers the periods by which outcomes are filed, so that they can be dropped in bulk.
type Epoch uint32

// An outcome is kept until the epoch after its own has ended.
const epochLength, longestFlight = base.OutcomeLifetime, base.LongestFlight

// overdue reports whether an attempt may have outlasted the outcome of another copy. If so, it vetoes
// the attempt. The next one then passes even if it is the range's clock that is wrong.
func (r *Range) overdue(began base.Time) bool {
	if r.state.Now.Sub(began) <= longestFlight {
		return false
	}
	r.state.Veto = max(r.state.Veto, r.state.Now.Add(-longestFlight/4))
	return true
}

func (e Epoch) prefix() string {
	return string(binary.BigEndian.AppendUint32([]byte(statemachine.RepeatSpace), uint32(e)))
}

// Outcome is what became of a transaction that the client may send again.
type Outcome struct {
	TS      base.Timestamp
	Txn     TxnID // zero if it committed in one phase
	Failure *base.Error
}

// receipt is where each of several tables keeps a transaction's outcome.
//
// An attempt holds it from its prepare until it is decided. Copies of a transaction have different
// anchors if its first table was replaced between them, and then only this keeps two from committing.
type receipt struct {
	key    base.Key
	repeat string
}

func receiptOf(writes []Write, anchor base.Key, repeat string) receipt {
	if writes[0].Key.Table() == anchor.Table() {
		return receipt{anchor, repeat}
	}
	return receipt{writes[0].Key, repeat}
}

func (c *Prepare) receipt() receipt  { return receiptOf(c.Writes, c.Anchor, c.Receipt) }
func (p *Prepared) receipt() receipt { return receiptOf(p.Writes, p.Anchor, p.Receipt) }

func (r *Range) holdReceipt(txn *Prepared) {
	if txn.Receipt != "" && txn.TS == 0 {
		r.receipts[txn.receipt()] = txn
	}
}

func (r *Range) epoch() Epoch { return Epoch(r.state.Now / base.Time(epochLength)) }

// record stores an outcome under the key of its anchor or receipt, so that the outcome follows that key
// through splits. No row key is a prefix of another, so the added suffix cannot move it into another range.
func (r *Range) record(anchor base.Key, repeat string, undated bool, o Outcome) {
	if repeat == "" {
		return
	}
	now := r.epoch()
	if undated {
		now = r.countLasting()
	} else if !slices.Contains(r.state.Epochs, now) {
		r.state.Epochs = append(r.state.Epochs, now)
	}
	r.store.Set(now.prefix()+string(anchor)+repeat, statemachine.Encode(nil, &o))
}

// epochs yields those that hold outcomes, of both kinds.
func (r *Range) epochs(yield func(Epoch) bool) {
	for _, kind := range [...][]Epoch{r.state.Epochs, r.state.Lasting} {
		for _, e := range kind {
			if !yield(e) {
				return
			}
		}
	}
}

// recall returns the answer to a transaction that already has an outcome.
func (r *Range) recall(anchor base.Key, repeat string) (Result, bool) {
	if repeat == "" {
		return Result{}, false
	}
	for e := range r.epochs {
		value := r.store.Get(e.prefix() + string(anchor) + repeat)
		if value == nil {
			continue
		}
		var o Outcome
		if _, err := o.UnmarshalMsg(value); err != nil {
			panic(fmt.Sprintf("range %d: undecodable outcome: %v", r.state.Descriptor.ID, err))
		}
		if o.Failure != nil {
			return Result{Status: Failed, Failure: o.Failure}, true
		}
		return Result{Status: Repeated, TS: o.TS, Txn: o.Txn}, true
	}
	return Result{}, false
}

func (r *Range) dropOldEpochs() {
	for len(r.state.Epochs) > 0 && r.state.Epochs[0]+1 < r.epoch() {
		r.drop(r.state.Epochs[0].prefix())
		r.state.Epochs = r.state.Epochs[1:]
	}
	r.dropLasting()
}

// Recalls returns the keys under which a command may look for an earlier outcome.
func Recalls(encoded []byte) (keys []string) {
	var c Command
	var at receipt
	switch {
	case c.decode(encoded) != nil:
	case c.OnePhase != nil:
		at = receipt{c.Key, c.OnePhase.Repeat}
	case c.Prepare != nil:
		at = c.Prepare.receipt()
	case c.Decide != nil:
		at = receipt{c.Key, c.Decide.Repeat}
	}
	for now, i := Epoch(c.Now/base.Time(epochLength)), Epoch(0); at.repeat != "" && i < 3; i++ {
		keys = append(keys, (now+1-i).prefix()+string(at.key)+at.repeat)
	}
	return keys
}
