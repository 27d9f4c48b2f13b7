package load

// A stray is a line of a CSV that is not data, such as a total, a rule or a footnote. A table with typed columns
// refuses most strays, but a table that is made from the file would be made to fit them. Nothing here skips a
// line. It only stops the load, so a wrong suspicion makes the user pass an option, and never loses a row.

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// strayKey matches labels of totals, rules, comments, the row counts of SQL shells, and DOS's end mark.
var strayKey = regexp.MustCompile(`(?i)^\s*((\S+ )?(sub-?)?totals?:?|(grand |sub-? ?)?totals?[ :(].*|sum of .*|sum:?|summe:?|gesamt\w*:?|[-=+:| ]{3,}|# .*|\(\d+ rows?( affected)?\)|\x1a)\s*$`)

var errStray = errors.New("this line may not be data")

func strayError(why string) error {
	return fmt.Errorf("%w, since %s: remove it, or pass --verbatim to load it as a row", errStray, why)
}

// refuseStray returns an error if a record that the table can take looks like no data by itself.
func (c *converter) refuseStray(record []byte, fields []field) error {
	l := c.layout
	switch {
	case l.csv == nil || c.opts.Verbatim:
		return nil
	// An export of one column may well hold that column's name.
	case (len(fields) > 1 || c.opts.creating()) && c.resemblesHeader(fields):
		return errSecondHeader
	case !c.exportHeader && bytes.HasPrefix(record, []byte(byteOrderMark)):
		return errSecondMark
	case c.resemblesOtherHeader(fields):
		return errOtherHeader
	case !c.opts.creating():
		return nil // the user has declared what a row looks like
	case string(record) == `\.` || !slices.ContainsFunc(fields, func(f field) bool { return !blank(f.text) }) && string(record) != `""`:
		return strayError("it has no values")
	}
	for i, column := range c.columnsOf(fields) {
		if f := fields[i]; column != noColumn && c.textKey[column] && strayKey.Match(f.text) {
			return strayError("its key is " + schema.Excerpt(f.text))
		}
	}
	return nil
}

// sightings counts some values, and keeps the first.
type sightings struct {
	count int64
	line  int64
	text  string // an excerpt, in quotes
}

func (s *sightings) add(text []byte, line func() int64) {
	if s.count++; s.count == 1 {
		s.line, s.text = line(), schema.Excerpt(text)
	}
}

func (s *sightings) merge(o sightings) {
	if s.count == 0 {
		s.line, s.text = o.line, o.text
	}
	s.count += o.count
}

// valueKinds says roughly what the values of a CSV column look like. Codes such as A17 are neither figures nor words.
type valueKinds struct {
	figures int64 // digits and punctuation, as numbers and dates are
	words   sightings
}

func (t *valueKinds) add(text []byte, line func() int64) {
	var digit, letter, space bool
	for _, b := range bytes.TrimSpace(text) {
		digit, space = digit || isDigit(b), space || b == ' '
		if letter = letter || b >= 'A' && b != 'T' && b != 'Z'; letter && space {
			break
		}
	}
	switch {
	case digit && !letter:
		t.figures++
	case !digit || space:
		t.words.add(text, line)
	}
}

func (t *valueKinds) merge(o valueKinds) {
	t.figures += o.figures
	t.words.merge(o.words)
}

// mostlyFigures reports whether the column has nothing but figures and no more words than those.
func (p *profile) mostlyFigures() bool {
	return p.figures > 0 && p.figures >= p.words.count && p.figures+p.words.count == p.values
}

// isRemark reports whether a record has words in its first field, and nothing in two or more others.
func isRemark(fields []field) bool {
	return len(fields) > 2 && !slices.ContainsFunc(fields[1:], func(f field) bool { return !blank(f.text) }) &&
		bytes.ContainsAny(bytes.TrimSpace(fields[0].text), " :#")
}

// refuseStrays returns an error for a line that does not look like data when compared with the other lines.
func (ps *profiles) refuseStrays(key []string) error {
	some := func(is func(*profile) bool) bool { return slices.ContainsFunc(ps.columns, is) }
	firstHasFigure := some(func(p *profile) bool { return p.figures == ps.records })
	for _, p := range ps.columns {
		secondHeader := !firstHasFigure && p.words.count == 1 && p.words.line == ps.firstLine && p.figures > 1
		if p.mostlyFigures() && p.words.count > 0 && (secondHeader || slices.Contains(key, p.name)) {
			return &LineError{p.words.line, strayError(fmt.Sprintf("column %q has %s among numbers or dates", p.name, p.words.text))}
		}
	}
	rows := ps.records - ps.remarks.count
	if ps.remarks.count > 0 && rows >= ps.remarks.count && !firstHasFigure && some(func(p *profile) bool { return p.values == rows }) {
		return &LineError{ps.remarks.line, strayError("it has only " + ps.remarks.text)}
	}
	return nil
}
