package control

import (
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyLargeDefinitionsWaitForTheNodes(t *testing.T) {
	l := &Leader{unfetched: semaphore.NewWeighted(unfetchedBytes)}
	must.Do(l.unfetched.Acquire(t.Context(), unfetchedBytes))
	for bytes, refused := range map[int64]bool{500: false, 100 << 10: true} {
		_, refusal := l.admitGrowth(t.Context(), bytes)
		must.Equal(t, "the definition is refused", refusal != nil, refused)
	}
}
