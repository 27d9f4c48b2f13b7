package load

import (
	"bytes"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// notations checks that a column writes no value in two ways, such as 1.1 and 1.10, which a type
// other than string would make equal. It need not remember the values: equal ones are in the same
// class, and if all in a class have the same shape, equal values have the same text.
type notations struct {
	ruledOut bool // a value is not of the type, or two in a class differ in shape
	shapes   map[class]string
}

// class is a summary of a value that is the same for all equal values. Its fields are named for their use with numbers.
type class struct {
	negative          bool
	magnitude, digits int
}

func (s *notations) add(c class, shape []byte) {
	if known, ok := s.shapes[c]; ok {
		s.ruledOut = s.ruledOut || known != string(shape)
		return
	}
	if s.shapes == nil {
		s.shapes = map[class]string{}
	}
	s.shapes[c] = string(shape)
}

func (s *notations) merge(o notations) {
	s.ruledOut = s.ruledOut || o.ruledOut
	for c, shape := range o.shapes {
		s.add(c, []byte(shape))
	}
}

// numbers sums up a column's values as read with one decimal mark.
type numbers struct {
	notations
	whole, scale int  // the most digits before and after the mark
	leastScale   int  // the fewest after it
	grouped      bool // some value has a thousands separator
	groupedWhole bool // some value has a thousands separator and no fraction
	scientific   bool
	rounded      bool // some value is as a spreadsheet saves a long one
	inFull       bool // some value has no exponent
	fractional   bool
	notInt64     bool
	notFloat64   bool
}

// add takes in a value as it was written, with any spaces around it.
func (ns *numbers) add(written string, mark byte, fromJSON bool) {
	if ns.ruledOut {
		return
	}
	text := strings.TrimSpace(written)
	n, ok := readNumeral(text, mark)
	if !ok || !fromJSON && isCode(text, n) {
		ns.ruledOut = true
		return
	}
	ns.whole, ns.scale, ns.leastScale = max(ns.whole, len(n.whole)), max(ns.scale, len(n.fraction)), min(ns.leastScale, len(n.fraction))
	if !strings.Contains(text, n.whole) {
		ns.grouped, ns.groupedWhole = true, ns.groupedWhole || n.fraction == ""
	}
	ns.scientific = ns.scientific || n.scientific
	ns.notInt64 = ns.notInt64 || !n.fitsInt64()
	ns.notFloat64 = ns.notFloat64 || !n.fitsFloat64()
	if fromJSON {
		return // in JSON, 1.0 and 1 are one value
	}
	ns.rounded = ns.rounded || n.exponent+1 >= spreadsheetDigits && n.exponent > len(n.fraction) && strings.Contains(text, "E+")
	ns.inFull, ns.fractional = ns.inFull || !n.scientific, ns.fractional || len(n.fraction) > n.exponent
	var buf [64]byte
	shape := append(buf[:0], written...)
	for i := 0; i < len(shape) && shape[i]|0x20 != 'e'; i++ {
		if isDigit(shape[i]) {
			shape[i] = '0'
		}
	}
	digits, magnitude := n.significant()
	ns.notations.add(class{n.negative && digits != "", magnitude, len(digits)}, shape)
}

func isDigit(b byte) bool { return b-'0' <= 9 }

func (ns *numbers) merge(o numbers) {
	ns.notations.merge(o.notations)
	ns.whole, ns.scale, ns.leastScale = max(ns.whole, o.whole), max(ns.scale, o.scale), min(ns.leastScale, o.leastScale)
	ns.grouped, ns.groupedWhole = ns.grouped || o.grouped, ns.groupedWhole || o.groupedWhole
	ns.scientific, ns.rounded = ns.scientific || o.scientific, ns.rounded || o.rounded
	ns.inFull, ns.fractional = ns.inFull || o.inFull, ns.fractional || o.fractional
	ns.notInt64, ns.notFloat64 = ns.notInt64 || o.notInt64, ns.notFloat64 || o.notFloat64
}

// significant returns n's digits without the zeros at either end, and how many places before
// the decimal mark they start. Equal numbers have equal results.
func (n numeral) significant() (digits string, magnitude int) {
	digits = strings.TrimLeft(n.whole+n.fraction, "0")
	if digits == "" {
		return "", 0
	}
	return strings.TrimRight(digits, "0"), len(digits) - len(n.fraction) + n.exponent
}

func (n numeral) fitsInt64() bool {
	const safeDigits = 18
	if n.scientific || strings.Trim(n.fraction, "0") != "" {
		return false
	}
	if len(n.whole) <= safeDigits {
		return true
	}
	n.fraction = ""
	_, err := strconv.ParseInt(string(n.appendDigits(nil)), 10, 64)
	return err == nil
}

// fitsFloat64 reports whether a float64 column would export the same number.
func (n numeral) fitsFloat64() bool {
	const safeDigits, safeMagnitude = 15, 300
	digits, magnitude := n.significant()
	if len(digits) <= safeDigits && -safeMagnitude <= magnitude && magnitude <= safeMagnitude {
		return true
	}
	f, err := strconv.ParseFloat(string(n.appendFloat(nil)), 64)
	if err != nil {
		return false
	}
	exported, _ := readNumeral(strconv.FormatFloat(f, 'e', -1, 64), '.')
	exportedDigits, exportedMagnitude := exported.significant()
	return exportedDigits == digits && exportedMagnitude == magnitude
}

// forms is a set of the ways in which a column's values were written.
type forms uint8

func formsOf(list ...form) (set forms) {
	for _, f := range list {
		set |= 1 << f
	}
	return set
}

func (s forms) hasAll(list ...form) bool { return s&formsOf(list...) == formsOf(list...) }

// profile sums up the values of one column. Nothing in it depends on another column.
type profile struct {
	name   string
	values int64 // that are not null
	forms  forms
	// blanks counts the CSV fields that are "" or have only spaces, and spaces the latter. They differ from a field with nothing in it.
	blanks, spaces int64

	// showsComma says that some CSV value is an amount only if the comma is the decimal mark, whatever the others are.
	showsComma bool

	// hasClock says that some date has a time of day.
	hasClock bool

	point, comma numbers
	bools, times notations
	valueKinds
	familiar familiar
}

func newProfile(name string) *profile {
	const unseen = maxRecordBytes
	return &profile{name: name, point: numbers{leastScale: unseen}, comma: numbers{leastScale: unseen}, familiar: familiar{numbers: map[numberOutline]struct{}{}}}
}

// add takes in a value. The conventions passed to it hold only what the options say, and nothing learned from the file.
func (p *profile) add(f field, h conventions, verbatim bool) {
	p.forms |= formsOf(f.form)
	if f.form == csvText && blank(f.text) {
		p.blanks, p.spaces = p.blanks+1, p.spaces+int64(min(len(f.text), 1))
	}
	if f.form == null || f.form != jsonString && blank(f.text) {
		return
	}
	p.values++
	p.showsComma = p.showsComma || f.form == csvText && needsDecimalComma(f.text)
	if p.point.ruledOut && p.comma.ruledOut && p.bools.ruledOut && p.times.ruledOut || p.familiar.has(f, h.zone == time.UTC) {
		return
	}
	text := string(f.text)
	if f.form != csvText && text != strings.TrimSpace(text) {
		text = "" // spaces in a JSON string are meant, and only a string keeps them
	}
	p.point.add(text, '.', f.form == jsonLiteral)
	p.comma.add(text, ',', f.form == jsonLiteral)
	p.addBool(text, f.form)
	p.addTime(text, h, verbatim)
}

func (p *profile) addBool(written string, f form) {
	text := strings.TrimSpace(written)
	isTrue := strings.EqualFold(text, "true") || text == "t"
	if f == jsonString || !isTrue && !strings.EqualFold(text, "false") && text != "f" {
		p.bools.ruledOut = true
	} else if !p.bools.ruledOut {
		p.bools.add(class{negative: !isTrue}, []byte(written))
	}
}

// isBool reports whether the column holds booleans. A column of only t, or only f, does not count, since those may be letters.
func (p *profile) isBool() bool {
	isTrue, isFalse := p.bools.shapes[class{}], p.bools.shapes[class{negative: true}]
	return !p.bools.ruledOut && len(strings.TrimSpace(isTrue))+len(strings.TrimSpace(isFalse)) > 1
}

// addTime counts an ambiguous date as a date, so that the load asks the user which reading is meant.
func (p *profile) addTime(text string, h conventions, verbatim bool) {
	if p.times.ruledOut {
		return
	}
	date, clock, zone := cutInstant(text)
	p.hasClock = p.hasClock || clock != ""
	if clock == "" {
		h.zone = time.UTC // a date is the same in every zone
	}
	t, err := h.instant(text)
	inDoubt := !verbatim && (errors.Is(err, errWhichOrder) || errors.Is(err, errOtherOrder) || errors.Is(err, errClockChange))
	if err != nil && !inDoubt || err == nil && !schema.WritableTime(t) || dateMayBeCode(date, clock, h.order, verbatim) || mayBeTimeSlot(clock, zone) {
		p.times.ruledOut = true
		return
	}
	// Times with a zone and times without one may not be mixed, since nothing says which zone the latter are in.
	before, after, _ := strings.Cut(text, strings.TrimSpace(text))
	p.times.add(class{}, append(strconv.AppendBool([]byte(before), zone != ""), after...))
}

// mayBeTimeSlot reports whether what reads as a time and its offset is as likely a start and an end, as in 09:30-10:30.
func mayBeTimeSlot(clock, zone string) bool {
	return strings.HasPrefix(zone, "-") && (strings.Count(clock, ":") == 1 || strings.Count(zone, ":") == 2)
}

func (p *profile) merge(o *profile) {
	p.values += o.values
	p.forms |= o.forms
	p.blanks, p.spaces = p.blanks+o.blanks, p.spaces+o.spaces
	p.showsComma, p.hasClock = p.showsComma || o.showsComma, p.hasClock || o.hasClock
	p.point.merge(o.point)
	p.comma.merge(o.comma)
	p.bools.merge(o.bools)
	p.times.merge(o.times)
	p.valueKinds.merge(o.valueKinds)
}

// profiles sums up some records.
type profiles struct {
	records int64
	columns []*profile // as first seen
	byName  map[string]*profile
}

func newProfiles() *profiles { return &profiles{byName: map[string]*profile{}} }

// columnAt is [profiles.column] for a record's ith field, which is mostly of the ith column.
func (ps *profiles) columnAt(i int, name []byte) *profile {
	if i < len(ps.columns) && ps.columns[i].name == string(name) {
		return ps.columns[i]
	}
	return ps.column(name)
}

func (ps *profiles) column(name []byte) *profile {
	name = bytes.TrimSpace(name)
	if bytes.ContainsAny(name, "\r\n") { // a heading may be wrapped, and a name cannot
		name = bytes.Join(bytes.Fields(name), []byte(" "))
	}
	p, ok := ps.byName[string(name)]
	if !ok {
		p = newProfile(string(name))
		ps.byName[p.name], ps.columns = p, append(ps.columns, p)
	}
	return p
}

// merge takes in the records that follow.
func (ps *profiles) merge(o *profiles) {
	ps.records += o.records
	for _, p := range o.columns {
		ps.column([]byte(p.name)).merge(p)
	}
}

// mergeFile takes in another file, whose header may spell the names in another way.
func (ps *profiles) mergeFile(o *profiles) {
	known := newNames(ps.names())
	var given [][]byte
	for _, p := range o.columns {
		given = append(given, []byte(p.name))
	}
	known.preferExact(given)
	for _, p := range o.columns {
		if i := known.find([]byte(p.name)); i != noColumn {
			p.name = known.list[i]
		}
	}
	ps.merge(o)
}

func (ps *profiles) names() (list []string) {
	for _, p := range ps.columns {
		list = append(list, p.name)
	}
	return list
}
