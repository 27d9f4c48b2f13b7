package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/http"
)

// AppendHead appends the head of an answer: its status in two bytes, and then a line "Name:value" for each header.
// It leaves out Content-Type, since every body is JSON.
func AppendHead(dst []byte, status int, header http.Header) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(status))
	for name, values := range header {
		if name != "Content-Type" {
			dst = append(append(append(append(dst, name...), ':'), values[0]...), '\n')
		}
	}
	return dst
}

// ParseHead reads what [AppendHead] wrote. The header is nil if it is empty.
func ParseHead(head []byte) (status int, header http.Header, _ error) {
	if len(head) < 2 {
		return 0, nil, errors.New("an answer has no status")
	}
	for line := range bytes.Lines(head[2:]) {
		if header == nil {
			header = http.Header{}
		}
		name, value, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(":"))
		header.Set(string(name), string(value))
	}
	return int(binary.BigEndian.Uint16(head)), header, nil
}
