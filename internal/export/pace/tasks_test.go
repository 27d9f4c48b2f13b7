package pace

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyWorkThatDoesNotWaitIsStuck(t *testing.T) {
	var p Pacer
	ctx, end := p.Follow(t.Context())
	must.Equal(t, "stuck within the limit", p.Stuck(1<<62), false)
	must.Equal(t, "stuck past the limit", p.Stuck(-1), true)
	resume := Waiting(ctx)
	must.Equal(t, "stuck while it waits", p.Stuck(-1), false)
	resume()
	must.Equal(t, "stuck after its wait", p.Stuck(-1), true)
	end()
	must.Equal(t, "stuck after its end", p.Stuck(-1), false)
}
