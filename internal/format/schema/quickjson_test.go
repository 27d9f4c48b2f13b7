package schema

import (
	"bytes"
	"slices"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var allKinds = must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{
	{Name: "k", Type: Int64}, {Name: "s", Type: String, Nullable: true}, {Name: "f", Type: Float64, Nullable: true}, {Name: "b", Type: Bool, Nullable: true},
	{Name: "d", Type: Decimal, Nullable: true}, {Name: "t", Type: Timestamp, Nullable: true}, {Name: "a", Type: Date, Nullable: true},
	{Name: "u", Type: UUID, Nullable: true}, {Name: "j", Type: JSON, Nullable: true}, {Name: "y", Type: Bytes, Nullable: true},
}}))

var usualObjects = []string{
	`{"k":-10,"s":"é\n\ud83d\ude00\"","f":-0.5e+3,"b":true,"d":"1.50","t":"2027-01-05T09:30:00Z","a":"2027-01-05",` +
		`"u":"8146f8e6-2c79-43cb-8749-dfcaf2fab28f","j":{"a":[1,"}"]},"y":"eDAw"}` + "\n",
	` { "b": false, "s":"plain, and long enough", "k":120 , "f" : null, "j": null, "\u0079": "" } `,
}

func agreesWithTheDecoder(t *testing.T, object []byte) (taken bool) {
	quick, slow := allKinds.newJSONParser(object), allKinds.newJSONParser(object)
	defer quick.release()
	defer slow.release()
	taken = quick.readQuickly(object)
	if err := slow.readObject(wholeRow); taken && (err != nil || !bytes.Equal(quick.data, slow.data) || !slices.Equal(quick.cells, slow.cells)) {
		t.Fatalf("%q is read as %x, and by the decoder as %x: %v", object, quick.data, slow.data, err)
	}
	var o QuickObject
	valid := o.Open(object)
	for more := valid; more && valid; more = o.More() {
		_, named := o.name()
		_, first := o.Value()
		valid = named && first != 0
	}
	if valid && o.Close() && !jsontext.Value(object).IsValid(decoderOptions...) {
		t.Fatalf("%q is taken for JSON", object)
	}
	return taken
}

func TestNoChangeOfOneByteSetsTheQuickReaderApartFromTheDecoder(t *testing.T) {
	for _, object := range usualObjects {
		must.Equal(t, "it takes "+object, agreesWithTheDecoder(t, []byte(object)), true)
		for at := range len(object) {
			before, after := []byte(object[:at]), []byte(object[at:])
			agreesWithTheDecoder(t, before)
			agreesWithTheDecoder(t, slices.Concat(before, after[1:]))
			for b := range 256 {
				agreesWithTheDecoder(t, slices.Concat(before, []byte{byte(b)}, after))
				agreesWithTheDecoder(t, slices.Concat(before, []byte{byte(b)}, after[1:]))
			}
		}
	}
}

func FuzzQuickObject(f *testing.F) {
	for _, object := range append(usualObjects, `{"k":1,"y":"\\x00"}`) {
		f.Add([]byte(object))
	}
	f.Fuzz(func(t *testing.T, object []byte) { agreesWithTheDecoder(t, object) })
}
