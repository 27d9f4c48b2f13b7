package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

// session lasts until the next failure, or the next change of a table's definition.
type session struct {
	*run
	conn        *upstream.Conn
	publication *upstream.Publication
	describedAt time.Time
	// proven says that the log which conn reaches is known to be the one that has been followed. Its marks vouch for that up to marked.
	proven bool
	marked changes.LSN

	noteMu sync.Mutex // held to change or save the note during a copy
	note   *note
}

func (r *run) session(ctx context.Context) (err error) {
	s := &session{run: r}
	if s.conn, err = r.server.Connect(ctx); err != nil {
		return err
	}
	s.proven = r.last != nil && s.conn.Continues(ctx, r.last)
	r.keep(nil)
	defer s.close()
	if err = s.open(ctx); err != nil {
		return s.refuse(ctx, err)
	}
	if err = s.followClock(ctx); err != nil {
		return err
	}
	if err = s.prepareTables(ctx); err == nil {
		err = s.stream(ctx)
	}
	if needsPerson(err) && client.CodeOf(err) != client.Deposed && s.catalogHasChanged(ctx) { // such as a column that was dropped as it was read
		return fmt.Errorf("%w: %s", errReshaped, err.Error())
	}
	return err
}

// refuse returns why a session could not open. If a person must act, who may undo a change of the publication, it first notes what that has done to the tables.
func (s *session) refuse(ctx context.Context, cause error) error {
	if s.publication == nil || !needsPerson(cause) {
		return cause
	}
	err := s.leaveNote(ctx)
	if err == nil || needsPerson(err) || client.CodeOf(err) == client.NotFound {
		return cause
	}
	return err
}

// leaveNote takes the source from no follower that is running, since that sees the publication for itself.
func (s *session) leaveNote(ctx context.Context) error {
	source, err := s.client.Source(ctx, s.Name)
	if err != nil || s.follower == nil && source.State != "stopped" {
		return err
	}
	seen, err := decodeNote(source.Note)
	if err != nil || seen.Publication != s.Publication || !seen.noteRepublished(s.publication) {
		return err
	}
	_, differs, err := s.server.Identify(ctx, seen.Origin, 0)
	if err != nil || differs != "" {
		return err
	}
	if s.follower == nil {
		s.follower, err = s.client.Follow(ctx, client.SourceRequest{Name: s.Name, Tables: source.Tables})
		if err != nil {
			return err
		}
		close(s.claimed)
	}
	source, err = s.follower.Resume(ctx)
	if err != nil || source.Note == "" {
		return err
	}
	err = s.readNote(source)
	if err != nil {
		return err
	}
	s.note.noteRepublished(s.publication)
	return s.save(ctx)
}

func (s *session) close() {
	if s.proven {
		s.keep(s.conn)
	} else {
		s.conn.Close()
	}
}

func (s *session) catalogHasChanged(ctx context.Context) bool {
	conn, err := s.server.Connect(ctx)
	if err != nil {
		return false
	}
	defer conn.Close()
	now, err := conn.Describe(ctx, s.Publication)
	return err != nil || !now.SameShapes(s.publication) || !now.ReadsAs(s.publication)
}

// open checks all that it can before it takes the source over, so that a mistaken command stops no follower.
func (s *session) open(ctx context.Context) error {
	err := s.conn.Check(ctx)
	if errors.Is(err, upstream.ErrStandby) && s.follower != nil { // a failover may be under way
		return upstream.ErrStandby
	} else if err != nil {
		return err
	}
	if s.publication, err = s.conn.Describe(ctx, s.Publication); err != nil {
		return err
	}
	s.describedAt = time.Now()
	if s.follower == nil {
		err = s.takeOver(ctx)
	}
	if err != nil {
		return err
	}
	source, err := s.follower.Resume(ctx)
	if err != nil {
		return err
	}
	origin, lost, err := s.examine(ctx, source)
	if err != nil {
		return err
	}
	if lost == "" && s.note.Start != 0 && !s.proven {
		lost, err = s.checkMarks(ctx, source, origin)
	}
	if err != nil {
		return err
	}
	if lost != "" || s.note.Slot == "" {
		err = s.beginAfresh(ctx, origin, lost)
	}
	s.slot, s.note.Origin, s.note.Publication = s.note.Slot, origin, s.Publication
	if err == nil && (!s.proven || s.note.Marks.Text == "") {
		err = s.beginMarks(ctx)
	}
	if err == nil && s.note.noteRepublished(s.publication) {
		err = s.save(ctx)
	}
	if err != nil || s.note.Start != 0 {
		return err
	}
	return s.createSlot(ctx)
}

// checkMarks is the part of [session.examine] that needs the slot, and so waits until the source has been taken over.
func (s *session) checkMarks(ctx context.Context, source client.Source, origin upstream.Origin) (lost string, _ error) {
	lost, err := s.rewound(ctx, source)
	if err != nil || lost == "" {
		return "", err
	} else if !s.Recopy {
		return "", needsRecopy(lost)
	}
	s.note.doubtNames()
	return lost, s.checkTables(ctx, source, origin)
}

func (s *session) takeOver(ctx context.Context) error {
	source, err := s.client.Source(ctx, s.Name)
	if err != nil && client.CodeOf(err) != client.NotFound {
		return err
	}
	if source.Released {
		return upstream.Unfit("the source %s has been released for good: to follow again, use another --name and --adopt", s.Name)
	}
	if _, _, err = s.examine(ctx, source); err != nil {
		return err
	}
	if s.follower, err = s.client.Follow(ctx, client.SourceRequest{Name: s.Name, Tables: s.withPublished(source.Tables), Adopt: s.Adopt}); err != nil {
		return explainClaim(err)
	}
	close(s.claimed)
	idle, _ := s.conn.IdleSlots(ctx, s.Name) // it is only for advice
	for _, slot := range idle {
		if slot != s.note.Slot {
			s.Notify(fmt.Sprintf("the idle slot %s makes PostgreSQL keep its log: unless another cluster needs it, run SELECT pg_drop_replication_slot('%[1]s')", slot))
		}
	}
	return nil
}

func explainClaim(err error) error {
	switch client.CodeOf(err) {
	case client.AlreadyExists:
		return upstream.Unfit("%s: delete that table, or pass --adopt to replace its rows", err.Error())
	case client.NotFound, client.InUse, client.ConditionFailed:
		return upstream.Unfit("the cluster refuses the source: %s", err.Error())
	}
	return err
}

// withPublished adds the publication's tables to some names.
func (s *session) withPublished(names []string) []string {
	names = slices.Clone(names)
	for _, t := range s.publication.Tables {
		names = append(names, t.Definition.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// examine reads the source's note, and refuses to go on where the options do not allow what that takes. It returns why the stream cannot continue the source, if it cannot.
func (s *session) examine(ctx context.Context, source client.Source) (_ upstream.Origin, lost string, err error) {
	if err = s.readNote(source); err != nil {
		return upstream.Origin{}, "", err
	}
	origin, lost, err := s.server.Identify(ctx, s.note.Origin, s.note.furthest(source))
	sameRun := lost == "" && origin == s.note.Origin
	if err == nil && lost == "" && s.note.Start != 0 {
		lost, err = s.slotFault(ctx, changes.LSN(source.LSN))
	}
	switch {
	case err != nil:
		return origin, "", err
	case s.note.Slot != "" && s.note.Publication != s.Publication && !s.Recopy:
		return origin, "", upstream.Unfit("the source %s follows the publication %q: give that, another --name, or --recopy to copy its tables afresh", s.Name, s.note.Publication)
	case lost != "" && !s.Recopy:
		return origin, "", needsRecopy(lost)
	}
	if !sameRun && (lost != "" || s.note.Start == 0) { // only a slot can show the marks
		s.note.doubtNames()
	}
	return origin, lost, s.checkTables(ctx, source, origin)
}

// checkTables refuses to delete tables, or to pass their grants on, where the options do not allow that.
func (s *session) checkTables(ctx context.Context, source client.Source, origin upstream.Origin) error {
	existing, err := s.clusterTables(ctx)
	if err != nil {
		return err
	}
	drop, err := s.tablesToDrop(existing, source.Tables)
	if err != nil {
		return err
	}
	filled := slices.DeleteFunc(s.withPublished(nil), func(name string) bool {
		_, exists := existing[name]
		return !exists || slices.Contains(drop, name) || !s.Adopt && !slices.Contains(source.Tables, name)
	})
	return s.checkGrants(ctx, origin, filled)
}

// readNote keeps what the names stand for if the cluster has erased the note during this run, as it does when a table is adopted.
func (s *session) readNote(source client.Source) (err error) {
	s.saved = cmp.Or(source.Note, s.saved)
	s.note, err = decodeNote(s.saved)
	if err == nil && source.Note == "" {
		s.note = s.note.namesOnly(s.note.Origin)
	}
	return err
}

func needsRecopy(lost string) error {
	return upstream.Unfit("%s, so changes would be missed: pass --recopy to copy the tables afresh", lost)
}

// slotFault returns why the slot cannot send all that follows a position, if it cannot.
func (s *session) slotFault(ctx context.Context, position changes.LSN) (string, error) {
	switch slot, err := s.conn.Slot(ctx, s.note.Slot); {
	case err != nil:
		return "", err
	case !slot.Exists:
		return fmt.Sprintf("the slot %s is gone", s.note.Slot), nil
	case slot.Lost:
		return fmt.Sprintf("PostgreSQL has removed some of the log that the slot %s needs, as max_slot_wal_keep_size allows", s.note.Slot), nil
	case slot.Confirmed <= max(position, s.note.Start):
		return "", nil
	default:
		return s.slotIsAhead(ctx, slot.Confirmed, position)
	}
}

// slotIsAhead asks the cluster again, since another follower may have moved the source and its slot on meanwhile.
func (s *session) slotIsAhead(ctx context.Context, confirmed, position changes.LSN) (string, error) {
	source, err := s.client.Source(ctx, s.Name)
	if err != nil || confirmed <= changes.LSN(source.LSN) {
		return "", err
	}
	return fmt.Sprintf("the slot %s has been advanced or made again: it is at %v, and the source at %v", s.note.Slot, confirmed, max(position, s.note.Start)), nil
}

// beginAfresh notes a new slot. The old one is dropped only if it is of no use to anyone, as a cluster that was cloned from this one may have advanced it.
func (s *session) beginAfresh(ctx context.Context, origin upstream.Origin, lost string) error {
	if lost != "" {
		s.Notify(lost + ", so the tables are copied afresh")
	}
	old, err := s.conn.Slot(ctx, s.note.Slot)
	switch {
	case err != nil:
	case old.Lost:
		err = s.conn.DropSlot(ctx, s.note.Slot)
	case s.note.Slot == "" && s.slot != "": // the cluster has erased the note
		err = s.conn.DropSlot(ctx, s.slot)
	case old.Exists:
		s.Notify(fmt.Sprintf("unless another cluster needs the old slot, run SELECT pg_drop_replication_slot('%s')", s.note.Slot))
	}
	if err != nil {
		return err
	}
	// With a slot that is merely new, positions still rise, and exports can go on using the last instant.
	source := s.follower.Source()
	_, diverged, err := s.server.Identify(ctx, s.note.Origin, changes.LSN(max(source.LSN, source.Reach)))
	if err == nil && (diverged != "" || s.note.Slot == "") {
		_, err = s.follower.Restart(ctx)
	}
	if err != nil {
		return err
	}
	s.note = s.note.namesOnly(origin)
	s.note.Publication, s.note.Slot = s.Publication, upstream.NewSlotName(s.Name)
	return nil
}

func (s *session) createSlot(ctx context.Context) (err error) {
	if err = s.save(ctx); err != nil {
		return err
	}
	if err = s.conn.DropSlot(ctx, s.slot); err != nil { // an earlier session may have made it, and not noted where it begins
		return err
	}
	defer s.sayIfSlow("PostgreSQL makes the slot once its open transactions that have written have ended")()
	if s.note.Start, err = s.conn.CreateSlot(ctx, s.slot); err != nil {
		return err
	}
	return s.save(ctx)
}

func (s *session) sayIfSlow(reason string) (done func()) {
	timer := time.AfterFunc(3*time.Second, func() { s.Notify("waiting: " + reason) })
	return func() { timer.Stop() }
}

// save stores the note, if it has changed.
func (s *session) save(ctx context.Context) error {
	s.noteMu.Lock()
	defer s.noteMu.Unlock()
	encoded := s.note.encode()
	if encoded == s.saved {
		return nil
	}
	err := s.follower.SetNote(ctx, encoded)
	if err == nil {
		s.saved = encoded
	}
	return err
}

// leap tells the cluster that the tables are about to get rows that PostgreSQL has by now. It returns the context in which to write them.
func (s *session) leap(ctx context.Context) (context.Context, error) {
	reach, now, err := s.mark(ctx)
	if err != nil {
		return nil, err
	}
	source := s.follower.Source()
	s.note.Reach, s.note.Time = max(s.note.Reach, reach), latest(s.note.Time, now, source.Time)
	if !source.Due.IsZero() && source.LSN != 0 && source.Due.Before(s.note.Time) {
		s.Notify(fmt.Sprintf("there will be no snapshot for %s, since the tables are read as they are later than that", source.Due.UTC().Format(time.RFC3339)))
	}
	writing, err := s.follower.Leap(ctx, client.LogPosition{LSN: client.LSN(s.note.Reach), Time: s.note.Time})
	if err != nil {
		return nil, err
	}
	return writing, s.save(ctx)
}

// giveUpPosition leaves the source without a position and without a pin, and returns the context in which to write. The note keeps where the stream goes on.
func (s *session) giveUpPosition(ctx context.Context) (context.Context, error) {
	source := s.follower.Source()
	s.note.Start, s.note.Reach = max(s.note.Start, changes.LSN(source.LSN)), max(s.note.Reach, changes.LSN(source.Reach))
	if err := s.save(ctx); err != nil {
		return nil, err
	}
	return s.follower.Restart(ctx)
}

// followClock takes the source's time back if the server's clock has gone back. Otherwise its rows would pass for fresh until the clock had caught up.
func (s *session) followClock(ctx context.Context) error {
	probe, err := s.conn.Probe(ctx, nil)
	if err != nil || !s.clockWentBack(probe) {
		return err
	}
	s.Notify("PostgreSQL's clock is behind the source's time, which goes back to it")
	if s.note.Reach, s.note.Time, err = s.mark(ctx); err != nil {
		return err
	}
	_, err = s.giveUpPosition(ctx)
	return err
}

// clockWentBack overlooks the small steps by which clocks are set right.
func (s *session) clockWentBack(probe upstream.Probe) bool {
	return latest(s.follower.Source().Time, s.note.Time).Sub(probe.Until) > time.Second
}

// copyAgain ends the session, so that the next copies a table of which the stream does not tell enough.
func (s *session) copyAgain(ctx context.Context, gap *changes.Gap) error {
	s.note.Tables[gap.Table].Stale = gap.Cause
	if err := s.save(ctx); err != nil {
		return err
	}
	return errors.Join(errReshaped, gap)
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
