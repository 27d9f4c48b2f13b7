package statemachine

import (
	"bytes"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/base"
)

// Decoder decodes one type of command. The generated decoders pass over fields that they do not know, so replicas
// of two releases would apply different commands and not notice. A Decoder refuses such a field, at any depth,
// unless it is empty. A release that knows the field cannot tell that from its absence.
type Decoder[T msgp.Unmarshaler] struct{ shape *shape }

// NewDecoder returns a decoder for T, which is a pointer to a struct.
func NewDecoder[T msgp.Unmarshaler]() Decoder[T] { return DecoderAt[T](base.LatestVersion) }

// DecoderAt returns the decoder of the release whose latest version is the given one. It does not know the fields whose tag "since" names a later version.
func DecoderAt[T msgp.Unmarshaler](version base.Version) Decoder[T] {
	return Decoder[T]{shapes{version, map[reflect.Type]*shape{}}.of(reflect.TypeFor[T]())}
}

// Decode decodes a command, unless some part of it would be lost.
func (d Decoder[T]) Decode(encoded []byte, into T) error {
	if _, err := into.UnmarshalMsg(encoded); err != nil {
		return err
	}
	return d.Check(encoded)
}

// Check returns an error if decoding a command would lose some part of it.
func (d Decoder[T]) Check(encoded []byte) error {
	rest, err := d.shape.check(encoded)
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("%s is followed by %d more bytes", d.shape.name, len(rest))
	}
	return err
}

// shape is what the encoding of a type may hold. It is nil for a type that has no fields within it.
type shape struct {
	name    string
	element *shape            // of a slice, an array or a map
	fields  []*shape          // of a struct, for a tuple
	named   map[string]*shape // the same, for a map
}

// shapes has those of the types that have been seen so far, as they are at one version.
type shapes struct {
	version base.Version
	seen    map[reflect.Type]*shape
}

func (all shapes) has(field reflect.StructField) bool {
	tag, tagged := field.Tag.Lookup("since")
	since, err := strconv.Atoi(tag)
	return !tagged || err == nil && since <= int(all.version)
}

func (all shapes) of(t reflect.Type) *shape {
	if s, ok := all.seen[t]; ok {
		return s
	}
	switch t.Kind() {
	case reflect.Pointer:
		return all.of(t.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		if element := all.of(t.Elem()); element != nil {
			return &shape{element: element}
		}
	case reflect.Struct:
		all.seen[t] = &shape{name: t.String(), named: map[string]*shape{}}
		all.seen[t].addFields(t, all)
		return all.seen[t]
	}
	return nil
}

// addFields goes by the tags as the generator does.
func (s *shape) addFields(t reflect.Type, all shapes) {
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("msg"), ",")
		switch {
		case !field.IsExported() || name == "-" || !all.has(field):
			continue
		case strings.Contains(options, "flatten"):
			s.addFields(field.Type, all)
			continue
		case name == "":
			name = field.Name
		}
		s.named[name] = all.of(field.Type)
		s.fields = append(s.fields, s.named[name])
	}
}

// check passes over one value, and returns what follows it.
func (s *shape) check(b []byte) (_ []byte, err error) {
	if size := shortSize(b); size != 0 {
		return b[size:], nil
	}
	var count uint32
	switch kind := msgp.NextType(b); {
	case s == nil || kind != msgp.ArrayType && kind != msgp.MapType:
		return msgp.Skip(b)
	case kind == msgp.ArrayType:
		count, b, err = msgp.ReadArrayHeaderBytes(b)
		for i := 0; i < int(count) && err == nil; i++ {
			switch size := shortSize(b); {
			case size != 0 && i < len(s.fields):
				b = b[size:]
			case s.element != nil:
				b, err = s.element.check(b)
			case i < len(s.fields):
				b, err = s.fields[i].check(b)
			default:
				b, err = s.skipUnknown(b, fmt.Sprint("number ", i+1))
			}
		}
	default:
		for count, b, err = msgp.ReadMapHeaderBytes(b); count > 0 && err == nil; count-- {
			b, err = s.checkMember(b)
		}
	}
	return b, err
}

// shortSizes has the size of each value that has nothing within it, and whose first byte gives its size. Most values of a command are such.
var shortSizes = func() (sizes [256]uint8) {
	for first := range sizes {
		zeros, ones := make([]byte, 64), bytes.Repeat([]byte{1}, 64)
		zeros[0], ones[0] = byte(first), byte(first)
		afterZeros, err := msgp.Skip(zeros)
		afterOnes, _ := msgp.Skip(ones)
		if kind := msgp.NextType(zeros); err == nil && len(afterZeros) == len(afterOnes) && kind != msgp.ArrayType && kind != msgp.MapType {
			sizes[first] = uint8(len(zeros) - len(afterZeros))
		}
	}
	return sizes
}()

// shortSize returns the size of the value that b begins with, or zero unless it is whole and in shortSizes.
func shortSize(b []byte) int {
	if len(b) == 0 || int(shortSizes[b[0]]) > len(b) {
		return 0
	}
	return int(shortSizes[b[0]])
}

func (s *shape) checkMember(b []byte) ([]byte, error) {
	if s.element != nil {
		b, err := msgp.Skip(b)
		if err != nil {
			return nil, err
		}
		return s.element.check(b)
	}
	name, b, err := msgp.ReadMapKeyZC(b)
	if err != nil {
		return nil, err
	}
	if field, known := s.named[string(name)]; known {
		return field.check(b)
	}
	return s.skipUnknown(b, fmt.Sprintf("%.100q", name))
}

// empties are the encodings of nil, false, zero, and an empty string, byte slice or list.
var empties = [][]byte{
	msgp.AppendNil(nil), msgp.AppendBool(nil, false), msgp.AppendInt(nil, 0),
	msgp.AppendString(nil, ""), msgp.AppendBytes(nil, nil), msgp.AppendArrayHeader(nil, 0),
}

func (s *shape) skipUnknown(b []byte, field string) ([]byte, error) {
	for _, empty := range empties {
		if rest, ok := bytes.CutPrefix(b, empty); ok {
			return rest, nil
		}
	}
	return nil, fmt.Errorf("%s has the unknown field %s", s.name, field)
}
