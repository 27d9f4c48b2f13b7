package load

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func newAmounts() *fakeCluster { return newCluster("*id string", "amount decimal") }

func TestNoLineOfTotalsBecomesARow(t *testing.T) {
	const rows = "id,amount\nann,10\nbob,25\ncy,7\n"
	const ten = "a,100.25\nb,30.10\nc,7\nd,400\ne,55.55\nf,80\ng,219.99\nh,64.30\ni,12\nj,338.16\n"
	wantRefusal(t, new(fakeCluster), "id,amount\n"+ten+"Oslo,1307.35\nk,5\n", byID,
		`line 12: this line may not be data, since "Oslo,1307.35" has the sum of the values above it in column "amount"`, "--verbatim")
	wantRefusal(t, new(fakeCluster), rows+"合計,42\n", byID, "line 5", "has the sum", "--verbatim")
	wantRefusal(t, newCluster("*id string", "amount int64"), rows+"All,42\n", Options{}, "line 5", "has the sum", "--verbatim")
	for text, line := range map[string]string{
		rows + "total,42\n":                                              "line 5",
		rows + "total,42.00\ndan,1\n":                                    "line 5",
		"id,amount\nann,10\nbob,25\nOslo total,35\ncy,7\n":               "line 4",
		"id;amount\na;1.000,25\nb;300,10\nc;7,00\nSumme;1.307,35\nd;1\n": "line 5",
		"id,amount\na,100.25\nb,-30.10\nc,7\nNet total,77.15\n":          "line 5",
		"id,amount\n" + ten + "Oslo,1307.35\n":                           "line 12",
		"id,amount\nworld,1307.35\n" + ten:                               "line 2",
	} {
		wantRefusal(t, newAmounts(), text, Options{}, line+": this line may not be data", "--verbatim")
		c := newAmounts()
		must.Get(loadOne(t.Context(), c, file(t, text), Options{Verbatim: true}))
		must.Equal(t, "rows with --verbatim", len(c.rows), strings.Count(text, "\n")-1)
	}
}

func TestATotalIsFoundAcrossChunks(t *testing.T) {
	var text strings.Builder
	text.WriteString("id,amount\n")
	rows, cents := 0, 0
	for ; text.Len() < 3*chunkBytes; rows++ {
		fmt.Fprintf(&text, "account %040d,1.0%d\n", rows, rows%10)
		cents += 100 + rows%10
	}
	fmt.Fprintf(&text, "Oslo,%d.%02d\nzoe,1\n", cents/100, cents%100)
	wantRefusal(t, newAmounts(), text.String(), Options{}, fmt.Sprintf("line %d: this line may not be data", rows+2))
}

func TestAPipeSaysWhetherItsTotalWasLoaded(t *testing.T) {
	const rows = "ann,10.00\nbob,25.00\n"
	c := newAmounts()
	_, err := loadOne(t.Context(), c, pipe(t, "id,amount\n"+rows+"All,35\ncy,1\n"), Options{})
	wantError(t, err, "line 4", "has the sum", "Every row before line 4 was loaded (2 in all)")
	must.Equal(t, "the table", c.export(base.CSV), "id,amount\n"+rows)

	_, err = loadOne(t.Context(), newAmounts(), pipe(t, "id,amount\nAll,35\n"+rows), Options{})
	wantError(t, err, "line 2", "the table has this line as a row", "3 rows were loaded")
}

func TestAnExportWithATotalLoadsBackIfItIsKnownOrDeclared(t *testing.T) {
	const export = "id,amount\nann,10.00\nbob,25.00\ntotal,35.00\n"
	for _, text := range []string{export, "id,amount\nAll,35.00\nann,10.00\nbob,25.00\n"} {
		wantRefusal(t, newAmounts(), text, Options{}, "this line may not be data")
		wantTable(t, newAmounts(), text, Options{Verbatim: true}, text)
		wantTable(t, newAmounts().listing("original", text), text, Options{}, text)
	}
	for _, text := range []string{export, "id,day\na,01/02/2027\n", "id,day\na,13/01/2027\nb,01/13/2027\nc,01/02/2027\n", "id,n\na,\"1,234\"\n"} {
		wantTable(t, new(fakeCluster).listing("original", text), text, byID, text)
		wantTable(t, new(fakeCluster), backupOf("original", text), byID, text)
	}
	wantTable(t, newAmounts(), `{"id":"ann","amount":10}`+"\n"+`{"id":"bob","amount":25}`+"\n"+`{"id":"total","amount":35}`, Options{}, export)
}

func TestRowsThatAddUpByChanceLoad(t *testing.T) {
	for _, rows := range []string{
		"a,5.00\nb,10.00\nc,15.00\nd,30.00\ne,60.00\nf,70.00\n",
		"a,1234.56\nb,-1234.56\nc,777.77\nd,777.77\ne,-1555.54\n",
		"summer a,1.00\nsummer b,2.00\nsummer c,3.00\nsummer d,4.00\n",
	} {
		wantTable(t, newAmounts(), "id,amount\n"+rows, Options{}, "id,amount\n"+rows)
		wantTable(t, new(fakeCluster), "id,amount\n"+rows, byID, "id,amount\n"+rows)
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		text, most := "id,a,b\n", pick(rng, 3, 10, 100, 10_000)
		least := pick(rng, 0, -most)
		for id := range 4 + rng.IntN(30) {
			text += fmt.Sprintf("k%02d,%d,%d\n", id, least+rng.IntN(most-least), least+rng.IntN(most-least))
		}
		c := newCluster("*id string", "a int64", "b int64")
		if _, err := loadOne(t.Context(), c, pipe(t, text), Options{}); err != nil || c.export(base.CSV) != text {
			t.Errorf("%q: %v", text, err)
		}
	}
}
