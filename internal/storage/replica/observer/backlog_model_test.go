package observer

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/stretches"
)

// modelVoter applies the range's log, and records stretches of it. A stretch's effects spell out its entries.
type modelVoter struct {
	keeper stretches.Keeper
	list   stretches.List
	log    []raftpb.Entry // from index 2
	open   []byte
}

func (v *modelVoter) last() raftlog.Position {
	if len(v.log) == 0 {
		return raftlog.Position{Index: 1}
	}
	return raftlog.Position{Index: v.log[len(v.log)-1].Index, Term: v.log[len(v.log)-1].Term}
}

func (v *modelVoter) apply(term uint64, recorded bool) {
	e := raftpb.Entry{Index: v.last().Index + 1, Term: term}
	e.Data = fmt.Appendf(nil, "%d.%d ", e.Index, term)
	if recorded {
		v.open = append(v.open, e.Data...)
	} else {
		v.keeper.Close(&v.list, v.open, v.last(), e.Index, 0)
		v.open = nil
	}
	v.log = append(v.log, e)
}

func (v *modelVoter) cut(spoiled bool) {
	if spoiled {
		v.open = nil
	}
	v.keeper.Close(&v.list, v.open, v.last(), v.last().Index, 0)
	v.open = nil
}

// answer gives about so many entries, and bytes of stretches.
func (v *modelVoter) answer(q *raftpb.Message, most, bytes int) *raftpb.Message {
	var m raftpb.Message
	if rest := v.log[min(int(q.Index)-1, len(v.log)):]; len(rest) > 0 {
		m.Entries = slices.Clone(rest[:min(len(rest), most)])
	}
	v.keeper.Offer(&v.list, q, &m, bytes)
	return &m
}

// modelObserver spells out what it has applied or adopted.
type modelObserver struct {
	loneObserver
	at      raftlog.Position
	text    []byte
	refuses bool
}

func (o *modelObserver) Applied() raftlog.Position { return o.at }
func (o *modelObserver) Progress() uint64          { return o.at.Index }

func (o *modelObserver) Follow(entries []raftpb.Entry) {
	for _, e := range entries {
		o.text, o.at = append(o.text, e.Data...), raftlog.Position{Index: e.Index, Term: e.Term}
	}
}

func (o *modelObserver) Adopt(s stretches.Stretch) bool {
	if o.refuses {
		o.refuses = false
		return false
	}
	o.text, o.at = append(o.text, s.Effects...), s.Last
	return true
}

// The first steps are those of a sound day, on which the observer must apply no recorded entry itself.
var (
	soundSteps = strings.Fields("write unrecorded cut fetch fetch-one fetch-a-stretch apply")
	modelSteps = append(slices.Clip(soundSteps), strings.Fields("spoil evict ask-another ask-a-fork scan refuse")...)
)

// play runs some steps, after a write. A second voter ends a stretch at each entry, and a third has a log that has forked.
func play(steps []string) error {
	var source, another, fork modelVoter
	for _, v := range []*modelVoter{&source, &another, &fork} {
		v.keeper.MostBytes = 1 << 20
		v.list.Open(1)
	}
	o, counts := &modelObserver{at: raftlog.Position{Index: 1}}, new(counts)
	b, holding := backlog{replica: o, counts: counts}, allowance{holds: true}
	sound, unrecorded := true, int64(0)
	for _, step := range slices.Concat([]string{"write", "fetch"}, steps, []string{"cut", "fetch", "apply"}) {
		sound = sound && slices.Contains(soundSteps, step)
		switch step {
		case "write", "unrecorded":
			source.apply(1, step == "write")
			another.apply(1, true)
			another.cut(false)
			fork.apply(2, true)
			fork.cut(false)
			if step == "unrecorded" {
				unrecorded++
			}
		case "cut", "spoil":
			source.cut(step == "spoil")
		case "evict":
			source.keeper.Expire(1)
		case "fetch":
			b.add(source.answer(b.question(false), 1<<20, 1<<20), 1)
		case "fetch-one":
			b.add(source.answer(b.question(false), 1, 1<<20), 1)
		case "fetch-a-stretch":
			b.add(source.answer(b.question(false), 1<<20, 1), 1)
		case "ask-another":
			b.add(another.answer(b.question(false), 1<<20, 1<<20), 1)
		case "ask-a-fork": // which gives no entries, since the terms differ
			answer := fork.answer(b.question(false), 1<<20, 1<<20)
			answer.Entries = nil
			b.add(answer, 1)
		case "apply":
			b.applyDownTo(holding)
		case "scan":
			b.applyDownTo(allowance{})
			if !b.isEmpty() {
				return fmt.Errorf("a scan has left entries after %d", o.at.Index)
			}
		case "refuse":
			o.refuses = true
		}
	}
	var want []byte
	for _, e := range source.log {
		want = append(want, e.Data...)
	}
	switch {
	case string(o.text) != string(want) || o.at != source.last():
		return fmt.Errorf("the observer has %q, and not %q", o.text, want)
	case b.bytes != 0 || len(b.stretches) > 0:
		return fmt.Errorf("%d bytes and %d stretches are left", b.bytes, len(b.stretches))
	case sound && counts.applied.Load() != unrecorded:
		return fmt.Errorf("it has applied %d entries itself, and not %d", counts.applied.Load(), unrecorded)
	}
	return nil
}

func TestAnObserverTakesEachEntryOnceWhateverEffectsItIsOffered(t *testing.T) {
	steps := make([]string, 4)
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		steps = make([]string, 6)
	}
	var from func(i int)
	from = func(i int) {
		if i == len(steps) {
			if err := play(steps); err != nil {
				t.Fatalf("after %v: %v", steps, err)
			}
			return
		}
		for _, steps[i] = range modelSteps {
			from(i + 1)
		}
	}
	from(0)
}
