package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Customers makes up a table of customers' accounts, of about 590 bytes a row, and the next day's writes to it.
// Of the rows that the day touches, 93% get another balance, status and time, and 2% a new memo and risk too. 2% are deleted, and 3% stand for new rows.
type Customers struct {
	Seed    uint64
	Rows    int64
	Touched float64 // the share of the rows
	// Risks has every update also change the risk, which is one member of a JSON value.
	Risks bool
}

// Definition returns the table's.
func (Customers) Definition(name string) schema.Definition {
	def := schema.Definition{Name: name, PrimaryKey: []string{"id"}}
	for column := range strings.FieldsSeq("id:int64 uuid:uuid bank:int64 holder:string iban:string currency:string status:string " +
		"balance:decimal opened:date updated_at:timestamp memo:string attrs:json") {
		name, kind, _ := strings.Cut(column, ":")
		def.Columns = append(def.Columns, schema.Column{Name: name, Type: schema.Type(kind), Nullable: name == "memo"})
	}
	return def
}

var (
	givenNames = strings.Fields("Anna Ben Carla Dmitri Elif Farid Grace Hiro Ines Jonas Kavya Luis Mei Noah Olga Priya Quinn Rosa Sven Tariq Uma Victor Wen Ximena Yusuf Zoë")
	states     = strings.Fields("active active active active active active pending review dormant frozen")
	currencies = strings.Fields("EUR EUR EUR EUR EUR EUR USD USD USD GBP")
	providers  = strings.Fields("onfido jumio manual")
	yearStart  = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

	theLexicon = sync.OnceValue(func() lexicon {
		var names []string
		var weights []float64
		random, syllables := rand.New(rand.NewPCG(1, 1)), strings.Fields("ka ler son mann ri to ber ski ov ez li na dor han vi gu ste pa mo wen tz ch al de")
		words := strings.Fields("invoice payment refund for order subscription monthly rent salary transfer to from card fee adjustment customer called about review " +
			"approved pending limit raised dispute closed opened branch online statement annual service contract deposit reversal settlement tax quarter renewal delivery")
		for i := range 6000 {
			var name string
			for range 2 + random.IntN(3) {
				name += drawFrom(random, syllables)
			}
			names = append(names, strings.ToUpper(name[:1])+name[1:])
			if i < 1500 {
				words = append(words, name)
			}
		}
		var sum float64
		for i := range words {
			sum += 1 / float64(i+1)
			weights = append(weights, sum)
		}
		return lexicon{names, words, weights}
	})
)

type lexicon struct {
	surnames, words []string
	weights         []float64 // of the words, cumulative, by Zipf's law
}

func drawFrom(r *rand.Rand, all []string) string { return all[r.IntN(len(all))] }

// customer has the parts of a row that a day may change, and the text around them.
type customer struct {
	head, opened, attrs string
	status, memo        string
	cents               int64
	updated             time.Time
	risk                int
}

func newCustomer(r *rand.Rand, id int64) customer {
	surnames, memoWords := theLexicon().surnames, theLexicon().words
	given, surname := drawFrom(r, givenNames), drawFrom(r, surnames)
	c := customer{
		status: drawFrom(r, states), cents: int64(math.Exp(11 + 1.6*r.NormFloat64())), risk: r.IntN(101), memo: "null",
		opened: time.Date(2015, 1, 1+int(id/300%4000), 0, 0, 0, 0, time.UTC).Format(time.DateOnly), updated: yearStart.Add(time.Duration(r.Int64N(3e16))),
	}
	c.head = fmt.Sprintf(`{"id":%d,"uuid":"%08x-%04x-4%03x-a%03x-%012x","bank":%d,"holder":"%s %s","iban":"DE%02d%08d%010d","currency":"%s"`,
		id, r.Uint32(), r.IntN(1<<16), r.IntN(1<<12), r.IntN(1<<12), r.Int64N(1<<48), r.IntN(40), given, surname,
		r.IntN(100), 10010010+731*r.IntN(40), r.Int64N(1e10), drawFrom(r, currencies))
	if r.Float64() < 0.9 {
		c.memo = newMemo(r)
	}
	var tags []string
	for _, i := range r.Perm(20)[:r.IntN(4)] {
		tags = append(tags, strconv.Quote(memoWords[i]))
	}
	c.attrs = fmt.Sprintf(`{"email":"%s%d@example.com","kyc":{"level":%d,"checked":"%s","provider":"%s"},"address":{"street":"%sstr. %d","zip":"%05d","city":"%s"},"tags":[%s]`,
		strings.ToLower(given+"."+surname), r.IntN(99), 1+r.IntN(3), yearStart.Add(time.Duration(r.IntN(3e7))*time.Second).Format(time.RFC3339), drawFrom(r, providers),
		drawFrom(r, surnames), 1+r.IntN(200), r.IntN(99999), surnames[int(1/(1-r.Float64()))%900], strings.Join(tags, ","))
	return c
}

func newMemo(r *rand.Rand) string {
	text, l := []byte{'"'}, theLexicon()
	for range 6 + r.IntN(19) {
		text = append(append(text, l.words[sort.SearchFloat64s(l.weights, r.Float64()*l.weights[len(l.weights)-1])]...), ' ')
	}
	return fmt.Sprintf(`%sref %d"`, text, r.IntN(1<<26))
}

func (c *customer) line() []byte {
	sign, cents := "", c.cents
	if cents < 0 {
		sign, cents = "-", -cents
	}
	return fmt.Appendf(nil, `%s,"status":"%s","balance":"%s%d.%02d","opened":"%s","updated_at":"%s","memo":%s,"attrs":%s,"risk":%g}}`+"\n",
		c.head, c.status, sign, cents/100, cents%100, c.opened, c.updated.Format("2006-01-02T15:04:05.000000Z"), c.memo, c.attrs, float64(c.risk)/100)
}

// IDs returns the number above every id of either day.
func (t Customers) IDs() int64 { return t.Rows + int64(0.03*t.Touched*float64(t.Rows)) }

// Lines returns the NDJSON of a row before the day and after it, each with its LF. Either is nil if there is no such row.
func (t Customers) Lines(id int64) (was, is []byte) {
	r := rand.New(rand.NewPCG(t.Seed, uint64(id)*0x9e3779b97f4a7c15))
	c := newCustomer(r, id)
	was = c.line()
	touched, kind := r.Float64() < t.Touched, r.Float64()
	switch {
	case id >= t.Rows:
		return nil, was
	case touched && kind < 0.02:
		return was, nil
	case !touched || kind < 0.05:
		return was, was
	case kind < 0.07:
		c.memo, c.risk = newMemo(r), r.IntN(101)
	case t.Risks:
		c.risk = r.IntN(101)
	}
	c.cents += int64(math.Exp(8+1.5*r.NormFloat64())) * int64(1-2*r.IntN(2))
	c.status, c.updated = drawFrom(r, states), yearStart.Add(3.1e16+time.Duration(r.Int64N(864e11)))
	return was, c.line()
}
