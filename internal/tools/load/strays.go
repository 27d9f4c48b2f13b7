package load

// A stray is a line of a CSV that is not data, such as a total, a rule or a footnote. Typed columns
// refuse most strays, but columns of text take them. Nothing here skips a
// line. It only stops the load, so a wrong suspicion makes the user pass an option, and never loses a row.

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// strayKey matches labels of totals, rules, comments, and DOS's end mark, and rowCount the last line of an SQL shell.
var (
	strayKey = regexp.MustCompile(`(?i)^\s*((\S+ )?(sub-?)?totals?:?|(grand |sub-? ?)?totals?[ :(].*|sum of .*|sum:?|summe:?|gesamt\w*:?|[-=+:| ]{3,}|# .*|\x1a)\s*$`)
	rowCount = regexp.MustCompile(`(?i)^\s*(\(\d+ \pL[\pL ()]*\)|\d+ (row|record)(s|\(s\))? (selected|in set|affected|returned|fetched)\b.*)\s*$`)
)

// isStrayKey tests the first byte or a few letters first, since every key of text comes here.
func isStrayKey(text []byte) bool {
	start := bytes.TrimLeft(text, "\t\n\f\r ")
	switch {
	case len(start) == 0:
		return strayKey.Match(text)
	case start[0] == '(' || isDigit(start[0]) && bytes.IndexByte(start, ' ') > 0:
		return rowCount.Match(text) || strayKey.Match(text)
	case bytes.IndexByte([]byte("-=+:|#\x1a"), start[0]) >= 0, hasPrefixFold(start, "sum"), hasPrefixFold(start, "gesamt"):
		return strayKey.Match(text)
	}
	for i, b := range start {
		if b|0x20 == 't' && hasPrefixFold(start[i:], "total") {
			return strayKey.Match(text)
		}
	}
	return false
}

func hasPrefixFold(text []byte, prefix string) bool {
	return len(text) >= len(prefix) && bytes.EqualFold(text[:len(prefix)], []byte(prefix))
}

var errStray = errors.New("this line may not be data")

func strayError(why string) error {
	return fmt.Errorf("%w, since %s: remove it, skip it with --skip-lines or --skip-footer, or pass --verbatim to load it as a row", errStray, why)
}

// refuseStray returns an error if a record that the table can take looks like no data by itself.
func (c *converter) refuseStray(record []byte, fields []field) error {
	l := c.layout
	switch {
	case l.csv == nil || c.opts.Verbatim:
		return nil
	case c.resemblesHeader(fields):
		return errSecondHeader
	case bytes.HasPrefix(record, []byte(byteOrderMark)):
		return errSecondMark
	case c.resemblesOtherHeader(fields):
		return errOtherHeader
	case string(record) == `\.` || !slices.ContainsFunc(fields, func(f field) bool { return !blank(f.text) }) && string(record) != `""`:
		return strayError("it has no values")
	case c.opts.creating() && !c.opts.NoTitle && c.keyIsItsName(fields):
		return strayError("its key is the key's own name, as in a header below a title")
	}
	for i, column := range c.columnsOf(fields) {
		if f := fields[i]; column != noColumn && c.textKey[column] && isStrayKey(f.text) {
			return strayError("its key is " + schema.Excerpt(f.text))
		}
	}
	return nil
}

// keyIsItsName reports whether each value of a record's key is its column's name, as the header or the user spells that.
func (c *converter) keyIsItsName(fields []field) bool {
	named := 0
	for i, column := range c.columnsOf(fields) {
		if f := fields[i]; column != noColumn && c.textKey[column] && (bytes.Equal(f.text, f.name) || slices.Contains(c.opts.CreateKey, string(f.text))) {
			named++
		}
	}
	return named == len(c.def.PrimaryKey)
}

// sightings counts some values, and keeps the first.
type sightings struct {
	count int64
	line  int64
	text  string // an excerpt, in quotes
}

func (s *sightings) add(text []byte, line func() int64) {
	s.count++
	if s.count == 1 {
		s.line, s.text = line(), schema.Excerpt(text)
	}
}

func (s *sightings) merge(o sightings) {
	if s.count == 0 {
		s.line, s.text = o.line, o.text
	}
	s.count += o.count
}

// valueKinds says roughly what the values of a column look like.
type valueKinds struct {
	filled  int64
	figures int64 // digits and punctuation, as numbers and dates are
	words   sightings
}

func (t *valueKinds) add(f field, line func() int64) {
	text := bytes.TrimSpace(f.text)
	if f.form == null || len(text) == 0 {
		return
	}
	// A code such as A17 is neither, and after one the counts show nothing.
	t.filled++
	if t.figures+t.words.count < t.filled-1 {
		return
	}
	var has characters
	for i := 0; i < len(text) && has&(letters|spaces) != letters|spaces; i++ {
		if b := text[i]; b < utf8.RuneSelf {
			has |= asciiCharacters[b]
		} else if r, _ := utf8.DecodeRune(text[i:]); unicode.IsSpace(r) {
			has |= spaces
		} else if unicode.IsLetter(r) {
			has |= letters
		}
	}
	switch {
	case has&(numerals|letters) == numerals:
		t.figures++
	case has&(numerals|spaces) != numerals:
		t.words.add(f.text, line)
	}
}

// characters is a set of kinds of character.
type characters uint8

const (
	numerals characters = 1 << iota
	letters             // but for the T and the Z of a time
	spaces
)

var asciiCharacters = func() (kinds [utf8.RuneSelf]characters) {
	for b := range byte(utf8.RuneSelf) {
		if isDigit(b) {
			kinds[b] = numerals
		} else if b >= 'A' && b != 'T' && b != 'Z' {
			kinds[b] = letters
		}
	}
	kinds[' '] = spaces
	return kinds
}()

func (t *valueKinds) merge(o valueKinds) {
	t.filled, t.figures = t.filled+o.filled, t.figures+o.figures
	t.words.merge(o.words)
}

// mostlyFigures reports whether the column has nothing but figures and no more words than those.
func (t *valueKinds) mostlyFigures() bool {
	return t.figures > 0 && t.figures >= t.words.count && t.figures+t.words.count == t.filled
}

// isRemark reports whether a record has words in its first field, and nothing in two or more others.
func isRemark(fields []field) bool {
	return len(fields) > 2 && !slices.ContainsFunc(fields[1:], func(f field) bool { return !blank(f.text) }) &&
		bytes.ContainsAny(bytes.TrimSpace(fields[0].text), " :#")
}

// census sums up some rows of a CSV, so that a line can be compared with the others.
type census struct {
	*reading
	records, firstLine int64
	fields             []valueKinds
	remarks            sightings
}

func (r *reading) newCensus() *census {
	return &census{reading: r, fields: make([]valueKinds, len(r.layout.header))}
}

func (c *census) add(fields []field, line func() int64) {
	c.records++
	if c.records == 1 {
		c.firstLine = line()
	}
	if isRemark(fields) {
		c.remarks.add(fields[0].text, line)
	}
	for i, f := range fields {
		c.fields[i].add(f, line)
	}
}

// merge takes in the rows that follow.
func (c *census) merge(o *census) {
	if c.records == 0 {
		c.firstLine = o.firstLine
	}
	c.records += o.records
	c.remarks.merge(o.remarks)
	for i, kinds := range o.fields {
		c.fields[i].merge(kinds)
	}
}

// stray returns a line that does not look like data when compared with the other lines, or nil.
func (c *census) stray() *LineError {
	some := func(is func(valueKinds) bool) bool { return slices.ContainsFunc(c.fields, is) }
	firstHasFigure := some(func(k valueKinds) bool { return k.figures == c.records })
	for i, k := range c.fields {
		at := c.names.find(c.layout.header[i])
		if at == noColumn || c.def.Columns[at].Type != schema.String {
			continue
		}
		name := c.def.Columns[at].Name
		secondHeader := !firstHasFigure && k.words.count == 1 && k.words.line == c.firstLine && k.figures > 1
		if k.mostlyFigures() && k.words.count > 0 && (secondHeader || slices.Contains(c.def.PrimaryKey, name)) {
			return &LineError{k.words.line, strayError(fmt.Sprintf("column %q has %s among numbers or dates", name, k.words.text))}
		}
	}
	rows := c.records - c.remarks.count
	if c.remarks.count > 0 && rows >= c.remarks.count && !firstHasFigure && some(func(k valueKinds) bool { return k.filled == rows }) {
		return &LineError{c.remarks.line, strayError("it has only " + c.remarks.text)}
	}
	return nil
}

// refuseStrays yields all rows, and then an error if one of them does not look like data beside the others.
func (p *inputFile) refuseStrays(rows blocks) blocks {
	return func(yield func(block, error) bool) {
		all := p.reading.newCensus()
		for b, err := range rows {
			if !yield(b, err) || err != nil {
				return
			}
			if b.census != nil {
				all.merge(b.census)
			}
		}
		if stray := all.stray(); stray != nil {
			yield(block{}, p.late(stray))
		}
	}
}
