package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:ignore Guessing guesser

// Guessing is the ranges' [statemachine.Guessing].
type Guessing struct{}

// guesser is a range that applies its log past bad blocks. A command that meets none of its [taints] goes as usual. Of the others,
//   - one that would commit by itself is left out, and its rows become unsure, so no row ever has a version that was refused;
//   - a prepare is held unless it is known to have been refused, so every commit finds its writes. Only a verdict applies it.
//
// So it holds every attempt that a sound replica does, and no write has its turn sooner than there.
type guesser struct {
	*Range
	taints  *taints
	log     hindsight
	done    int      // commands, with the present one
	sureEnd base.Key // the keys from here on may have been split off
}

// Rows implements [statemachine.Guessing].
func (Guessing) Rows(command []byte) (records []string) {
	writes, _ := commandIn(command).writes()
	for _, w := range writes {
		records = append(records, statemachine.RowSpace+string(w.Key))
	}
	return records
}

// RowsOf implements [statemachine.RowReader]. Every write reads the row that it replaces.
func (*Range) RowsOf(command []byte) []string { return Guessing{}.Rows(command) }

// writes also returns their timestamp, unless they are a prepare's.
func (c *Command) writes() ([]Write, base.Timestamp) {
	switch {
	case c.OnePhase != nil:
		return c.OnePhase.Writes, c.OnePhase.TS
	case c.Prepare != nil:
		return c.Prepare.Writes, 0
	}
	return nil, 0
}

// SplitsOff implements [statemachine.Guessing].
func (Guessing) SplitsOff(command []byte) base.RangeID {
	if c := commandIn(command); c.Split != nil {
		return c.Split.Right
	}
	return 0
}

// commandIn returns an empty command for an entry that has none.
func commandIn(encoded []byte) *Command {
	var c Command
	if c.decode(encoded) != nil {
		return &Command{}
	}
	return &c
}

// Open implements [statemachine.Guessing].
func (Guessing) Open(state []byte, store statemachine.DamagedStore, commands statemachine.Commands) (statemachine.Guesser, error) {
	g, err := openGuesser(state, newTaints(store), commands)
	if err == nil {
		g.taints.highestSaved, g.taints.hiddenTexts = g.state.HighestWrite, g.hiddenTextsIn(store)
	}
	return g, err
}

func (g *guesser) Child(state []byte, commands statemachine.Commands) (statemachine.Guesser, error) {
	return openGuesser(state, g.taints, commands)
}

func openGuesser(state []byte, d *taints, commands statemachine.Commands) (*guesser, error) {
	r, err := Open(state, d)
	if err != nil {
		return nil, err
	}
	r.state.SegmentBytes = 1 << 50 // its totals go wrong, so it cannot cut a segment by them
	r.guesser = &guesser{Range: r, taints: d, log: hindsightOf(commands), sureEnd: r.span().End}
	return r.guesser, nil
}

func (g *guesser) Unsure() map[string][][]byte { return g.taints.Unsure() }

// intercept takes a command from the range, if what it does is tainted. It panics if that would concern more than some rows.
func (g *guesser) intercept(term uint64, c *Command) (_ Result, taken bool) {
	switch {
	case !g.span().Contains(c.Key):
	case c.OnePhase != nil && !g.foreseesOnePhase(term, c.Key, c.OnePhase):
		g.leaveOut(c.Key, c.OnePhase)
		return Result{Status: Wait}, true
	case c.Prepare != nil && !g.foreseesPrepare(c.Prepare):
		g.clearFrozenClaims(c.Now, c.Prepare)
		return g.holdUnchecked(c.Prepare), true
	case c.Decide != nil && !g.foreseesDecide(c.Key, c.Decide):
		if c.Decide.TS != 0 {
			panic("an unreadable outcome may have aborted an attempt at its anchor")
		}
		g.stray(receipt{c.Key, c.Decide.Repeat})
		g.abort(c.Decide.Txn)
		if c.Decide.Failure == nil {
			g.taints.veto = max(g.taints.veto, c.Decide.Txn.Began+1)
		}
		return Result{Status: Aborted}, true
	case c.Split != nil && g.taints.strayed && slices.ContainsFunc(g.state.Pins, func(p Pin) bool { return p.Sealed && !p.Ready }): // but it may be
		if !g.log.splitOff(g.done, c.Split) {
			g.sureEnd = min(g.sureEnd, c.Key)
			break
		}
		for _, p := range filter(g.state.Pins, func(p Pin) bool { return !p.Ready }) {
			g.unpin([]base.Timestamp{p.TS})
		}
	}
	return Result{}, false
}

func (g *guesser) Apply(term uint64, encoded []byte) statemachine.Outcome {
	var c Command
	g.done++
	if err := c.decode(encoded); err != nil {
		return statemachine.Outcome{Unknown: err}
	}
	g.begin(&c)
	if result, taken := g.intercept(term, &c); taken {
		return g.answer(result)
	}
	out := g.dispatch(term, &c)
	if c.OnePhase != nil && out.Reply.(*Result).Status == OK { // it has replaced any unsure row
		for _, w := range c.OnePhase.Writes {
			delete(g.taints.rows, w.Key)
		}
	}
	for _, v := range c.Verdicts() {
		if waiting := g.prepared[v.Txn]; waiting != nil && g.taints.strayed {
			g.mayHaveDeleted(waiting.Writes, waiting.TS)
		}
	}
	return out
}

func (w *Write) tests() bool { return w.IfVersion != nil || len(w.Adds) > 0 || len(w.Sets) > 0 }

func (g *guesser) isUnsure(key base.Key) bool {
	g.current(key) // which finds out whether it can be read
	return g.taints.rows[key] != nil
}

// isContested reports whether a sound replica may have other holders or another claim on a key.
func (g *guesser) isContested(key base.Key) bool {
	l := g.locks[key]
	if l == nil {
		delete(g.taints.locks, key)
	}
	return key >= g.sureEnd || g.taints.locks[key] || g.taints.claims[key] > g.state.Now || g.taints.strayed && l != nil && len(l.committed) > 0
}

func (g *guesser) isSurelyLocked(w Write) bool {
	l := g.locks[w.Key]
	return l != nil && slices.ContainsFunc(l.undecided, func(h holder) bool { return !g.taints.attempts[h.txn.Txn] })
}

func (g *guesser) surelyFails(w Write) bool {
	if l := g.locks[w.Key]; g.isUnsure(w.Key) || l != nil && len(l.committed) > 0 {
		return false
	}
	_, failure := g.check(nil, &w, g.current(w.Key))
	return failure != nil
}

// mayBeStale reports whether a row's floor may lie on either side of a timestamp.
func (g *guesser) mayBeStale(key base.Key, ts base.Timestamp) bool {
	v, d := g.current(key), g.taints
	if u := d.rows[key]; u != nil {
		return ts <= max(v.TS, u.guessed, d.highestSaved, d.highestDelete, g.state.HighestDelete)
	}
	return v.Row == nil && ts <= d.highestDelete
}

// hasOutcome is sure of a yes, since no outcome is recorded on a guess.
func (g *guesser) hasOutcome(at receipt) (has, sure bool) {
	failures := g.taints.failures
	_, has = g.recall(at.key, at.repeat)
	if !has && (g.taints.failures > failures || g.taints.receipts[at]) {
		g.stray(at)
		return false, false
	}
	return has, true
}

// mayBeFree reports whether a receipt's holder, other than one attempt, may have been refused.
func (g *guesser) mayBeFree(at receipt, but TxnID) bool {
	holder := g.receipts[at]
	return holder != nil && holder.Txn != but && g.taints.attempts[holder.Txn]
}

func (g *guesser) foreseesOnePhase(term uint64, anchor base.Key, c *OnePhase) bool {
	if !g.holdsAll(c.Writes) {
		return true
	}
	repeated, sure := g.hasOutcome(receipt{anchor, c.Repeat})
	if repeated || g.bars(term, c) != nil || slices.ContainsFunc(c.Writes, g.isSurelyLocked) {
		return true
	}
	return sure && !slices.ContainsFunc(c.Writes, func(w Write) bool {
		return g.isContested(w.Key) || g.isUnsure(w.Key) && w.tests() || g.mayBeStale(w.Key, c.TS)
	}) && !g.isWeightTainted(c)
}

func (g *guesser) foreseesPrepare(c *Prepare) bool {
	if !g.holdsAll(c.Writes) || g.state.Closed || g.takes(c.Revision) != OK {
		return true
	}
	repeated, sure := g.hasOutcome(c.receipt())
	return repeated || sure && !g.mayBeFree(c.receipt(), c.Txn) && c.Txn.Began >= g.taints.veto &&
		!slices.ContainsFunc(c.Writes, func(w Write) bool { return g.isContested(w.Key) || g.isUnsure(w.Key) })
}

func (g *guesser) foreseesDecide(anchor base.Key, c *Decide) bool {
	if _, decided := g.decisions[c.Txn]; decided {
		return true
	}
	at := receipt{anchor, c.Repeat}
	repeated, sure := g.hasOutcome(at)
	if c.Failure != nil {
		return repeated || sure && anchor < g.sureEnd && !g.mayBeFree(at, c.Txn)
	}
	return repeated || sure && (c.TS != 0 || !g.taints.attempts[c.Txn])
}

// stray notes that a command may have gone otherwise. It may have been overdue, and may have left an outcome under a receipt.
func (g *guesser) stray(at receipt) {
	d := g.taints
	d.strayed, d.veto = true, max(d.veto, g.state.Now.Add(-longestFlight/4))
	if at.repeat != "" {
		d.receipts[at] = true
	}
}

func (g *guesser) leaveOut(anchor base.Key, c *OnePhase) {
	g.stray(receipt{anchor, c.Repeat})
	if slices.ContainsFunc(c.Writes, g.surelyFails) {
		return
	}
	for _, w := range c.Writes {
		u := g.suppose(w, c.TS)
		u.guessed = max(u.guessed, c.TS)
	}
	g.mayHaveDeleted(c.Writes, c.TS)
}

func (g *guesser) mayHaveDeleted(writes []Write, ts base.Timestamp) {
	if slices.ContainsFunc(writes, func(w Write) bool { return w.Replace && len(w.Row) == 0 }) {
		g.taints.highestDelete = max(g.taints.highestDelete, ts)
	}
}

func (g *guesser) suppose(w Write, ts base.Timestamp) *unsureRow {
	return g.taints.suppose(g.Range, w, g.current(w.Key), ts)
}

// unconditional returns a write that does the same wherever this one passes.
func (w Write) unconditional() Write {
	w.IfVersion = nil
	if w.Replace {
		w.Adds, w.Sets = nil, nil
	}
	return w
}

func (g *guesser) holdUnchecked(c *Prepare) Result {
	g.stray(receipt{})
	passed, refused := g.log.fateOf(g.done, c)
	rivalled := g.receipts[c.receipt()] != nil || g.taints.receipts[c.receipt()]
	if mayWait := g.mayConflict(c.Writes) || rivalled; !passed {
		g.taintClaims(c, mayWait)
	}
	if refused || !passed && slices.ContainsFunc(c.Writes, g.surelyFails) {
		return Result{Status: Die}
	}
	g.taints.attempts[c.Txn] = !passed
	if rivalled {
		g.stray(c.receipt())
	}
	olds := make([]Version, len(c.Writes))
	for i, w := range c.Writes {
		olds[i], g.taints.locks[w.Key] = g.current(w.Key), true
	}
	return Result{TS: g.admit(c, olds)}
}

// mayConflict also has each lock's reach allow for its write, as [Range.hold] expects.
func (g *guesser) mayConflict(writes []Write) (may bool) {
	for i, w := range writes {
		if l := g.locks[w.Key]; l != nil {
			shares := l.mode.SharesWith(w.mode()) && g.fitsInAnyOrder(l, &writes[i])
			may = may || !shares || len(l.reach) > 0 && g.isUnsure(w.Key)
		}
	}
	return may
}

// taintClaims notes that a prepare may have kept its claims, or if it may have waited, made new ones.
func (g *guesser) taintClaims(c *Prepare, mayWait bool) {
	for _, w := range c.Writes {
		until := g.taints.claims[w.Key]
		if held := g.claims[w.Key]; mayWait || held.Age == c.Age {
			until = max(until, held.Until)
		}
		if mayWait {
			until = max(until, g.state.Now.Add(claimTime+c.Linger))
		}
		g.taints.claims[w.Key] = until
	}
}

// turn is [Range.evaluate] for a committed write to an unsure row. Its conditions are known to have held.
func (g *guesser) turn(w *Write, ts base.Timestamp, old Version) schema.Row {
	if u := g.suppose(*w, ts); w.Replace && ts > u.guessed {
		delete(g.taints.rows, w.Key)
	}
	row, failure := g.evaluate(new(w.unconditional()), old)
	if failure != nil { // the range takes that for a deletion
		g.taints.highestDelete = max(g.taints.highestDelete, ts)
	}
	return row
}

func (g *guesser) Skip(command []byte) {
	for key := range g.locks {
		g.release(key)
	}
	writes, ts := commandIn(command).writes()
	for _, w := range writes {
		if g.span().Contains(w.Key) {
			g.suppose(w, ts)
		}
	}
}

// End gives up the writes that wait for a key, if a write that was left out may have come after one of them.
func (g *guesser) End() []byte {
	for key, l := range g.locks {
		if u := g.taints.rows[key]; u != nil && len(l.committed) > 0 && l.committed[0].ts < u.guessed {
			g.release(key)
		}
	}
	s := g.gather()
	s.Prepared = slices.DeleteFunc(s.Prepared, func(txn *Prepared) bool {
		held := func(w Write) bool { return g.locks[w.Key] != nil }
		if !slices.ContainsFunc(txn.Writes, held) {
			return true
		}
		*txn = *txn.only(held)
		return false
	})
	return statemachine.Encode(nil, &s)
}

// release gives up the writes that wait for a key, and keeps them as versions that its row may have.
func (g *guesser) release(key base.Key) {
	for _, h := range slices.Concat(g.locks[key].committed, g.locks[key].undecided) {
		g.suppose(*h.write, h.txn.TS)
	}
	delete(g.locks, key)
}
