// Package splice has scripts that turn one string of bytes into another. They need no schema to be applied or composed.
//
// A script is a list of steps. Each is a varint of length<<2 | kind, and keeps so many bytes of the source (0), drops them (1),
// or inserts the bytes that follow (2). The rest of the source is kept. No step is empty.
package splice

import (
	"encoding/binary"
	"errors"
	"iter"
)

// ErrInvalid means that some bytes are no script, or that it needs a longer source.
var ErrInvalid = errors.New("the splice is malformed, or does not fit its source")

type kind uint8

const (
	keep kind = iota
	drop
	insert

	kindBits = 2
	// longestStep is far beyond any row, and keeps sums of lengths from overflowing.
	longestStep = 1 << 30
)

type step struct {
	kind   kind
	length int
	text   []byte // of an insertion
}

func cutStep(script []byte) (s step, rest []byte, _ error) {
	head, n := binary.Uvarint(script)
	if length := head >> kindBits; n <= 0 || length == 0 || length > longestStep {
		return s, nil, ErrInvalid
	}
	s, rest = step{kind: kind(head % (1 << kindBits)), length: int(head >> kindBits)}, script[n:]
	switch {
	case s.kind < insert:
		return s, rest, nil
	case s.kind > insert || s.length > len(rest):
		return s, nil, ErrInvalid
	}
	s.text = rest[:s.length]
	return s, rest[s.length:], nil
}

// split returns the first bytes of a step, and the others.
func (s step) split(length int) (first, rest step) {
	first, rest = step{kind: s.kind, length: length}, step{kind: s.kind, length: s.length - length}
	if s.kind == insert {
		first.text, rest.text = s.text[:length], s.text[length:]
	}
	return first, rest
}

// Builder makes a script from the start of its source on. It joins neighbouring steps, so a script does not grow by being composed.
type Builder struct {
	script        []byte
	kept, dropped int // in that order, and not yet in the script
}

// NewBuilder returns one that appends to dst.
func NewBuilder(dst []byte) Builder { return Builder{script: dst} }

// Keep passes over some bytes of the source.
func (b *Builder) Keep(length int) {
	if length > 0 && b.dropped > 0 {
		b.flush()
	}
	b.kept += length
}

// Replace puts a text in the place of the next bytes of the source. Either may be empty.
func (b *Builder) Replace(length int, text []byte) {
	b.dropped += length
	if len(text) > 0 {
		b.flush()
		b.appendHead(insert, len(text))
		b.script = append(b.script, text...)
	}
}

// Script ends the script, and returns it.
func (b *Builder) Script() []byte {
	if b.dropped > 0 {
		b.flush()
	}
	return b.script
}

func (b *Builder) flush() {
	b.appendHead(keep, b.kept)
	b.appendHead(drop, b.dropped)
	b.kept, b.dropped = 0, 0
}

func (b *Builder) appendHead(k kind, length int) {
	if length > 0 {
		b.script = binary.AppendUvarint(b.script, uint64(length)<<kindBits|uint64(k))
	}
}

func (b *Builder) add(s step) {
	switch s.kind {
	case keep:
		b.Keep(s.length)
	case drop:
		b.Replace(s.length, nil)
	case insert:
		b.Replace(0, s.text)
	}
}

// Apply appends what a script makes of a source.
func Apply(dst, source, script []byte) ([]byte, error) {
	for len(script) > 0 {
		s, rest, err := cutStep(script)
		if err != nil || s.kind != insert && s.length > len(source) {
			return nil, ErrInvalid
		}
		switch s.kind {
		case keep:
			dst, source = append(dst, source[:s.length]...), source[s.length:]
		case drop:
			source = source[s.length:]
		case insert:
			dst = append(dst, s.text...)
		}
		script = rest
	}
	return append(dst, source...), nil
}

// Insertions yields each text that a script inserts, and how many bytes it has kept since the last. It stops at a malformed step.
func Insertions(script []byte) iter.Seq2[int, []byte] {
	return func(yield func(kept int, text []byte) bool) {
		for kept, rest := 0, script; len(rest) > 0; {
			s, after, err := cutStep(rest)
			if err != nil {
				return
			}
			rest = after
			switch s.kind {
			case keep:
				kept += s.length
			case insert:
				if !yield(kept, s.text) {
					return
				}
				kept = 0
			}
		}
	}
}

// Compose appends a script that does what first and then second do. It has no text of the first that the second drops.
func Compose(dst, first, second []byte) (_ []byte, err error) {
	out := NewBuilder(dst)
	var made, wanted step // what is left of the present step of each script
	for len(first)+len(second)+made.length+wanted.length > 0 {
		if made.length == 0 && len(first) > 0 {
			made, first, err = cutStep(first)
		}
		if wanted.length == 0 && len(second) > 0 && err == nil {
			wanted, second, err = cutStep(second)
		}
		switch {
		case err != nil:
			return nil, err
		case made.length > 0 && (made.kind == drop || wanted.length == 0):
			out.add(made)
			made = step{}
		case wanted.kind == insert || made.length == 0:
			out.add(wanted)
			wanted = step{}
		default:
			var both step
			both, made = made.split(min(made.length, wanted.length))
			wanted.length -= both.length
			if wanted.kind == keep {
				out.add(both)
			} else if both.kind == keep {
				out.Replace(both.length, nil)
			}
		}
	}
	return out.Script(), nil
}
