package load

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// reading is all that is decided about an input before its rows are read.
// It does not change afterwards, so a row means the same in whichever chunk it falls.
type reading struct {
	table       *schema.Table
	changed     *schema.Table // if table is that of some changes, the one that they are to
	def         schema.Definition
	names       *names
	layout      *layout
	conventions []conventions // by column
	opts        Options
	// quotesAll says that the file quotes every field, so that "" may be its only way to write null, and no option says whether it is.
	quotesAll bool
	// doubtCodes says that the user left the types to --create, but the table was not made from this input. So 007 is no number.
	doubtCodes bool
	// summed lists the columns in which a line of totals could have a sum. It is empty if no such line is looked for.
	summed   []int
	initials initials
}

// newReading fits the input to a table. The notes tell of what is left out or assumed.
func newReading(in *input, def schema.Definition, proposed bool, opts Options) (_ *reading, notes []string, err error) {
	r := &reading{opts: opts, doubtCodes: opts.creating() && !proposed}
	if r.table, err = schema.Compile(def); err != nil {
		return nil, nil, err
	}
	if opts.Changes {
		if err := r.readChanges(); err != nil {
			return nil, nil, err
		}
	}
	r.def = r.table.Definition()
	var list []string
	for _, c := range r.def.Columns {
		list = append(list, c.Name)
	}
	r.names = newNames(list)
	if r.layout, err = findLayout(in, r.names, opts); err != nil {
		return nil, nil, err
	}
	r.preferExactNames(in)
	r.conventions = r.learnConventions(in)
	if r.layout.csv == nil {
		return r, nil, nil
	}
	if notes, err = r.checkHeader(); err != nil {
		return nil, nil, &LineError{r.layout.headerAt.line, err}
	}
	if r.layout.headerAt != in.top {
		notes = append(notes, fmt.Sprintf("skipped the text above the header on line %d", r.layout.headerAt.line))
	}
	r.quotesAll = !opts.KeepEmpty && opts.Null == "" && r.layout.quotesAll(in)
	r.summed = summedColumns(r.def, opts)
	r.initials = initialsOf(r.def.PrimaryKey)
	return r, notes, r.checkTitle(in)
}

// preferExactNames goes by the header, or by the objects in the head of the input. A later object that has two names for a column is an error.
func (r *reading) preferExactNames(in *input) {
	if r.layout.csv != nil {
		r.names.preferExact(r.layout.header)
		return
	}
	s := r.layout.newSplitter(r.opts)
	var given [][]byte
	_ = r.layout.eachRecord(in.headChunk(r.layout), func(record []byte) error {
		fields, _ := s.split(record) // a bad record is reported when its turn comes
		given = given[:0]
		for _, f := range fields {
			given = append(given, f.name)
		}
		r.names.preferExact(given)
		return nil
	})
}

func (r *reading) checkHeader() (notes []string, err error) {
	if slices.ContainsFunc(r.layout.header, r.names.marksChanges) {
		return nil, errChanges
	}
	given := make([]bool, len(r.def.Columns))
	for _, name := range r.layout.header {
		switch i := r.names.find(name); {
		case i != noColumn && given[i]:
			return nil, fmt.Errorf("the header has column %q twice", r.def.Columns[i].Name)
		case i != noColumn:
			given[i] = true
		case r.opts.SkipUnknown:
			notes = append(notes, fmt.Sprintf("skipped column %s, which the table lacks", schema.Excerpt(name)))
		case !blank(name):
			return nil, r.unknownColumn(name)
		}
	}
	for i, c := range r.def.Columns {
		switch {
		case given[i]:
		case r.opts.Changes && c.Nullable: // a delete needs only its key
		case !c.Nullable:
			return nil, fmt.Errorf("the header lacks column %q, which cannot be null", c.Name)
		case r.opts.everyColumn:
			return nil, wouldErase("header", c.Name)
		default:
			notes = append(notes, fmt.Sprintf("the header lacks column %q, so it is null in every row", c.Name))
		}
	}
	return notes, nil
}

func blank(text []byte) bool { return len(bytes.TrimSpace(text)) == 0 }

func (r *reading) unknownColumn(name []byte) error {
	const advice = "pass --skip-unknown to leave it out"
	if blank(name) {
		return errors.New("a column without a name has a value: " + advice)
	}
	return fmt.Errorf("column %s is not in table %q: rename it, or %s", schema.Excerpt(name), r.def.Name, advice)
}
