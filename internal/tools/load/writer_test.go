package load

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestABatchThatReplacesTooMuchIsSentInParts(t *testing.T) {
	text, want := numbered(3000, func(n int) int { return n % 1000 })
	c, most := newNumbered(), 30
	c.beforeCommit = func(ops []client.Op) error {
		if len(ops) > most {
			return base.Errorf(base.TooLarge, "too much")
		}
		return nil
	}
	must.Equal(t, "rows", must.Get(loadOne(t.Context(), c, file(t, text), Options{})).Rows, 3000)
	must.Equal(t, "the table", c.export(base.CSV), want)

	most = 0
	_, err := loadOne(t.Context(), c, file(t, text), Options{})
	wantError(t, err, "too much")
}
