package delta

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// record has the text of each value that is not null.
type record map[string]string

// tableOf takes columns as name:type. The key is "key", which is a string, so that the CSV header could pass for a row.
func tableOf(columns string) *schema.Table {
	def := schema.Definition{Name: "t", PrimaryKey: []string{"key"}}
	for column := range strings.FieldsSeq(columns) {
		name, kind, _ := strings.Cut(column, ":")
		def.Columns = append(def.Columns, schema.Column{Name: name, Type: schema.Type(kind), Nullable: name != "key"})
	}
	return must.Get(schema.Compile(def))
}

const allColumns = "note:string key:string facts:json balance:decimal seen:timestamp secret:bytes"

var table = tableOf(allColumns)

func linesOf(t *schema.Table, format base.Format, records []record) (lines [][]byte) {
	for _, r := range records {
		b := t.NewBuilder()
		for name, value := range r {
			if column, ok := t.Column(name); ok {
				must.Do(b.Set(column, []byte(value)))
			}
		}
		lines = append(lines, t.AppendLine(nil, format, must.Get(b.AppendRow(nil))))
	}
	return lines
}

type author struct{ *rand.Rand }

func (a author) prose(words int) string {
	var text []byte
	for range words {
		text = fmt.Appendf(text, "%x%s", a.IntN(1<<a.IntN(20)), []string{" ", " ", " ", ", ", "\n", ` "`, `\`}[a.IntN(7)])
	}
	return string(text)
}

func (a author) record(id, noteWords int) record {
	r := record{
		"key": fmt.Sprintf("%08d", id), "note": a.prose(noteWords), "secret": fmt.Sprintf("%016x", a.Uint64()),
		"facts": fmt.Sprintf(`{"id":"%x","risk":1,"home":{"street":%q,"id":7},"tags":[{"a":"}"}]}`, a.Uint64(), a.prose(8)),
	}
	a.post(r)
	return r
}

func (a author) post(r record) {
	r["balance"], r["seen"] = fmt.Sprint(a.IntN(60_000)), fmt.Sprintf("2027-01-09T%02d:%02d:%02dZ", a.IntN(24), a.IntN(60), a.IntN(60))
}

// traffic is what fetching some pieces has cost.
type traffic struct {
	wire, whole int
	spoilt      int // pieces that a false match made wrong
}

func (t traffic) share() float64 { return float64(t.wire) / float64(t.whole) }

var encoder columns.Encoder

func newPiece(l *Layout, lines [][]byte) *Piece {
	encoder.Reset(l.table)
	for _, line := range lines {
		encoder.Add(must.Get(l.table.ParseLine(l.format, line)))
	}
	return l.NewPiece(slices.Concat(lines...), len(encoder.AppendBlock(nil, func(int) {}))).WorkWith(&encoder, func(int) {})
}

// follow asks a plan's other questions, and returns the text that they make.
func follow(plan *Plan, ask func([]byte) []byte) []byte {
	must.Do(plan.TakeMatches(ask(plan.MatchQuestion())))
	var reply []byte
	if !plan.Complete() {
		question, _ := plan.CellQuestion()
		reply = ask(question)
	}
	text, _ := plan.AppendPiece(nil, reply, nil)
	return text
}

// fetch makes some lines as a client would, in pieces of so many.
func fetch(l *Layout, source io.Reader, lines [][]byte, pieceRows int) (cost traffic) {
	b := l.NewBase(source)
	for some := range slices.Chunk(lines, pieceRows) {
		piece := newPiece(l, some)
		ask := func(question []byte) []byte {
			reply := must.Get(piece.Reply(question))
			cost.wire += len(question) + len(reply)
			return reply
		}
		cost.whole += piece.wholeBytes
		o := must.Get(l.ReadOutline(ask(OutlineQuestion()), len(piece.text)))
		old := b.AppendRows(nil, nil, o.FirstKey, o.LastKey, MostBaseBytes(len(piece.text)))
		if bytes.Equal(old, piece.text) {
			continue
		}
		plan := b.NewPlan(o, len(piece.text), old)
		if !plan.Worthwhile() {
			cost.wire += piece.wholeBytes
		} else if !bytes.Equal(follow(plan, ask), piece.text) {
			cost.wire, cost.spoilt = cost.wire+piece.wholeBytes, cost.spoilt+1
		}
		plan.Release()
	}
	return cost
}

// fetchFromHistory is [fetch] where the node has the earlier text too.
func fetchFromHistory(l *Layout, earlier []byte, lines [][]byte, pieceRows int) (cost traffic) {
	b := l.NewBase(bytes.NewReader(earlier))
	for some := range slices.Chunk(lines, pieceRows) {
		piece := newPiece(l, some)
		reply := must.Get(piece.ReplyFrom(bytes.NewReader(earlier)))
		o := must.Get(l.ReadOutline(reply, len(piece.text)))
		old := b.AppendRows(nil, nil, o.FirstKey, o.LastKey, MostBaseBytes(len(piece.text)))
		cost.wire, cost.whole = cost.wire+len(reply), cost.whole+piece.wholeBytes
		if !o.FromHistory() {
			cost.wire += piece.wholeBytes
		} else if !bytes.Equal(must.Get(b.AppendChanged(nil, o, len(piece.text), old, nil)), piece.text) {
			cost.spoilt++
		}
	}
	return cost
}

func TestANightCostsWhatHasChanged(t *testing.T) {
	quick.SkipUnlessLong(t)
	replace := func(column, from, to string) func(author, record) {
		return func(a author, r record) {
			r[column] = strings.Replace(r[column], from, fmt.Sprintf(to, a.IntN(200)), 1)
		}
	}
	for name, tc := range map[string]struct {
		was, is   string // the columns, if they are not all
		noteWords int
		touched   float64
		change    func(author, record)
		most      float64
	}{
		"nothing":                       {most: 0.01},
		"a few rows":                    {touched: 0.01, change: author.post, most: 0.03},
		"some rows":                     {touched: 0.2, change: author.post, most: 0.08},
		"a few cells of every row":      {touched: 1, change: author.post, most: 0.11},
		"a member":                      {touched: 1, change: replace("facts", `"risk":1`, `"risk":%d`), most: 0.06},
		"the second member of one name": {touched: 1, change: replace("facts", `"id":7`, `"id":%d`), most: 0.06},
		"a new member":                  {touched: 1, noteWords: 100, change: replace("facts", `"risk"`, `"new":%d,"risk"`), most: 0.25},
		"a cell becomes null":           {touched: 1, change: func(_ author, r record) { delete(r, "secret") }, most: 0.05},
		"an added column":               {was: "note:string key:string facts:json balance:decimal secret:bytes", most: 0.07},
		"a dropped column":              {is: "note:string key:string facts:json", most: 0.03},
		"columns in another order":      {was: "secret:bytes seen:timestamp facts:json balance:decimal key:string note:string", most: 0.03},
		"a retyped column":              {was: strings.Replace(allColumns, "decimal", "int64", 1), most: 0.08},
		"text is added to":              {touched: 1, noteWords: 1500, change: func(a author, r record) { r["note"] += a.prose(5) }, most: 0.13},
		"a stretch of long text": {touched: 1, noteWords: 1500, most: 0.15, change: func(a author, r record) {
			at := a.IntN(len(r["note"]) - 100)
			r["note"] = r["note"][:at] + a.prose(3) + r["note"][at+a.IntN(100):]
			a.post(r)
		}},
		"everything": {touched: 1, most: 1.01, change: func(a author, r record) {
			other := a.record(0, 20)
			r["note"], r["facts"], r["secret"], r["balance"] = other["note"], other["facts"], other["secret"], other["balance"]
		}},
	} {
		a, words := author{rand.New(rand.NewPCG(1, 2))}, max(tc.noteWords, 20)
		var old, now []record
		count := 150_000 / (words + 20)
		for id, gone := 0, 0; id < count; id, gone = id+1, gone-1 {
			was := a.record(id, words)
			is := maps.Clone(was)
			if a.Float64() < tc.touched {
				tc.change(a, is)
			}
			if a.Float64() < tc.touched/2000 {
				gone = 50
			}
			if a.Float64() >= tc.touched/100 {
				old = append(old, was)
			}
			if gone <= 0 && a.Float64() >= tc.touched/100 {
				now = append(now, is)
			}
		}
		was, is := tableOf(cmp.Or(tc.was, allColumns)), tableOf(cmp.Or(tc.is, allColumns))
		for _, format := range formattest.Formats {
			l, earlier, lines := NewLayout(is, format), slices.Concat(was.Header(format), slices.Concat(linesOf(was, format, old)...)), linesOf(is, format, now)
			cost, held := fetch(l, iotest.HalfReader(bytes.NewReader(earlier)), lines, count/2), fetchFromHistory(l, earlier, lines, count/2)
			t.Logf("%s, %v: %.1f%%, and %.1f%% from history", name, format, 100*cost.share(), 100*held.share())
			if held.share() > min(cost.share()+0.1*cost.share(), tc.most) || held.spoilt > 0 {
				t.Errorf("%s, as %v: from history it took %.3f of a whole copy's bytes, and %d pieces were wrong", name, format, held.share(), held.spoilt)
			}
			if cost.share() > tc.most || cost.spoilt > 0 {
				t.Errorf("%s, as %v: it took %.3f of a whole copy's bytes, and %d pieces were wrong", name, format, cost.share(), cost.spoilt)
			}
		}
	}
}

func someRecords(count int) (records []record) {
	a := author{rand.New(rand.NewPCG(3, 4))}
	for id := range count {
		records = append(records, a.record(id, 20))
	}
	return records
}

func TestADamagedBaseLosesOnlyWhatIsDamaged(t *testing.T) {
	records := someRecords(3000)
	for _, format := range formattest.Formats {
		lines := linesOf(table, format, records)
		whole := slices.Concat(lines...)
		with := func(at int, other []byte) io.Reader {
			return bytes.NewReader(slices.Concat(slices.Replace(slices.Clone(lines), at, at+1, other)...))
		}
		const little = 0.03
		for name, tc := range map[string]struct {
			source io.Reader
			most   float64
		}{
			"a first row that is no row":  {with(0, []byte("\x00\xff\n")), little},
			"a middle row that is no row": {with(1500, []byte("\x00\xff\n")), little},
			"a key out of order":          {with(1000, linesOf(table, format, []record{{"key": "99999"}})[0]), little},
			"megabytes with no line end":  {with(10, append(make([]byte, 2*windowBytes), '\n')), little},
			"cut short":                   {bytes.NewReader(whole[:len(whole)-5]), little},
			"unreadable from the middle":  {io.MultiReader(bytes.NewReader(whole[:len(whole)/2]), iotest.ErrReader(io.ErrClosedPipe)), 0.5 + little},
			"empty":                       {strings.NewReader(""), 1 + little},
			"endless, and no copy":        {base.ReaderFunc(func(p []byte) (int, error) { return copy(p, strings.Repeat("1,2,3\n", 5000)), nil }), 1 + little},
		} {
			if cost := fetch(NewLayout(table, format), tc.source, lines, 500); cost.share() > tc.most || cost.spoilt > 0 {
				t.Errorf("%s, as %v: it took %.3f of a whole copy's bytes, and %d pieces were wrong", name, format, cost.share(), cost.spoilt)
			}
		}
	}
}

// Each side of a rolling upgrade fetches whole pieces from the other. This is a question that release 0.5 sent.
func TestAQuestionOfTheEarlierComparisonIsRefused(t *testing.T) {
	l := NewLayout(table, base.CSV)
	_, asked := newPiece(l, linesOf(table, base.CSV, someRecords(16))).Reply([]byte("\x93\x10\xc4\x01\x01\xc4\x03abc"))
	must.Equal(t, "whether its question is refused", errors.Is(asked, ErrMalformed), true)
}

// FuzzMessages checks that neither side can be made to fail, other than with an error, by what the other sends or the base holds.
func FuzzMessages(f *testing.F) {
	old, a := someRecords(40), author{rand.New(rand.NewPCG(5, 6))}
	now := someRecords(42)[1:]
	for i, r := range now {
		a.post(r)
		r["facts"] = strings.Replace(r["facts"], `"risk":1`, `"risk":2`, 1)
		r["note"] += strings.Repeat("!", i%8/7)
	}
	var pieces []*Piece
	for _, format := range formattest.Formats {
		l, text := NewLayout(table, format), slices.Concat(linesOf(table, format, old)...)
		piece, said := newPiece(l, linesOf(table, format, now)), [][]byte(nil)
		ask := func(question []byte) []byte {
			said = append(said, question, must.Get(piece.Reply(question)))
			return said[len(said)-1]
		}
		plan := l.NewBase(bytes.NewReader(nil)).NewPlan(must.Get(l.ReadOutline(ask(OutlineQuestion()), len(piece.text))), len(piece.text), text)
		must.Equal(f, "the piece", string(follow(plan, ask)), string(piece.text))
		f.Add(format == base.CSV, text, said[2], said[1], said[3], said[5])
		f.Add(format == base.CSV, text, said[4], said[1], said[3], said[5])
		f.Add(format == base.CSV, text, said[0], must.Get(piece.ReplyFrom(bytes.NewReader(text))), said[3], said[5])
		pieces = append(pieces, piece)
	}
	bases := []*Base{pieces[0].NewBase(bytes.NewReader(nil)), pieces[1].NewBase(bytes.NewReader(nil))}
	f.Fuzz(func(t *testing.T, csv bool, old, question, outline, matches, cells []byte) {
		piece, b := pieces[0], bases[0]
		if csv {
			piece, b = pieces[1], bases[1]
		}
		if _, err := piece.Reply(question); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatal(err)
		}
		for line := range bytes.Lines(old) {
			_, _ = b.keyOf(line)
		}
		o, err := piece.ReadOutline(outline, len(piece.text))
		if err != nil {
			return
		}
		if o.FromHistory() {
			_, _ = b.AppendChanged(nil, o, len(piece.text), old, nil)
			return
		}
		plan := b.NewPlan(o, len(piece.text), old)
		defer plan.Release()
		plan.MatchQuestion()
		if plan.TakeMatches(matches) != nil {
			return
		}
		plan.CellQuestion()
		if made, _ := plan.AppendPiece(nil, cells, nil); len(made) > 2*len(old)+6*len(piece.text) {
			t.Fatalf("made %d bytes from %d", len(made), len(old))
		}
	})
}
