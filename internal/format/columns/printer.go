package columns

import (
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Printer makes the text of the rows that an [Encoder] is given, a few at a time. That is quicker than making each row's by itself.
type Printer struct {
	encoder *Encoder
	lineEnd []byte
	sources []source
	printed int // rows
}

// Printer returns a printer for the rows that are added between now and the next Reset. There must be none yet.
func (e *Encoder) Printer(format base.Format) *Printer {
	if e.decoders[format] == nil {
		e.decoders[format] = NewDecoder(e.table, format)
	}
	d := e.decoders[format]
	return &Printer{encoder: e, lineEnd: d.lineEnd, sources: d.sources(func(i int) source {
		return d.columns[i].following(&e.vectors[i], &e.batches[i])
	})}
}

// AppendText appends the lines of the rows that have been added since its last call. It returns where each ends, which lasts until the next.
// They must be no more than [BatchRows] ever returns.
func (p *Printer) AppendText(dst []byte) (text []byte, ends []int) {
	rows := p.encoder.rows - p.printed
	p.printed += rows
	if rows == 0 {
		return dst, nil
	}
	return p.encoder.lines.append(dst, math.MaxInt, p.sources, p.lineEnd, rows)
}

// following returns a source of the cells that are added to a vector.
func (c *column) following(v *schema.Vector, room *[2]cells) (s source) {
	switch c.Type {
	case schema.String, schema.JSON, schema.Bytes:
		raw := &addedStrings{text: &v.Text, ends: added{all: &v.Low}, out: &room[0]}
		s = &copied{margins: &c.margins, strings: &flagged{escaped{raw: raw, printer: &c.printer, out: &room[1]}, v}}
	case schema.Decimal, schema.UUID:
		s = &numbers{column: c, low: &added{all: &v.Low}, high: &added{all: &v.High}, places: floatBits}
	default:
		s = &numbers{column: c, low: &added{all: &v.Low}, places: floatBits}
	}
	if c.Nullable {
		return &nullable{values: s, nulls: &added{all: &v.Nulls}, null: c.null}
	}
	return s
}

// added is a run of integers that grows.
type added struct {
	all   *[]int64
	taken int
}

func (a *added) next(n int) []int64 {
	a.taken += n
	return (*a.all)[a.taken-n : a.taken]
}

// addedStrings is a run of strings that grows.
type addedStrings struct {
	text *[]byte
	ends added
	at   uint32
	out  *cells
}

func (s *addedStrings) next(n int) *cells {
	spans, at := resized(s.out.spans, n), s.at
	for i, end := range s.ends.next(n)[:len(spans)] {
		spans[i], at = span{at, uint32(end)}, uint32(end)
	}
	*s.text = slices.Grow(*s.text, slack)
	*s.out, s.at = cells{*s.text, spans}, at
	return s.out
}

// flagged looks for escapes only once a vector's flags say that there are any.
type flagged struct {
	escaped
	vector *schema.Vector
}

func (s *flagged) next(n int) *cells {
	if s.printer.AllPlain(s.vector) {
		return s.raw.next(n)
	}
	return s.escaped.next(n)
}
