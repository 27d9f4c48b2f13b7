package load

import (
	"io"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAWordForNullIsNotStoredAsText(t *testing.T) {
	memos := func() *fakeCluster { return newCluster("*id int64", "memo string?") }
	for text, word := range map[string]string{
		`"id","memo"` + "\n" + `1,"Ann"` + "\n" + `2,\N` + "\n":       `\N`,
		"id,memo\n1,Ann\n" + `2,\N` + "\n":                            `\N`,
		"memo,id\nAnn,1\n" + `\N,2` + "\n":                            `\N`,
		"id,memo\r\n1,Ann\r\n" + `2,\N` + "\r\n":                      `\N`,
		"id,memo\n1,Ann\n" + `2.0,\N` + "\n":                          `\N`,
		`"id","memo"` + "\n" + `"1","Ann"` + "\n" + `"2",NULL` + "\n": "NULL",
		"id,memo\n" + `1,"Ann"` + "\n2,NA\n":                          "NA",
	} {
		wantRefusal(t, memos(), text, Options{}, `line 3: column "memo": `+word+" could be text or null: pass --null '"+word+"'")
		wantRefusal(t, new(fakeCluster), text, Options{CreateKey: []string{"id"}}, word+" could be text or null")
		wantTable(t, memos(), text, Options{Null: word}, "id,memo\n1,Ann\n2,\n")
		wantTable(t, memos(), text, Options{Verbatim: true}, "id,memo\n1,Ann\n2,"+word+"\n")
	}
	wantRefusal(t, memos(), `"id","memo"`+"\n1,NULL\n", Options{}, "NULL could be text or null")
	wantRefusal(t, memos(), `1,"ann@example.com"`+"\n2,NULL\n", Options{NoHeader: true}, "NULL could be text or null")
}

func TestAWordForNullIsTextWhereNothingSpeaksForNull(t *testing.T) {
	const want = "id,memo\n1,DE\n2,NA\n"
	memos := func() *fakeCluster { return newCluster("*id int64", "memo string?") }
	wantTable(t, memos(), want, Options{}, want)
	wantTable(t, memos(), `"id","memo"`+"\n1,DE\n2,NA\n", Options{}, want)
	wantTable(t, memos(), `"id","memo"`+"\n"+`1,"DE"`+"\n"+`2,"NA"`+"\n", Options{}, want)
	wantTable(t, memos(), `"id","memo","x"`+"\n"+`1,"DE",NULL`+"\n"+`2,"NA",\N`+"\n", Options{SkipUnknown: true}, want)
	wantTable(t, memos(), "id,memo\n"+`1,"Latin America"`+"\n2,NA\n", Options{}, "id,memo\n1,Latin America\n2,NA\n")
	for _, export := range []string{"id,memo\n" + `1,"a, b"` + "\n2,NULL\n", "id,memo\n" + `1,""` + "\n2,None\n"} {
		wantTable(t, memos(), export, Options{}, export)
	}
}

func TestTheTextFormatsNullIsTextOnlyInAKnownExport(t *testing.T) {
	const export = "id,memo\n" + `a,\N` + "\n"
	memos := func() *fakeCluster { return newCluster("*id string", "memo string?") }
	for name, tc := range map[string]struct {
		cluster *fakeCluster
		input   io.Reader
		opts    Options
	}{
		"a listed file":      {memos().listing("old", export), file(t, export), Options{}},
		"a counted pipe":     {memos().listing("old", export), pipe(t, export), Options{ExpectRows: new(int64(1))}},
		"a stream from pull": {memos(), pipe(t, streamOf("old", export)), Options{}},
		"a copy from pull":   {new(fakeCluster), file(t, backupOf("old", export)), byID},
	} {
		must.Get(loadOne(t.Context(), tc.cluster, tc.input, tc.opts))
		must.Equal(t, "the table from "+name, tc.cluster.export(base.CSV), export)
	}
	wantRefusal(t, memos().listing("old", export+"b,\n"), export, Options{}, `line 2: column "memo": \N could be text or null`)
	wantTable(t, memos(), export, Options{Verbatim: true}, export)
}
