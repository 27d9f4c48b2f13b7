package schema

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// test is all the conditions on one column. Its strings are cells as [column.appendOrdered] writes them, or bounds on those.
type test struct {
	column int
	// If listed is set, a cell must be one of values. Otherwise it must be at least from, below to, and not in except.
	listed         bool
	values, except []string // sorted
	from, to       string
}

// The ordered forms of all values but null lie from firstValue up to pastValues.
const (
	orderedNull = string(rune(cellNull))
	firstValue  = string(rune(cellPresent))
	pastValues  = string(rune(cellPresent + 1))
)

// past returns the least string that is above all those with a prefix. The prefix must have a byte below FF.
func past(prefix string) string {
	b := []byte(prefix)
	for b[len(b)-1] == 0xff {
		b = b[:len(b)-1]
	}
	b[len(b)-1]++
	return string(b)
}

func has(sorted []string, cell []byte) bool {
	_, found := slices.BinarySearchFunc(sorted, cell, func(value string, cell []byte) int {
		switch { // these comparisons make no copy of the cell
		case value < string(cell):
			return -1
		case value > string(cell):
			return 1
		}
		return 0
	})
	return found
}

func (t *test) passes(cell []byte) bool {
	if t.listed {
		return has(t.values, cell)
	}
	return t.from <= string(cell) && string(cell) < t.to && !has(t.except, cell)
}

// and returns the test that passes what both pass.
func (t test) and(o test) test {
	switch {
	case t.listed:
		t.values = slices.DeleteFunc(slices.Clone(t.values), func(value string) bool { return !o.passes([]byte(value)) })
	case o.listed:
		return o.and(t)
	default:
		t.from, t.to, t.except = max(t.from, o.from), min(t.to, o.to), sortedSet(slices.Concat(t.except, o.except))
	}
	return t
}

func sortedSet(values []string) []string {
	slices.Sort(values)
	return slices.Compact(values)
}

// compileCondition returns a condition's test, without its column.
func (t *Table) compileCondition(c Condition) (test, error) {
	i, ok := t.byName[c.Column]
	if !ok {
		return test{}, t.unknownColumn(c.Column)
	}
	result := test{from: firstValue, to: pastValues}
	switch c.Op {
	case IsNull, IsNotNull:
		if len(c.Value) > 0 && !isJSONNull(c.Value) {
			return test{}, badRequest("column %q: %q takes no value", c.Column, c.Op)
		}
		if c.Op == IsNull {
			result = test{listed: true, values: []string{orderedNull}}
		}
		return result, nil
	case In:
		values, err := t.parseOperands(i, c.Value)
		return test{listed: true, values: values}, err
	case Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual:
	default:
		return test{}, badRequest("column %q: unknown op %s: use =, !=, <, <=, >, >=, in, is null or is not null", c.Column, Excerpt(c.Op))
	}
	value, err := t.parseOperand(i, c.Value)
	if err != nil {
		return test{}, err
	}
	switch c.Op {
	case Equal:
		result = test{listed: true, values: []string{value}}
	case NotEqual:
		result.except = []string{value}
	case Less:
		result.to = value
	case LessOrEqual:
		result.to = past(value)
	case Greater:
		result.from = past(value)
	default:
		result.from = value
	}
	return result, nil
}

// parseOperand returns the ordered form of a JSON value. That is written as in a row, but a decimal may also be a number.
func (t *Table) parseOperand(column int, jsonValue []byte) (string, error) {
	c, value := &t.columns[column], jsontext.Value(bytes.Trim(jsonValue, jsonSpaces))
	switch {
	case len(value) == 0 || isJSONNull(value):
		return "", badRequest(`column %q: a comparison needs a value that is not null: use "is null" to find nulls`, c.name)
	case c.kind == kindDecimal && value.Kind() == '0':
		value = slices.Concat([]byte{'"'}, value, []byte{'"'})
	}
	p := t.newJSONParser(value)
	defer p.release()
	if err := p.readValue(column); err != nil {
		return "", err
	}
	return string(c.appendOrdered(nil, p.cell(column))), p.readEnd()
}

func (t *Table) parseOperands(column int, jsonList []byte) (values []string, _ error) {
	list := jsontext.NewDecoder(bytes.NewReader(jsonList))
	if open, err := list.ReadToken(); err != nil || open.Kind() != '[' {
		return nil, badRequest(`column %q: "in" takes a list of values`, t.columns[column].name)
	}
	for list.PeekKind() != ']' {
		item, err := list.ReadValue()
		if err != nil {
			return nil, invalidJSON(err)
		}
		value, err := t.parseOperand(column, item)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return sortedSet(values), nil
}

// ValueJSON returns a value of a column, given as [Builder.Set] takes it, as a [Condition] holds it.
func (t *Table) ValueJSON(name string, text []byte) ([]byte, error) {
	i, ok := t.byName[name]
	if !ok {
		return nil, t.unknownColumn(name)
	}
	c := &t.columns[i]
	cell, err := c.appendCell(nil, text)
	if err != nil {
		return nil, err
	}
	cell, _ = c.present(cell)
	value, _ := c.appendJSON(nil, cell)
	return value, nil
}
