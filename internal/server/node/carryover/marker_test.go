package carryover

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

var someWord = Word{
	LastWord: identity.LastWord{Token: "a", Line: 1024, Run: 1025, Witnesses: []uint64{7, 8}},
	Trust:    replica.DiskTrust{Meta: true, Spans: []base.Span{{Start: "a", End: "b"}}},
}

func TestAMarkerHasItsLastSeqAndAWholeWordOrNothing(t *testing.T) {
	file := must.Get(os.Create(filepath.Join(t.TempDir(), "marker")))
	defer file.Close()
	m, want := &marker{file}, someWord
	must.Equal(t, "whether a new one has a word", m.read() != nil, false)
	m.write(someWord)
	want.Seq = 2000
	must.Do(m.setSeq(want.Seq))
	must.Equal(t, "the word", *m.read(), want)

	must.Get(file.WriteAt([]byte("torn"), must.Get(file.Stat()).Size()-8))
	must.Equal(t, "whether a torn one has a word", m.read() != nil, false)
	m.write(someWord)
	m.erase()
	must.Do(m.setSeq(want.Seq + 1))
	must.Equal(t, "whether an erased one has a word", m.read() != nil, false)
}

func FuzzDecodeWord(f *testing.F) {
	f.Add(someWord.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if w := decodeWord(encoded); w != nil && decodeWord(w.encode()) == nil {
			t.Errorf("%+v was decoded, but not once it was encoded again", w)
		}
	})
}
