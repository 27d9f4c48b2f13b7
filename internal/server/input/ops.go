package input

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// MaxOps is the most operations that a transaction may have.
const MaxOps = 10_000

var errPutsTooLong = base.Errorf(base.TooLarge,
	"the rows that the transaction puts come to over %d MiB as they are stored, with the places of any dropped columns: send it as several smaller transactions", txn.MaxRowBytes>>20)

var errNoUpdates = base.Errorf(base.BadRequest, "update needs cluster version %d: run 'tidemark upgrade finish'", ranges.UpdatesSince)

// The members of an operation.
const (
	opField = iota
	tableField
	rowField
	keyField
	columnField
	deltaField
	setField
	minField
	ifVersionField
	yearZeroField
	opFields
)

var opFieldNames = [opFields]string{"op", "table", "row", "key", "column", "delta", "set", "min", "if_version", "allow_year_zero"}

// rawOp is an operation's members as they stand in the body. One that is absent or null is empty.
type rawOp [opFields][]byte

// opShapes says which members each kind of operation needs, besides op and table.
var opShapes = map[string]struct {
	kind  txn.Kind
	needs []int
}{
	"put":    {txn.Put, []int{rowField}},
	"delete": {txn.Delete, []int{keyField}},
	"add":    {txn.Add, []int{keyField, columnField, deltaField}},
	"update": {txn.Update, []int{keyField, setField}},
}

// opScanner cuts a transaction's body into raw operations, without copying.
type opScanner struct {
	body    []byte
	input   bytes.Buffer // the decoder reads one of these in place
	decoder jsontext.Decoder
}

var opScanners = sync.Pool{New: func() any { return new(opScanner) }}

// ParseOps reads {"ops": [...]}, for a cluster of some version, and calls open to find each table.
// The operations share no memory with body.
func ParseOps(body []byte, version base.Version, open func(table string) (*meta.OpenTable, error)) ([]txn.Op, error) {
	ops := make([]txn.Op, 0, 4)
	tables := opTables{open: open}
	var putBytes int64
	err := eachOp(body, func(raw rawOp) error {
		table, err := tables.of(&raw)
		if err != nil {
			return err
		}
		op, err := raw.parse(table)
		ops = append(ops, op)
		putBytes += op.StoredBytes()
		switch {
		case err != nil:
			return err
		case putBytes > txn.MaxRowBytes:
			return errPutsTooLong
		case version >= ranges.UpdatesSince:
			ops[len(ops)-1].Number = base.OpNumber(len(ops))
		case op.Kind == txn.Update:
			return errNoUpdates
		}
		return nil
	})
	if refusal := base.AsError(err); refusal != nil && refusal.OpIndex != nil && version < ranges.UpdatesSince { // it may be logged as an outcome
		refusal.OpIndex = nil
	}
	if err == nil && len(ops) == 0 {
		err = base.Errorf(base.BadRequest, `a transaction needs at least one operation in "ops"`)
	}
	return ops, err
}

// opTables finds the tables of operations. It keeps the last, since most follow one of the same table.
type opTables struct {
	open func(string) (*meta.OpenTable, error)
	name []byte
	last *meta.OpenTable
}

func (t *opTables) of(raw *rawOp) (*meta.OpenTable, error) {
	name, err := raw.text(tableField)
	if err == nil && (t.last == nil || !bytes.Equal(name, t.name)) {
		t.name = name
		t.last, err = t.open(string(name))
	}
	return t.last, err
}

func eachOp(body []byte, yield func(rawOp) error) error {
	if err := CheckDepth(body); err != nil {
		return err
	}
	scanner := opScanners.Get().(*opScanner)
	defer func() {
		scanner.reset(nil)
		opScanners.Put(scanner)
	}()
	scanner.reset(body)

	count := 0
	return scanner.scan(func(raw rawOp) error {
		count++
		if count > MaxOps {
			return base.Errorf(base.TooLarge, "a transaction has at most %d operations", MaxOps)
		}
		return yield(raw)
	})
}

func (p *opScanner) reset(body []byte) {
	p.body, p.input = body, *bytes.NewBuffer(body)
	// The scanner and the schema catch repeated names more cheaply than the decoder would.
	p.decoder.Reset(&p.input, jsontext.AllowDuplicateNames(true))
}

func (p *opScanner) scan(yield func(rawOp) error) error {
	if err := p.open('{', "the body must be a JSON object"); err != nil {
		return err
	}
	for seen := false; p.decoder.PeekKind() != '}'; seen = true {
		name, err := p.name()
		switch {
		case err != nil:
			return err
		case string(name) != "ops":
			return base.Errorf(base.BadRequest, "unknown field %.100q", name)
		case seen:
			return base.Errorf(base.BadRequest, `"ops" is given twice`)
		}
		if err := p.scanOps(yield); err != nil {
			return err
		}
	}
	if err := p.close(); err != nil {
		return err
	}
	if _, err := p.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return base.Errorf(base.BadRequest, "the body goes on after its JSON object")
	}
	return nil
}

func (p *opScanner) scanOps(yield func(rawOp) error) error {
	if err := p.open('[', `"ops" must be an array`); err != nil {
		return err
	}
	for i := 0; p.decoder.PeekKind() != ']'; i++ {
		raw, err := p.scanOp()
		if err == nil {
			err = yield(raw)
		}
		if err != nil {
			return base.OpNumber(i + 1).Blame(base.AsError(At("ops", i, err)))
		}
	}
	return p.close()
}

func (p *opScanner) scanOp() (raw rawOp, err error) {
	if err := p.open('{', "an operation must be a JSON object"); err != nil {
		return raw, err
	}
	for p.decoder.PeekKind() != '}' {
		name, err := p.name()
		if err != nil {
			return raw, err
		}
		field := slices.Index(opFieldNames[:], string(name))
		if field < 0 {
			return raw, base.Errorf(base.BadRequest, "unknown field %.100q", name)
		}
		if raw[field] != nil {
			return raw, base.Errorf(base.BadRequest, "%q is given twice", name)
		}
		if raw[field], err = p.value(); err != nil {
			return raw, err
		}
		if string(raw[field]) == "null" {
			raw[field] = raw[field][:0]
		}
	}
	return raw, p.close()
}

func (p *opScanner) open(kind jsontext.Kind, otherwise string) error {
	token, err := p.decoder.ReadToken()
	if err != nil {
		return BadJSON(err)
	}
	if token.Kind() != kind {
		return base.Errorf(base.BadRequest, "%s", otherwise)
	}
	return nil
}

func (p *opScanner) close() error {
	if _, err := p.decoder.ReadToken(); err != nil {
		return BadJSON(err)
	}
	return nil
}

// value returns the next value as a part of the body, which outlives the decoder's next call.
func (p *opScanner) value() ([]byte, error) {
	v, err := p.decoder.ReadValue()
	if err != nil {
		return nil, BadJSON(err)
	}
	end := int(p.decoder.InputOffset())
	return p.body[end-len(v) : end], nil
}

func (p *opScanner) name() ([]byte, error) {
	quoted, err := p.value()
	if err != nil {
		return nil, err
	}
	return unquote(quoted)
}

// unquote returns the text of a valid JSON string.
func unquote(quoted []byte) ([]byte, error) {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	return jsontext.AppendUnquote(nil, quoted)
}

// text returns a member that must be a string.
func (raw *rawOp) text(field int) ([]byte, error) {
	if len(raw[field]) == 0 || raw[field][0] != '"' {
		return nil, base.Errorf(base.BadRequest, "%q must be given, as a string", opFieldNames[field])
	}
	return unquote(raw[field])
}

func (raw *rawOp) parse(t *meta.OpenTable) (op txn.Op, err error) {
	op.Table = t.Schema
	if op.Kind, err = raw.kind(); err != nil {
		return op, err
	}
	if op.IfVersion, err = raw.ifVersion(); err != nil {
		return op, err
	}
	yearZero := string(raw[yearZeroField])
	if yearZero != "" && (op.Kind != txn.Put && op.Kind != txn.Update || yearZero != "true" && yearZero != "false") {
		return op, base.Errorf(base.BadRequest, "only put and update take %q, as true or false", opFieldNames[yearZeroField])
	}
	if op.Kind == txn.Put {
		if op.Row, err = t.ParseRow(make([]byte, 0, len(raw[rowField])), raw[rowField]); err != nil {
			return op, err
		}
		var scratch [64]byte
		op.Key = base.RowKey(t.ID, t.Schema.AppendKey(scratch[:0], op.Row))
		if yearZero != "true" {
			err = t.Schema.CheckWritable(op.Row)
		}
		return op, err
	}
	primaryKey, err := t.Schema.ParseKey(raw[keyField])
	if err != nil {
		return op, err
	}
	op.Key = base.RowKey(t.ID, primaryKey)
	if op.Kind == txn.Update {
		op.Sets, err = t.Schema.ParseAssignments(raw[setField], yearZero == "true")
		return op, err
	}
	if op.Kind == txn.Add {
		column, err := raw.text(columnField)
		if err != nil {
			return op, err
		}
		op.Column, op.Delta, err = t.Schema.ParseDelta(string(column), raw[deltaField])
		if err != nil || len(raw[minField]) == 0 {
			return op, err
		}
		_, least, err := t.Schema.ParseDelta(string(column), raw[minField])
		if err != nil {
			return op, base.Errorf(base.BadRequest, `"min": %s`, base.AsError(err).Message)
		}
		op.Min = &least
	}
	return op, nil
}

// kind reads "op", and checks that just the members for that kind are there.
func (raw *rawOp) kind() (txn.Kind, error) {
	name, err := raw.text(opField)
	if err != nil {
		return 0, err
	}
	shape, ok := opShapes[string(name)]
	if !ok {
		return 0, base.Errorf(base.BadRequest, "unknown op %.100q: use put, update, delete or add", name)
	}
	for field := rowField; field <= minField; field++ {
		switch needed, given := slices.Contains(shape.needs, field), len(raw[field]) > 0; {
		case needed && !given:
			return 0, base.Errorf(base.BadRequest, "%s needs %q", name, opFieldNames[field])
		case given && !needed && (field != minField || shape.kind != txn.Add):
			return 0, base.Errorf(base.BadRequest, "%s does not take %q", name, opFieldNames[field])
		}
	}
	return shape.kind, nil
}

func (raw *rawOp) ifVersion() (*base.Timestamp, error) {
	if len(raw[ifVersionField]) == 0 {
		return nil, nil
	}
	text, err := raw.text(ifVersionField)
	if err == nil {
		if version, err := strconv.ParseUint(string(text), 10, 64); err == nil {
			return new(base.Timestamp(version)), nil
		}
	}
	return nil, base.Errorf(base.BadRequest, `if_version must be a timestamp in a string, such as "0", not %.100s`, raw[ifVersionField])
}
