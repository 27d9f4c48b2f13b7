package load

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// filesOf names some texts a, b and so on. Every second one comes through a pipe.
func filesOf(t *testing.T, texts ...string) (files []File) {
	for i, text := range texts {
		files = append(files, File{Name: string(rune('a' + i)), Content: []func(*testing.T, string) io.Reader{file, pipe}[i%2](t, text)})
	}
	return files
}

func TestEachFileHasItsOwnHeader(t *testing.T) {
	const want = "user,first,last\nann,Ann,Smith\nbob,Bob,Jones\ncy,Cy,Young\n"
	texts := []string{"user,first,last\nann,Ann,Smith\n", "Last;First;User\r\nJones;Bob;bob\r\n", "", gzipped(`{"user":"cy","first":"Cy","last":"Young"}`)}
	for c, opts := range map[*fakeCluster]Options{
		newCluster("*user string", "first string", "last string"): {ExpectRows: new(int64(3))},
		new(fakeCluster): {CreateKey: []string{"user"}},
	} {
		must.Equal(t, "rows", must.Get(Load(t.Context(), c, "t", opts, filesOf(t, texts...)...)).Rows, 3)
		must.Equal(t, "the table", c.export(base.CSV), want)
	}
}

func TestCreateFitsTheTableToAllFiles(t *testing.T) {
	c := new(fakeCluster)
	report := must.Get(Load(t.Context(), c, "t", byID, filesOf(t, "id,zip,n\n1,10115,2\n", "id,zip,n,memo\n2,01067,2.5,x\n")...))
	must.Equal(t, "columns", describe(report.Table.Columns), "id int64, zip string, n decimal(1), memo string?")
	must.Equal(t, "the table", c.export(base.CSV), "id,zip,n,memo\n1,10115,2.0,\n2,01067,2.5,x\n")

	_, err := Load(t.Context(), new(fakeCluster), "t", byID, filesOf(t, "id\n1\n2\n", "id\n3\n1\n")...)
	wantError(t, err, `b: line 3: the key {"id":1} is also that of an earlier row`, "Nothing was loaded.")
}

func TestTheLastFileWinsAndABadOneLoadsNothing(t *testing.T) {
	c := newCluster("*id int64", "n int64")
	_, err := Load(t.Context(), c, "t", Options{}, filesOf(t, "id,n\n1,1\n", "id,n\n2,2\n3,x\n")...)
	wantError(t, err, `b: line 3: column "n"`, "Nothing was loaded.")
	if bad, ok := errors.AsType[*FileError](err); !ok || bad.Name != "b" || len(c.rows) > 0 {
		t.Errorf("the fault is in %v, and %d rows were loaded", bad, len(c.rows))
	}
	must.Get(Load(t.Context(), c, "t", Options{}, filesOf(t, "id,n\n1,1\n2,1\n", "n,id\n2,1\n", "id,n\n2,3\n")...))
	must.Equal(t, "the table", c.export(base.CSV), "id,n\n1,2\n2,3\n")
}

// Each text is right under two readings, so only the user can say which is meant.
func TestBothReadingsOfALineCanBeDeclared(t *testing.T) {
	const accounts, sum = "id,amount\nann,10.00\nbob,25.00\n", "Oslo,35.00\n"
	wantTable(t, newAmounts(), accounts+sum, Options{ExpectRows: new(int64(3))}, "id,amount\n"+sum+"ann,10.00\nbob,25.00\n")
	wantTable(t, newAmounts(), accounts+sum, Options{SkipFooter: 1, ExpectRows: new(int64(2))}, accounts)
	wantRefusal(t, newAmounts(), accounts+sum+"dan,5\n", Options{ExpectRows: new(int64(3))}, "has 4 rows, and --expect-rows is 3")

	const first, second = "user,first,last\nann,Ann,Smith\n", "login,surname,forename\nbob,Jones,Bob\n"
	people := func() *fakeCluster { return newCluster("*user string", "first string", "last string") }
	wantTable(t, people(), first+second, Options{ExpectRows: new(int64(3))}, first+"bob,Jones,Bob\nlogin,surname,forename\n")
	wantRefusal(t, people(), first+second, Options{ExpectRows: new(int64(2))}, "has 3 rows")
	_, err := Load(t.Context(), people(), "t", Options{}, filesOf(t, first, second)...)
	wantError(t, err, "b: line 1", "nor a CSV header with the table's columns", "Nothing was loaded.")

	const titled = "id,ACME\nPeriod,January\nid,city\nA1,Bonn\n"
	wantTable(t, new(fakeCluster), titled, byIDWith(func(o *Options) { o.SkipLines, o.NoTitle = 2, true }), "id,city\nA1,Bonn\n")
	wantTable(t, new(fakeCluster), titled, byIDWith(func(o *Options) { o.NoTitle = true }), "id,ACME\nA1,Bonn\nPeriod,January\nid,city\n")
	wantRefusal(t, new(fakeCluster), titled, byID, "line 3", "the key's own name", "--skip-lines")
	wantRefusal(t, new(fakeCluster), titled, byIDWith(func(o *Options) { o.NoTitle, o.ExpectRows = true, new(int64(1)) }), "has 3 rows")
}

// Each of these lines may be a total or a header, and has the very bytes of an ordinary row. Only a declaration keeps it out.
func TestALineThatNoRuleCanTellFromARowLoadsUnlessItIsDeclared(t *testing.T) {
	for line, text := range map[string]string{
		"Oslo,35":                "id,amount\nann,10\nbob,25\nOslo,35\ndan,5\n",
		"Net,77.15":              "id,amount\na,100.25\nb,-30.10\nc,7.00\nNet,77.15\n",
		"Europe,137.35":          "id,amount\nEurope,137.35\na,100.25\nb,30.10\nc,7.00\n",
		"login,surname,forename": "id,first,last\nann,Ann,Smith\nlogin,surname,forename\nbob,Jones,Bob\n",
		"who,postcode,years":     "id,age,zip\nann,30,1000\nwho,postcode,years\nbob,2000,40\n",
		"city,id":                "id,ACME\nPeriod,January\ncity,id\nBonn,A1\n",
	} {
		c, rows := new(fakeCluster), int64(strings.Count(text, "\n")-1)
		wantRefusal(t, c, text, byIDWith(func(o *Options) { o.ExpectRows = new(rows - 1) }), fmt.Sprintf("has %d rows", rows))
		if _, err := loadOne(t.Context(), c, file(t, text), byID); err != nil || !strings.Contains(c.export(base.CSV), "\n"+line+"\n") {
			t.Errorf("%q has not become a row: %v", line, err)
		}
	}
}

func TestADeclaredHeaderIsNotOverruled(t *testing.T) {
	c := newCluster("*id string", "memo string?")
	wantTable(t, c, "Title\nid,other\nid,memo\na,b\n", Options{SkipLines: 1, NoTitle: true, SkipUnknown: true, Verbatim: true}, "id,memo\na,\nid,\n")
}

func TestTheCountOfAPipeIsCheckedBeforeAnyRowIsWritten(t *testing.T) {
	c := newBalances()
	_, err := loadOne(t.Context(), c, pipe(t, manyRows(2*headBytes)), Options{ExpectRows: new(int64(0))})
	wantError(t, err, "--expect-rows is 0", "Nothing was loaded.")
	if len(c.rows) > 0 {
		t.Errorf("%d rows were loaded", len(c.rows))
	}
}

func TestAFooterIsLeftOutOfAnyInput(t *testing.T) {
	quick.SkipUnlessLong(t)
	const footer = "\nSum: \"unknown\nprinted today"
	for _, rows := range []string{"id,n\n", "id,n\n1,1\n", manyRows(headBytes - 40), manyRows(headBytes + chunkBytes)} {
		for _, text := range []string{rows + footer, rows + footer + "\n\n", strings.ReplaceAll(rows+footer+"\n", "\n", "\r\n"), strings.ReplaceAll(rows+footer, "\n", "\r"), gzipped(rows + footer)} {
			for way, source := range sources {
				report, err := loadOne(t.Context(), sink{newBalances()}, source(t, text), Options{SkipFooter: 3})
				if err != nil || int(report.Rows) != strings.Count(rows, "\n")-1 || !strings.Contains(fmt.Sprint(report.Notes), `starts with "Sum: \"unknown"`) {
					t.Errorf("%.40q from a %s: %d rows, %q, %v", text, way, report.Rows, report.Notes, err)
				}
			}
		}
	}
	wantTable(t, newBalances(), `{"id":1,"n":2}`+"\n"+`{"count":1}`+"\n", Options{SkipFooter: 1}, "id,n\n1,2\n")
	wantRefusal(t, newBalances(), "id,n\n1,2\n", Options{SkipFooter: 3}, "fewer lines than the 3 of --skip-footer")
	wantRefusal(t, newBalances(), "id,n\n1,2\n", Options{SkipFooter: 2}, "leaves not even a header")
	wantTable(t, newBalances(), "(0 rows)\n", Options{SkipFooter: 1, NoHeader: true}, "id,n\n")

	failure := errors.New("the pipe broke")
	text, err := io.ReadAll(&footerCutter{text: io.MultiReader(strings.NewReader("a\nb\n"), iotest.ErrReader(failure)), ends: schema.LF, lines: 1})
	if string(text) != "a\n" || !errors.Is(err, failure) {
		t.Errorf("a broken pipe gives %q and %v", text, err)
	}
}

func TestStraysStopALoadWithOrWithoutCreate(t *testing.T) {
	for text, want := range map[string]string{
		"id\nA1\nB2\n(2 rows)\n":                             `line 4: this line may not be data, since its key is "(2 rows)"`,
		"id\nA1\n\n(1 row(s) affected)\n":                    `line 4: this line may not be data, since its key is "(1 row(s) affected)"`,
		"id\nA1\nB2\n(2 Zeilen)\n":                           `line 4: this line may not be data, since its key is "(2 Zeilen)"`,
		"id\nA1\nB2\n2 rows selected.\n":                     `line 4: this line may not be data, since its key is "2 rows selected."`,
		"id\n-----\nA1\n":                                    `line 2: this line may not be data, since its key is "-----"`,
		"id\nA1\n\\.\n":                                      "line 3: this line may not be data, since it has no values",
		"id\nA1\nid\nB2\n":                                   "line 3: this line may not be data, since it repeats the header",
		"id\nA1\n\ufeffB2\n":                                 "line 3: this line may not be data, since it starts with a byte-order mark",
		"id\n007\n008\nEnd of report\n":                      `line 4: this line may not be data, since column "id" has "End of report" among numbers`,
		"id,a,b\nann,x,$1\nGrand Total,,$1\n":                `line 3: this line may not be data, since its key is "Grand Total"`,
		"id,a,b\nann,x,y\nbob,x,y\nSource: the ledger,,\n":   `line 4: this line may not be data, since it has only "Source: the ledger"`,
		"id,a,b\nname,kg,town\nann,060,Oslo\nbob,070,Rome\n": `line 2: this line may not be data, since column "a" has "kg"`,
	} {
		table := func() *fakeCluster {
			return newCluster([]string{"*id string", "a string?", "b string?"}[:1+strings.Count(text[:6], ",")]...)
		}
		wantRefusal(t, table(), text, Options{}, want, "--skip-footer", "--verbatim")
		wantRefusal(t, table(), text, byID, want)
		wantRefusal(t, new(fakeCluster), text, byID, want)
		must.Get(loadOne(t.Context(), table(), file(t, text), Options{Verbatim: true}))
	}
}

func TestStrayQuotesSwallowNoRowsWithAnyDelimiter(t *testing.T) {
	const want = "id,name,n\n1,Bolt,7\n2,\"\"\"Heavy\",7\n3,Nut,7\n4,\"Pipe 12\"\"\",7\n"
	items := func() *fakeCluster { return newCluster("*id int64", "name string", "n int64") }
	for _, delimiter := range []byte(",;\t|~\x01") {
		text := strings.ReplaceAll("id,name,n\n1,Bolt,7\n2,\"Heavy,7\n3,Nut,7\n4,Pipe 12\",7\n", ",", string(delimiter))
		wantRefusal(t, items(), text, Options{Delimiter: delimiter}, `line 3: column "name"`, "--quoting none")
		wantRefusal(t, new(fakeCluster), text, byIDWith(func(o *Options) { o.Delimiter = delimiter }), `line 3: column "name"`, "--quoting none")
		wantTable(t, items(), text, Options{Delimiter: delimiter, Quoting: NoQuoting}, want)
	}
	memos := func() *fakeCluster { return newCluster("*id int64", "memo string") }
	const address, list = "id,memo\n1,\"5 Main St\nSpringfield, IL\"\n", "id,memo\n1,\"a\n2,b\"\n"
	wantTable(t, memos(), address, Options{}, address)
	wantTable(t, memos(), list, Options{Quoting: CSVQuoting}, list)
	wantTable(t, memos(), list, Options{Verbatim: true}, list)
	wantTable(t, memos().listing("old", list), list, Options{}, list)
}

func TestAnArchiveIsRefused(t *testing.T) {
	const rows = "A1,Bolt\nB2,Nut"
	tarred := func(format tar.Format, name string) string {
		var out bytes.Buffer
		w := tar.NewWriter(&out)
		must.Do(w.WriteHeader(&tar.Header{Name: name, Size: int64(len(rows)), Format: format}))
		must.Get(io.WriteString(w, rows))
		must.Do(w.Close())
		return out.String()
	}
	// The oldest variant has no signature, and so a checksum that is less by the sum of "ustar" and "00".
	v7 := []byte(tarred(tar.FormatUSTAR, "a.csv"))
	clear(v7[257:265])
	var sum int
	must.Get(fmt.Sscanf(string(v7[148:154]), "%o", &sum))
	copy(v7[148:], fmt.Sprintf("%06o", sum-'u'-'s'-'t'-'a'-'r'-2*'0'))
	var zipped bytes.Buffer
	w := zip.NewWriter(&zipped)
	must.Get(io.WriteString(must.Get(w.CreateHeader(&zip.FileHeader{Name: "a.csv"})), rows))
	must.Do(w.Close())
	long := strings.Repeat("a", 200)
	for text, want := range map[string]string{
		tarred(tar.FormatUSTAR, "a.csv"): "a tar archive",
		tarred(tar.FormatGNU, long):      "a tar archive",
		tarred(tar.FormatPAX, long):      "a tar archive",
		string(v7):                       "a tar archive",
		zipped.String():                  "a zip archive",
		"!<arch>\n" + rows:               "an ar archive",
		"070701" + strings.Repeat("0", 104) + "a.csv\x00" + rows: "a cpio archive",
	} {
		for _, stored := range []string{text, gzipped(text), string(zstd.EncodeTo(nil, []byte(text)))} {
			for _, opts := range []Options{{}, {NoHeader: true, Verbatim: true}, {NoHeader: true, SkipLines: 1, SkipFooter: 1}} {
				wantRefusal(t, newCluster("*sku string", "name string"), stored, opts, want, "unpack it")
			}
		}
	}
	const codes = "070701,a\nBZh1,b\nPAR1,c\n"
	for line := range strings.Lines(codes) {
		wantTable(t, newCluster("*sku string", "name string"), line, Options{NoHeader: true}, "sku,name\n"+line)
	}
}

func TestALongZstdWindowIsRefusedWithItsRemedy(t *testing.T) {
	const magic, emptyBlock = "\x28\xb5\x2f\xfd", "\x01\x00\x00"
	for _, header := range []string{"\x00\xa8", "\x00\xa0", "\xa0\x00\x00\x00\x60"} { // windows of 2 and 1 GiB, and one segment of 1.5 GiB
		wantRefusal(t, newBalances(), magic+header+emptyBlock, Options{}, "zstd -d --long=31")
	}
}

func TestANoteNamesNumbersThatStayText(t *testing.T) {
	for _, value := range []string{"4 010", "4\u00a0010", "4\u202f010", "4\u2009010", "4’010", "−007", "5,00\u00a0€"} {
		report := must.Get(loadOne(t.Context(), new(fakeCluster), file(t, "id;units\n1;"+value+"\n"), byID))
		if describe(report.Table.Columns) != "id int64, units string" || !strings.Contains(fmt.Sprint(report.Notes), `column "units" is text`) {
			t.Errorf("%q gives %s, and the notes %q", value, describe(report.Table.Columns), report.Notes)
		}
	}
}
