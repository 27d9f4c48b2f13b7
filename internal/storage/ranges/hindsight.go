package ranges

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:ignore hindsight attemptPart transactionPart

// hindsight is what the later commands of a log show of the earlier ones, whatever the rows were. It numbers them from one.
type hindsight struct {
	passed      map[TxnID]bool // all of their prepares
	lastPrepare map[attemptPart]int
	lastSplit   map[base.RangeID]int
	logged      map[base.RangeID]bool
}

// A part is known by its first key, since a range may also be sent another range's.
type (
	attemptPart struct {
		txn   TxnID
		first base.Key
	}
	transactionPart struct {
		age   Age
		first base.Key
	}
)

func hindsightOf(commands statemachine.Commands) hindsight {
	h, n := hindsight{map[TxnID]bool{}, map[attemptPart]int{}, map[base.RangeID]int{}, map[base.RangeID]bool{}}, 0
	for id, encoded := range commands {
		h.logged[id] = true
		c := commandIn(encoded)
		n++
		switch {
		case c.Split != nil:
			h.lastSplit[c.Split.Right] = n
		case c.Prepare != nil:
			h.lastPrepare[attemptPart{c.Prepare.Txn, c.Prepare.Writes[0].Key}] = n
		}
		for _, v := range c.Verdicts() {
			h.passed[v.Txn] = h.passed[v.Txn] || v.TS != 0
		}
	}
	return h
}

// fateOf reports whether the nth command is known to have passed, or to have been refused. Only a refused prepare is sent again.
func (h hindsight) fateOf(n int, c *Prepare) (passed, refused bool) {
	refused = h.lastPrepare[attemptPart{c.Txn, c.Writes[0].Key}] > n
	return !refused && h.passed[c.Txn], refused
}

// splitOff reports whether the nth command is known to have split the range.
func (h hindsight) splitOff(n int, c *Split) bool {
	return h.logged[c.Right] && h.lastSplit[c.Right] == n
}

// Verdicts returns those that the command brings, or that a coordinator proposes to an anchor.
func (c *Command) Verdicts() []Verdict {
	switch {
	case c.Commit != nil:
		return []Verdict{{c.Commit.Txn, c.Commit.TS}}
	case c.Decide != nil:
		return []Verdict{{c.Decide.Txn, c.Decide.TS}}
	case c.Findings != nil:
		return c.Findings.Verdicts
	}
	return nil
}
