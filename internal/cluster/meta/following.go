package meta

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// MaxNoteBytes bounds what a source's followers keep for each other.
const MaxNoteBytes = 512 << 10

const (
	// yieldingHoldsSince is the first version at which a source's hold lets its follower delete a table.
	yieldingHoldsSince base.Version = 7
	// RewindsSince is the first at which an [Aim] can take a schedule back.
	RewindsSince base.Version = 7
)

// silentAfter is how long a follower may go unheard before its source counts as stopped.
const silentAfter = 10 * time.Second

// Following is where a source stands. It changes with each of the follower's commits, so it is not in the catalog.
type Following struct {
	Name string
	Turn base.Turn // zero while it has no follower
	// Position is the last at which its tables were whole. It is zero if there is none, since Voided.
	Position base.Position
	Voided   base.Time `msg:",omitempty"`
	// Split says that they are not whole now. They may have writes up to Reach, so they cannot be whole before that.
	Split bool `msg:",omitempty"`
	Reach base.Position
	// WholeSince is a timestamp after all that the last split has changed.
	WholeSince base.Timestamp `msg:",omitempty"`

	Lease      time.Duration // of its follower's pin
	NoteSerial uint64        `msg:",omitempty"`
	Heard      base.Time
	Reason     string `msg:",omitempty"` // why it has no follower

	// ReleaseRequest numbers the last request to release it, which stands until ReleaseBy.
	ReleaseRequest uint64    `msg:",omitempty"`
	ReleaseBy      base.Time `msg:",omitempty"`
}

// SourceWrite goes with a transaction on a source's tables.
type SourceWrite struct {
	Source string
	Turn   base.Turn
	Whole  *base.Position `msg:",omitempty"` // if it leaves them whole
}

// Action is what a [Step] does.
type Action string

// The actions. All are safe to repeat, and to receive late.
const (
	Commit  Action = "commit"  // says that the tables are whole at a position
	Split   Action = "split"   // lets the follower write up to a position
	Leap    Action = "leap"    // likewise, and gives up the scheduled times that this passes
	Restart Action = "restart" // likewise, and voids the position
	Resume  Action = "resume"  // only ends the earlier turns
	Refresh Action = "refresh"
	Note    Action = "note"
	Tables  Action = "tables"
	Stop    Action = "stop"
	Release Action = "release"
)

// Step is a follower's request.
type Step struct {
	Source   string
	Turn     base.Turn
	Action   Action
	Position base.Position
	Text     string   `msg:",omitempty"` // the note, or why it stops
	Serial   uint64   `msg:",omitempty"` // orders notes and lists of tables, or names a request to release
	Tables   []string `msg:",omitempty"` // sorted
	Adopt    bool     `msg:",omitempty"`
	// TS is issued by the meta leader, for a commit.
	TS base.Timestamp `msg:",omitempty"`
}

// Aim sets the time at which a source must stop for a schedule. The meta leader works that out. It is void unless the schedule still needs one after Last,
// or has been taken beyond Next by a time of the source's that has since gone back.
type Aim struct {
	Schedule   string
	Last, Next time.Time
}

func noteKey(source string) string { return noteSpace + source }

func (m *Machine) following(name string) *Following {
	return find(m.Following, func(f Following) bool { return f.Name == name })
}

// vetFollower refuses anyone but a source's present follower.
func (m *Machine) vetFollower(source string, turn base.Turn) *base.Error {
	switch s, f := m.Catalog.Source(source), m.following(source); {
	case s == nil:
		return base.Errorf(base.Deposed, "source %q has been deleted", source)
	case s.Released:
		return errReleased(source)
	case f.Turn.Follower == "":
		return base.Errorf(base.Deposed, "source %q has stopped: %s", source, f.Reason)
	case f.Turn.Follower != turn.Follower:
		return base.Errorf(base.Deposed, "another follower has taken over source %q", source)
	}
	return nil
}

func (f *Following) outOfTurn(step uint64) *base.Error {
	return base.Errorf(base.OutOfTurn, "step %d is out of turn, since the follower of source %q is at step %d", step, f.Name, f.Turn.Step)
}

func (m *Machine) vetWrite(w *SourceWrite) *base.Error {
	if refusal := m.vetFollower(w.Source, w.Turn); refusal != nil {
		return refusal
	}
	switch f := m.following(w.Source); {
	case w.Whole == nil && (w.Turn.Step != f.Turn.Step || !f.Split), w.Whole != nil && w.Turn.Step <= f.Turn.Step:
		return f.outOfTurn(w.Turn.Step)
	case w.Whole == nil:
		return nil
	case w.Whole.Precedes(f.Position) || w.Whole.LSN < f.Reach.LSN:
		far := base.Position{LSN: max(f.Position.LSN, f.Reach.LSN), Time: f.Position.Time}
		return base.Errorf(base.OutOfTurn, "source %q cannot be whole at %s, since its tables may have writes up to %s", f.Name, w.Whole.Header(), far.Header())
	default:
		return m.vetTime(f, w.Whole.Time)
	}
}

// vetTime refuses to let a source go to a time while a snapshot has yet to be taken before that.
func (m *Machine) vetTime(f *Following, to time.Time) *base.Error {
	if due := m.due(f); !due.IsZero() && (to.After(due) || !f.Position.Time.Before(due)) {
		return base.Errorf(base.SnapshotDue, "source %q must stop at %s until its scheduled snapshot has been taken", f.Name, due.UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// due returns the first time that a source may not pass, or zero. A schedule that has yet to be aimed holds it at its last time.
func (m *Machine) due(f *Following) (due time.Time) {
	for i := range m.Catalog.Schedules {
		s := &m.Catalog.Schedules[i]
		if f.Position.LSN == 0 || m.Catalog.OwnerOf(s.Tables[0]) != f.Name {
			continue
		}
		stop := s.Last
		if s.Next != nil && s.Next.After(stop) {
			stop = *s.Next
		}
		if due.IsZero() || stop.Before(due) {
			due = stop
		}
	}
	return due
}

func further(a, b base.Position) base.Position {
	if b.Time.After(a.Time) {
		a.Time = b.Time
	}
	return base.Position{LSN: max(a.LSN, b.LSN), Time: a.Time}
}

// takeWrite judges a follower's transaction at its verdict, and reports whether it commits at ts.
// One whose timestamp is from before the last cut does not, and is tried again. So an instant has just the writes that were logged before its cut.
func (m *Machine) takeWrite(w *SourceWrite, ts base.Timestamp) (commits bool, _ *base.Error) {
	if refusal := m.vetWrite(w); refusal != nil || ts+windowSize < m.Catalog.Ceiling {
		return false, refusal
	}
	if w.Whole != nil {
		m.becomeWhole(w, ts)
	}
	m.following(w.Source).Heard = m.Now
	return true, nil
}

func (m *Machine) becomeWhole(w *SourceWrite, ts base.Timestamp) {
	f := m.following(w.Source)
	if f.Split {
		f.WholeSince = max(ts, m.Verdicts.Highest)
	}
	f.Turn, f.Position, f.Split, f.Reach, f.Voided = w.Turn, *w.Whole, false, base.Position{}, 0
	m.endHold(f.Name)
}

// void leaves a source with no position, and so with no new instants.
func (m *Machine) void(f *Following) {
	f.Position, f.Reach, f.Split, f.Voided = base.Position{}, base.Position{}, true, m.Now
	m.endHold(f.Name)
}

func (m *Machine) step(term uint64, s *Step) Result {
	if refusal := m.vetFollower(s.Source, s.Turn); refusal != nil {
		return Result{Err: refusal}
	}
	f := m.following(s.Source)
	f.Heard = m.Now
	switch {
	case s.Action == Refresh:
	case s.Action == Stop:
		f.Turn, f.Reason = base.Turn{}, s.Text
	case s.Turn.Step < f.Turn.Step:
		return Result{Err: f.outOfTurn(s.Turn.Step)}
	case s.Action == Commit && (s.Turn.Step > f.Turn.Step || f.Split || f.Position.Precedes(s.Position)): // otherwise it is a repeat
		w := &SourceWrite{Source: s.Source, Turn: s.Turn, Whole: &s.Position}
		if refusal := m.vetWrite(w); refusal != nil {
			return Result{Err: refusal}
		}
		m.becomeWhole(w, s.TS)
	case s.Action == Split, s.Action == Leap:
		return m.split(f, s)
	case s.Action == Restart && s.Turn.Step > f.Turn.Step:
		f.Turn = s.Turn
		m.void(f)
	case s.Action == Resume:
		f.Turn = s.Turn
	case s.Action == Note && s.Serial > f.NoteSerial:
		f.NoteSerial = s.Serial
		m.store.Set(noteKey(f.Name), append([]byte{0}, s.Text...)) // a record cannot be empty
	case s.Action == Tables && s.Serial > f.NoteSerial:
		if refusal := m.vetTablesOf(f.Name, s.Tables, s.Adopt); refusal != nil {
			return *refusal
		}
		f.NoteSerial = s.Serial
		m.giveTables(term, f.Name, s.Tables)
	case s.Action == Release && (s.Serial != f.ReleaseRequest || f.ReleaseBy <= m.Now):
		return failure(base.ConditionFailed, "that request to release source %q does not stand any more", f.Name)
	case s.Action == Release:
		return m.release(term, f, false)
	}
	return Result{}
}

func (m *Machine) vetSplit(f *Following, s *Step) *base.Error {
	switch {
	case s.Turn.Step < f.Turn.Step, s.Turn.Step == f.Turn.Step && !f.Split:
		return f.outOfTurn(s.Turn.Step)
	case s.Action == Leap:
		return m.vetTime(f, f.Position.Time) // a snapshot that can be taken is not given up
	}
	return m.vetTime(f, s.Position.Time)
}

func (m *Machine) split(f *Following, s *Step) Result {
	if refusal := m.vetSplit(f, s); refusal != nil {
		return Result{Err: refusal}
	}
	if m.HoldNeededBy(s) != nil {
		return moved()
	}
	f.Turn, f.Split, f.Reach = s.Turn, true, further(f.Reach, s.Position)
	return Result{}
}

// HoldNeededBy returns the claim that must be granted before a step can be taken, or nil.
func (m *Machine) HoldNeededBy(s *Step) *Claim {
	if s.Action != Split && s.Action != Leap || m.vetFollower(s.Source, s.Turn) != nil {
		return nil
	}
	f := m.following(s.Source)
	if f.Split || m.vetSplit(f, s) != nil || m.hold(f.Name) != nil || m.TablesOfSource(f.Name) == nil {
		return nil
	}
	return &Claim{Snapshot: &SnapshotSpec{Name: holdName(f.Name), Tables: m.TablesOfSource(f.Name), Lease: f.Lease, Hold: true}}
}

// SourceOfSchedule returns where a schedule's source stands, or nil if it is of ordinary tables.
func (m *Machine) SourceOfSchedule(name string) *Following {
	if s := m.Catalog.Schedule(name); s != nil && len(m.Following) > 0 {
		if f := m.following(m.Catalog.OwnerOf(s.Tables[0])); f != nil {
			return new(*f)
		}
	}
	return nil
}

// Reached returns the latest time of which the source's tables may have a transaction.
func (f *Following) Reached() time.Time { return further(f.Position, f.Reach).Time }

// IsAimed reports whether a schedule has a next time at which its source can still stop.
func (s *Schedule) IsAimed(f *Following) bool {
	return s.Next != nil && s.Next.After(s.Last) && !s.Next.Before(f.Reached())
}

func (m *Machine) aim(a *Aim) {
	s, f := m.Catalog.Schedule(a.Schedule), m.SourceOfSchedule(a.Schedule)
	if f == nil || !s.Last.Equal(a.Last) {
		return
	}
	if m.Format >= RewindsSince && s.IsBeyond(a.Next) && a.Next.After(f.Reached()) {
		m.rewind(s, a.Next)
	}
	if !s.IsAimed(f) {
		s.Next = new(a.Next)
		m.changed()
	}
}

// IsBeyond reports whether a source's schedule has fired for a time or a later one, or is aimed past it.
func (s *Schedule) IsBeyond(due time.Time) bool {
	return s.HasFired() && !s.Last.Before(due) || s.Next != nil && s.Next.After(due)
}

// rewind ends a schedule's snapshots for a time and the later ones, so that it takes them again.
func (m *Machine) rewind(s *Schedule, due time.Time) {
	s.Next = nil
	if s.Last.Before(due) {
		return
	}
	s.Last = s.Created
	for _, live := range m.snapshotsOf(s.Name) {
		if _, at := SplitSnapshotName(live.Name); at.Before(due) {
			s.Last = at
		} else {
			m.endSnapshots(base.EndLease, func(other Snapshot) bool { return other.Name == live.Name })
		}
	}
}

// SourceQuery asks for one source, even if it has been released, or else for all the others.
type SourceQuery struct {
	Name string `msg:",omitempty"`
	Note bool   `msg:",omitempty"`
}

// SourceReport describes a source.
type SourceReport struct {
	Source    Source
	Following Following
	Due       time.Time
	Pinned    bool   // its follower's pin is live
	Note      string `msg:",omitempty"`
	Now       base.Time
	WallTime  time.Time
}

// Sources answers a query.
func (m *Machine) Sources(q SourceQuery, now base.Time, wall time.Time) (reports []SourceReport) {
	for _, s := range m.Catalog.Sources {
		if q.Name != s.Name && (q.Name != "" || s.Released) {
			continue
		}
		f := m.following(s.Name)
		s.Tables = slices.Clone(s.Tables)
		r := SourceReport{Source: s, Following: *f, Due: m.due(f), Pinned: m.hold(s.Name) != nil, Now: now, WallTime: wall}
		if q.Note {
			if note := m.store.Get(noteKey(s.Name)); note != nil {
				r.Note = string(note[1:])
			}
		}
		reports = append(reports, r)
	}
	return reports
}

// State returns "stopped", "copying" or "following".
func (r *SourceReport) State() string {
	switch f := &r.Following; {
	case f.Turn.Follower == "" || r.Now.Sub(f.Heard) > silentAfter:
		return "stopped"
	case f.Position.LSN == 0:
		return "copying"
	}
	return "following"
}

// Lag returns the age of its position, or for how long it has had none.
func (r *SourceReport) Lag() time.Duration {
	if r.Following.Position.LSN == 0 {
		return max(r.Now.Sub(r.Following.Voided), 0)
	}
	return max(r.WallTime.Sub(r.Following.Position.Time), 0)
}

// WasWholeAt reports whether the tables are known to have been whole at a timestamp that was issued before the report was asked for.
func (r *SourceReport) WasWholeAt(ts base.Timestamp) bool {
	return !r.Following.Split && ts > r.Following.WholeSince
}
