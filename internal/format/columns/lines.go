package columns

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Text is made a batch of rows at a time. Each line gets a stretch of a sheet that is sure to hold it, each column adds its cells
// to all lines in a loop of its own, and the lines are then copied together. That stays in the processor's cache, and seldom branches on the data.

// A batch is about batchBytes of text, within the bounds on its rows.
const (
	batchBytes                 = 16 << 10
	minBatchRows, maxBatchRows = 32, 512
)

// BatchRows returns how many rows are best turned into text at once, if so many rows take so many bytes.
func BatchRows(rows, textBytes int) int {
	return min(max(int(int64(rows)*batchBytes/int64(textBytes+1))&^7, minBatchRows), maxBatchRows)
}

var allLines = func() (lines [maxBatchRows]uint16) {
	for i := range lines {
		lines[i] = uint16(i)
	}
	return lines
}()

// lineMaker is the memory in which a batch becomes text.
type lineMaker struct {
	sheet        []byte
	starts, ends [maxBatchRows]uint32 // on the sheet
	extra        [maxBatchRows]int
	lineEnds     [maxBatchRows]int // in the text
}

// append adds n lines to text, unless it finds that they would make that longer than most. It returns where each ends.
func (l *lineMaker) append(text []byte, most int, sources []source, lineEnd []byte, n int) (_ []byte, lineEnds []int) {
	starts, ends, extra, lineEnds := l.starts[:n], l.ends[:n], l.extra[:n], l.lineEnds[:n]
	clear(extra)
	room, size := slack, 0
	for _, s := range sources {
		room += s.load(allLines[:n], extra)
	}
	for i, more := range extra {
		starts[i], size = uint32(size), size+room+more
	}
	require(size-n*room <= most-len(text))
	l.sheet = resized(l.sheet, size+schema.SheetSlack)
	copy(ends, starts)
	for _, s := range sources {
		s.put(schema.Sheet{Data: l.sheet, Ends: ends})
	}

	sheet, last, end := l.sheet, [2]byte{}, len(text)
	copy(last[:], lineEnd)
	for i, start := range starts {
		*(*[2]byte)(sheet[ends[i] : int(ends[i])+2]) = last
		end += int(ends[i]-start) + len(lineEnd)
		lineEnds[i] = end
	}
	require(end <= most)
	at := len(text)
	text = slices.Grow(text, end-at)[:end]
	for i, start := range starts {
		at += copy(text[at:lineEnds[i]], sheet[start:])
	}
	return text, lineEnds
}
