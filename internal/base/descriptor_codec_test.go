package base

import (
	"encoding/hex"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// withOneObserver is as release 0.5 wrote it.
const withOneObserver = "950792a161a16203929501c2c2c2c29502c3c2c2c204"

func TestASecondObserverAddsNoByteUnlessItIsSet(t *testing.T) {
	one := Descriptor{ID: 7, Span: Span{"a", "b"}, Generation: 3, Replicas: []Replica{{ID: 1}, {ID: 2, Learner: true}}, Observer: 4}
	two := one
	two.SecondObserver = 5
	must.Equal(t, "with one", hex.EncodeToString(must.Get(one.MarshalMsg(nil))), withOneObserver)
	must.Equal(t, "with two", hex.EncodeToString(must.Get(two.MarshalMsg(nil))), "96"+withOneObserver[2:]+"05")
	var got Descriptor
	for _, want := range []Descriptor{two, one, {}, {ID: 7, Founding: 9}, {SecondObserver: 5, Frozen: true}, {Tied: true}} {
		must.Get(got.UnmarshalMsg(must.Get(want.MarshalMsg(nil))))
		must.Equal(t, "what is read back", got, want)
	}
}

func FuzzDescriptor(f *testing.F) {
	f.Add(must.Get(hex.DecodeString(withOneObserver)))
	f.Add([]byte("\x96\x01\x90\x01\xdd\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var d, again Descriptor
		if _, err := d.UnmarshalMsg(data); err != nil {
			return
		}
		encoded := must.Get(d.MarshalMsg(nil))
		must.Get(again.UnmarshalMsg(encoded))
		must.Equal(t, "what is read back", again, d)
		must.Equal(t, "whether the size is bounded", len(encoded) <= d.Msgsize(), true)
	})
}
