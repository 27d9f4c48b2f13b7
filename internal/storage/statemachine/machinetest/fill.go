package machinetest

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Full encodes a command in which every field is set, at every depth.
func Full(command statemachine.Reply) []byte {
	fill(reflect.ValueOf(command).Elem())
	return statemachine.Encode(nil, command)
}

func fill(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case kind == reflect.String:
		v.SetString("x")
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(1)
	}
}

// WithOneMoreField returns a copy of a command for each struct within it, in which that struct has a field more, as a later release might give it.
// It takes an array of one element for a slice, as [Full] makes them.
func WithOneMoreField(command []byte, set bool) (later [][]byte) {
	var visit func(b []byte) []byte
	visit = func(b []byte) []byte {
		start, field := len(command)-len(b), msgp.AppendBool(nil, set)
		var count uint32
		var header []byte
		switch msgp.NextType(b) {
		case msgp.ArrayType:
			count, b, _ = msgp.ReadArrayHeaderBytes(b) // it has just been encoded
			header = msgp.AppendArrayHeader(nil, count+1)
		case msgp.MapType:
			count, b, _ = msgp.ReadMapHeaderBytes(b) // likewise
			header, field, count = msgp.AppendMapHeader(nil, count+1), append(msgp.AppendString(nil, "Later"), field...), 2*count
		default:
			return must.Get(msgp.Skip(b))
		}
		body := len(command) - len(b)
		for range count {
			b = visit(b)
		}
		if end := len(command) - len(b); count != 1 {
			later = append(later, slices.Concat(command[:start], header, command[body:end], field, b))
		}
		return b
	}
	visit(command)
	return later
}

// commandOf is a pointer to a machine's type of command.
type commandOf[C any] interface {
	*C
	statemachine.Reply
	msgp.Unmarshaler
}

// WantEveryFormatKnown checks that a decoder takes a command of each disk format. The release that wrote the format encoded it, with every field set.
func WantEveryFormatKnown[C any, P commandOf[C]](t *testing.T, decoder statemachine.Decoder[P]) {
	t.Helper()
	all := Golden("commands-every-field.txt")
	all["the present format"] = Full(P(new(C)))
	must.Equal(t, "formats", len(all), 4)
	for format, encoded := range all {
		must.Equal(t, format, decoder.Decode(encoded, new(C)), nil)
	}
}

// WantLaterFieldsUnknown adds a field to each of the structs in a command, of which there are at least leastStructs.
// The machine must refuse that command and stay as it is, unless the field is empty.
func WantLaterFieldsUnknown[C any, P commandOf[C]](t *testing.T, m statemachine.Machine, decoder statemachine.Decoder[P], leastStructs int) {
	t.Helper()
	full, before := Full(P(new(C))), m.AppendState(nil)
	later := WithOneMoreField(full, true)
	if len(later) < leastStructs {
		t.Fatalf("only %d structs were found", len(later))
	}
	for _, command := range later {
		if out := m.Apply(1, command); out.Unknown == nil || out.Reply != nil {
			t.Fatalf("the command %x was answered with %+v", command, out.Reply)
		}
	}
	must.Equal(t, "the state", m.AppendState(nil), before)
	for _, unset := range WithOneMoreField(full, false) {
		if _, err := P(new(C)).UnmarshalMsg(unset); err == nil { // a tuple of a fixed length takes no more
			must.Equal(t, "a field that is not set", decoder.Decode(unset, new(C)), nil)
		}
	}
}
