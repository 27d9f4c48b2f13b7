package columns

import (
	"bytes"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// randomTexts has letters, what lies next to them in ASCII, and runs of both that are longer than a word.
func randomTexts(p *packer, r *rand.Rand) texts {
	const alphabet = "09azAZ\x80\xff/:@[`{ \x00"
	count, longest := 1+r.IntN(300), 1+r.IntN(200)
	t := p.newTexts(count, count*(longest+40))
	for range count {
		var text []byte
		for length := r.IntN(longest); len(text) < length; {
			text = append(text, bytes.Repeat([]byte{alphabet[r.IntN(len(alphabet))]}, 1+r.IntN(8)/7*r.IntN(40))...)
		}
		t.add(text)
	}
	return t
}

func TestWordsAreCutAsTheirDefinitionSays(t *testing.T) {
	t.Parallel()
	const letters, others = "[0-9A-Za-z\uFFFD]*", "[^0-9A-Za-z\uFFFD]*" // a byte that is not UTF-8 reads as U+FFFD
	firstWords := map[cut]*regexp.Regexp{beforeLetters: regexp.MustCompile("^" + letters + others), afterLetters: regexp.MustCompile("^" + others + letters)}
	r, p := rand.New(rand.NewPCG(1, 2)), packer{pace: func(int) {}}
	for range 100 {
		texts := randomTexts(&p, r)
		at := []cut{beforeLetters, afterLetters}[r.IntN(2)]
		firstWord := firstWords[at]
		counts, indexes := p.numberWords(texts, at), p.numbering.indexes
		for i, count := range counts {
			text := texts.at(i)
			for _, index := range indexes[:count] {
				var want word
				n := copy(want[:], firstWord.Find(text[:min(len(text), maxWordBytes)]))
				text = text[n:]
				if n == 0 || p.numbering.distinct[index] != keyOfWord(&want, n) {
					t.Fatalf("%q has the word %x in the place of %q", texts.at(i), p.numbering.distinct[index], want[:n])
				}
			}
			must.Equal(t, "what is left of a string", string(text), "")
			indexes = indexes[count:]
		}
	}
}

func TestStringsAreSortedAsBytes(t *testing.T) {
	t.Parallel()
	r, p := rand.New(rand.NewPCG(3, 4)), packer{pace: func(int) {}}
	for range 100 {
		texts := randomTexts(&p, r)
		order := p.alphabetical(texts)
		if !slices.IsSortedFunc(order, func(a, b int64) int { return bytes.Compare(texts.at(int(a)), texts.at(int(b))) }) {
			t.Fatalf("out of order: %v", order)
		}
		slices.Sort(order)
		must.Equal(t, "distinct indexes", len(slices.Compact(order)), texts.len())
	}
}

// The limits are 1% above what trying every encoding on all of the values gave.
func TestJudgingBySamplesCostsNoBytes(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	most := map[string]float64{"orders": 9.3, "measurements": 21.1, "sparse": 77.6, "noise": 151.7, "tickets": 120.5, "events": 85.7}
	for _, s := range pieces(4 << 20) {
		if limit, ok := most[s.name]; ok {
			if got := float64(len(s.block(new(Encoder)))) / float64(len(s.rows)); got > limit {
				t.Errorf("%s takes %.2f bytes a row, want %.1f at most", s.name, got, limit)
			}
		}
	}
}
