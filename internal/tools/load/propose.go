package load

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// propose makes up a table from all rows of some files. A column gets a type other than string only if that
// keeps each of its values, and keeps different ones different. The notes name columns that came close.
func propose(ctx context.Context, parts []*inputFile, table string, opts Options) (def schema.Definition, notes []string, err error) {
	def.Name = table
	if opts.NoHeader {
		return def, nil, errors.New("without a header the columns have no names: create the table first")
	}
	all, written := newProfiles(), style{csv: true, semicolons: true, quotesAll: true}
	for _, p := range parts {
		if err := all.addFile(ctx, p.input, &written, opts); err != nil {
			return def, nil, p.blame(err)
		}
	}
	if slices.ContainsFunc(all.columns, func(p *profile) bool { return isOpColumn([]byte(p.name)) }) {
		return def, nil, errChanges
	}
	if all.records == 0 {
		return def, nil, errors.New("the input has no rows to tell the columns' types from")
	}
	all.columns = slices.DeleteFunc(all.columns, func(p *profile) bool { return p.name == "" })
	if def.PrimaryKey, err = all.findKey(opts.CreateKey); err != nil {
		return def, nil, err
	}
	// With semicolons, a column with decimal commas becomes numbers, and then speaks for the others when they are read.
	written.doubtPoint = !written.semicolons && slices.ContainsFunc(all.columns, func(p *profile) bool { return p.showsComma })
	for _, p := range all.columns {
		inKey := slices.Contains(def.PrimaryKey, p.name)
		c, err := p.column(inKey, written, opts)
		if err != nil {
			return def, nil, fmt.Errorf("column %q %w", p.name, err)
		}
		filled := p.values
		if c.Type == schema.String {
			filled += p.blanks
		}
		c.Nullable = !inKey && filled < all.records
		def.Columns = append(def.Columns, c)
		if c.Type == schema.String && p.mostlyFigures() {
			notes = append(notes, p.whyText(opts))
		}
	}
	return def, notes, nil
}

// style is what all files that have rows have in common.
type style struct {
	csv, semicolons, quotesAll bool
	// doubtPoint says that 1.200 could be thousands.
	doubtPoint bool
}

// addFile studies a file, and narrows written down to what holds for that file too.
func (ps *profiles) addFile(ctx context.Context, in *input, written *style, opts Options) error {
	var l *layout
	var quotesAll bool
	err := in.withHead(func() (err error) {
		l, err = findLayout(in, newNames(opts.CreateKey), opts)
		quotesAll = err == nil && l.csv != nil && l.quotesAll(in)
		return err
	})
	if err != nil {
		return err
	}
	file := newProfiles()
	for _, name := range l.header {
		file.column(name)
	}
	for some, err := range inParallel(ctx, in.chunks(l), func(c chunk) (*profiles, error) { return study(c, l, opts) }) {
		if err != nil {
			return err
		}
		file.merge(some)
		if len(file.columns) > schema.MaxColumns {
			return fmt.Errorf("the input has more than %d columns", schema.MaxColumns)
		}
		opts.OnProgress(Progress{Checking: true, Rows: ps.records + file.records})
	}
	ps.mergeFile(file)
	if file.records > 0 {
		*written = style{csv: written.csv && l.csv != nil, semicolons: written.semicolons && l.semicolons(), quotesAll: written.quotesAll && quotesAll}
	}
	return nil
}

func study(c chunk, l *layout, opts Options) (*profiles, error) {
	some, s, h := newProfiles(), l.newSplitter(opts), conventions{order: opts.DateOrder, zone: opts.Zone}
	err := l.eachRecord(c, func(record []byte) error {
		fields, err := s.split(record)
		suspect := err != nil || l.repeatsHeader(record) || string(record) == `\.` ||
			!slices.ContainsFunc(fields, func(f field) bool { return !blank(f.text) })
		if suspect && l.filler(record) {
			return nil
		}
		line := func() int64 { return l.lineOf(c, record) }
		some.records++
		for i, f := range fields {
			p := some.columnAt(i, f.name)
			p.add(f, h, opts.Verbatim)
			p.valueKinds.add(f, line)
		}
		return err
	})
	return some, err
}

// findKey returns the columns that the user's names mean.
func (ps *profiles) findKey(wanted []string) (key []string, err error) {
	list := ps.names()
	known := newNames(list)
	for n, name := range wanted {
		i := known.find([]byte(name))
		if i == noColumn { // the name is not repeated: it may be an API key, given by mistake
			return nil, fmt.Errorf("key column %d is not among the input's columns, %q", n+1, list)
		}
		key = append(key, list[i])
	}
	return key, nil
}

var (
	errMixedJSON    = errors.New("has JSON strings beside numbers or booleans, and no type keeps 1 apart from \"1\": make them alike, or create the table first")
	errNoJSONType   = errors.New("has JSON numbers or booleans that no one type keeps exactly: make them strings, or create the table first")
	errJSONKey      = errors.New("is in the key, so its JSON values must be strings, or integers that fit in an int64")
	errPointOrGroup = errors.New("has values such as 1.200 that could be thousands, since another column seems to have decimal commas: pass --decimal-mark '.' or --decimal-mark ','")
	errCommaOrList  = errors.New("has values such as 3,7 that could be numbers or lists: pass --decimal-mark ',' for numbers, or --verbatim for text")
)

// column picks the column's type. It is a string if no other will do, or an error for JSON that is not strings.
func (p *profile) column(inKey bool, written style, opts Options) (schema.Column, error) {
	c := schema.Column{Name: p.name, Type: schema.String}
	literals := p.forms.hasAll(jsonLiteral)
	switch {
	case p.forms.hasAll(jsonNested) && inKey:
		return c, errJSONKey
	case p.forms.hasAll(jsonNested):
		c.Type = schema.JSON
		return c, nil
	case literals && p.forms.hasAll(jsonString):
		return c, errMixedJSON
	// Any other type would turn blank text into null. Only a file that quotes everything has no other way to write a missing number.
	case p.values == 0, p.spaces > 0, p.hasEmptyString(opts), p.blanks > 0 && (!written.quotesAll || p.forms.hasAll(csvNothing)):
		return c, nil
	case !p.times.ruledOut && p.hasClock:
		c.Type = schema.Timestamp
		return c, nil
	case !p.times.ruledOut:
		c.Type = schema.Date
		return c, nil
	case p.isBool() && !inKey:
		c.Type = schema.Bool
		return c, nil
	}
	n, err := p.numbers(written, opts)
	if err != nil && !inKey {
		return c, err
	}
	if n != nil {
		c.Type = n.narrowest(p.forms, inKey)
		if c.Type == schema.Decimal {
			c.Scale = new(n.scale)
		}
	}
	switch {
	case !literals || c.Type != schema.String:
		return c, nil
	case inKey:
		return c, errJSONKey
	}
	return c, errNoJSONType
}

// hasEmptyString reports whether some field is empty although null has a spelling of its own.
func (p *profile) hasEmptyString(opts Options) bool {
	return opts.nullIsWord() && (p.blanks > 0 || p.forms.hasAll(csvNothing))
}

func (ns *numbers) hasFractions() bool { return !ns.ruledOut && ns.scale > 0 }

// numbers returns the reading by which the column holds numbers, or nil.
func (p *profile) numbers(written style, opts Options) (*numbers, error) {
	point, comma := &p.point, &p.comma
	switch {
	case p.forms.hasAll(jsonLiteral), opts.DecimalMark == '.':
		return point, nil
	case opts.DecimalMark == ',':
		return comma, nil
	case written.doubtPoint && point.hasFractions() && !comma.ruledOut && opts.Verbatim:
		return nil, nil
	case written.doubtPoint && point.hasFractions() && !comma.ruledOut:
		return nil, errPointOrGroup
	// Without a fraction, 100,200,300 is as likely a list, and 192.168.100.200 an address.
	case !point.ruledOut && !point.groupedWhole:
		return point, nil
	case comma.ruledOut || comma.scale == 0 || opts.Verbatim || !written.csv:
		return nil, nil
	case !point.ruledOut:
		return comma, nil // for a value such as 1,234, the load asks the user which reading is meant
	case !written.semicolons:
		return nil, nil
	case comma.leastScale != comma.scale || comma.scale < 2:
		return nil, errCommaOrList
	}
	return comma, nil
}

// narrowest returns the narrowest type that keeps the numbers exactly.
func (ns *numbers) narrowest(written forms, inKey bool) schema.Type {
	const groupDigits = 3
	literals := written.hasAll(jsonLiteral)
	fitsDecimal := !ns.scientific && ns.whole+ns.scale <= schema.MaxDigits && !inKey
	switch {
	case ns.ruledOut:
		return schema.String
	case written.hasAll(jsonString):
		// The file could have written these as JSON numbers, and did not. Only decimals in the form that an export writes are read as numbers.
		if fitsDecimal && !ns.grouped && ns.scale > 0 && ns.scale == ns.leastScale {
			return schema.Decimal
		}
		return schema.String
	// Data frames write the ids 1 and 2 as 1.0 and 2.0. But 1.000 may be a thousand.
	case !ns.notInt64 && (ns.scale == 0 || inKey && (literals || ns.scale < groupDigits)):
		return schema.Int64
	case ns.rounded && ns.inFull && !ns.fractional: // ids, to which a float64 would give digits that they never had
		return schema.String
	case !ns.notFloat64 && !inKey && (ns.scientific || literals && ns.scale > 0):
		return schema.Float64
	case fitsDecimal:
		return schema.Decimal
	}
	return schema.String
}

// whyText explains a string column that looks like numbers or dates.
func (p *profile) whyText(opts Options) string {
	if p.words.count > 0 {
		return fmt.Sprintf("column %q is text, since line %d has %s (--null names a word that means null)", p.name, p.words.line, p.words.text)
	}
	advice := "to choose another type, create the table first"
	if p.blanks > p.spaces {
		advice = `if "" means null, pass --null '""'`
	}
	if p.hasEmptyString(opts) {
		advice = "beside --null, an empty field is not null; if both are, create the table first"
	}
	if p.comma.hasFractions() {
		advice = "if its commas are decimal marks, pass --decimal-mark ','"
	}
	return fmt.Sprintf("column %q is text, since no other type is sure to keep its values as they are meant (%s)", p.name, advice)
}
