package upkeep

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/server/rescue"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// This file is the side of a recovery that every node with an old replica takes.

// rescuePause lies between two tries to write a replica out, each of which may fill the disk.
const rescuePause = time.Minute

var (
	errUnheard = errors.New("the node has not heard of that recovery, or a later one has taken its place")
	errRunning = errors.New("the node has a replica with some of those keys, which has yet to split or be removed")
	errAltered = errors.New("the replica has changed")
)

// retire stops a replica that a recovery replaces, and deletes it once that has finished.
func (k *Keeper) retire(r *replica.Replica, by *meta.Recovery) {
	if !k.Host.Retire(r) || !by.Done {
		return
	}
	if err := k.rescue(r, by); err != nil {
		k.Logger.Error("a replica of a recovered range stays until its rows can be written out", "range", r.Descriptor().ID, "error", err)
		_ = wait.For(k.ctx, rescuePause) // the task ends either way
		return
	}
	k.Host.Remove(r)
}

// rescue writes a retired replica's rows out, if it may have writes that the recovered range lacks. That is so if the recovery did not see it,
// or has left out the end of its log. And a write that is prepared here is aborted there, if its verdict has been forgotten.
func (k *Keeper) rescue(r *replica.Replica, by *meta.Recovery) error {
	missed, source := by.Missed(k.Host.Node), slices.Contains(by.Sources, k.Host.Node)
	cut := overtaken(by.Terms(), r) != math.MaxUint64
	write := rescue.Write
	switch {
	case missed && control.PressureOf(k.diskLoad()) >= control.NoNewPins:
		return errors.New("the disk is short of room")
	case missed || cut:
	case source:
		write = rescue.WritePending
	default:
		return nil
	}
	m := r.ReplayAround(math.MaxUint64, ranges.Guessing{})
	if m == nil {
		return nil
	}
	written, err := write(k.FS, k.FS.PathJoin(k.Dir, "rescued"), m)
	if err == nil && (missed || cut || written.Pending > 0) {
		k.Logger.Error("this node's old replica may have acknowledged writes that the recovered range lacks: its rows are kept in a file until you delete it",
			"table", written.Table, "file", written.Path, "rows", written.Rows, "pending", written.Pending)
	}
	return err
}

// replayIn returns a replica as a recovery takes it, given the terms that the map knew of, or nil.
func replayIn(terms meta.Terms, r *replica.Replica) *replay.Result {
	return r.ReplayAround(overtaken(terms, r), ranges.Guessing{})
}

// overtaken returns the first of a replica's entries that a later leader has replaced, or else the highest index.
func overtaken(terms meta.Terms, r *replica.Replica) uint64 {
	last := r.LastEntry()
	if first := terms.Overtaken(r.Descriptor().ID, last.Term); r.Progress() < first && first <= last.Index {
		return first
	}
	return math.MaxUint64
}

// tidyRecoveries frees what is left of the replicas that have gone.
func (k *Keeper) tidyRecoveries(view *meta.View) {
	k.replays.Range(func(r, _ any) bool {
		if r.(*replica.Replica).Descriptor().Generation == 0 {
			k.replays.Delete(r)
		}
		return true
	})
	k.unsaved.Range(func(id, _ any) bool {
		if r := view.Recovery(id.(base.RangeID)); r == nil || r.Done {
			k.unsaved.Delete(id)
		}
		return true
	})
	if len(view.Recoveries) == 0 {
		return
	}
	logs := k.Host.Log.Groups()
	for _, r := range view.Recoveries {
		for _, id := range r.Replaces {
			if _, logged := slices.BinarySearch(logs, id); logged && r.Done && k.Host.Replica(id) == nil {
				k.startTask(id, func(context.Context) { k.Host.Abandon(id) })
			}
		}
	}
}

// ServeRecovery answers a [recovery.Question]. It may take as long as reading some ranges does.
func (k *Keeper) ServeRecovery(ctx context.Context, body []byte) ([]byte, error) {
	var q recovery.Question
	if _, err := q.UnmarshalMsg(body); err != nil {
		return nil, err
	}
	release := k.Transport.Release()
	if refusal := recovery.RefuseOtherRelease(release, q.Release, "the node that asks"); refusal != nil {
		if q.Release == 0 { // it would take an empty answer for a node that has nothing
			return nil, refusal
		}
		return statemachine.Encode(nil, &recovery.Answer{Release: release}), nil
	}
	answer, err := k.answer(ctx, &q)
	answer.Release = release
	return statemachine.Encode(nil, &answer), err
}

func (k *Keeper) answer(ctx context.Context, q *recovery.Question) (answer recovery.Answer, err error) {
	if q.For == 0 {
		held := slices.DeleteFunc(k.Host.Replicas(), func(r *replica.Replica) bool { return !slices.ContainsFunc(q.Examine, r.Descriptor().Span.Overlaps) })
		answer.Replicas, err = k.examine(ctx, held, func(r *replica.Replica) *replay.Result { return replayIn(q.Terms, r) })
		for i := range answer.Replicas {
			answer.Replicas[i].States = nil
		}
		return answer, cmp.Or(err, k.addLeftovers(&answer, q.Examine, q.Ranges))
	}
	view, err := k.View()
	if err != nil {
		return answer, err
	}
	plan := view.Recovery(q.For)
	switch {
	case plan == nil:
		return answer, errUnheard
	case q.Found:
		return k.found(ctx, view, plan, q.Owed)
	}
	retired, err := k.retireFor(plan.Range)
	switch {
	case err != nil:
	case q.Read != nil:
		answer.Page, err = k.read(ctx, plan, retired, q.Read)
	default:
		answer.Replicas, err = k.examine(ctx, retired, func(r *replica.Replica) *replay.Result { return k.replayOf(plan, r) })
		spans, ids := replacedBy(plan)
		err = cmp.Or(err, k.addLeftovers(&answer, spans, ids), k.addLeftoverEpochs(answer.Replicas))
	}
	return answer, err
}

// retireFor returns this node's replicas of a recovered range's keys, once none of them can change.
func (k *Keeper) retireFor(d base.Descriptor) ([]*replica.Replica, error) {
	held := k.Host.Overlapping(d.Span)
	for _, r := range held {
		if !d.Retires(r.Descriptor()) || !k.Host.Retire(r) {
			return nil, errRunning
		}
	}
	if !slices.Equal(held, k.Host.Overlapping(d.Span)) { // one has split before it stopped
		return nil, errRunning
	}
	return held, nil
}

// replayOf returns those of a retired replica, or nil.
func (k *Keeper) replayOf(plan *meta.Recovery, r *replica.Replica) *replay.Result {
	m, known := k.replays.Load(r)
	if !known {
		m, _ = k.replays.LoadOrStore(r, replayIn(plan.Terms(), r))
	}
	return m.(*replay.Result)
}

func (k *Keeper) examine(ctx context.Context, held []*replica.Replica, replayOf func(*replica.Replica) *replay.Result) (replicas []recovery.Replica, _ error) {
	for _, r := range held {
		m := replayOf(r)
		if m == nil {
			return nil, errAltered
		}
		for _, part := range m.WithParts() {
			c, err := k.describe(ctx, part)
			if err != nil {
				return nil, err
			}
			c.Observer = r.Observes()
			replicas = append(replicas, c)
		}
	}
	return replicas, nil
}

func (k *Keeper) describe(ctx context.Context, m *replay.Result) (c recovery.Replica, err error) {
	c = recovery.Replica{
		Node: k.Host.Node, Descriptor: m.Descriptor, Term: m.Reached.Term, Index: m.Reached.Index, Stuck: m.Stuck, Damaged: k.Host.Damaged, States: m.States,
	}
	committed := m.Committed
	if committed == nil {
		committed = m.States[0]
	}
	if c.Knows, c.Unconfirmed, err = ranges.Audit(committed, m.Tail, m.States); err == nil && c.Damaged {
		c.Doubtful, err = k.taintsOf(ctx, m)
	}
	return c, err
}

// taintsOf returns the spans in which bad blocks hide a replica's rows. A block's bounds
// are no keys that an operator could read, so each span is widened to the rows around it.
func (k *Keeper) taintsOf(ctx context.Context, m *replay.Result) (spans []base.Span, _ error) {
	all := filedUnder(statemachine.RowSpace, m.Descriptor.Span)
	var tainted []statemachine.Interval
	open := false // the last of those reaches beyond the last row so far
	for in, lastRow := all, all.Start; in.Start < in.End; {
		page := m.Page(in)
		if err := k.pace(ctx, page); err != nil {
			return nil, err
		}
		if open {
			tainted[len(tainted)-1].End = in.Start
			page.Tainted = append(page.Tainted, statemachine.Interval{Start: lastRow, End: max(in.Start, lastRow+"\x00")})
		}
		rows := slices.Concat([]string{lastRow}, page.Keys, []string{all.End})
		for _, bad := range statemachine.Union(page.Tainted) {
			before, exact := slices.BinarySearch(rows, bad.Start)
			if !exact {
				before--
			}
			after, _ := slices.BinarySearch(rows, bad.End)
			tainted, open = append(tainted, statemachine.Interval{Start: rows[before], End: rows[after]}), after == len(rows)-1
		}
		in.Start, lastRow = page.Next, rows[len(rows)-2]
	}
	for _, in := range statemachine.Union(tainted) {
		spans = append(spans, base.Span{Start: base.Key(in.Start[len(statemachine.RowSpace):]), End: base.Key(in.End[len(statemachine.RowSpace):])})
	}
	return spans, nil
}

func filedUnder(prefix string, span base.Span) statemachine.Interval {
	return statemachine.Interval{Start: prefix + string(span.Start), End: prefix + string(span.End)}
}

func (k *Keeper) read(ctx context.Context, plan *meta.Recovery, retired []*replica.Replica, q *recovery.Read) (recovery.Page, error) {
	in := statemachine.Interval{Start: q.Start, End: q.End}
	if q.Range == 0 {
		return k.readLeftovers(plan.Range, in)
	}
	for _, r := range retired {
		whole := k.replayOf(plan, r)
		if whole == nil {
			continue
		}
		for _, m := range whole.WithParts() {
			if m.Descriptor.ID != q.Range || m.Reached.Term != q.Term || m.Reached.Index != q.Index {
				continue
			}
			page, unsure := m.Sift(in)
			if k.Host.Replica(whole.Descriptor.ID) != r { // the page may be from after its rows were deleted
				break
			}
			return pageToSend(in, page, unsure, m.Marks()), k.pace(ctx, page)
		}
	}
	return recovery.Page{}, errAltered
}

func pageToSend(in statemachine.Interval, page store.Page, unsure []replay.Unsure, log []raftlog.Position) recovery.Page {
	sent := recovery.Page{Keys: page.Keys, Values: page.Values, Next: page.Next}
	if !strings.HasPrefix(in.Start, statemachine.RowSpace) { // an outcome is right wherever it is found
		return sent
	}
	sent.Checked, sent.Shadowed, sent.Deleted = true, page.Shadowed, page.Deleted
	for _, hidden := range page.Tainted {
		sent.Hidden = append(sent.Hidden, recovery.Interval(hidden))
	}
	for _, u := range unsure {
		sent.Unsure = append(sent.Unsure, recovery.Unsure{Key: u.Key, Versions: u.Versions, Index: u.Last})
	}
	sent.Log = entriesOf(log)
	return sent
}

func entriesOf(marks []raftlog.Position) (entries []recovery.Entry) {
	for _, mark := range marks {
		entries = append(entries, recovery.Entry{Term: mark.Term, Index: mark.Index})
	}
	return entries
}

// pace holds the reading of pages to the pace of a repair.
func (k *Keeper) pace(ctx context.Context, page store.Page) error {
	bytes := 0
	for _, value := range page.Values {
		bytes += len(value)
	}
	return k.Host.Network.Pace(ctx, bytes)
}
