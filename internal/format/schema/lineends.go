package schema

import "bytes"

// LineEnds says what ends a line of text.
type LineEnds uint8

const (
	// LF is a line feed, with or without carriage returns before it. Any other carriage return is text.
	LF LineEnds = iota
	// CROrLF is a carriage return, a line feed, or the two together.
	CROrLF
)

// FirstLen returns the length of the first line of text with its end, or 0 if it has no end.
func (e LineEnds) FirstLen(text []byte) int {
	if e == LF {
		return bytes.IndexByte(text, '\n') + 1
	}
	n := bytes.IndexAny(text, "\r\n") + 1
	if n > 0 && bytes.HasPrefix(text[n-1:], []byte("\r\n")) {
		n++
	}
	return n
}

// WholeLen returns the length of the lines of text that have an end.
func (e LineEnds) WholeLen(text []byte) int {
	if e == LF {
		return bytes.LastIndexByte(text, '\n') + 1
	}
	return bytes.LastIndexAny(text, "\r\n") + 1
}

// Count returns how many lines end in text.
func (e LineEnds) Count(text []byte) int {
	n := bytes.Count(text, []byte("\n"))
	if e == CROrLF {
		n += bytes.Count(text, []byte("\r")) - bytes.Count(text, []byte("\r\n"))
	}
	return n
}
