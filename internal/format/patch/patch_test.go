package patch

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// This is the example in docs/openapi.yaml.
func TestTheFormatStandsStill(t *testing.T) {
	var b Builder
	b.Keep(4)
	b.Replace(4, 0)
	b.Replace(0, 5)
	b.Keep(4)
	b.Replace(0, 4)
	const base, patch = "1,a\n2,b\n3,c\n5,e\n", "\x02" + "\x04\x04\x052,bb\n" + "\x04\x00\x044,d\n"
	must.Equal(t, "the patch", string(b.Encode([]byte("2,bb\n4,d\n"))), patch)
	must.Equal(t, "the result", string(must.Get(Resolve(nil, []byte(base+patch), 16))), "1,a\n2,bb\n3,c\n4,d\n5,e\n")
}

func TestStacksMatchEditingInPlace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func(most int) []byte {
		text := make([]byte, random.IntN(most))
		for i := range text {
			text[i] = byte(random.Uint32())
		}
		return text
	}
	for range 500 {
		text := some(400)
		stack, baseLen := bytes.Clone(text), int64(len(text))
		for range random.IntN(10) {
			var b Builder
			var next, added []byte
			old := bytes.NewBuffer(text)
			for range random.IntN(8) {
				kept, dropped, add := old.Next(random.IntN(3)*random.IntN(100)), old.Next(random.IntN(3)*random.IntN(20)), some(20)
				b.Keep(int64(len(kept)))
				b.Replace(int64(len(dropped)), int64(len(add)))
				next, added = append(append(next, kept...), add...), append(added, add...)
			}
			text, stack = slices.Concat(next, old.Bytes()), append(stack, b.Encode(added)...)
			must.Equal(t, "the result", string(must.Get(Resolve([]byte("x"), stack, baseLen))), "x"+string(text))
		}
	}
}

func TestMalformedStacksAreRefused(t *testing.T) {
	for name, patches := range map[string]string{
		"an edit is missing":      "\x02\x00\x00\x00",
		"a number is cut short":   "\x01\x00\x00\x80",
		"a number is too large":   "\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00\x00",
		"it keeps too much":       "\x01\x05\x00\x00",
		"it drops too much":       "\x01\x02\x03\x00",
		"its bytes are cut short": "\x01\x00\x00\x02x",
		"what was dropped":        "\x01\x00\x02\x00" + "\x01\x03\x00\x00",
		"too many patches":        strings.Repeat("\x00", MaxPatches+1),
		"too many edits":          "\x81\x80\x40" + strings.Repeat("\x00\x00\x00", maxStretches+1),
	} {
		if _, err := Resolve(nil, []byte("base"+patches), 4); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzResolve(f *testing.F) {
	f.Add([]byte("base\x01\x01\x02\x01x\x01\x00\x00\x01y"), int64(4))
	f.Add([]byte("base"), int64(5))
	f.Add([]byte("base"), int64(-1))
	f.Fuzz(func(t *testing.T, stack []byte, baseLen int64) {
		if text, _ := Resolve(nil, stack, baseLen); len(text) > len(stack) {
			t.Errorf("%d bytes stood for %d", len(stack), len(text))
		}
	})
}

func TestHeaders(t *testing.T) {
	shape := Shape{Base: 10, Total: 20, Sum: 0xabc}
	for text, want := range map[string]Progress{"0": {}, "19/10-20-00000abc": {19, shape}} {
		must.Equal(t, text, must.Get(ParseProgress(text)), want)
	}
	for _, text := range []string{"", "1", "-1/10-20-00000abc", "20/10-20-00000abc", "1/10-10-00000abc", "1/-1-20-00000abc", "1/10-20-abc", "1/10-20-00000abc x"} {
		if got, err := ParseProgress(text); err == nil {
			t.Errorf("%q passed as %v", text, got)
		}
	}
}

func TestCut(t *testing.T) {
	layout := Layout{{10, 13}, {0, 2}, {20, 24}}
	must.Equal(t, "the whole", layout.Cut(0, 9), layout)
	must.Equal(t, "the middle", layout.Cut(2, 6), Layout{{12, 13}, {0, 2}, {20, 21}})
	must.Equal(t, "one stretch", layout.Cut(3, 5), Layout{{0, 2}})
	must.Equal(t, "nothing", len(layout.Cut(4, 4)), 0)
}
