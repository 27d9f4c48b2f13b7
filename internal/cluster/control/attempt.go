package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// pinsBetweenSince is the first version that has [meta.OpenPin.Between].
const pinsBetweenSince base.Version = 5

var (
	errGaveWay = errors.New("a range of the table does not answer")
	errStalled = errors.New("a range of the table has not answered for a long time")
	errUntimed = base.Errorf(base.Unavailable, "too few nodes have told the meta leader the time")
	errPassed  = errors.New("the table's ranges took too long to hear of it")
)

// attempt is one try at a pin. It begins, cuts or abandons its pin only in its turn, so no pin passes one that is being armed in turn.
type attempt struct {
	*Leader
	tables  []base.TableID
	ts      base.Timestamp
	refused bool // the meta group would not begin it
	taken   []*pinRequest

	turn    chan struct{} // is full while some attempt has the turn
	hasTurn bool

	slow    []base.TableID // those that it waits for aside; changed under the pinner's lock
	stalled bool           // at some time, for longer than leastStall
	needed  time.Duration  // to arm its slow tables
	arming  arming         // changed under the pinner's lock
}

func (l *Leader) pinLoop() {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for turn := make(chan struct{}, 1); l.ctx.Err() == nil; {
		a := &attempt{Leader: l, turn: turn}
		a.takeTurn()
		var left time.Duration
		a.tables, left = l.pinner.due()
		if left <= 0 {
			attempts.Go(a.run)
			continue
		}
		a.leaveTurn()
		select {
		case <-l.ctx.Done():
		case <-l.pinner.wake:
		case <-time.After(left):
		}
	}
}

func (a *attempt) takeTurn() {
	if !a.hasTurn {
		a.turn <- struct{}{}
		a.hasTurn = true
	}
}

func (a *attempt) leaveTurn() {
	if a.hasTurn {
		a.hasTurn = false
		<-a.turn
	}
}

// run pins the tables, and answers the requests that were waiting for them.
func (a *attempt) run() {
	var quick []base.TableID
	defer func() {
		a.pinner.finish(a, quick)
		a.leaveTurn()
	}()
	err := a.arm()
	// A request that arrives before the cut may share the instant, because the instant is later than every write that its client has seen.
	a.taken = a.pinner.take(a.tables)
	if err == nil {
		err = a.cut()
	}
	var results []meta.Result
	if err == nil {
		results, err = a.complete()
	}
	if err != nil {
		if errors.Is(err, errStalled) || a.arming.ts != 0 && a.arming.isOverdue() {
			a.pinner.noteAnswered(a, false)
		}
		a.fail(err)
		return
	}
	a.pinner.noteAnswered(a, a.stalled)
	if !a.stalled {
		quick = a.tables
	}
	for i, w := range a.taken {
		w.answer <- results[i]
	}
	a.answerRepeats()
}

// arm tells the slow tables first, out of turn. A range takes instants only in rising order, so the others stay free for earlier pins until then.
func (a *attempt) arm() error {
	open := &meta.OpenPin{Tables: a.tables}
	a.inspect(func(m *meta.Machine) { open.Lead = a.pinner.plan(a, &m.Catalog) })
	open.Between = open.Lead > 0 && a.Book.Transport.Version() >= pinsBetweenSince
	begun, err := a.mustApply(a.ctx, &meta.Command{OpenPin: open})
	a.ts, a.refused = begun.TS, begun.Err != nil
	if err != nil {
		return err
	}
	tell := func(tables []base.TableID) error {
		return a.broadcast(func(ctx context.Context, c txn.Cluster) error {
			return txn.Arm(ctx, c, a.Book.Transport.Version(), a.ts, tables)
		}, errGaveWay)
	}
	if len(a.slow) > 0 {
		a.pinner.noteOpened(a)
		a.leaveTurn()
		began := time.Now()
		if err := tell(a.slow); err != nil {
			return err
		}
		a.needed = time.Since(began)
		a.pinner.noteArmed(a)
		if open.Between {
			a.awaitLowerPins(a.pinner.isWorthWaitingFor)
		} else { // a longer lead would not save a lower pin from being passed again
			a.awaitLowerPins(anyPin)
		}
		a.takeTurn()
		if !a.isOpen() {
			return errPassed
		}
	}
	return tell(without(a.tables, a.slow))
}

func (a *attempt) cut() error {
	forRound := slices.ContainsFunc(a.taken, func(w *pinRequest) bool { return w.claim.TakesRound() })
	result, err := a.propose(a.ctx, &meta.Command{Cut: a.ts, KeepSettings: forRound})
	if result.Err != nil {
		return errPassed
	}
	return err
}

func (a *attempt) complete() ([]meta.Result, error) {
	cutAt := a.now()
	a.pinner.beginSeal(a)
	a.leaveTurn()
	var sections [][]base.Extent
	err := a.broadcast(func(ctx context.Context, c txn.Cluster) (err error) {
		sections, err = txn.Seal(ctx, c, a.ts, a.tables)
		return err
	}, nil)
	if err != nil {
		return nil, err
	}
	finish := &meta.FinishPin{TS: a.ts}
	if finish.Sections, err = a.logSections(a.ts, a.tables, sections); err != nil {
		return nil, err
	}
	takenAt, err := a.awaitDate(cutAt)
	if err != nil {
		return nil, err
	}
	for _, w := range a.taken {
		claim := w.claim
		claim.WallTime = claim.WallTime.Add(time.Since(w.came))
		claim.SetTakenAt(takenAt)
		finish.Claims = append(finish.Claims, claim)
	}
	result, err := a.mustApply(a.ctx, &meta.Command{FinishPin: finish})
	a.requestHeartbeats()
	return result.Claims, err
}

// awaitDate dates the cut. A voter that has just started tells the time only with its second heartbeat.
func (a *attempt) awaitDate(cutAt base.Time) (time.Time, error) {
	for began := time.Now(); time.Since(began) < pinTime; {
		if date, known := a.dateOf(cutAt, a.voters()); known {
			return date, nil
		}
		if err := wait.For(a.ctx, searchPause); err != nil {
			return time.Time{}, err
		}
	}
	return time.Time{}, errUntimed
}

// broadcast runs one step of the pin, until it ends or no range has answered for pinTime. If it stalls while others wait, it fails with
// giveWay, or goes on aside if that is nil. A pin that is armed in turn cannot go on, since the next cut would pass its instant.
func (a *attempt) broadcast(step func(context.Context, txn.Cluster) error, giveWay error) error {
	ctx, giveUp := context.WithCancelCause(a.ctx)
	defer giveUp(nil)
	p, done := &progress{Cluster: a.Cluster, moved: time.Now(), undone: map[base.Key]bool{}}, make(chan error, 1)
	go func() { done <- step(ctx, a.inWaves(p)) }()
	for tick := time.Tick(outageEvery); ; {
		select {
		case err := <-done:
			if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
			return nil
		case <-tick:
		}
		switch stall, tables := p.stall(); {
		case stall > pinTime || a.outageIn(a.tables) != nil:
			giveUp(errStalled)
		case !a.isOpen():
			giveUp(errPassed)
		case stall > leastStall:
			a.stalled = true
			if !a.pinner.holdsUp(tables, a.taken) {
				continue
			}
			a.pinner.stepAside(a, tables)
			if a.hasTurn && giveWay != nil {
				giveUp(giveWay)
			} else {
				a.leaveTurn()
				a.dismiss(tables)
			}
		}
	}
}

// isOpen reports whether the meta group still has the pin.
func (a *attempt) isOpen() (open bool) {
	a.inspect(func(m *meta.Machine) { open = m.Catalog.Pinned(a.ts, a.tables[0]) != nil })
	return open
}

// dismiss puts back the requests that need none of some tables.
func (a *attempt) dismiss(stalled []base.TableID) {
	var kept, innocent []*pinRequest
	for _, w := range a.taken {
		if len(among(stalled, w.tables)) > 0 {
			kept = append(kept, w)
		} else {
			innocent = append(innocent, w)
		}
	}
	a.taken = kept
	a.pinner.putBack(innocent)
}

// fail answers the requests or has them tried again, and abandons the pin. If the term has ended, they go to the next leader.
func (a *attempt) fail(err error) {
	if a.ctx.Err() != nil || a.hasTurn && !a.abandon() {
		return
	}
	a.Logger.Warn("could not pin an instant", "error", err)
	var again, refused []*pinRequest
	for _, w := range a.taken {
		if errors.Is(err, errPassed) {
			w.passed++
		}
		if errors.Is(err, errGaveWay) || errors.Is(err, errPassed) && time.Since(w.came) < 2*pinTime {
			again = append(again, w)
		} else {
			refused = append(refused, w)
		}
	}
	refusal := base.AsError(err)
	if refusal.Code == base.Unavailable {
		refusal = cmp.Or(a.outageIn(a.tables), base.Errorf(base.Unavailable, "could not pin an instant: %v", err))
	}
	a.pinner.putBack(again)
	a.pinner.refuse(refused, a.tables, refusal)
	if !a.hasTurn && a.isOpen() { // the requests do not wait for this
		a.awaitLowerPins(anyPin)
		a.takeTurn()
		a.abandon()
	}
}

// awaitLowerPins waits for the pins that are now being armed below its own, since cutting or abandoning that passes them.
// It goes on once none of those is worth a longer wait than it has had.
func (a *attempt) awaitLowerPins(worth func(lower base.Timestamp, waited time.Duration) bool) {
	lower, began := a.lowerPins(), time.Now()
	awaited := func(ts base.Timestamp) bool { return slices.Contains(lower, ts) && worth(ts, time.Since(began)) }
	for slices.ContainsFunc(a.lowerPins(), awaited) {
		if time.Since(began) >= pinTime || wait.For(a.ctx, searchPause) != nil {
			return
		}
	}
}

func anyPin(base.Timestamp, time.Duration) bool { return true }

func (a *attempt) lowerPins() (lower []base.Timestamp) {
	a.inspect(func(m *meta.Machine) {
		for _, p := range m.Catalog.Pins {
			if m.Catalog.Ceiling <= p.TS && p.TS < a.ts {
				lower = append(lower, p.TS)
			}
		}
	})
	return lower
}

// abandon reports false if the term ends first.
func (a *attempt) abandon() bool {
	if a.refused {
		return true
	}
	c := meta.Command{AbandonPin: a.ts}
	if a.ts == 0 { // it may have begun, at an instant that nobody knows
		c = meta.Command{RaiseCeiling: true}
	}
	for {
		if _, err := a.propose(a.ctx, new(c)); err == nil {
			return true
		}
		if wait.For(a.ctx, searchPause) != nil {
			return false
		}
	}
}
