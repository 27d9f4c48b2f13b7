package schema

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
)

// hexMark starts a bytes value in CSV, which has PostgreSQL's form. PostgreSQL would load base64 without an error, as its letters.
const hexMark = `\x`

var (
	strictBase64 = base64.StdEncoding.Strict()

	errNotBase64 = errors.New("is not base64 with padding")
	errNotHex    = errors.New(`does not have pairs of hexadecimal digits after \x`)
)

// appendDecodedBytes reads the form of either format. Base64 has no backslash, so no text has both.
func appendDecodedBytes(dst, text []byte) (_ []byte, err error) {
	if digits, isHex := bytes.CutPrefix(text, []byte(hexMark)); isHex {
		if dst, err = hex.AppendDecode(dst, digits); err != nil {
			err = errNotHex
		}
	} else if dst, err = strictBase64.AppendDecode(dst, text); err != nil {
		err = errNotBase64
	}
	return dst, err
}

func appendJSONBytes(dst, value []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(dst, '"'), value), '"')
}

// AppendCSVBytes appends the CSV field of a bytes value.
func AppendCSVBytes(dst, value []byte) []byte {
	return hex.AppendEncode(append(dst, hexMark...), value)
}
