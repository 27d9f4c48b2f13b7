package load

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

var byID = Options{CreateKey: []string{"id"}}

func byIDWith(change func(*Options)) Options {
	opts := byID
	change(&opts)
	return opts
}

var verbatim = byIDWith(func(o *Options) { o.Verbatim = true })

func describe(columns []schema.Column) string {
	var parts []string
	for _, column := range columns {
		part := column.Name + " " + string(column.Type)
		if column.Scale != nil {
			part += fmt.Sprintf("(%d)", *column.Scale)
		}
		parts = append(parts, part+map[bool]string{true: "?"}[column.Nullable])
	}
	return strings.Join(parts, ", ")
}

func TestCreateProposesTypesThatLoseNothing(t *testing.T) {
	for _, c := range []struct {
		text          string
		opts          Options
		columns, rows string
	}{
		{
			"Accounts\nID,zip,phone,price,rate,ok,day,big,none,code\n" +
				"1,01234,+4930123,1.5,1.5e-9,t,31/01/2027,99999999999999999999,,12E4\n" +
				",,,,,,,,,\n" +
				"2,99999,+4930124,-10.125,2,FALSE,,1,,1\n", byID,
			"ID int64, zip string, phone string, price decimal(3), rate float64, ok bool, day date?, big decimal(0), none string?, code string",
			"1,01234,+4930123,1.500,1.5e-9,true,2027-01-31,99999999999999999999,,12E4\n2,99999,+4930124,-10.125,2,false,,1,,1\n",
		},
		{"id,ok\n1,true\n\ufeffid,ok\n2,false\n", byID, "id int64, ok bool", "1,true\n2,false\n"},
		{"ID\nid;memo\n1;a\n", byID, "id int64, memo string", "1,a\n"},
		{"id,items,rate\n1,\"3,7\",1.085\n2,9,0.250\n", byID, "id int64, items string, rate decimal(3)", "1,\"3,7\",1.085\n2,9,0.250\n"},
		{"id;price;rate\n1.0;1,50;1,085\n1;1.000,25;1,250\n", byID, "id string, price decimal(2), rate decimal(3)", "1,1000.25,1.250\n1.0,1.50,1.085\n"},
		{"id;n;m\n1;3,5;1.085\n2;4;7\n", byIDWith(func(o *Options) { o.DecimalMark = ',' }), "id int64, n decimal(1), m int64", "1,3.5,1085\n2,4.0,7\n"},
		{"id,price\n1.0,\"1,234.50\"\n2.0,20\n", byID, "id int64, price decimal(2)", "1,1234.50\n2,20.00\n"},
		{"id,v,host,note,sex\n1,1.1,192.168.100.200,(1),f\n2,1.10,172.100.100.100,(2),f\n", byID,
			"id int64, v string, host string, note string, sex string", "1,1.1,192.168.100.200,(1),f\n2,1.10,172.100.100.100,(2),f\n"},
		{"id,n\n1,\"\"\n2,\n3,5\n", byID, "id int64, n string?", "1,\"\"\n2,\n3,5\n"},
		{"id\tmemo\n1\t\\N\n2\t\n3\tC:\\dir\n", byIDWith(func(o *Options) { o.Null = `\N` }), "id int64, memo string?", "1,\n2,\"\"\n3,C:\\dir\n"},
		{"id\tn\tday\n\\N\t1,234\t01/02/2027\nTotal\t5\t01/03/2027\n", verbatim, "id string, n string, day string", "Total,5,01/03/2027\n\\N,\"1,234\",01/02/2027\n"},
		{"id,a,b,c,d\n1,12,5,5,true\n2, 12, ,\"\", true\n", byID, "id int64, a string, b string, c string, d string", "1,12,5,5,true\n2, 12, ,\"\", true\n"},
		{"id,n\n1,  7\n2, 12\n3,120\n", byID, "id int64, n int64", "1,7\n2,12\n3,120\n"},
		{"id,slot,at\n1,2027-01-31 09:30-10:30,2027-01-31 09:30:00-05:00\n", byID, "id int64, slot string, at timestamp", "1,2027-01-31 09:30-10:30,2027-01-31T14:30:00.000000Z\n"},
		{`"id","memo","n"` + "\n" + `"1","","5"` + "\n" + `"2","x",""`, byIDWith(func(o *Options) { o.AssumeWhole = true }), "id int64, memo string, n int64?", "1,\"\",5\n2,x,\n"},
		{"id,memo,n\n1,\"\",5\n2,x,\"\"\n", byIDWith(func(o *Options) { o.Null = `""` }), "id int64, memo string?, n int64?", "1,,5\n2,x,\n"},
		{"\"net\namount\",id\r\n2.50,1\r\n", byID, "net amount decimal(2), id int64", "2.50,1\n"},
		{"id,n\na,1\nb,2\nc,3\n", byID, "id string, n int64", "a,1\nb,2\nc,3\n"},
		{"id,n\na,1\nb,2\nc,3\nd,6\n", byID, "id string, n int64", "a,1\nb,2\nc,3\nd,6\n"},
		{"id,n\n1,1\n2,2\n3,3\n4,6\n", byID, "id int64, n int64", "1,1\n2,2\n3,3\n4,6\n"},
		{"id,n\nTotalEnergies,7\nb,2\nc,3\n", byID, "id string, n int64", "TotalEnergies,7\nb,2\nc,3\n"},
		{"id\nverb\nid\n", verbatim, "id string", "id\nverb\n"},
		{
			`{"id":"1","fee":"1.50","v":"1.10","f":0.5,"at":"2027-01-05T09:30:00.000000Z"}` + "\n" +
				`{"id":"2","fee":"2.00","v":"1.1","f":2,"at":null,"late":true}`, Options{CreateKey: byID.CreateKey, NullMissing: true},
			"id string, fee decimal(2), v string, f float64, at timestamp?, late bool?", "1,1.50,1.10,0.5,2027-01-05T09:30:00.000000Z,\n2,2.00,1.1,2,,true\n",
		},
		{`{"id":1.0,"n":9007199254740993}` + "\n" + `{"id":2.0,"n":0.5}`, byID, "id int64, n decimal(1)", "1,9007199254740993.0\n2,0.5\n"},
	} {
		for way, source := range sources {
			cluster := new(fakeCluster)
			for _, created := range []bool{true, false} {
				report, err := loadOne(t.Context(), cluster, source(t, c.text), c.opts)
				if err != nil {
					t.Fatalf("%q from a %s: %v", c.text, way, err)
				}
				_, rows, _ := strings.Cut(cluster.export(base.CSV), "\n")
				if got := describe(report.Table.Columns); got != c.columns || rows != c.rows || report.Created != created {
					t.Errorf("%q from a %s gives %s:\n%s", c.text, way, got, rows)
				}
			}
		}
	}
}

func TestCreateStopsAndNamesTheCause(t *testing.T) {
	const names = "id,city,amount\nann,Oslo,1.50\nbob,Rome,2.25\n"
	for text, want := range map[string]string{
		"id\tmemo\n1\tline1\\nline2\n":                       `line 2: column "memo": "line1\\nline2" could be text, or have the escapes`,
		"id\tmemo\n1\tC:\\\\dir\n":                           "could be text, or have the escapes",
		"id,memo\n1,a\n2,\\N\n":                              `line 3: column "memo": \N could be text or null`,
		"id;items\n1;3,7\n2;12,14\n":                         `column "items" has values such as 3,7`,
		"id;price;rate\n1;3,70;1.085\n":                      `column "rate": "1.085" could have a decimal mark`,
		"id,n,price\n1,\"100,200\",1.50\n":                   `column "n": "100,200" could have a decimal mark`,
		"id,from,to\n1,31/01/2027,01/02/2027\n":              `column "to": "01/02/2027" could have the day or the month first`,
		"id,n\n1,5\n2,6\nAll accounts,11\n":                  `line 4: this line may not be data, since column "id" has "All accounts" among numbers`,
		"id\n1\n2\n(2 rows)\n":                               "line 4: this line may not be data",
		"id,kg\nname,weight\nann,60\nbob,70\n":               `line 2: this line may not be data, since column "kg" has "weight"`,
		names + "Grand Total,,9.75\n":                        `line 4: this line may not be data, since its key is "Grand Total"`,
		names + "TOTAL EUR,,3.75\n":                          `line 4: this line may not be data, since its key is "TOTAL EUR"`,
		names + "cy,Bern,-0.50\nInsgesamt,,3.26\n":           "line 5: this line may not be data",
		"id;n\nAll;1.300,50\na;1.000,25\nb;300,00\nc;0,25\n": `line 2: this line may not be data, since "All;1.300,50" has the sum`,
		"id,a,b\nann,x,y\nb,id,a\nx,y,bob\n":                 "line 3: this line may not be data, since it repeats the header",
		names + "Total Assets,,$3.75\ncy,Bern,1\n":           `line 4: this line may not be data, since its key is "Total Assets"`,
		names + "Source: the ledger,,\n":                     `line 4: this line may not be data, since it has only "Source: the ledger"`,
		"id,city\n----,----\nann,Oslo\n":                     `line 2: this line may not be data, since its key is "----"`,
		"id,city\nann,Oslo\n\"ID\",\"City\"\nbob,Rome\n":     "line 3: this line may not be data, since it repeats the header",
		"id\nann\n\\.\n":                                     "line 3: this line may not be data",
		`{"id":1.5}`:                                         `column "id" is in the key`,
		`{"id":[1]}`:                                         `column "id" is in the key`,
		`{"id":1,"a":1}` + "\n" + `{"id":2,"a":"1"}`:         `column "a" has JSON strings beside numbers`,
		`{"id":1,"a":1e-400}`:                                `column "a" has JSON numbers or booleans that no one type keeps`,
	} {
		c := new(fakeCluster)
		_, err := loadOne(t.Context(), c, pipe(t, text), byID)
		wantError(t, err, want, "Nothing was loaded.")
		if c.table != nil {
			t.Errorf("%q created a table", text)
		}
	}
}

func TestCreateStudiesAllOfAPipe(t *testing.T) {
	var text strings.Builder
	text.WriteString("id,code\n")
	for i := 0; text.Len() < 2*headBytes; i++ {
		fmt.Fprintf(&text, "%d,%d\n", i, 1e17+i)
	}
	text.WriteString("-1,007\n")
	report, err := loadOne(t.Context(), new(fakeCluster), pipe(t, text.String()), byIDWith(func(o *Options) { o.DryRun = true }))
	if got := describe(report.Table.Columns); err != nil || got != "id int64, code string" || !strings.Contains(report.Notes[0], `"code" is text`) {
		t.Errorf("got %s, %q, %v", got, report.Notes, err)
	}
}
