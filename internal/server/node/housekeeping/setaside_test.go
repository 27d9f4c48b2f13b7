package housekeeping

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestDataOfAnUnknownNodeGoesOnlyIfTheClusterAgrees(t *testing.T) {
	k := New(t.Context(), Config{Logger: slog.New(slog.DiscardHandler)})
	for _, refusal := range []error{errors.New("a range may need it"), nil} {
		ask := func(context.Context, *control.Request) (control.Response, error) { return control.Response{}, refusal }
		must.Equal(t, "whether it may go", k.canSpare(t.Context(), 0, ask), refusal == nil)
	}
}
