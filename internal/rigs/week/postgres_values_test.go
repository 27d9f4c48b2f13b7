package week

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// load creates and grants a table. Its columns are written as name:type, with ? after one that is nullable, and a scale after a slash.
func (r *rig) load(name, key, columns string, rows ...string) {
	table := client.Table{Name: name, PrimaryKey: strings.Split(key, ",")}
	for text := range strings.FieldsSeq(columns) {
		var c client.Column
		var scale int
		text, c.Nullable = strings.CutSuffix(text, "?")
		c.Name, text, _ = strings.Cut(text, ":")
		typ, places, _ := strings.Cut(text, "/")
		if _, err := fmt.Sscan(places, &scale); err == nil {
			c.Scale = &scale
		}
		c.Type = schema.Type(typ)
		table.Columns = append(table.Columns, c)
	}
	must.Do(r.admin.CreateTable(r.t.Context(), table))
	r.grant(false, name, "entries")
	r.write(name, rows...)
}

func (r *rig) write(table string, rows ...string) {
	var ops []client.Op
	for _, row := range rows {
		ops = append(ops, client.Put(table, []byte(row)))
	}
	r.commit(ops)
}

func TestPostgreSQLGetsEveryValueExactlyWhateverItsSettings(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4), "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
	d.sql(`CREATE SCHEMA "my ""books"; SET search_path = "my ""books"; ALTER ROLE books SET search_path = "my ""books"`)
	for _, setting := range []string{
		"DateStyle = 'SQL, DMY'", "TimeZone = 'Asia/Kolkata'", "extra_float_digits = -9", "bytea_output = escape", "client_encoding = LATIN1", "standard_conforming_strings = off",
		"default_transaction_isolation = serializable", "statement_timeout = 200", "idle_session_timeout = 200", "synchronous_commit = off",
	} {
		d.sql("ALTER ROLE books SET " + setting)
	}
	columns := map[string][]string{
		"k": {`""`, `"a"`, `"B"`, `"_b"`, `"é"`, `"Z"`, `"😀"`, `"\uffff"`, `"a b"`, `"'; DROP TABLE x; --"`, `"a\n\\.\n"`, `"\\N"`},
		"i": {"-9223372036854775808", "9223372036854775807", "0", "null"},
		"d": {`"999999999999999999999999999999999999.99"`, `"-0.01"`, `"0"`, `"10000"`, "null"},
		"e": {`"0.00000000000000000000000000000000000001"`, `"-0.99999999999999999999999999999999999999"`, `"0.5"`},
		"w": {`"-99999999999999999999999999999999999999"`, `"100000000"`},
		"f": {"0.1", "-1e-7", "1.7976931348623157e308", "5e-324", "1e21", "0", "null"},
		"b": {"true", "false", "null"},
		"s": {`""`, "null", `"cr\r\n\t\"\\ ünï\u0001 "`, `"` + strings.Repeat("long ", 150_000) + `"`, `"NULL"`},
		"t": {`"0001-01-01T00:00:00Z"`, `"1969-12-31T23:59:59.999999Z"`, `"9999-12-31T23:59:59.999999Z"`, `"1582-10-10T14:00:00.5+02:00"`, "null"},
		"y": {`"0001-01-01"`, `"9999-12-31"`, `"1999-12-31"`, "null"},
		"u": {`"ffffffff-0000-4000-8000-00000002a88a"`, `"00000000-0000-0000-0000-000000000000"`, "null"},
		"j": {`{"z":[1.10,1e400,12345678901234567890.5],"a":{"row":null}}`, `"text"`, "[]", "null"},
		"x": {`""`, `"AP8KIiw="`, "null"},
	}
	d.load("all.Types-1", "k", "k:string i:int64? d:decimal/2? e:decimal/38 w:decimal/0 f:float64? b:bool? s:string? t:timestamp? y:date? u:uuid? j:json? x:bytes?")
	for night := range 2 {
		var rows []string
		for i, key := range columns["k"][night:] {
			row := map[string]json.RawMessage{}
			for name, values := range columns {
				row[name] = json.RawMessage(values[i%len(values)])
			}
			row["k"] = json.RawMessage(key)
			rows = append(rows, string(must.Get(json.Marshal(row))))
			d.write("all.Types-1", rows[i])
		}
		d.says(0, "")
		// PostgreSQL reads what was written by itself. It has bytes in another form, and keeps a JSON string's quotes only in a json column.
		var same int
		must.Do(d.conn.QueryRow(t.Context(), `SELECT count(*) FROM "all.Types-1" a JOIN json_populate_recordset(NULL::"all.Types-1", $1) w USING (k)
			WHERE (a.i, a.d, a.e, a.w, a.f, a.b, a.s, a.t, a.y, a.u, a.j::text, a.x) IS NOT DISTINCT FROM
				(w.i, w.d, w.e, w.w, w.f, w.b, w.s, w.t, w.y, w.u, w.j::text, decode(encode(w.x, 'escape'), 'base64'))`, "["+strings.Join(rows, ",")+"]").Scan(&same))
		must.Equal(t, "the rows that are as they were written", same, len(rows))
	}

	must.Get(d.admin.Commit(t.Context(), client.Put("all.Types-1", []byte(`{"k":"old","e":"0","w":"0","f":-0.0,"j":"\u0000"}`))))
	d.says(0, "")
	must.Equal(t, "odd values", d.sql(`SELECT f, j FROM "all.Types-1" WHERE k = 'old'`), `-0|"\u0000"`)
	for _, alteration := range []string{"f = 0", "f = 'NaN'", "d = 'NaN'", "t = 'infinity'", "y = '-infinity'", "j = 'null'", `j = E'[\n]'`, "j = '[1, 2]'", `j = '"a" '`, `j = '{"a":1,"a":2}'`, "s = ''"} {
		d.sql(`UPDATE "all.Types-1" SET ` + alteration + " WHERE k = 'old'")
		d.says(0, "someone has altered it")
	}
	d.write("all.Types-1", `{"k":"nul","e":"0","w":"0","s":"a\u0000b"}`)
	d.says(7, `table "all.Types-1": the target cannot take the copy: in the row {"k":"nul"}, column "s" has a NUL`)
}

func TestPostgreSQLTakesLongAndOddNames(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4), "")
	table, long := strings.Repeat("T", 100), strings.Repeat("é", 40)
	d.load(table, "select,"+long, "select:int64 "+long+`:date xmin:float64? _op:string? a";--%s$1\:int64? t:int64? c:int64?`, `{"select":1,"`+long+`":"2027-01-05"}`)
	d.says(0, "")
	d.write(table, `{"select":1,"`+long+`":"2027-01-05","xmin":1.5,"_op":"x","a\";--%s$1\\":2}`)
	d.says(0, "")
	must.Equal(t, "the row", d.sql(`SELECT "`+long+`", xmin_, _op, "a"";--%s$1\" FROM "`+table+`"`), "2027-01-05|1.5|x|2")

	must.Get(d.admin.AlterTable(t.Context(), table, client.TableChange{Add: []client.Column{{Name: long + "2", Type: schema.Bool, Nullable: true}}}))
	d.says(7, "would both be named")
	d.load(table+"2", "id", "id:int64")
	d.says(7, "pass --adopt")
	d.load("_tidemark_sync", "id", "id:int64")
	d.says(7, "sync's own table", "--adopt")
	d.load("only_key", "id", "id:int64")
	d.says(0, "is not in this copy")
	d.write("only_key", `{"id":1}`)
	d.says(0, "")
}

func TestPostgreSQLInAnotherEncodingRefusesWhatItCannotHold(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4), "ENCODING WIN1252")
	d.load("words", "word", "word:string été:string?", `{"word":"€"}`, `{"word":"é"}`, `{"word":"z"}`) // € comes before é only there
	d.says(0, "")
	d.write("words", `{"word":"é","été":"œ"}`)
	d.says(0, "")
	must.Equal(t, "the rows that were written", d.sql("SELECT * FROM words WHERE xmin = (SELECT xmin FROM _tidemark_tables LIMIT 1)"), "é|œ")
	d.write("words", `{"word":"z","été":"😀"}`)
	d.says(7, "column été")
}
