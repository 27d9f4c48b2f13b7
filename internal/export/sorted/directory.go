package sorted

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// Directory says where a sorted batch's bins are. It never changes.
type Directory struct {
	// Encoded is the directory as it is stored.
	Encoded []byte
	// Tag has its length and its [piece.IndexSum].
	Tag  piece.Tag
	Fold Fold
	bins []entry
}

// entry is where one bin is: in the encoded directory, and among the frames.
type entry struct{ at, start uint32 }

// ReadDirectory indexes a directory that has passed its check, and keeps it.
func ReadDirectory(encoded []byte) Directory {
	d := Directory{Encoded: encoded, Tag: piece.Tag{Bytes: int64(len(encoded)), Sum: piece.IndexSum(0, encoded)}}
	rest := encoded
	d.Fold.kept, rest = cutBitmap(rest)
	d.Fold.inherited, rest = cutBitmap(rest)
	for start := uint32(0); len(rest) > 0; {
		d.bins = append(d.bins, entry{uint32(len(encoded) - len(rest)), start})
		_, rest = cut(rest)
		rest, start = rest[4*entryWords:], start+binary.LittleEndian.Uint32(rest)
	}
	return d
}

// AllKeys has every sort key.
var AllKeys = []base.Span{{End: base.Key(bytes.Repeat([]byte{0xff}, maxKeyBytes+1))}}

// Find returns the stretches of a sorted batch's frames that have all its rows with a sort key in some spans, which are in order, and a number from one up to another.
func (d Directory) Find(spans []base.Span, from, to int64) (found patch.Layout) {
	next := 0
	for _, span := range spans {
		start := span.Start[:min(len(span.Start), maxKeyBytes)]
		first := d.before(start)
		if first == len(d.bins) || string(d.least(first)) > string(start) {
			first-- // which may have several keys
		}
		next = max(next, first)
		for end := d.before(span.End); next < end; next++ {
			_, words := cut(d.Encoded[d.bins[next].at:])
			word := func(i int) int64 { return int64(binary.LittleEndian.Uint32(words[4*i:])) }
			if at := int64(d.bins[next].start); word(1) < to && word(2) >= from {
				found = found.Append(patch.Stretch{Start: at, End: at + word(0)})
			}
		}
	}
	return found
}

// before returns how many bins begin below a sort key.
func (d Directory) before(key base.Key) int {
	return sort.Search(len(d.bins), func(i int) bool { return string(d.least(i)) >= string(key) })
}

func (d Directory) least(bin int) []byte {
	key, _ := cut(d.Encoded[d.bins[bin].at:])
	return key
}
