package splice

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheBytesOfAScript(t *testing.T) {
	b := NewBuilder(nil)
	b.Keep(1)
	b.Keep(39)
	b.Replace(2, []byte("new"))
	b.Replace(1, nil)
	b.Keep(7)
	must.Equal(t, "the script", string(b.Script()), "\xa0\x01\x09\x0enew\x05")
}

// edit returns a random script for a source, and what that should make.
func edit(rng *rand.Rand, source []byte) (script, result []byte) {
	b := NewBuilder(nil)
	for range rng.IntN(5) {
		kept := rng.IntN(len(source) + 1)
		dropped, text := rng.IntN(min(len(source)-kept, 4)+1), make([]byte, rng.IntN(5))
		for i := range text {
			text[i] = byte(rng.Uint32())
		}
		b.Keep(kept)
		b.Replace(dropped, text)
		result, source = append(append(result, source[:kept]...), text...), source[kept+dropped:]
	}
	return b.Script(), append(result, source...)
}

func TestScriptsDoTheSameOneByOneAndComposedInAnyGrouping(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		source := []byte("0123456789abcdef")[:rng.IntN(17)]
		now, scripts := source, [][]byte{}
		for range 5 {
			script, next := edit(rng, now)
			must.Equal(t, "one script's result", string(must.Get(Apply(nil, now, script))), string(next))
			now, scripts = next, append(scripts, script)
		}
		for len(scripts) > 1 {
			i := rng.IntN(len(scripts) - 1)
			scripts[i] = must.Get(Compose(nil, scripts[i], scripts[i+1]))
			scripts = append(scripts[:i+1], scripts[i+2:]...)
		}
		must.Equal(t, "the composed script's result", string(must.Get(Apply(nil, source, scripts[0]))), string(now))
	}
}

func TestAScriptKeepsNothingOfWhatWasWrittenOver(t *testing.T) {
	replace := func(length int, text string) []byte {
		b := NewBuilder(nil)
		b.Keep(3)
		b.Replace(length, []byte(text))
		return b.Script()
	}
	all, length := replace(2, "first"), len("first")
	for _, text := range []string{"secret", "", "x", "last"} {
		all, length = must.Get(Compose(nil, all, replace(length, text))), len(text)
	}
	must.Equal(t, "the script", all, replace(2, "last"))
}

func TestWhatIsNoScriptForItsSourceIsRefused(t *testing.T) {
	for _, script := range []string{"\x00", "\x07", "\x80", "\x0ax", "\x10", "\x11", "\xfc\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		_, err := Apply(nil, []byte("abc"), []byte(script))
		must.Equal(t, "the error", err, ErrInvalid)
	}
}

func FuzzCompose(f *testing.F) {
	f.Add([]byte("abcdefgh"), []byte("\x08\x09\x0enew\x05"), []byte("\x0c\x09\x06x"))
	f.Fuzz(func(t *testing.T, source, first, second []byte) {
		both, composeErr := Compose(nil, first, second)
		got, applyErr := Apply(nil, source, both)
		between, err := Apply(nil, source, first)
		if err != nil {
			return
		}
		want, err := Apply(nil, between, second)
		if err == nil && (composeErr != nil || applyErr != nil || !bytes.Equal(got, want)) {
			t.Fatalf("composed, they make %q (%v, %v), and not %q", got, composeErr, applyErr, want)
		}
	})
}
