package recordsum

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// A copy that is ahead has every record, and one more that its log no longer names.
func TestAPuzzleOfMoreRecordsThanChoicesIsSolvedWithoutALog(t *testing.T) {
	want, puzzle := records{}, Puzzle{}
	for i := range 2 * lanes * mostChoices {
		key := fmt.Sprint(i)
		want[key] = []byte{1}
		puzzle.Add(Clue{key, want[key], Current})
	}
	puzzle.Add(Clue{"later", []byte{1}, Current})
	known.Bug(t, "large-meta-restore", func() error {
		if _, solved := puzzle.Solve(Of(want, everything), records{}); !solved {
			return known.Broken("the records are not found, though each is among the clues")
		}
		return nil
	})
}
