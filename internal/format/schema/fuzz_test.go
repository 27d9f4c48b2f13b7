package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// roundTrips checks that an accepted row comes back from both formats.
func roundTrips(t *testing.T, table *Table, row Row) {
	for _, f := range formats {
		line := table.AppendLine(nil, f, row)
		if back, err := table.ParseLine(f, line); err != nil || !bytes.Equal(back, row) || RowLen(f, line) != len(line) {
			t.Fatalf("%q reads back as %x (%v), want %x", line, back, err, row)
		}
	}
}

func FuzzParseRow(f *testing.F) {
	f.Add([]byte(`{"k":1,"i":-2,"d":"3.5","f":4e-9,"b":true,"s":"\u0000é,","t":"2027-01-05T09:30:00.5+01:00"}`))
	for object := range badRows {
		f.Add([]byte(object))
	}
	f.Fuzz(func(t *testing.T, object []byte) {
		before := bytes.Clone(object)
		key, _ := everyType.RoutingKey(object)
		row, err := everyType.ParseRow(nil, object)
		if !bytes.Equal(object, before) {
			t.Fatalf("parsing changed %q to %q", before, object)
		}
		if err != nil {
			return
		}
		if !json.Valid(object) || !bytes.Equal(key, everyType.AppendKey(nil, row)) {
			t.Fatalf("accepted %q, and routed it by %x", object, key)
		}
		roundTrips(t, everyType, row)
	})
}

func FuzzParseCSV(f *testing.F) {
	f.Add([]byte("1,-2,3.50,4e-9,true,\"a\"\"\r\n\",2027-01-05T09:30:00.000000Z\n"))
	f.Add([]byte("1,,,,,,\n"))
	f.Fuzz(func(t *testing.T, line []byte) {
		if row, err := everyType.ParseLine(base.CSV, line); err == nil {
			roundTrips(t, everyType, row)
		}
	})
}

func FuzzDecodeKey(f *testing.F) {
	table := goldenTable()
	for object := range bytes.Lines(must.Get(os.ReadFile("testdata/input.ndjson"))) {
		f.Add(must.Get(table.RoutingKey(object)))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		object, err := table.AppendKeyJSON(nil, key)
		if err != nil {
			return
		}
		if back, err := table.ParseKey(object); !bytes.Equal(back, key) && base.CodeOf(err) != base.TooLarge {
			t.Fatalf("%x decodes to %s, which encodes to %x (%v)", key, object, back, err)
		}
	})
}

// An update of a row that was stored before its last columns were added gives what a put of the merged object would.
func FuzzParseAssignments(f *testing.F) {
	for _, set := range []string{`{"memo":"a\"b"}`, `{"late":"2027-01-10T00:00:00Z","n":-5}`, `{"doc":{"a":[1]},"memo":null}`, `{"id":1}`, `{}`, `{"n":1,"n":2}`} {
		f.Add([]byte(set))
	}
	columns := []Column{
		{Name: "n", Type: Int64}, {Name: "id", Type: Int64}, {Name: "memo", Type: String, Nullable: true},
		{Name: "doc", Type: JSON, Nullable: true}, {Name: "late", Type: Timestamp, Nullable: true},
	}
	early := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: columns[:3]}))
	table := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: columns}))
	const old = `{"n":1,"id":2,"memo":"old"}`
	f.Fuzz(func(t *testing.T, set []byte) {
		all, err := table.ParseAssignments(set, false)
		if err != nil {
			return
		}
		var merged map[string]json.RawMessage
		must.Do(json.Unmarshal([]byte(old), &merged), json.Unmarshal(set, &merged))
		object := []byte("{")
		for name, value := range merged {
			object = fmt.Appendf(object, "%q:%s,", name, value)
		}
		object[len(object)-1] = '}'
		got, _ := table.FromStored(new([]byte), table.Assign(must.Get(early.ParseRow(nil, []byte(old))), all))
		must.Equal(t, "the row", got, must.Get(table.ParseRow(nil, object)))
	})
}
