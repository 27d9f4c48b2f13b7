package load

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// wantTable loads text, and compares the table's CSV export.
func wantTable(t *testing.T, c *fakeCluster, text string, opts Options, want string) {
	t.Helper()
	if _, err := loadOne(t.Context(), c, file(t, text), opts); err != nil || c.export(base.CSV) != want {
		t.Errorf("%.200q gives %.200q, %v", text, c.export(base.CSV), err)
	}
}

// wantRefusal loads text, and expects an error with some parts and no rows.
func wantRefusal(t *testing.T, c *fakeCluster, text string, opts Options, parts ...string) {
	t.Helper()
	_, err := loadOne(t.Context(), c, file(t, text), opts)
	wantError(t, err, append(parts, "Nothing was loaded.")...)
	if len(c.rows) > 0 {
		t.Errorf("%.200q: %d rows were loaded", text, len(c.rows))
	}
}

func TestWithoutAHeaderTwoDelimitersThatFitStopTheLoad(t *testing.T) {
	prices := func() *fakeCluster { return newCluster("*sku string", "price decimal") }
	wantRefusal(t, prices(), "\nA1;12,50\n", Options{NoHeader: true}, `line 2: both ',' and ';'`, "--delimiter")
	wantRefusal(t, prices(), "A|1\t12.50\n", Options{NoHeader: true}, `both '\t' and '|'`)
	wantTable(t, prices(), "A1;12,50\n", Options{NoHeader: true, Delimiter: ';'}, "sku,price\nA1,12.50\n")
	wantTable(t, prices(), "A1;12.50\n", Options{NoHeader: true}, "sku,price\nA1,12.50\n")
	wantTable(t, newCluster("*sku string"), "A1\nB2\n", Options{NoHeader: true}, "sku\nA1\nB2\n")
}

func TestRowsAboveAHeaderAreNoTitle(t *testing.T) {
	const february = "id,amount,memo\n3,3.50,rent\n"
	payments := func() *fakeCluster { return newCluster("*id int64", "amount decimal", "memo string?") }
	for january, line := range map[string]string{
		"id,amount\n1,1.50\n2,2.50\n":   "line 2",
		"Amount;ID\n1,50;1\n2,50;2\n":   "line 2",
		"Title\nid,amount\n1,unknown\n": "line 3",
		"Title\n1,1.50\n2,2.50\n":       "line 2",
	} {
		wantRefusal(t, payments(), january+february, Options{}, line+": this looks like a row", "--skip-lines 3")
		wantTable(t, payments(), january+february, Options{SkipLines: 3}, february)
	}
}

func TestRowsAboveAHeaderAreNoTitleEvenIfTheyWouldNotLoad(t *testing.T) {
	dates := func() *fakeCluster { return newCluster("*id int64", "booked timestamp") }
	wantRefusal(t, dates(), "1,01/09/2027\n2,02/09/2027\nid,booked\n", Options{}, "line 1: this looks like a row", "--skip-lines 2")
	wantRefusal(t, dates(), "1,unknown\nid,booked\n", Options{}, "line 1: this looks like a row")
	wantTable(t, dates(), "Bookings as of January 5, 2027\nAccount,4711\nid,booked\n", Options{}, "id,booked\n")

	const february = "id,amount,ccy\nC,7,EUR\n"
	amounts := func() *fakeCluster { return newCluster("*id string", "amount int64", "ccy string") }
	for _, january := range []string{"id,amt,cur,memo\nA,5,EUR,x\n", "ref,amt\nA,5\nB,6\n", "amt;ref;cur\n5;A;EUR\n"} {
		wantRefusal(t, amounts(), january+february, Options{}, "this looks like a row", "--skip-lines")
	}
	wantTable(t, amounts(), "Report,,\nAccount,4711\nPeriod,January\n"+february, Options{}, february)
}

func TestQuotesThatMayBeTextStopTheLoad(t *testing.T) {
	sizes := func() *fakeCluster { return newCluster("*id int64", "size string", "n int64") }
	for _, delimiter := range []string{"\t", "|"} {
		with := func(rows string) string { return strings.ReplaceAll("id~size~n\n1~large~5\n"+rows, "~", delimiter) }
		const first = "id,size,n\n1,large,5\n"
		inches, title := with("2~\"~6\n3~small~7\n4~12\"~8\n"), with("2~\"Heroes\"~6\n")
		for _, text := range []string{inches, title, with("2~\"Weird Al\" Yankovic~6\n")} {
			wantRefusal(t, sizes(), text, Options{}, `line 3: column "size"`, "--quoting none")
			wantRefusal(t, new(fakeCluster), text, verbatim, `line 3: column "size"`, "--quoting none")
		}
		wantTable(t, sizes(), inches, Options{Quoting: NoQuoting}, first+"2,\"\"\"\",6\n3,small,7\n4,\"12\"\"\",8\n")
		wantTable(t, sizes(), title, Options{Quoting: NoQuoting}, first+`2,"""Heroes""",6`+"\n")
		wantTable(t, sizes(), title, Options{Quoting: CSVQuoting}, first+"2,Heroes,6\n")

		const asExcelWrites = "2~\"two\nlines\"~6\n3~\"Smith, Ann\"~7\n4~\"12\"\"\"~8\n"
		wantTable(t, sizes(), with(asExcelWrites), Options{}, first+strings.ReplaceAll(asExcelWrites, "~", ","))
		wantTable(t, sizes(), with("2~\"NULL\"~6\n"), Options{Null: "NULL"}, first+"2,NULL,6\n")
		wantTable(t, sizes(), strings.ReplaceAll(title, "large", `"large"`), Options{}, first+"2,Heroes,6\n")
	}
}

func TestTheMarkOfAJoinedFileIsNoPartOfAKey(t *testing.T) {
	codes := func() *fakeCluster { return newCluster("*id string", "n int64") }
	wantRefusal(t, codes(), "\ufeffA,1\n\ufeffB,2\n", Options{NoHeader: true}, "line 2", "byte-order mark", "--verbatim")
	wantRefusal(t, codes(), "\ufeffid,n\r\nA,1\r\n\ufeffB,2\r\n", Options{}, "line 3", "byte-order mark")
	wantTable(t, codes(), "\ufeffA,1\nB,2\n", Options{NoHeader: true}, "id,n\nA,1\nB,2\n")
}

func TestAColumnIsReadWithOneOrderOfDates(t *testing.T) {
	dates := func() *fakeCluster { return newCluster("*id int64", "day timestamp?") }
	const mixed = "1,20-11-2044\n2,10-13-2044\n"
	wantRefusal(t, dates(), "id,day\n"+mixed, Options{}, `line 3: column "day"`, "--date-order")
	wantRefusal(t, new(fakeCluster), "id,day\n"+mixed, byID, `line 3: column "day"`, "--date-order")
	wantRefusal(t, dates(), "id,day\n"+strings.Repeat("1234567890123456,\n", headBytes/16)+mixed, Options{}, `"20-11-2044"`, "--date-order")
	late := "id,day\n" + strings.Repeat("1234567890123456,\n", headBytes/16) + "1,31.01.2027\n"
	wantTable(t, dates(), late, Options{}, "id,day\n1,2027-01-31T00:00:00.000000Z\n1234567890123456,\n")
	wantRefusal(t, dates(), late+"2,01.02.2027\n", Options{}, `"01.02.2027" could have the day or the month first`)
	wantRefusal(t, dates(), late+strings.Repeat("1234567890123456,\n", chunkBytes/16)+"2,01.31.2027\n", Options{}, `"01.31.2027" does not have`, `such as "31.01.2027"`)
	wantTable(t, dates(), "id,day\n1,20-11-2044\n2,01-12-2044\n", Options{}, "id,day\n1,2044-11-20T00:00:00.000000Z\n2,2044-12-01T00:00:00.000000Z\n")
}

func TestATitleWithACommaIsNoRowOfATableOfText(t *testing.T) {
	const people = "email,name,city\nann@example.test,Ann,Oslo\n"
	table := func() *fakeCluster { return newCluster("*email string", "name string", "city string?") }
	for _, title := range []string{
		"Customers as of January 5, 2027\n", "Report,Customers\n", "Email\nOur customers\n",
		"Acme, Inc.\nCustomers as of January 5, 2027\n\n", "# made by a,b\n# for c,d\n", "Account:,DE123\nPeriod:,January\n",
	} {
		wantTable(t, table(), title+people, Options{}, people)
	}
	wantRefusal(t, table(), "bob@example.test,Bob\ncy@example.test,Cy\n"+people, Options{}, "line 2: this looks like a row")
}

func TestASecondHeaderIsNoRowInAnyOrderOrSpelling(t *testing.T) {
	const first = "email,first,last\nann@example.test,Ann,Smith\n"
	people := func() *fakeCluster { return newCluster("*email string", "first string", "last string") }
	for _, header := range []string{"email,first,last", "email,last,first", "last,first,email", "Email,Last,First", `"E-Mail",surname,first`, "\ufeffLAST,email,First"} {
		text := first + header + "\nbob@example.test,Jones,Bob\n"
		wantRefusal(t, people(), text, Options{}, "line 3", "header", "--verbatim")
		wantRefusal(t, new(fakeCluster), text, Options{CreateKey: []string{"email"}}, "header")
	}
	// Here the keys ascend as an export's do, but the names are the very ones of the header.
	wantRefusal(t, people(), first+"email,last,first\nzoe@example.test,Jones,Zoe\n", Options{}, "line 3", "header")
	wantRefusal(t, people(), "email,first,last\n007@example.test,Ann,Smith\nEmail,Last,First\nzoe@example.test,Jones,Zoe\n", Options{}, "line 3", "header")
	wantRefusal(t, newCluster("*name string", "2026 int64", "2027 int64"), "name,2026,2027\nz,1,2\nname,2027,2026\ny,3,4\n", Options{}, "line 3", "header")
	const ordinary = first + "email,Em,Ail\nfirst@example.test,first,last\ntest,First,Last\nzoe,First,Smith\nzora,Zora,Last\n"
	wantTable(t, people(), ordinary, Options{}, ordinary)
}

func TestASecondHeaderWithOtherNamesIsNoRow(t *testing.T) {
	const first, below = "email,first,last\nAnn@example.test,Ann,Smith\n", "\nzoe@example.test,Jones,Zoe\n"
	people := func() *fakeCluster { return newCluster("*email string", "first string", "last string") }
	for _, header := range []string{"mail,last,first", "First,Last,Email Address", "\ufeffKontakt,Nachname,Vorname"} {
		for _, opts := range []Options{{}, {Verbatim: true}} {
			c := people()
			_, err := loadOne(t.Context(), c, pipe(t, first+header+below), opts)
			if opts.Verbatim {
				must.Do(err)
				must.Equal(t, "rows with --verbatim", len(c.rows), 3)
			} else {
				wantError(t, err, "line 3", "joined to this one", "--verbatim")
				must.Equal(t, "the rows of a pipe", c.export(base.CSV), first)
			}
		}
		wantRefusal(t, people(), first+header+below, Options{}, "line 3", "joined to this one", "--verbatim")
		wantRefusal(t, new(fakeCluster), first+header+below, Options{CreateKey: []string{"email"}}, "line 3", "joined to this one")
	}

	const contacts = "id,kind,email\nbob,email,bob@example.test\nc17,email,none\ncy,email,\n"
	wantTable(t, newCluster("*id string", "kind string", "email string?"), contacts, Options{}, contacts)
	const settings = "name,value\ncolour,red\nname,Ann\n"
	wantTable(t, newCluster("*name string", "value string"), settings, Options{}, settings)
	const unknown = "id,age,zip\nann,30,1000\nbob,none,unknown\ncy,40,2000\n"
	wantTable(t, new(fakeCluster), unknown, byID, unknown)
}

func TestAnExportWithARowLikeItsHeaderLoadsBack(t *testing.T) {
	labels := func() *fakeCluster { return newCluster("*key string", "value string") }
	for _, export := range []string{"key,value\nA,1\nKey,Value\nx,B\n", "key,value\na,b\nkey,value\nz,y\n", "key,value\na,b\nvalue,key\n"} {
		wantTable(t, labels().listing("original", export), export, Options{}, export)
		wantTable(t, labels(), backupOf("original", export), Options{}, export)
		wantTable(t, labels(), streamOf("original", export), Options{}, export)
		wantTable(t, new(fakeCluster), backupOf("original", export), Options{CreateKey: []string{"key"}}, export)
		// The same text fits joined files as well, so the user has to say which it is.
		wantRefusal(t, labels().listing("original", strings.ToUpper(export)), export, Options{}, "line 3", "header", "--verbatim")
		wantTable(t, labels(), export, Options{Verbatim: true}, export)
	}
	joined := backupOf("a", "key,value\na,b\n") + backupOf("b", "value,key\ny,z\n")
	wantRefusal(t, labels(), joined, Options{}, "line 3", "header", "--verbatim")
}

func TestAColumnIsReadWithOneDecimalMark(t *testing.T) {
	quick.SkipUnlessLong(t)
	long := func(row, last string) string {
		return "id\tamount\tn\n" + strings.Repeat(row+"\n", headBytes/len(row)) + last + "\n"
	}
	amounts := func() *fakeCluster { return newCluster("*id int64", "amount decimal", "n int64") }
	text := long("1\t2.500\t7", "2\t1.234,56\t7")
	wantRefusal(t, amounts(), text, Options{}, `column "amount": "1.234,56" has another decimal mark`, "--decimal-mark")
	wantTable(t, amounts(), text, Options{DecimalMark: ','}, "id,amount,n\n1,2500.00,7\n2,1234.56,7\n")
	wantRefusal(t, amounts(), long("1\t2,500\t7,0", "2\t1,234.56\t7,0"), Options{}, `"1,234.56" has another decimal mark`)
	wantRefusal(t, amounts(), long("1\t2.5\t1,000", "2\t2.5\t1.000.000"), Options{}, `"1.000.000" has another decimal mark`)
	wantTable(t, amounts(), long("1\t2.500\t7", "2\t1,234.56\t7"), Options{}, "id,amount,n\n1,2.50,7\n2,1234.56,7\n")
	wantTable(t, amounts(), strings.ReplaceAll(long("1\t2\t7", "2\t1,5\t7"), "\t", ";"), Options{}, "id,amount,n\n1,2.00,7\n2,1.50,7\n")
}

func TestMissingColumnsAreNotSpeltOut(t *testing.T) {
	columns := []string{"first string?", "*id int64"}
	for i := range 200 {
		columns = append(columns, fmt.Sprintf("attribute_%d string?", i))
	}
	c := newCluster(columns...)
	c.beforeCommit = func(ops []client.Op) error {
		if got := string(ops[0].Row); got != `{"id":1,"attribute_7":"x"}` {
			t.Errorf("the row is sent as %.100s", got)
		}
		return nil
	}
	must.Equal(t, "rows", must.Get(loadOne(t.Context(), c, file(t, "id,attribute_7\n1,x\n"), Options{})).Rows, 1)
}

func TestNoLineEndBecomesPartOfAValue(t *testing.T) {
	bySKU := Options{CreateKey: []string{"sku"}}
	for _, text := range []string{
		"sku,\"unit\rprice\"\r\nA1,3\r\nA2,4\r\n",
		"sku;\"unit\rprice\"\nA1;3\nA2;4\n",
		"sku,\"unit\nprice\"\rA1,3\rA2,4\r",
		"sku,unit price\rA1,3\r\nA2,4\r\n",
		"sku,unit price\rA1,3\n\"A2\",4\r",
		"sku,unit price\r\r\nA1,3\r\r\nA2,4\r\r\n",
	} {
		wantTable(t, new(fakeCluster), text, bySKU, "sku,unit price\nA1,3\nA2,4\n")
	}
	memos := func() *fakeCluster { return newCluster("*sku string", "memo string") }
	wantTable(t, memos(), "A1,\"x\ry\"\r\nA2,z\r\n", Options{NoHeader: true}, "sku,memo\nA1,\"x\ry\"\nA2,z\n")
	wantTable(t, memos(), "sku\tmemo\nA1\tx\ry\n", Options{}, "sku,memo\nA1,\"x\ry\"\n")
	wantTable(t, memos(), "\"Title\rsku,memo\rA1,x\r", Options{SkipLines: 1}, "sku,memo\nA1,x\n")
	wantRefusal(t, memos(), "sku,memo\rA1,x\r\nA2,y\nA3\r", Options{}, "line 4")
}

func TestCreateStopsAtPointsBesideDecimalCommas(t *testing.T) {
	const sheet = "id\tcount\tprice\n1\t1.200\t1.019,99\n2\t30\t5,00\n"
	wantRefusal(t, new(fakeCluster), sheet, byID, `"count"`, "--decimal-mark")
	for _, shows := range []string{"0,5", "5,00 €", "12,5%", "12,50 EUR", "Fr. 12,50", "12,5 °C", "1.200.000", "1.234.567.890"} {
		wantRefusal(t, new(fakeCluster), "id\tcount\tsize\tprice\n1\t1.200\t2.5\t-\n2\t30\tXL\t"+shows+"\n", byID, `"count"`, "--decimal-mark")
	}
	wantTable(t, new(fakeCluster), sheet, byIDWith(func(o *Options) { o.DecimalMark = ',' }), "id,count,price\n1,1200,1019.99\n2,30,5.00\n")
	const pings = "id,host,ms\n1,172.217.164.110,12.345\n"
	wantTable(t, new(fakeCluster), pings, byID, pings)
	wantTable(t, new(fakeCluster), sheet, verbatim, "id,count,price\n1,1.200,\"1.019,99\"\n2,30,\"5,00\"\n")
	const bothMarks = "id\trate\tfee\tdays\n1\t1.085\t0.5\t3,7\n"
	wantRefusal(t, new(fakeCluster), bothMarks, byID, `"rate"`, "--decimal-mark")
	wantTable(t, new(fakeCluster), bothMarks, byIDWith(func(o *Options) { o.DecimalMark = '.' }), "id,rate,fee,days\n1,1.085,0.5,\"3,7\"\n")
}

func TestCreateTakesNoTitleForTheHeader(t *testing.T) {
	const rows = "id,city,n\nA1,Bonn,3\nA2,Ulm,4\n"
	wantTable(t, new(fakeCluster), "id,,\n"+rows, byID, rows)
	for _, title := range []string{"id,ACME Ltd,Bonn\n\n", "Sorted by,id\n\n", "ID,ACME Ltd\nPeriod,January\n"} {
		wantRefusal(t, new(fakeCluster), title+rows, byID, "line 3: both this line and line 1", "--skip-lines 2")
		wantTable(t, new(fakeCluster), title+rows, byIDWith(func(o *Options) { o.SkipLines = 2 }), rows)
	}
	const languages, states, users = "id,language\nde,German\nid,Indonesian\n", "id,state\nHI,Hawaii\nID,Idaho\n", "id,language\nann,de\nbob,id\n"
	wantTable(t, new(fakeCluster), languages, byIDWith(func(o *Options) { o.NoTitle = true }), languages)
	wantTable(t, new(fakeCluster), languages, verbatim, languages)
	for _, title := range []string{"id,ACME,Bonn\nPeriod,January,2027\n", "ID,ACME,Bonn\nPeriod,January,2027\n"} {
		wantRefusal(t, new(fakeCluster), title+rows, byID, "line 3", "the key's own name", "--skip-lines", "Nothing was loaded.")
	}
	var long strings.Builder
	for i := range 2 * headerSearchLines {
		fmt.Fprintf(&long, "note%d,a,b\n", i)
	}
	wantRefusal(t, new(fakeCluster), "id,ACME,Bonn\n"+long.String()+rows, byID, "line 102", "the key's own name")
	wantRefusal(t, new(fakeCluster), "id,ACME Ltd\nid,city\nA1,Bonn\n", byID, "line 2: both this line and line 1", "--verbatim")
	wantTable(t, new(fakeCluster), "id,language\nid,Indonesian\n", verbatim, "id,language\nid,Indonesian\n")
	wantRefusal(t, new(fakeCluster), ",id\n0,ID\n1,CA\n", byID, "line 2", "a column without a name")
	wantTable(t, new(fakeCluster), states, byID, states)
	wantTable(t, new(fakeCluster), users, byID, users)
}

func TestAnExactNameWinsOverOneThatResemblesIt(t *testing.T) {
	memos := func() *fakeCluster { return newCluster("*id int64", "memo string") }
	for _, text := range []string{
		"_id,id,memo\n65f1,1,a\n65f2,2,b\n",
		`{"_id":{"$oid":"65f1"},"id":1,"memo":"a"}` + "\n" + `{"_id":7,"memo":"b","id":2}` + "\n",
	} {
		wantTable(t, memos(), text, Options{SkipUnknown: true}, "id,memo\n1,a\n2,b\n")
		wantRefusal(t, memos(), text, Options{}, `"_id" is not in table`, "--skip-unknown")
	}
	sparse := func() *fakeCluster { return newCluster("*id int64", "type string?") }
	const without, with = `{"id":1,"_type":"doc"}` + "\n", `{"id":2,"_type":"doc","type":"a"}` + "\n"
	wantTable(t, sparse(), without+with, Options{SkipUnknown: true}, "id,type\n1,\n2,a\n")
	wantRefusal(t, sparse(), strings.Repeat(without, headBytes/len(without)+1)+with, Options{SkipUnknown: true}, `"type" is given twice`)
	wantRefusal(t, memos(), "_id,ID,memo\n1,1,a\n", Options{SkipUnknown: true}, `"id" twice`)
}

func TestEscapesStopATextDumpWithAnyDelimiter(t *testing.T) {
	memos := func() *fakeCluster { return newCluster("*id int64", "memo string?") }
	dump := Options{NoHeader: true, Null: `\N`}
	for _, text := range []string{`1|a\nb`, `1,C:\\x`, `1,"C:\\x"`} {
		wantRefusal(t, memos(), text+"\n", dump, "line 1", "escapes", "--verbatim")
	}
	wantTable(t, memos(), `1,\N`+"\n"+`2,"\N"`+"\n"+`3,C:\Users`+"\n"+`4,""`+"\n", dump, "id,memo\n1,\n"+`2,\N`+"\n"+`3,C:\Users`+"\n"+`4,""`+"\n")
	dump.Verbatim = true
	wantTable(t, memos(), `1|a\nb`+"\n"+`2|\N`+"\n", dump, "id,memo\n"+`1,a\nb`+"\n2,\n")
}

func TestCreateLosesNoCodeInATableThatItMadeEarlier(t *testing.T) {
	const first = "account,phone,fee\n1234,4930123,0.50\n"
	create := Options{CreateKey: []string{"account"}}
	for later, value := range map[string]string{
		"account,phone,fee\n01234,4930999,1\n":              `"01234"`,
		"account,phone,fee\n5,+4930999,1\n":                 `"+4930999"`,
		"account,phone,fee\n5,1,(1)\n":                      `"(1)"`,
		`{"account":"01234","phone":1,"fee":"1.00"}` + "\n": `"01234"`,
	} {
		c := new(fakeCluster)
		wantTable(t, c, first, create, first)
		_, err := loadOne(t.Context(), c, file(t, later), create)
		wantError(t, err, value+" could be a code", "Nothing was loaded.")
		wantTable(t, c, first+"5,-1,-2.5\n", create, "account,phone,fee\n5,-1,-2.50\n1234,4930123,0.50\n")
		if _, err := loadOne(t.Context(), c, file(t, later), Options{}); err != nil {
			t.Errorf("%q without --create: %v", later, err)
		}
	}
}

func TestExcelsLineForTheDelimiterIsNoRow(t *testing.T) {
	wantTable(t, newCluster("*id string", "memo string?"), "sep=;\r\nid;memo\r\nA1;x\r\n", Options{}, "id,memo\nA1,x\n")
}
