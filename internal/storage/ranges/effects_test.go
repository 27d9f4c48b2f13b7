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
	"github.com/quarrytide/tidemark/internal/format/splice"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// blindStore is an observer's. It checks each splice against the row that it has, and panics if it is read during an adoption.
type blindStore struct {
	writtenOnce
	adopting bool
	splices  int
}

func (s *blindStore) Get(key string) []byte {
	if s.adopting {
		panic("an adoption has read " + key)
	}
	return s.writtenOnce.Get(key)
}

func (s *blindStore) Splice(key string, value []byte, p statemachine.Splice) {
	old, now := decodeVersion(s.records[key]), decodeVersion(value)
	if old.former() != (Former{p.Base, p.OldBytes}) || len(now.Row) != p.NewBytes || !bytes.Equal(must.Get(splice.Apply(nil, old.Row, p.Script)), now.Row) {
		panic("a splice does not fit " + key)
	}
	s.splices++
	s.Set(key, value)
}

// notes is a [Follower] that keeps every version of which it is told.
type notes map[base.Key][]Version

func (n notes) Begin(base.Revision, base.Timestamp) {}
func (n notes) Ended() bool                         { return false }
func (n notes) Note(key base.Key, _ Former, ts base.Timestamp, row schema.Row) {
	n[key] = append(n[key], Version{TS: ts, Row: slices.Clone(row)})
}

func (n notes) at(ts base.Timestamp) map[base.Key]string {
	seen := map[base.Key]string{}
	for key, versions := range n {
		for _, v := range versions {
			if v.TS <= ts {
				seen[key] = fmt.Sprintf("%s %x", v.TS, v.Row)
			}
		}
	}
	return seen
}

// observed is a voter that records, and an observer that follows it. They must agree whenever a stretch has ended.
type observed struct {
	voter, observer       *Range
	records               holedStore
	blind                 *blindStore
	voterNotes, ownNotes  notes
	armed                 []base.Timestamp
	settled               []byte // the observer's last such layer
	stretch               [][]byte
	adopts                func() bool
	adopted, stretchCount int
}

func newObserved(state []byte, tables Tables, adopts func() bool) *observed {
	o := &observed{
		records: holedStore{records: map[string][]byte{}}, blind: &blindStore{writtenOnce: writtenOnce{holedStore{records: map[string][]byte{}}}},
		voterNotes: notes{}, ownNotes: notes{}, adopts: adopts,
	}
	o.voter, o.observer = must.Get(OpenSharing(state, o.records, tables)), must.Get(OpenSharing(state, o.blind, tables))
	o.voter.Follow(o.voter.span(), o.voterNotes)
	o.observer.Follow(o.voter.span(), o.ownNotes)
	return o
}

func (o *observed) apply(command []byte) statemachine.Outcome {
	if o.voter.recording == nil {
		o.voter.Record()
	}
	out := o.voter.Apply(1, command)
	if out.Unrecorded {
		o.follow(out.Effects)
		o.observer.Apply(1, command)
		o.armed = append(o.armed, o.voter.state.LastArmed)
	} else {
		o.stretch = append(o.stretch, command)
	}
	return out
}

// cut ends the stretch, and says how the replicas then differ.
func (o *observed) cut() error {
	if o.voter.recording != nil {
		o.follow(o.voter.Cut())
	}
	want := o.voter.AppendState(nil)
	changing, settled := o.observer.Layers()
	if settled != nil {
		o.settled = settled
	}
	saved := must.Get(OpenSharing(slices.Concat(changing, o.settled), o.blind, o.observer.tableOf))
	switch {
	case !bytes.Equal(o.observer.AppendState(nil), want) || !bytes.Equal(saved.AppendState(nil), want):
		return fmt.Errorf("the observer has the state %+v, and not %+v", saved.gather(), o.voter.gather())
	case !maps.EqualFunc(o.blind.records, o.records.records, bytes.Equal):
		return fmt.Errorf("the observer has the records %q, and not %q", o.blind.records, o.records.records)
	case fmt.Sprint(o.observer.Report()) != fmt.Sprint(o.voter.Report()):
		return fmt.Errorf("the observer reports %v, and not %v", o.observer.Report(), o.voter.Report())
	}
	for key, l := range o.voter.locks {
		if fmt.Sprint(o.observer.locks[key].current) != fmt.Sprint(l.current) {
			return fmt.Errorf("the observer's lock on %q has another row", key)
		}
	}
	o.armed = slices.Compact(o.armed)
	for _, ts := range append(slices.Clone(o.armed), never) {
		if !maps.Equal(o.ownNotes.at(ts), o.voterNotes.at(ts)) {
			return fmt.Errorf("the observer's follower has other rows at %s", ts)
		}
		got, _ := o.observer.written.Between(ts, o.voter.state.LastArmed, o.voter.span())
		if want, _ := o.voter.written.Between(ts, o.voter.state.LastArmed, o.voter.span()); !slices.Equal(got, want) {
			return fmt.Errorf("the observer has %q as written since %s, and not %q", got, ts, want)
		}
	}
	return nil
}

func (o *observed) follow(effects []byte) {
	commands := o.stretch
	o.stretch, o.stretchCount = nil, o.stretchCount+1
	if effects == nil || !o.adopts() {
		for _, command := range commands {
			o.observer.Apply(1, command)
		}
		return
	}
	ready := func() int { return len(filter(o.observer.state.Pins, func(p Pin) bool { return p.Ready })) }
	before := ready()
	o.blind.adopting = true
	saveBeforeScan := must.Get(o.observer.Adopt(effects))
	o.blind.adopting = false
	o.adopted++
	if ready() > before && !saveBeforeScan {
		panic("a pin has become ready, and may be scanned in a store that lacks its writes")
	}
}

func (o *observed) send(c Command) *Result {
	if c.Key == "" {
		c.Key = o.voter.span().Start
	}
	result, _ := o.apply(statemachine.Encode(nil, &c)).Reply.(*Result)
	return result
}

func wideState(segmentBytes int64) []byte {
	return EmptyStateAt(base.LatestVersion, base.Descriptor{ID: 2, Span: base.TableSpan(1)}, wideDefinition, segmentBytes)
}

// The logs have sharers, claims, repeats, late commands, pins, splits and the ends of epochs. Half of them change the columns too.
func TestEffectsLeaveAnObserverAsItsCommandsWouldAfterRandomLogs(t *testing.T) {
	adopted, stretches, splices := 0, 0, 0
	for seed := range quickOrLong[uint64](60, 1000) {
		l := &randomLog{Rand: rand.New(rand.NewPCG(seed, 1)), tracing: newTracingOf(wideDefinition, 1500), values: map[int]cellValues{}, undo: seed%4 > 0}
		o := newObserved(wideState(1500), wideTables, func() bool { return l.IntN(5) > 0 })
		l.sound, l.whole, l.through = o.voter, o.records, o.apply
		for step := range 250 {
			l.step()
			if seed%2 == 0 && step > 200 && l.IntN(10) == 0 {
				o.send(Command{Alter: wide.History(), Convert: 1 + l.Int64N(2000)})
			}
			if l.IntN(1+int(seed%30)) > 0 {
				continue
			}
			if err := o.cut(); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		adopted, stretches, splices = adopted+o.adopted, stretches+o.stretchCount, splices+o.blind.splices
	}
	if adopted < stretches*3/4 || splices < 100 {
		t.Errorf("%d stretches of %d were adopted, with %d splices", adopted, stretches, splices)
	}
}

// A step writes the row in one of four ways, decides an attempt, takes a pin's next step, or ends the stretch. An armed pin is ahead of the next two steps.
func TestEffectsLeaveAnObserverAsItsCommandsWouldAfterEveryShortLog(t *testing.T) {
	steps := strings.Fields("add put delete prepare commit abort pin cut")
	length, logs := quickOrLong(4, 5), 1
	for range length {
		logs *= len(steps)
	}
	for log := range logs {
		o, values := newObserved(wideState(1<<20), wideTables, func() bool { return true }), cellValues{"id": "1"}
		o.send(onePhase(1, values.change(1, "n", "a", "d")))
		err := o.cut()
		var open []uint64
		var armed base.Timestamp
		var story []string
		for i, rest := 0, log; i < length && err == nil; i, rest = i+1, rest/len(steps) {
			step, ts := steps[rest%len(steps)], base.Timestamp(10*(i+1))
			story = append(story, step)
			switch {
			case step == "add":
				o.send(onePhase(ts, add(1, 1)))
			case step == "put":
				o.send(onePhase(ts, values.change(ts, "n", "d")))
			case step == "delete":
				o.send(onePhase(ts, del(1)))
			case step == "prepare" && o.send(prepare(uint64(ts), add(1, 1))).Status == OK:
				open = append(open, uint64(ts))
			case step == "commit" && len(open) > 0:
				o.send(commit(open[len(open)-1], ts))
				open = open[:len(open)-1]
			case step == "abort" && len(open) > 0:
				o.send(Command{Abort: new(attempt(open[0]))})
				open = open[1:]
			case step == "pin" && armed == 0:
				armed = ts + 15
				o.send(Command{Arm: armed, Cuts: true, OneShelf: true, Undo: true})
			case step == "pin":
				o.send(Command{Seal: armed})
			case step == "cut":
				err = o.cut()
			}
		}
		if err == nil {
			err = o.cut()
		}
		if err != nil {
			t.Fatalf("after %v: %v", story, err)
		}
	}
}

func TestAHotRowIsSentOnceAndALargeStretchNotAtAll(t *testing.T) {
	o, values := newObserved(wideState(1<<20), wideTables, func() bool { return true }), cellValues{"id": "1"}
	o.send(onePhase(1, values.change(1, "n", "a", "d")))
	for ts := range base.Timestamp(1000) {
		o.send(onePhase(2+ts, add(1, 1)))
	}
	must.Do(o.cut())
	must.Equal(t, "the versions that the observer was given", len(o.ownNotes[key(1)]), 1)

	for id := range 2 * mostEffectsBytes / 300 {
		values["id"] = fmt.Sprint(id + 2)
		w := values.change(1)
		w.Key = key(id + 2)
		o.send(onePhase(2000, w))
	}
	must.Do(o.cut())
	must.Equal(t, "the stretches that were adopted", o.adopted, 1)
}

func FuzzEditsThatFitLeaveNoGap(f *testing.F) {
	f.Add(uint8(2), 3, []byte{0, 2})
	f.Add(uint8(2), 4, []byte{3})
	f.Add(uint8(2), -1, []byte{})
	f.Fuzz(func(t *testing.T, length uint8, newLength int, at []byte) {
		e := Edits{Len: newLength}
		for _, i := range at {
			e.At = append(e.At, int(int8(i)))
		}
		if !e.fit(int(length), len(at)) {
			return
		}
		list := edited(append(make([]int, 0, 512), slices.Repeat([]int{1}, int(length))...), e, slices.Repeat([]int{2}, len(at)))
		if len(list) != newLength || slices.Contains(list, 0) {
			t.Errorf("%v makes %v of %d items", e, list, length)
		}
	})
}

func TestEffectsThatAreCutShortOrOfAnotherStateChangeNothing(t *testing.T) {
	o, values := newObserved(wideState(400), wideTables, nil), cellValues{}
	var effects []byte
	for id := range 8 {
		values["id"] = fmt.Sprint(id)
		w := values.change(1, "n", "a", "d")
		w.Key = key(id)
		o.send(onePhase(1, w))
		effects = o.voter.Cut()
	}
	before := o.observer.AppendState(nil)
	for length := range len(effects) + 1 {
		if _, err := o.observer.Adopt(effects[:length]); err == nil || len(o.blind.records) > 0 || !bytes.Equal(o.observer.AppendState(nil), before) {
			t.Fatalf("%d bytes of %d have had an effect: %v", length, len(effects), err)
		}
	}
}
