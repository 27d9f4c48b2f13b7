package patch

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenStacks(f *testing.F) {
	formattest.Fuzz(f, 16, func(t *testing.T, s formattest.Sample) {
		first, had := s.Some()
		lines, stack := s.Lines(base.CSV), first.Text(base.CSV)
		baseLen := int64(len(stack))
		for range 4 {
			next, has := s.Some()
			var b Builder
			var added []byte
			for i, line := range lines {
				_, was := slices.BinarySearch(had, i)
				switch _, is := slices.BinarySearch(has, i); {
				case was && is:
					b.Keep(int64(len(line)))
				case was:
					b.Replace(int64(len(line)), 0)
				case is:
					b.Replace(0, int64(len(line)))
					added = append(added, line...)
				}
			}
			stack, had = append(stack, b.Encode(added)...), has
			formattest.Same(t, "the stack's text", must.Get(Resolve(nil, stack, baseLen)), next.Text(base.CSV))
		}
	})
}
