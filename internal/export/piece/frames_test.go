package piece

import (
	"bytes"
	"slices"
	"testing"
)

// FuzzFrames checks that frames give their text back, that a changed or missing byte
// is noticed, and that any bytes which pass the check can be cut up safely.
func FuzzFrames(f *testing.F) {
	c, err := NewCodec()
	if err != nil {
		f.Fatal(err)
	}
	f.Add([]byte(`{"id":1}`+"\n"+`{"id":2}`+"\n"), uint(5), byte(1))
	f.Add([]byte(c.AppendFrame(nil, nil)), uint(9), byte(0x80))
	f.Fuzz(func(t *testing.T, text []byte, at uint, flip byte) {
		if raw := Frames(text); raw.Check(0) == nil {
			for len(raw) > 0 {
				_, _, raw = raw.Cut()
			}
		}

		var whole Frames
		for slice := range slices.Chunk(text, 1+int(at%SliceBytes)) {
			whole = c.AppendFrame(whole, slice)
		}
		size := int64(len(text))
		if whole.Check(size) != nil || whole.Check(size+1) == nil {
			t.Fatalf("the frames of %d bytes do not pass for just that many", size)
		}
		var got []byte
		for rest := whole; len(rest) > 0; {
			frame, _, next := rest.Cut()
			got, _ = c.decoder.DecodeAll(frame, got) // a failure shows below
			rest = next
		}
		if !bytes.Equal(got, text) {
			t.Fatalf("%q came back as %q", text, got)
		}
		if size == 0 || flip == 0 {
			return
		}
		at %= uint(len(whole))
		if whole[:at].Check(size) == nil {
			t.Fatalf("the first %d bytes passed for all %d", at, len(whole))
		}
		whole[at] ^= flip
		if whole.Check(size) == nil {
			t.Fatalf("a change to byte %d went unnoticed", at)
		}
	})
}
