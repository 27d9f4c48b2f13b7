package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/url"
)

// An encoded primary key is its columns' parts, one after another:
//
//	int64, timestamp, date  8 bytes, big-endian, with the sign bit flipped
//	uuid                    its 16 bytes
//	string                  the bytes, with 00 written as 00 FF, then 00 01
//
// No part is a prefix of another, so keys sort column by column.
const (
	keyIntBytes = 8
	signBit     = 1 << 63
	keyNUL      = "\x00\xff"
	keyEnd      = "\x00\x01"
)

var errBadKey = errors.New("malformed encoded key")

// AppendKey appends the encoded primary key of row.
func (t *Table) AppendKey(dst []byte, row Row) []byte {
	for _, i := range t.key {
		dst = t.columns[i].appendKeyPart(dst, t.seek(row, i))
	}
	return dst
}

func (c *column) appendKeyPart(dst, cell []byte) []byte {
	if c.kind == kindUUID {
		return append(dst, cell[:uuidBytes]...)
	}
	if c.kind != kindString {
		v, _ := readInt(cell)
		return binary.BigEndian.AppendUint64(dst, uint64(v)^signBit)
	}
	text, f, _ := readString(cell)
	return appendKeyText(dst, text, f)
}

func appendKeyText(dst, text []byte, f flags) []byte {
	if f&needsEscape != 0 {
		text = bytes.ReplaceAll(text, []byte{0}, []byte(keyNUL))
	}
	return append(append(dst, text...), keyEnd...)
}

// readKeyPart is the inverse of appendKeyPart. Keys come back in tokens, so it trusts nothing.
func (c *column) readKeyPart(key []byte) (cell, rest []byte, ok bool) {
	if c.kind == kindUUID {
		n := min(len(key), uuidBytes)
		return key[:n], key[n:], n == uuidBytes
	}
	if c.kind != kindString {
		if len(key) < keyIntBytes {
			return nil, nil, false
		}
		v := int64(binary.BigEndian.Uint64(key) ^ signBit)
		return binary.AppendVarint(nil, v), key[keyIntBytes:], c.kind == kindInt64 || c.kind == kindDate && isDate(v) || c.kind == kindTimestamp && minMicros <= v && v <= maxMicros
	}
	part, rest, ok := bytes.Cut(key, []byte(keyEnd))
	if !ok || bytes.Count(part, []byte{0}) != bytes.Count(part, []byte(keyNUL)) {
		return nil, nil, false
	}
	cell, err := c.appendValue(nil, bytes.ReplaceAll(part, []byte(keyNUL), []byte{0}))
	return cell, rest, err == nil
}

// keyCells decodes a key into the cells of its columns, in key order.
func (t *Table) keyCells(key []byte) ([][]byte, error) {
	cells := make([][]byte, len(t.key))
	for n, i := range t.key {
		var ok bool
		if cells[n], key, ok = t.columns[i].readKeyPart(key); !ok {
			return nil, errBadKey
		}
	}
	if len(key) > 0 {
		return nil, errBadKey
	}
	return cells, nil
}

// AppendKeyJSON appends an encoded primary key as a JSON object, its members in key order.
func (t *Table) AppendKeyJSON(dst, encodedKey []byte) ([]byte, error) {
	cells, err := t.keyCells(encodedKey)
	if err != nil {
		return dst, err
	}
	dst = append(dst, '{')
	for n, i := range t.key {
		c := &t.columns[i]
		dst, _ = c.appendJSON(append(append(dst, c.member...), ':'), cells[n])
		dst = append(dst, ',')
	}
	dst[len(dst)-1] = '}'
	return dst, nil
}

// ParseKeyQuery returns the encoded primary key in a URL query that holds just the key's columns.
func (t *Table) ParseKeyQuery(query url.Values) ([]byte, error) {
	b, err := t.keyCellsIn(query)
	if err != nil {
		return nil, err
	}
	return b.key()
}

// keyCellsIn returns a builder that has a query's values, which must all be of the key's columns.
func (t *Table) keyCellsIn(query url.Values) (*Builder, error) {
	b := t.NewBuilder()
	for name, values := range query {
		i, ok := t.byName[name]
		if !ok {
			return nil, t.unknownColumn(name)
		}
		if !t.columns[i].inKey {
			return nil, t.notInKey(i)
		}
		for _, value := range values {
			if err := b.Set(i, []byte(value)); err != nil {
				return nil, err
			}
		}
	}
	return b, nil
}

// KeyQuery turns a JSON key into the query that [Table.ParseKeyQuery] reads. Each value keeps its own text,
// so the query names the same key even if the table has since been made again with other types.
func (t *Table) KeyQuery(jsonObject []byte) (url.Values, error) {
	return t.queryOf(jsonObject, (*jsonParser).checkKey)
}

func (t *Table) queryOf(jsonObject []byte, check func(*jsonParser) error) (url.Values, error) {
	p := t.newJSONParser(jsonObject)
	defer p.release()
	p.texts = make(url.Values, len(t.key))
	if err := p.readObject(keyOnly); err != nil {
		return nil, err
	}
	if err := check(p); err != nil {
		return nil, err
	}
	return p.texts, nil
}

func (t *Table) notInKey(column int) error {
	return badRequest("column %q is not part of the primary key", t.columns[column].name)
}
