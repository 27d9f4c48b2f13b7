// Package patch describes a run of bytes as an earlier one with some edits.
//
// A stack is a base followed by patches, each of which edits the result of all before it:
//
//	stack = base patch...
//	patch = count edit...         there are count edits
//	edit  = keep drop add bytes   keep so many bytes, drop so many, and put in the add bytes that follow
//
// Numbers are unsigned LEB128. Whatever follows a patch's last edit is kept.
//
// Applying a patch moves no bytes. It rewrites a layout, which lists where in the stack, or in a file, each part
// of the result lies. So the bytes are copied once, however many patches there are.
package patch

import (
	"encoding/binary"
	"errors"
	"slices"
)

//go:generate go tool msgp -file patch.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Stretch Edit Shape
//msgp:ignore Builder

const (
	// MaxPatches is the most that a stack may hold.
	MaxPatches = 128
	// maxStretches bounds what a hostile stack can cost. No piece has so many rows.
	maxStretches = 1 << 20
)

// ErrMalformed means that a stack is cut short, exceeds a limit, or edits bytes that are not there.
var ErrMalformed = errors.New("a patch is malformed")

// Stretch is the bytes from Start up to End.
type Stretch struct{ Start, End int64 }

// Len returns how many bytes there are.
func (s Stretch) Len() int64 { return s.End - s.Start }

// Layout is the stretches that, joined, make a run of bytes.
type Layout []Stretch

// Len returns how many bytes there are.
func (l Layout) Len() (total int64) {
	for _, s := range l {
		total += s.Len()
	}
	return total
}

// Append is the built-in append, except that it joins stretches that touch, and so may change the last one.
func (l Layout) Append(s Stretch) Layout {
	switch {
	case s.Len() == 0:
	case len(l) > 0 && l[len(l)-1].End == s.Start:
		l[len(l)-1].End = s.End
	default:
		l = append(l, s)
	}
	return l
}

// Cut returns the layout of the bytes from start up to end.
func (l Layout) Cut(start, end int64) (part Layout) {
	for _, s := range l {
		if from, to := max(start, 0), min(end, s.Len()); from < to {
			part = append(part, Stretch{s.Start + from, s.Start + to})
		}
		start, end = start-s.Len(), end-s.Len()
	}
	return part
}

// Edit keeps some bytes, drops those that follow, and puts others in their place.
type Edit struct {
	Keep, Drop int64
	Add        Stretch
}

// Shape identifies a stack, and says how to take it apart.
type Shape struct {
	Base, Total int64  // the length of the base, and of the whole stack
	Sum         uint32 // tells apart stacks of the same lengths
}

// Patched reports whether there is more than the base.
func (s Shape) Patched() bool { return s.Total > s.Base }

// Apply appends to dst the layout that edits make of old.
func Apply(dst, old Layout, edits []Edit) (Layout, error) {
	var head Stretch // what is left of the stretch that has been reached
	pass := func(n int64, keep bool) (ok bool) {
		for n > 0 && (head.Len() > 0 || len(old) > 0) {
			if head.Len() == 0 {
				head, old = old[0], old[1:]
			}
			passed := Stretch{head.Start, head.Start + min(n, head.Len())}
			head.Start, n = passed.End, n-passed.Len()
			if keep {
				dst = dst.Append(passed)
			}
		}
		return n == 0
	}
	for _, e := range edits {
		if !pass(e.Keep, true) || !pass(e.Drop, false) || e.Add.Len() < 0 {
			return nil, ErrMalformed
		}
		dst = dst.Append(e.Add)
	}
	return append(dst.Append(head), old...), nil
}

// Resolve appends to dst the bytes that a stack stands for, which are never more than its own.
// It trusts nothing in the stack.
func Resolve(dst, stack []byte, baseLen int64) (_ []byte, err error) {
	if baseLen < 0 || baseLen > int64(len(stack)) {
		return nil, ErrMalformed
	}
	var edits []Edit
	var spare Layout
	layout := Layout{{0, baseLen}}
	for patches, at := 0, baseLen; at < int64(len(stack)); patches++ {
		if edits, at, err = decode(edits[:0], stack, at); err != nil || patches == MaxPatches {
			return nil, ErrMalformed
		}
		next, err := Apply(spare[:0], layout, edits)
		if err != nil || len(next) > maxStretches {
			return nil, ErrMalformed
		}
		layout, spare = next, layout
	}
	dst = slices.Grow(dst, int(layout.Len()))
	for _, s := range layout {
		dst = append(dst, stack[s.Start:s.End]...)
	}
	return dst, nil
}

// decode appends the edits of the patch that starts at an offset of a stack, and returns where it ends.
func decode(edits []Edit, stack []byte, at int64) (_ []Edit, end int64, err error) {
	size := int64(len(stack))
	number := func() int64 {
		n, width := binary.Uvarint(stack[at:])
		if width <= 0 || n > uint64(size) {
			err = ErrMalformed
			return 0
		}
		at += int64(width)
		return int64(n)
	}
	for count := number(); count > 0 && err == nil; count-- {
		keep, drop, add := number(), number(), number()
		if add > size-at || len(edits) == maxStretches {
			return nil, 0, ErrMalformed
		}
		edits, at = append(edits, Edit{keep, drop, Stretch{at, at + add}}), at+add
	}
	return edits, at, err
}

// Builder collects edits, front to back. Its zero value is ready.
type Builder struct {
	// Edits has stretches that count from the first byte added.
	Edits []Edit

	kept, added int64 // since the last edit, and in all
}

// Keep passes over n bytes.
func (b *Builder) Keep(n int64) { b.kept += n }

// Replace drops some bytes, and puts in their place the next add bytes of the data that [Builder.Encode] is given.
func (b *Builder) Replace(drop, add int64) {
	if drop == 0 && add == 0 {
		return
	}
	if b.kept > 0 || len(b.Edits) == 0 {
		b.Edits, b.kept = append(b.Edits, Edit{Keep: b.kept, Add: Stretch{b.added, b.added}}), 0
	}
	b.added += add
	last := &b.Edits[len(b.Edits)-1]
	last.Drop, last.Add.End = last.Drop+drop, b.added
}

// Encode returns the patch, given all of the bytes that its edits add. The patch is empty if there are no edits.
func (b *Builder) Encode(added []byte) []byte {
	if len(b.Edits) == 0 {
		return nil
	}
	out := binary.AppendUvarint(make([]byte, 0, len(added)+8*len(b.Edits)), uint64(len(b.Edits)))
	for _, e := range b.Edits {
		for _, n := range [...]int64{e.Keep, e.Drop, e.Add.Len()} {
			out = binary.AppendUvarint(out, uint64(n))
		}
		out = append(out, added[e.Add.Start:e.Add.End]...)
	}
	return out
}
