package control

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestThePaceOfRepairIgnoresAFurtherFailure(t *testing.T) {
	var b backlogLog
	for _, step := range []struct{ left, rate int64 }{{1000, 0}, {800, 100}, {2000, 50}, {1600, 100}, {0, 0}, {500, 0}} {
		b = b.with(step.left)
		must.Equal(t, "bytes a second", b.rate(), step.rate)
	}
}
