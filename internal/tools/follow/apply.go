package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const (
	// leastRound lets transactions gather, and bounds the rate of looks at PostgreSQL's catalog.
	leastRound = 20 * time.Millisecond
	// idleRound is how often the position moves on while no table changes, which also frees the log of other tables and databases.
	idleRound = 250 * time.Millisecond
	// splitFor is how long a follower that is behind goes without giving exports a newer instant, unless pins take long.
	splitFor      = 2 * time.Second
	pinsPerSplit  = 20
	slotLookEvery = 5 * time.Second
	// straddleFrom is how long before a scheduled time a follower of transactions without a time only watches the log's end.
	straddleFrom = 2 * idleRound
)

// applier writes the stream to the cluster.
type applier struct {
	*session
	changes *upstream.Stream
	queue   *queue
	place
	rowsAhead changes.Ahead

	// writing is the context of the writes in a split, which is to end after splitUntil.
	writing    context.Context
	splitUntil time.Time
	// sending writes the last batch of a split, while the next is prepared.
	sending errgroup.Group
	// probe is the latest look at PostgreSQL, and unpassed has earlier ones that the position has yet to pass.
	probe    upstream.Probe
	unpassed []upstream.Probe
	// cutoff is at the next scheduled time, as of the start of a round. The transactions without a time that have been applied had committed by undatedUntil.
	cutoff       cutoff
	undatedUntil time.Time
	// releaseAt is the position from which the source may be released, if someone waits for that.
	releaseAt                       changes.LSN
	probedAt, committedAt, slotSeen time.Time
}

func (s *session) stream(ctx context.Context) error {
	source := s.follower.Source()
	position := changes.LSN(source.LSN)
	s.conn.FreeSlot(ctx, s.slot)
	stream, err := s.server.Stream(ctx, s.slot, s.Publication, s.note.start(position))
	if err != nil {
		return err
	}
	defer stream.Close()
	// Nobody can move the slot from now on.
	if fault, err := s.slotFault(ctx, position); err != nil {
		return err
	} else if fault != "" {
		return errors.New(fault) // the next session says what to do
	}
	stream.Confirm(position)
	var tables []*changes.Table
	for _, t := range s.publication.Tables {
		tables = append(tables, t.Compile(s.note.Tables[t.Definition.Name].History))
	}
	reach := max(changes.LSN(source.Reach), s.note.Reach)
	a := &applier{
		session: s, changes: stream, queue: newQueue(), probe: s.publication.Probe, probedAt: s.describedAt, rowsAhead: changes.NewAhead(reach),
		place: place{time: latest(source.Time, s.note.Time), split: source.Split || position < reach, reach: reach, ahead: reach},
	}
	s.Notify(fmt.Sprintf("following publication %q from %v", s.Publication, s.note.start(position)))
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return stream.Run(running, changes.NewDecoder(tables), a.queue.add) })
	group.Go(func() error { return a.run(running) })
	err = group.Wait()
	_ = a.sending.Wait() // its context has ended
	if !upstream.IsBadText(err) {
		return err
	}
	// The stream can never pass that row, and does not say whose it is. A copy fails with the table's name unless the row has been mended.
	s.note.copyAll("may have had text that is not Unicode (" + err.Error() + ")")
	return cmp.Or(s.save(ctx), errReshaped)
}

func (a *applier) run(ctx context.Context) error {
	for stuck := false; ; {
		began := time.Now()
		pending, err := a.queue.await(ctx, stuck, a.idleWait())
		if err != nil {
			return err
		}
		if err = a.placeCutoff(ctx, pending); err != nil {
			return err
		}
		b := a.next(pending, a.cutoff)
		stuck = len(b.pieces) == 0 && !b.atDue
		err = a.apply(ctx, b, len(pending) > len(b.pieces) && sizeOf(pending[len(b.pieces):]).exceeds(atomically))
		if gap, ok := errors.AsType[*changes.Gap](err); ok {
			return a.copyAgain(ctx, gap)
		} else if err != nil && client.CodeOf(err) != client.SnapshotDue { // the next round knows of that time
			return err
		}
		if len(pending) == len(b.pieces) && !b.split {
			_ = wait.For(ctx, leastRound-time.Since(began)) // the next round notices the end
		}
	}
}

// due returns the next scheduled time, which binds only a source that has been whole.
func (a *applier) due() time.Time {
	if source := a.follower.Source(); source.LSN != 0 {
		return source.Due
	}
	return time.Time{}
}

// placeCutoff finds out as much as it can of where the log ended at the next scheduled time, if some pieces may need that.
func (a *applier) placeCutoff(ctx context.Context, pending []changes.Piece) error {
	a.cutoff = a.cutoff.movedTo(a.due(), a.undatedUntil)
	a.cutoff.narrow(max(a.position, a.reach), 0) // if that is later, the time is given up anyway
	a.cutoff.takeProbe(a.probe)
	a.cutoff.takePieces(pending)
	unplaced := slices.ContainsFunc(pending, a.cutoff.cannotPlace)
	if !unplaced && a.undatedUntil.IsZero() || a.cutoff.time.IsZero() || a.cutoff.to != 0 {
		return nil
	}
	if a.cutoff.time.Sub(a.probe.Time)-time.Since(a.probedAt) < straddleFrom {
		from, to, err := a.conn.Straddle(ctx, a.cutoff.time)
		a.cutoff.narrow(from, to)
		return err
	}
	if unplaced {
		return a.look(ctx)
	}
	return nil
}

// idleWait ends in time for the next heartbeat or scheduled snapshot.
func (a *applier) idleWait() time.Duration {
	limit := idleRound - time.Since(a.committedAt)
	if due := a.due(); !due.IsZero() {
		limit = min(limit, due.Sub(a.probe.Time)-time.Since(a.probedAt))
	}
	return max(limit, leastRound)
}

// apply writes a batch, and says that the source is whole after it unless that is to wait for more of a backlog.
func (a *applier) apply(ctx context.Context, b batch, backlog bool) error {
	writes, truncated := changes.Net(b.pieces)
	idle := len(writes) == 0 && len(truncated) == 0 && b.gap == nil
	if idle && !b.split && !b.atDue && a.idleWait() > leastRound {
		a.pass(b)
		return nil
	}
	if err := a.check(ctx, b, idle); err != nil {
		return err
	}
	if err := a.vouchFor(ctx, max(b.reach(), b.after.position), idle); err != nil {
		return err
	}
	if err := a.sending.Wait(); err != nil {
		return err
	} else if b.gap != nil {
		return b.gap.Gap
	}
	read, err := a.complete(ctx, writes)
	if err != nil {
		return err
	}
	if len(read) > 0 || a.overshot(b) {
		err = a.leapToPresent(ctx, &b)
		a.rowsAhead.NoteRead(read, a.position, a.ahead)
	}
	if err == nil && !b.split {
		b.split, err = a.writeAtomically(ctx, b, writes)
	}
	if err != nil || !b.split {
		return err
	}
	wasAhead := a.position < a.ahead
	if err = a.writeSplit(ctx, &b, writes, truncated); err != nil {
		return err
	}
	later := backlog && !wasAhead && time.Now().Before(a.splitUntil)
	if !a.isWhole() || later && !b.atDue {
		return nil
	}
	if err = a.sending.Wait(); err != nil {
		return err
	}
	return a.commit(ctx, batch{atDue: b.atDue, after: a.place}, nil)
}

// overshot reports whether the tables already have something from after the next scheduled time, or may have with a batch.
func (a *applier) overshot(b batch) bool {
	due := a.cutoff
	return !due.time.IsZero() && (due.passed || b.after.time.After(due.time) || b.atDue && !b.after.isWhole() || slices.ContainsFunc(b.pieces, due.cannotPlace))
}

// check returns once the catalog is known to have been as the session describes it for all of a batch.
func (a *applier) check(ctx context.Context, b batch, afresh bool) error {
	pieces := b.pieces
	if b.gap != nil {
		pieces = []changes.Piece{*b.gap}
	}
	unseen := func(p changes.Piece) bool {
		return max(p.Reach, p.End) > a.probe.Flushed || p.XID != 0 && !a.probe.Sees(p.XID)
	}
	for pause := time.Duration(0); afresh || slices.ContainsFunc(pieces, unseen); pause = min(2*pause+time.Millisecond, idleRound) {
		if err := wait.For(ctx, pause); err != nil {
			return err
		}
		if err := a.look(ctx); err != nil {
			return err
		}
		afresh = false
		if pause < idleRound {
			continue
		}
		if err := a.conn.Check(ctx); err != nil { // the commit may be waiting for this follower, as for a standby
			return err
		}
	}
	// The stream cannot pass what is not on the disk, where an open transaction, or commits that do not wait, can leave the log's end for many seconds.
	if len(pieces) == 0 && len(a.unpassed) > 0 && a.probe.Time.Sub(a.unpassed[0].Time) > idleRound && a.unpassed[0].Logged > a.probe.Flushed {
		if _, _, err := a.mark(ctx); err != nil {
			return err
		}
	}
	if time.Since(a.slotSeen) < slotLookEvery {
		return nil
	}
	slot, err := a.conn.Slot(ctx, a.slot)
	a.slotSeen = time.Now()
	a.Progress.heldBytes.Store(slot.HeldBytes)
	return err
}

func (a *applier) look(ctx context.Context) error {
	const mostUnpassed = 8
	probe, err := a.conn.Probe(ctx, a.publication.Relations)
	if err != nil {
		return err
	}
	if probe.Fingerprint != a.probe.Fingerprint {
		if err = a.describeAgain(ctx); err != nil {
			return err
		}
		probe = a.publication.Probe
	}
	if a.clockWentBack(probe) {
		return errReshaped
	}
	a.probe, a.probedAt = probe, time.Now()
	a.cutoff.takeProbe(probe)
	a.unpassed = append(a.unpassed[:min(len(a.unpassed), mostUnpassed)], probe)
	return nil
}

// describeAgain ends the session if a table needs more than the stream.
func (a *applier) describeAgain(ctx context.Context) error {
	now, err := a.conn.Describe(ctx, a.Publication)
	if now != nil && a.note.noteRepublished(now) {
		return cmp.Or(a.save(ctx), errReshaped)
	}
	if err != nil {
		return err
	} else if !now.ReadsAs(a.publication) {
		return errReshaped
	}
	a.publication = now
	if err = a.noteShapes(ctx); err != nil {
		return err
	}
	for _, n := range a.note.Tables {
		if n.needsCopy() {
			return errReshaped
		}
	}
	return nil
}

func (a *applier) leapToPresent(ctx context.Context, b *batch) (err error) {
	if a.writing, err = a.leap(ctx); err != nil {
		return err
	}
	at := a.note.Reach
	a.split, a.reach, a.ahead, a.time = true, max(a.reach, at), max(a.ahead, at), latest(a.time, a.note.Time)
	b.after.reach, b.after.ahead, b.after.time = a.reach, a.ahead, latest(b.after.time, a.time)
	b.split, b.atDue = true, false
	return nil
}

// writeAtomically reports whether the cluster has refused the batch for a reason that smaller transactions may avoid, or can explain.
func (a *applier) writeAtomically(ctx context.Context, b batch, writes []changes.Write) (refused bool, _ error) {
	if !b.after.isWhole() {
		return false, nil
	}
	err := a.commit(ctx, b, operations(writes))
	if code := client.CodeOf(err); len(writes) == 0 || code != client.TooLarge && code != client.ConditionFailed {
		return false, err
	}
	before := a.follower.Source().LSN
	source, err := a.follower.Resume(ctx)
	if err == nil && source.LSN != before {
		err = errors.New("a transaction that was refused has committed after all")
	}
	return true, err
}

// writeSplit leaves the writes under way.
func (a *applier) writeSplit(ctx context.Context, b *batch, writes []changes.Write, truncated []*changes.Table) (err error) {
	if reach := max(a.reach, b.reach()); len(writes)+len(truncated) > 0 && (a.writing == nil || reach > a.reach) {
		began := time.Now()
		writing, err := a.follower.Split(ctx, client.LogPosition{LSN: client.LSN(reach), Time: b.after.time})
		if err != nil {
			return err
		}
		if a.writing == nil {
			a.splitUntil = time.Now().Add(max(splitFor, pinsPerSplit*time.Since(began)))
		}
		a.writing, a.split, b.after.reach = writing, true, reach
	}
	for _, t := range truncated {
		if err = a.truncate(a.writing, t.Name); err != nil {
			return fmt.Errorf("emptying table %q: %w", t.Name, err)
		}
	}
	if writing, ahead := a.writing, a.position < a.ahead; len(writes) > 0 {
		a.sending.Go(func() error { return a.writeInParallel(writing, writes, ahead) })
	}
	b.after.split = a.split
	a.pass(*b)
	return nil
}

// pass moves on past a batch.
func (a *applier) pass(b batch) {
	if slices.ContainsFunc(b.pieces, changes.Piece.IsUndated) {
		a.undatedUntil = a.probe.Until
	}
	a.place = b.after
	a.Progress.appliedRows.Add(int64(sizeOf(b.pieces).rows))
	a.queue.drop(len(b.pieces))
}

// commit says that the source is whole after a batch, in one transaction with that batch's operations.
func (a *applier) commit(ctx context.Context, b batch, ops []client.Op) error {
	at := client.LogPosition{LSN: client.LSN(b.after.position), Time: a.timeAfter(b)}
	if err := a.follower.Commit(ctx, at, ops...); err != nil {
		return err
	}
	b.after.split, b.after.time = false, at.Time
	a.pass(b)
	a.writing, a.committedAt = nil, time.Now()
	a.unpassed = slices.DeleteFunc(a.unpassed, func(p upstream.Probe) bool { return p.Logged <= a.position })
	a.changes.Confirm(a.position)
	a.Progress.reached(at, a.probe.Time.Add(time.Since(a.probedAt)))
	return a.releaseIfAsked(ctx)
}

// timeAfter returns the latest time up to which a batch is known to leave no commit out. It is the scheduled time only if the tables are exactly as they were then.
func (a *applier) timeAfter(b batch) time.Time {
	due, complete := a.cutoff.time, b.after.time
	if complete.Equal(due) { // another commit may have the same time
		complete = complete.Add(-time.Microsecond)
	}
	for _, p := range a.unpassed {
		if p.Logged <= b.after.position {
			complete = latest(complete, p.Time)
		}
	}
	if b.atDue || !due.IsZero() && complete.After(due) && !b.after.time.After(due) {
		return due
	}
	return complete
}

func (a *applier) releaseIfAsked(ctx context.Context) (err error) {
	switch {
	case !a.follower.Source().Releasing:
		return nil
	case a.releaseAt == 0:
		a.releaseAt, _, err = a.mark(ctx)
		return err
	case a.position < a.releaseAt:
		return nil
	}
	a.releaseAt = 0
	switch err = a.follower.Release(ctx); client.CodeOf(err) {
	case "":
		return errReleased
	case client.ConditionFailed: // the request has lapsed, or another has come
		return nil
	}
	return err
}
