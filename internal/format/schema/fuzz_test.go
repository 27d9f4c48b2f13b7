package schema

import (
	"bytes"
	"encoding/json"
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
