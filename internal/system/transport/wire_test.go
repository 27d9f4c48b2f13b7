package transport

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestWireFormatIsStable(t *testing.T) {
	got := slices.Concat(
		preamble(connLive),
		hello{7, Identity{"C", 6, 4, "T", 1, 5, base.Skipped{Alone: base.Gaps{{8, 9}}, InQuorum: base.Gaps{{2, 3}}}}, versions{4, 5}, "a:1", "bb:2"}.encode(),
		appendVerdict(appendVerdict(nil, nil), errors.New("no")),
		appendFrame(nil, header{kindRequest, 9, 258}, []byte("hi")),
		ping{1, 2, 3}.appendFrame(nil),
		appendFrame(nil, header{kind: kindRuns}, appendRun(nil, 4, base.Run{Number: 5, Process: 7, Addr: "a:1"})),
	)
	want := "d7544d41524b 04 4c" +
		"0700000000000000 0500000000000000 04000000 06000000 01000000 04 05 0100 43 0100 54 0300 613a31 0400 62623a32 01 0800000000000000 0900000000000000" +
		"01 0200000000000000 0300000000000000" +
		"0000 0200 6e6f" +
		"02000000 02 09 0201000000000000 6869" +
		"18000000 05 00 0000000000000000 0100000000000000 0200000000000000 0300000000000000" +
		"19000000 09 00 0000000000000000 04000000 0500000000000000 0700000000000000 0300 613a31"
	if hex.EncodeToString(got) != strings.ReplaceAll(want, " ", "") {
		t.Errorf("the format has changed, so it needs a new version: %x", got)
	}
}

func TestBadPreambles(t *testing.T) {
	for input, want := range map[string]string{
		"\xd7GARBAGE":   "not a Tidemark peer",
		magic + "\x01L": "another release, which cannot run beside this one: it speaks wire version 1",
		magic + "\x03B": "it speaks wire version 3, and this node 4",
		magic + "\x04X": "unknown kind",
		magic:           "EOF",
	} {
		if _, err := readPreamble(strings.NewReader(input)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", input, err, want)
		}
	}
}

// FuzzDecoders checks that whatever a decoder accepts encodes to the same bytes.
func FuzzDecoders(f *testing.F) {
	f.Add(hello{7, Identity{"C", 6, 4, "T", 1, 5, base.Skipped{Alone: base.Gaps{{8, 9}}, InQuorum: base.Gaps{{2, 3}}}}, versions{4, 5}, "a:1", "b:2"}.encode())
	f.Add(appendFrame(nil, header{kindRequest, 9, 258}, []byte("hi")))
	f.Add(ping{1, 2, 3}.appendFrame(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := readHello(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, h.encode()) {
			t.Errorf("hello %+v", h)
		}
		h, size, err := readHeader(bufio.NewReader(bytes.NewReader(data)))
		if err != nil || headerSize+size > len(data) {
			return
		}
		body := data[headerSize:][:size]
		if !bytes.HasPrefix(data, appendFrame(nil, h, body)) {
			t.Errorf("header %+v", h)
		}
		if h.kind == kindPing && !bytes.HasSuffix(decodePing(body).appendFrame(nil), body) {
			t.Errorf("ping %+v", decodePing(body))
		}
	})
}
