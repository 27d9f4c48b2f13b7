package schema

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var sampleValues = []struct {
	Type
	json string
}{
	{Int64, `-70000`}, {Decimal, `"12.50"`}, {Float64, `1.5`}, {Bool, `true`}, {String, `"SECRET"`}, {Timestamp, `"2027-01-08T01:02:03.000004Z"`},
	{Date, `"2027-01-08"`}, {UUID, `"0f8fad5b-d9cb-469f-a165-70867728950e"`}, {JSON, `{"a":[1]}`}, {Bytes, `"AP8K"`},
}

// Names are few, so columns are often dropped and added again.
func TestEveryRevisionReadsEveryStoredRow(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		column := func(name string) Column {
			return Column{Name: name, Type: sampleValues[random.IntN(len(sampleValues))].Type, Nullable: random.IntN(2) == 0}
		}
		last := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{column("a"), {Name: "k", Type: Int64}, column("b"), column("c")}}))
		for range 6 {
			var change Change
			for _, i := range random.Perm(4)[:1+random.IntN(2)] {
				name := "abcd"[i : i+1]
				_, exists := last.Column(name)
				if exists {
					change.Drop = append(change.Drop, name)
				}
				if !exists || random.IntN(3) == 0 {
					change.Add = append(change.Add, column(name))
				}
			}
			last = must.Get(last.Alter(must.Get(change.Check())))
		}
		for written := range last.Revision() + 1 {
			checkStoredRow(t, last, last.At(written))
		}
	}
}

// lineOf returns the row in which the columns that two revisions share have a value, as the first shows it.
func lineOf(reader, writer *Table) string {
	var members []string
	for i, c := range reader.Definition().Columns {
		value := "null"
		for _, sample := range sampleValues {
			if j, ok := writer.Column(c.Name); ok && writer.Place(j) == reader.Place(i) && sample.Type == c.Type {
				value = sample.json
			}
		}
		members = append(members, fmt.Sprintf("%q:%s", c.Name, value))
	}
	return "{" + strings.Join(members, ",") + "}\n"
}

func checkStoredRow(t *testing.T, last, writer *Table) {
	parsed := must.Get(writer.ParseRow(nil, []byte(lineOf(writer, writer))))
	stored := writer.ToStored(parsed)
	if !bytes.Equal(last.Places().AppendKey(nil, stored), writer.AppendKey(nil, parsed)) {
		t.Fatalf("%+v: the stored row has another key", last.History())
	}
	for r := range last.Revision() + 1 {
		reader, scratch := last.At(r), new([]byte)
		row, ok := reader.FromStored(scratch, stored)
		if ok != (r >= writer.Revision()) {
			t.Fatalf("%+v: revision %d takes a row of revision %d: %t", last.History(), r, writer.Revision(), ok)
		}
		want := lineOf(reader, writer)
		if ok && !bytes.Equal(row, must.Get(reader.ParseRow(nil, []byte(want)))) {
			t.Fatalf("%+v: revision %d reads %s, want %s", last.History(), r, reader.AppendLine(nil, base.NDJSON, row), want)
		}
		erased := reader.Erase(stored)
		if erased == nil {
			erased = stored
		} else if _, ok := last.At(r-1).FromStored(scratch, erased); ok || reader.Erase(erased) != nil {
			t.Fatalf("%+v: a row that revision %d has erased is not known as such", last.History(), r)
		}
		if ok && bytes.Count(erased, []byte("SECRET")) != strings.Count(want, "SECRET") || reader.MeasureStored(erased) != reader.MeasureStored(stored) || last.MeasureStored(erased) != last.MeasureStored(stored) {
			t.Fatalf("%+v: revision %d erases %q to %q", last.History(), r, stored, erased)
		}
	}
}

func TestChangesThatAreRefused(t *testing.T) {
	table := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{{Name: "k", Type: Int64}, {Name: "v", Type: String}}}))
	many := make([]Column, MaxColumns-1)
	for i := range many {
		many[i] = Column{Name: fmt.Sprint("c", i), Type: Bool}
	}
	for want, change := range map[string]Change{
		`name a column`:                    {},
		`"k", which is in the primary key`: {Drop: []string{"k"}},
		`cannot drop unknown column "w"`:   {Drop: []string{"w"}},
		`cannot drop unknown column "v"`:   {Drop: []string{"v", "v"}},
		`already has a column "v"`:         {Add: []Column{{Name: "v", Type: String}}},
		`column "w" is defined twice`:      {Add: []Column{{Name: "w", Type: String}, {Name: "w", Type: Bool}}},
		`unknown type "text"`:              {Add: []Column{{Name: "w", Type: "text"}}},
		`has 1 to 1600 columns, not 1601`:  {Add: many},
		`has a scale but is not a decimal`: {Add: []Column{{Name: "w", Type: Bool, Scale: new(1)}}},
		`without control characters`:       {Add: []Column{{Name: "\n", Type: Bool}}},
	} {
		checked, err := change.Check()
		if err == nil {
			_, err = table.Alter(checked)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestARowAtTheLimitCanBePutAgainAfterColumnsAreAdded(t *testing.T) {
	table := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{{Name: "k", Type: Int64}, {Name: "v", Type: String}}}))
	stored := must.Get(table.ParseRow(nil, []byte(`{"k":1,"v":"`+strings.Repeat("x", MaxRowBytes-len(`{"k":1,"v":""}`))+`"}`)))
	wider := must.Get(table.Alter(Change{Add: []Column{{Name: "w", Type: Int64, Nullable: true}}}))
	row, _ := wider.FromStored(new([]byte), stored)
	if _, err := must.Get(Compile(wider.Definition())).ParseRow(nil, wider.AppendLine(nil, base.NDJSON, row)); err != nil {
		t.Fatal(err)
	}
	if n, present := wider.Places().Number(stored, 2); present {
		t.Fatalf("the added column is %v, want null", n)
	}
}
