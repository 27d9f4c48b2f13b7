package ranges

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// holedStore is a store in memory that cannot read some keys until they are written again.
type holedStore struct {
	records map[string][]byte
	hidden  map[string]bool
}

func (s holedStore) lookUp(key string) ([]byte, bool) { return s.Get(key), !s.hidden[key] }
func (s holedStore) Set(key string, value []byte)     { s.Delete(key); s.records[key] = value }
func (s holedStore) Delete(key string)                { delete(s.records, key); delete(s.hidden, key) }

func (s holedStore) Get(key string) []byte {
	if s.hidden[key] {
		return nil
	}
	return s.records[key]
}

func (s holedStore) DeleteRange(start, end string) {
	maps.DeleteFunc(s.records, func(key string, _ []byte) bool { return start <= key && key < end })
}

func (s holedStore) Scan(start, end string, yield func(key, value []byte) bool) {
	var keys []string
	for key := range s.records {
		if s.hidden == nil && start <= key && key < end {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if !yield([]byte(key), s.records[key]) {
			return
		}
	}
}

// tracing is a sound replica, and the trace of one that lacks some records.
type tracing struct {
	sound        *Range
	whole, holed holedStore
	trace        statemachine.Trace
	lost         bool
	through      func([]byte) statemachine.Outcome // if it is set, commands reach the sound replica by this, which stays with the left half
}

func newTracing(segmentBytes int64) *tracing { return newTracingOf(definition, segmentBytes) }

func newTracingOf(definition schema.Definition, segmentBytes int64) *tracing {
	w := &tracing{whole: holedStore{records: map[string][]byte{}}}
	w.sound = must.Get(Open(EmptyState(base.Descriptor{ID: 2, Span: base.TableSpan(1)}, definition, segmentBytes), w.whole))
	return w
}

var followed = key(1)

func (w *tracing) hide(keys ...string) {
	w.holed = holedStore{maps.Clone(w.whole.records), map[string]bool{}}
	for _, key := range keys {
		w.holed.hidden[key] = true
	}
	w.trace = must.Get(Open(w.sound.AppendState(nil), w.holed)).Trace(followed, w.holed.lookUp)
}

func (w *tracing) apply(c Command) *Result {
	if c.Key == "" {
		c.Key = followed
	}
	if w.through != nil {
		result, _ := w.through(statemachine.Encode(nil, &c)).Reply.(*Result)
		return result
	}
	out := w.sound.Apply(1, statemachine.Encode(nil, &c))
	if out.Child != nil && out.Child.Descriptor.Span.Contains(followed) {
		w.sound = must.Get(Open(out.Child.State, w.whole))
	}
	w.lost = w.lost || w.trace != nil && !w.trace.Apply(1, statemachine.Encode(nil, &c))
	result, _ := out.Reply.(*Result)
	return result
}

// end returns the keys that the trace taints, and an error if it is wrong about any other.
func (w *tracing) end(atGoal statemachine.Lookup) (tainted []string, _ error) {
	w.trace.End(w.sound, atGoal)
	w.dropIdleLinks()
	keys := slices.AppendSeq(slices.Collect(maps.Keys(w.whole.records)), maps.Keys(w.holed.records))
	for _, in := range w.sound.Intervals() {
		listed, known := w.trace.TaintedIn(in)
		tainted = append(tainted, listed...)
		for _, key := range keys {
			switch {
			case !in.Contains(key):
			case w.trace.IsTainted(key) != (!known || slices.Contains(listed, key)):
				return nil, fmt.Errorf("it is of two minds about %q", key)
			case !w.trace.IsTainted(key) && !w.holed.hidden[key] && !bytes.Equal(w.holed.Get(key), w.whole.Get(key)):
				return nil, fmt.Errorf("it has %x under %q, and not %x", w.holed.Get(key), key, w.whole.Get(key))
			case !w.trace.IsTainted(key) && !bytes.Equal(w.holed.records[key], w.whole.Get(key)):
				return nil, fmt.Errorf("it takes %q to be unchanged", key)
			}
		}
	}
	return tainted, nil
}

// dropIdleLinks takes from the sound replica's rows the links that the trace has done without, if no pin is old enough for those to have an effect.
func (w *tracing) dropIdleLinks() {
	for key, value := range w.whole.records {
		if !strings.HasPrefix(key, statemachine.RowSpace) {
			continue
		}
		v := decodeVersion(value)
		if v.link != nil && decodeVersion(w.holed.records[key]).link == nil && w.sound.firstPinFrom(v.TS) == 0 {
			w.whole.records[key] = Version{TS: v.TS, Row: v.Row}.encode()
		}
	}
}

func unknown(string) ([]byte, bool) { return nil, false }

func rowKey(id int) string { return statemachine.RowSpace + string(key(id)) }

func debit(id int, amount int64) Write {
	w := add(id, -amount)
	w.Adds[0].Min = &schema.Number{}
	return w
}

func TestATraceIsRightAfterEveryShortLog(t *testing.T) {
	quick.SkipUnlessLong(t)
	transactions := [][]Write{{put(0, 9)}, {debit(0, 1), add(1, 1)}, {add(1, 1), debit(2, 1)}, {ifVersion(1, put(0, 5)), del(2)}, {put(2, 3)}}
	const length = 4
	choices := 2*len(transactions) + 3
	for log := range choices * choices * choices * choices {
		for hidden := range 3 {
			w := newTracing(1 << 20)
			w.apply(onePhase(1, put(0, 1), put(1, 1), put(2, 1)))
			w.apply(Command{Arm: 2, OneShelf: true})
			w.hide(rowKey(hidden))
			var open []uint64
			for step, rest := uint64(3), log; step < 3+length; step, rest = step+1, rest/choices {
				switch choice, ts := rest%choices, base.Timestamp(step); {
				case choice < len(transactions):
					c := onePhase(ts, transactions[choice]...)
					c.OnePhase.Repeat = fmt.Sprint(choice)
					w.apply(c)
				case choice < 2*len(transactions):
					c := prepare(step, transactions[choice-len(transactions)]...)
					c.Prepare.Receipt, c.Prepare.Joint, c.Prepare.Judged = fmt.Sprint(choice-len(transactions)), true, true
					if w.apply(c).Status == OK {
						open = append(open, step)
					}
				case len(open) == 0:
				case choice == choices-1:
					w.apply(Command{Abort: new(attempt(open[0]))})
					open = open[1:]
				case choice == choices-2:
					w.apply(commit(open[0], ts))
					open = open[1:]
				default:
					w.apply(commit(open[len(open)-1], ts))
					open = open[:len(open)-1]
				}
			}
			tainted, err := w.end(w.whole.lookUp)
			for id := range 3 {
				if err != nil || id != hidden && slices.Contains(tainted, rowKey(id)) {
					t.Fatalf("after log %d without row %d, it doubts %q: %v", log, hidden, tainted, err)
				}
			}
		}
	}
}

// randomLog sends a range what coordinators and a meta leader might, with delays and repeats.
type randomLog struct {
	*tracing
	*rand.Rand
	ts     base.Timestamp
	now    base.Time
	serial uint64
	open   []uint64
	late   []Command
	armed  base.Timestamp
	pins   []base.Timestamp

	values map[int]cellValues // of each row that was last put, if the rows are wide
	undo   bool
}

const randomRows = 8

func (l *randomLog) writes() (writes []Write) {
	for _, id := range slices.Sorted(slices.Values(l.Perm(randomRows)[:1+l.IntN(2)])) {
		version := Current(l.whole.Get, key(id)).TS
		if l.values != nil {
			writes = append(writes, []Write{l.widePut(id), l.widePut(id), l.widePut(id), del(id), add(id, 1), debit(id, 300), ifVersion(version, add(id, 1))}[l.IntN(7)])
			continue
		}
		writes = append(writes, []Write{put(id, l.Int64N(3)), put(id, 2), del(id), add(id, 1), debit(id, 1), ifVersion(version, put(id, 1)), ifVersion(version, Write{Key: key(id)})}[l.IntN(7)])
	}
	return writes
}

func (l *randomLog) widePut(id int) Write {
	if l.values[id] == nil {
		l.values[id] = cellValues{"id": fmt.Sprint(id)}
		l.values[id].change(l.ts, "n", "a", "d")
	}
	w := l.values[id].change(l.ts, filter([]string{"a", "b", "c", "d", "e"}, func(string) bool { return l.IntN(12) == 0 })...)
	w.Key = key(id)
	return w
}

func (l *randomLog) send(c Command) *Result { c.Now = l.now; return l.apply(c) }

func (l *randomLog) step() {
	l.ts, l.serial, l.now = l.ts+1, l.serial+1, l.now.Add(claimTime/4)
	switch choice, repeat := l.IntN(100), []string{"", "again", fmt.Sprint(l.serial), fmt.Sprint(l.serial)}[l.IntN(4)]; {
	case choice < 20:
		c := onePhase(l.ts, l.writes()...)
		c.OnePhase.Repeat, c.OnePhase.Began, c.OnePhase.Age = repeat, l.now, Age(l.IntN(50))
		l.late = append(l.late, c)
	case choice < 38:
		c := prepare(l.serial, l.writes()...)
		c.Prepare.Receipt, c.Prepare.Judged, c.Prepare.Age = repeat, true, Age(l.IntN(50))
		if l.send(c).Status == OK {
			l.open = append(l.open, l.serial)
		}
	case choice < 55 && len(l.open) > 0:
		i := l.IntN(len(l.open))
		l.late = append(l.late, []Command{commit(l.open[i], l.ts), {Findings: &Findings{Verdicts: []Verdict{{attempt(l.open[i]), l.ts}}}}, {Abort: new(attempt(l.open[i]))}}[l.IntN(3)])
		l.open = slices.Delete(l.open, i, i+1)
	case choice < 90 && len(l.late) > 0:
		i := l.IntN(len(l.late))
		l.send(l.late[i])
		if l.IntN(5) > 0 {
			l.late = slices.Delete(l.late, i, i+1)
		}
	case choice < 90:
	case choice < 92:
		l.send(Command{Key: key(l.IntN(randomRows)), Decide: &Decide{Txn: attempt(l.serial), Repeat: repeat, Failure: base.Errorf(base.ConditionFailed, "no")}})
	case choice < 96 && l.armed == 0:
		l.armed, l.pins = l.ts, append(l.pins, l.ts)
		l.send(Command{Arm: l.ts, Cuts: true, OneShelf: true, Undo: l.undo})
	case choice < 96:
		l.send(Command{Seal: l.armed})
		l.armed = 0
	case choice == 96 && len(l.pins) > 0:
		l.send(Command{Unpin: []base.Timestamp{l.pins[l.IntN(len(l.pins))]}})
	case choice == 97:
		l.send(NewSplit(key([]int{1, 6, 7}[l.IntN(3)]), base.RangeID(l.serial+2)))
	case choice == 98 && len(l.open) > 0:
		l.send(Command{Findings: &Findings{Verdicts: []Verdict{{Txn: attempt(l.open[0])}}, Highest: l.ts}})
	case l.IntN(3) == 0:
		l.now = l.now.Add(epochLength)
	}
}

func TestATraceIsRightAfterRandomLogs(t *testing.T) {
	quick.SkipUnlessLong(t)
	traceRandomLogs(t, 6000, func(l *randomLog) {
		l.tracing = newTracing(50)
		l.steps(40)
	})
}

func TestATraceIsRightAfterRandomLogsOfWideRows(t *testing.T) {
	quick.SkipUnlessLong(t)
	traceRandomLogs(t, quickOrLong(1000, 12000), func(l *randomLog) {
		l.tracing, l.values, l.undo = newTracingOf(wideDefinition, 1500), map[int]cellValues{}, l.IntN(4) > 0
		l.steps(100)
		l.undo = true
	})
}

func (l *randomLog) steps(count int) {
	for range count {
		l.step()
	}
}

func traceRandomLogs(t *testing.T, runs int, begin func(*randomLog)) {
	lost := 0
	for seed := range uint64(runs) {
		l := &randomLog{Rand: rand.New(rand.NewPCG(seed, 0))}
		begin(l)
		hidden := []string{rowKey(l.IntN(randomRows))}
		for _, key := range slices.Sorted(maps.Keys(l.whole.records)) {
			if l.IntN(8) == 0 {
				hidden = append(hidden, key)
			}
		}
		l.hide(hidden...)
		l.steps(l.IntN(80))
		if l.lost {
			lost++
		} else if _, err := l.end([]statemachine.Lookup{l.whole.lookUp, unknown}[seed%2]); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if lost > runs/4 {
		t.Errorf("%d logs of %d could not be followed", lost, runs)
	}
}

func TestAnAuditPassesOnlyASegmentsOwnRows(t *testing.T) {
	w := newTracing(1 << 20)
	w.apply(onePhase(1, put(0, 1), put(1, 1)))
	old := w.whole.Get(rowKey(1))
	w.apply(onePhase(2, put(1, 2)))
	audit, first := w.sound.Audits(within(statemachine.RowSpace, base.TableSpan(1)))[0], w.whole.Get(rowKey(0))
	passes := func(rows ...[]byte) bool { return audit.Passes(slices.Values(rows)) }
	must.Equal(t, "with all, with one too few, and with an old one", []bool{passes(first, w.whole.Get(rowKey(1))), passes(first), passes(first, old)}, []bool{true, false, false})
}
