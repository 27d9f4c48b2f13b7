package ranges

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:vartuple Outcome

// Epoch numbers the periods by which outcomes are filed, so that they can be dropped in bulk.
type Epoch uint32

// epochLength is the least time for which an outcome is kept. It is the promised ten minutes, with a margin.
const epochLength = 12 * time.Minute

func (e Epoch) prefix() string {
	return string(binary.BigEndian.AppendUint32([]byte(statemachine.RepeatSpace), uint32(e)))
}

// Outcome is what became of a transaction that the client may send again.
type Outcome struct {
	TS      base.Timestamp
	Txn     TxnID // zero if it committed in one phase
	Failure *base.Error
}

// receipt is where a table other than the anchor's keeps a transaction's outcome.
//
// An attempt holds it from its prepare until it is decided. Copies of a transaction have different
// anchors if its first table was replaced between them, and then only this keeps two from committing.
type receipt struct {
	key    base.Key
	repeat string
}

func (p *Prepared) receipt() receipt { return receipt{p.Writes[0].Key, p.Receipt} }

func (r *Range) holdReceipt(txn *Prepared) {
	if txn.Receipt != "" && txn.TS == 0 {
		r.receipts[txn.receipt()] = txn
	}
}

func (r *Range) epoch() Epoch { return Epoch(r.state.Now / base.Time(epochLength)) }

// record stores an outcome under the key of its anchor or receipt, so that the outcome follows that key
// through splits. No row key is a prefix of another, so the added suffix cannot move it into another range.
func (r *Range) record(anchor base.Key, repeat string, o Outcome) {
	if repeat == "" {
		return
	}
	now := r.epoch()
	if !slices.Contains(r.state.Epochs, now) {
		r.state.Epochs = append(r.state.Epochs, now)
	}
	r.store.Set(now.prefix()+string(anchor)+repeat, statemachine.Encode(nil, &o))
}

// recall returns the answer to a transaction that already has an outcome.
func (r *Range) recall(anchor base.Key, repeat string) (Result, bool) {
	if repeat == "" {
		return Result{}, false
	}
	for _, e := range r.state.Epochs {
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
}
