package changes

// An exhaustive model of applying a stream: every short history of two keys, cut into batches in every way, with any number of crashes
// that each keep any of a batch's writes, and from a copy whose keys were read at any two moments.

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const modelSteps = 4

var (
	docs = must.Get(NewTable(1, schema.Definition{Name: "docs", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64, Nullable: true}, {Name: "body", Type: schema.String, Nullable: true},
	}}, History{}))
	modelKeys = []string{docs.KeyOf(doc(0, 0, "")), docs.KeyOf(doc(1, 0, ""))}
	keptBody  = []int{2}
)

// doc returns a row, whose body is null if it is empty.
func doc(id, n int, body string) schema.Row {
	values := [][]byte{fmt.Append(nil, id), fmt.Append(nil, n), nil}
	if body != "" {
		values[2] = []byte(body)
	}
	return must.Get(docs.NewConverter().AppendRow(nil, values))
}

// rows has the row of each key, or "".
type rows [2]string

// story has the states that PostgreSQL has had, and the transaction between each two.
type story struct {
	states []rows
	pieces []Piece
}

func (s story) eachNext(do func(story)) {
	now, n := s.states[len(s.states)-1], len(s.states)
	then := func(next rows, p Piece) {
		do(story{append(slices.Clip(s.states), next), append(slices.Clip(s.pieces), p)})
	}
	change := func(from, to int, row schema.Row, kept []int) {
		next, c := now, Change{Table: docs, Row: row, Kept: kept}
		if from >= 0 {
			c.Old, next[from] = modelKeys[from], ""
		}
		if to >= 0 {
			c.Key, next[to] = modelKeys[to], string(row)
		}
		if kept != nil {
			next[to] = string(docs.fill(row, schema.Row(now[from]), kept))
		}
		then(next, Piece{Changes: []Change{c}})
	}
	for id, row := range now {
		if row == "" {
			change(-1, id, doc(id, n, fmt.Sprint("body", n)), nil)
			continue
		}
		change(id, id, doc(id, n, fmt.Sprint("body", n)), nil)
		change(id, id, doc(id, n, ""), keptBody)
		change(id, -1, nil, nil)
		if now[1-id] == "" {
			change(id, 1-id, doc(1-id, n, ""), keptBody)
		}
	}
	if now != (rows{}) {
		then(rows{}, Piece{Truncated: []*Table{docs}})
	}
}

// follower has positions as counts of transactions. The cluster keeps rows, whole and reach.
type follower struct {
	rows                   rows
	whole, reach, position int
	// These are the fields of its [Ahead].
	all, ahead int
	read       [2]bool
}

func (f follower) crashedWith(kept rows) follower {
	return follower{rows: kept, whole: f.whole, reach: f.reach, position: f.whole, all: f.reach, ahead: f.reach}
}

// readAhead completes the writes that need PostgreSQL's present rows.
func (f *follower) readAhead(writes []Write, present rows, at int, trustsMoves bool) {
	a := Ahead{LSN(f.all), LSN(f.ahead), map[rowKey]bool{{docs, modelKeys[0]}: f.read[0], {docs, modelKeys[1]}: f.read[1]}}
	var read []*Write
	for i := range writes {
		if w := &writes[i]; a.MustRead(w, LSN(f.position)) && (w.Kind != Move || !trustsMoves) {
			w.Kind, w.Row, read = Put, schema.Row(present[slices.Index(modelKeys, w.Key)]), append(read, w)
		}
	}
	if read != nil {
		a.NoteRead(read, LSN(f.position), LSN(at))
		f.reach, f.ahead, f.read = at, int(a.until), [2]bool{a.read[rowKey{docs, modelKeys[0]}], a.read[rowKey{docs, modelKeys[1]}]}
	}
}

type replay struct {
	story
	trustsMoves bool
	seen        map[follower]bool
	wrong       bool
}

func (r *replay) visit(f follower) {
	if r.seen[f] {
		return
	}
	r.seen[f] = true
	r.visit(f.crashedWith(f.rows))
	if f.position >= f.reach {
		r.wrong = r.wrong || f.rows != r.states[f.position]
		whole := f
		whole.whole = f.position
		r.visit(whole)
	}
	for end := f.position + 1; end < len(r.states); end++ {
		for present := max(end, f.reach); present < len(r.states); present++ {
			r.applyBatch(f, end, present)
		}
	}
}

func (r *replay) applyBatch(f follower, end, present int) {
	writes, truncated := Net(r.pieces[f.position:end])
	ahead := f.position < f.ahead
	f.reach = max(f.reach, end)
	f.readAhead(writes, r.states[present], present, r.trustsMoves)
	for i := range writes {
		if w := &writes[i]; w.Kind == Move {
			w.Complete(schema.Row(f.rows[slices.Index(modelKeys, w.Base)]))
		}
	}
	if truncated != nil {
		r.visit(f.crashedWith(f.rows))
		f.rows = rows{}
	}
	after := f.rows
	for _, w := range writes {
		id := slices.Index(modelKeys, w.Key)
		switch {
		case w.Kind != Patch:
			after[id] = string(w.Row)
		case after[id] != "":
			after[id] = string(docs.fill(w.Row, schema.Row(after[id]), w.Kept))
		case !ahead:
			r.wrong = true
		}
	}
	for _, kept := range []rows{f.rows, {f.rows[0], after[1]}, {after[0], f.rows[1]}} {
		r.visit(f.crashedWith(kept))
	}
	f.rows, f.position = after, end
	r.visit(f)
}

// explore returns how many states there are, and in how many stories the source is said to be whole with wrong rows.
func explore(s story, trustsMoves bool) (states, wrong int) {
	if len(s.pieces) < modelSteps {
		s.eachNext(func(next story) {
			more, alsoWrong := explore(next, trustsMoves)
			states, wrong = states+more, wrong+alsoWrong
		})
		return states, wrong
	}
	r := replay{story: s, trustsMoves: trustsMoves, seen: map[follower]bool{}}
	for first := range s.states {
		for second := range s.states {
			r.visit(follower{reach: max(first, second)}.crashedWith(rows{s.states[first][0], s.states[second][1]}))
		}
	}
	if r.wrong {
		wrong++
	}
	return len(r.seen), wrong
}

func TestEveryReplayEndsInPostgresRows(t *testing.T) {
	start := story{states: []rows{{string(doc(0, 0, "first")), string(doc(1, 0, "second"))}}}
	states, wrong := explore(start, false)
	t.Logf("%d states", states)
	must.Equal(t, "the wrong stories", wrong, 0)
	_, wrong = explore(start, true)
	if wrong == 0 {
		t.Error("the model misses the harm of taking a moved row's values from a cluster that is ahead")
	}
	t.Logf("%d stories go wrong if moves are trusted", wrong)
}
