package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/schema"
)

// float64Digits is the most significant digits that the shortest form of a float64 has.
const float64Digits = 17

// types is a set of the column types other than string, which holds anything.
type types uint8

const (
	fitsInt64 types = 1 << iota
	fitsDecimal
	fitsFloat64
	fitsBool
	fitsTimestamp
)

// profile sums up the values of a column.
type profile struct {
	name   string
	values int64 // that are not null
	fits   types // all of them
	whole  int   // the most digits before a decimal mark
	scale  int   // the most after one

	jsonNumbers bool
	jsonStrings bool
	unevenScale bool
}

// profiles sums up some records.
type profiles struct {
	records int64
	columns []*profile // as first seen
	byName  map[string]*profile
}

// propose makes up a table for the input: from all of a file, or from the head of a pipe.
func propose(ctx context.Context, in *input, table string, opts Options) (schema.Definition, error) {
	def := schema.Definition{Name: table}
	if opts.NoHeader {
		return def, errors.New("without a header the columns have no names: create the table first")
	}
	l, err := findLayout(in, newNames(opts.CreateKey), opts)
	if err != nil {
		return def, err
	}
	h := learnHabits(in, l, opts, func([]byte) bool { return true })
	source := in.chunks(l)
	if in.file == nil {
		source = func(yield func(chunk, error) bool) { yield(in.headChunk(l), nil) }
	}
	all := &profiles{byName: map[string]*profile{}}
	for _, name := range l.header {
		all.column(name)
	}
	for part, err := range inParallel(ctx, source, func(c chunk) (*profiles, error) { return study(c, l, h, opts.Null) }) {
		if err != nil {
			return def, err
		}
		all.records += part.records
		for _, p := range part.columns {
			all.column([]byte(p.name)).merge(*p)
		}
		if len(all.columns) > schema.MaxColumns {
			return def, fmt.Errorf("the input has more than %d columns", schema.MaxColumns)
		}
		opts.OnProgress(Progress{Checking: true, Rows: all.records})
	}
	if all.records == 0 {
		return def, errors.New("the input has no rows to tell the columns' types from")
	}
	def.Columns, def.PrimaryKey, err = all.define(opts.CreateKey, in.file != nil || in.whole)
	return def, err
}

func study(c chunk, l *layout, h habits, nullText string) (*profiles, error) {
	part := &profiles{byName: map[string]*profile{}}
	s := splitter{layout: l, null: nullText}
	return part, l.eachRecord(c, func(record []byte) error {
		fields, err := s.split(record)
		suspect := err != nil || l.repeatsHeader(record) || !slices.ContainsFunc(fields, func(f field) bool { return !blank(f.text) })
		if suspect && l.filler(record) {
			return nil
		}
		part.records++
		for _, f := range fields {
			if p := part.column(f.name); f.form != null && (f.form == jsonString || !blank(f.text)) {
				p.merge(profileOf(f, h, p.fits))
			}
		}
		return err
	})
}

func (ps *profiles) column(name []byte) *profile {
	name = bytes.TrimSpace(name)
	p, ok := ps.byName[string(name)]
	if !ok {
		p = &profile{name: string(name), fits: ^types(0)}
		ps.byName[p.name], ps.columns = p, append(ps.columns, p)
	}
	return p
}

// profileOf describes one value, trying only the types that its column may still have.
// A value in doubt counts as typed, so that loading it asks which is meant.
func profileOf(f field, h habits, possible types) profile {
	p := profile{values: 1, jsonNumbers: f.form == jsonLiteral, jsonStrings: f.form == jsonString}
	if possible == 0 {
		return p
	}
	text := strings.TrimSpace(string(f.text))
	if n, err := h.of(f).numeral(text, false); err == nil || errors.Is(err, errWhichMark) {
		p.whole, p.scale = len(n.whole), len(n.fraction)
		// 007 and +4930123456 are codes, and so is 12E4 unless JSON says otherwise.
		if code := len(n.whole) > 1 && n.whole[0] == '0' || text[0] == '+' && n.fraction == "" || strings.Contains(text, " "); !code {
			p.fits = n.fits(p.jsonNumbers || strings.ContainsAny(text, ".,+-"))
		}
	} else if f.form != jsonString && (strings.EqualFold(text, "true") || strings.EqualFold(text, "false") || text == "t" || text == "f") {
		p.fits = fitsBool
	} else if possible&fitsTimestamp != 0 {
		if _, err := h.instant(text); err == nil || errors.Is(err, errWhichOrder) || errors.Is(err, errClockChange) {
			p.fits = fitsTimestamp
		}
	}
	return p
}

// fits returns the types that keep all of n's digits.
func (n numeral) fits(trustExponent bool) (t types) {
	if len(strings.Trim(n.whole+n.fraction, "0")) <= float64Digits && (!n.scientific || trustExponent) {
		t |= fitsFloat64
	}
	if n.scientific {
		return t
	}
	if _, err := strconv.ParseInt(string(n.appendDigits(nil)), 10, 64); err == nil {
		t |= fitsInt64
	}
	return t | fitsDecimal
}

func (p *profile) merge(o profile) {
	if o.values == 0 {
		return
	}
	p.unevenScale = p.unevenScale || o.unevenScale || p.values > 0 && p.scale != o.scale
	p.jsonNumbers, p.jsonStrings = p.jsonNumbers || o.jsonNumbers, p.jsonStrings || o.jsonStrings
	p.values += o.values
	p.fits &= o.fits
	p.whole, p.scale = max(p.whole, o.whole), max(p.scale, o.scale)
}

// column picks the narrowest type that loses nothing.
func (p *profile) column(inKey bool) schema.Column {
	fits := p.fits
	if p.jsonStrings && !p.jsonNumbers {
		// JSON could have made them numbers. Only decimals, as an export writes them, are taken back.
		if fits &^= fitsInt64 | fitsFloat64; p.scale == 0 || p.unevenScale {
			fits &^= fitsDecimal
		}
	}
	if p.whole+p.scale > schema.MaxDigits {
		fits &^= fitsDecimal
	}
	if inKey {
		fits &= fitsInt64 | fitsTimestamp
	}
	c := schema.Column{Name: p.name, Type: schema.String}
	switch {
	case p.values == 0:
	case fits&fitsInt64 != 0:
		c.Type = schema.Int64
	case fits&fitsFloat64 != 0 && (p.jsonNumbers && p.scale > 0 || fits&fitsDecimal == 0):
		c.Type = schema.Float64
	case fits&fitsDecimal != 0:
		c.Type, c.Scale = schema.Decimal, new(p.scale)
	case fits&fitsBool != 0:
		c.Type = schema.Bool
	case fits&fitsTimestamp != 0:
		c.Type = schema.Timestamp
	}
	return c
}

// define returns the columns and the key. Unless all rows were seen, any column may yet hold a null.
func (ps *profiles) define(wantedKey []string, sawAll bool) (columns []schema.Column, key []string, err error) {
	named := slices.DeleteFunc(ps.columns, func(p *profile) bool { return p.name == "" })
	var list []string
	for _, p := range named {
		list = append(list, p.name)
	}
	known := newNames(list)
	for n, name := range wantedKey {
		i := known.find([]byte(name))
		if i == noColumn { // the name is not repeated: it may be an API key, given by mistake
			return nil, nil, fmt.Errorf("key column %d is not among the input's columns, %q", n+1, list)
		}
		key = append(key, list[i])
	}
	for _, p := range named {
		inKey := slices.Contains(key, p.name)
		c := p.column(inKey)
		c.Nullable = !inKey && (p.values < ps.records || !sawAll)
		columns = append(columns, c)
	}
	return columns, key, nil
}
