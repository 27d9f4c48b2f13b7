package stream

import (
	"bytes"
	"net/http"
	"reflect"
	"sync"
	"testing"
	"testing/iotest"
)

func TestAFrameIsAsTheManualSays(t *testing.T) {
	var wire bytes.Buffer
	head := AppendHead(nil, 429, http.Header{"Retry-After": {"1"}, "Content-Type": {"application/json"}})
	if err := NewWriter(&wire).Send(Frame{Kind: Answer, ID: 258, Head: head, Body: []byte("{}")}); err != nil {
		t.Fatal(err)
	}
	if want := "\x05\x00\x00\x01\x02\x00\x10\x00\x00\x00\x02\x01\xadRetry-After:1\n{}"; wire.String() != want {
		t.Errorf("got %q, want %q", wire.String(), want)
	}
	status, header, err := ParseHead(head)
	if status != 429 || !reflect.DeepEqual(header, http.Header{"Retry-After": {"1"}}) || err != nil {
		t.Errorf("the head reads as %d, %v, %v", status, header, err)
	}
}

func TestFramesThatAreSentAtOnceAllArriveWhole(t *testing.T) {
	const frames = 200
	body := func(id uint32) []byte { return bytes.Repeat([]byte{byte(id)}, int(id*id)) }
	var wire bytes.Buffer
	var senders sync.WaitGroup
	w := NewWriter(&wire)
	for id := range uint32(frames) {
		senders.Go(func() { _ = w.Send(Frame{Kind: Commit, ID: id, Head: []byte("key"), Body: body(id)}) })
	}
	senders.Wait()

	seen := map[uint32]bool{}
	r := NewReader(iotest.HalfReader(&wire), 1<<20)
	for f := new(Frame); r.Next(f) == nil; {
		seen[f.ID] = true
		if string(f.Head) != "key" || !bytes.Equal(f.Body, body(f.ID)) {
			t.Errorf("frame %d is damaged", f.ID)
		}
	}
	if len(seen) != frames {
		t.Errorf("%d frames arrived", len(seen))
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("\x05\x00\x00\x01\x02\x00\x05\x00\x00\x00\x02\x01\xadA:1{}"))
	f.Add([]byte("\x01\x00\x00\x00\x00\xff\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, wire []byte) {
		var again bytes.Buffer
		r, w := NewReader(bytes.NewReader(wire), MaxCallBytes), NewWriter(&again)
		for frame := new(Frame); r.Next(frame) == nil; {
			_, _, _ = ParseHead(frame.Head)
			_ = w.Send(*frame)
		}
		if !bytes.HasPrefix(wire, again.Bytes()) {
			t.Errorf("%q was read as %q", wire, again.Bytes())
		}
	})
}
