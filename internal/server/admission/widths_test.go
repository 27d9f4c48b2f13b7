package admission

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

func TestTheGuessAtARowsWidth(t *testing.T) {
	var w Widths
	for i, step := range []struct{ read, want int64 }{{0, 1}, {200, 1}, {800_000, 800_000}, {200, 700_000}, {750_000, 750_000}} {
		w.Note(1, step.read)
		if w.Guess(1) != step.want || w.Guess(2) != schema.MaxRowBytes {
			t.Fatalf("after read %d the guesses are %d and %d, want %d and %d", i, w.Guess(1), w.Guess(2), step.want, schema.MaxRowBytes)
		}
	}
	for range 30 {
		w.Note(1, 200)
	}
	if w.Guess(1) >= lightWeight {
		t.Errorf("after 30 narrow rows the guess is %d", w.Guess(1))
	}
}
