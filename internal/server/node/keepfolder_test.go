package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestDataOfAnUnknownNodeGoesOnlyIfTheClusterAgrees(t *testing.T) {
	n := &Node{Config: Config{Logger: slog.New(slog.DiscardHandler)}}
	for _, refusal := range []error{errors.New("a range may need it"), nil} {
		ask := func(context.Context, *control.Request) (control.Response, error) { return control.Response{}, refusal }
		must.Equal(t, "whether it may go", n.canSpare(t.Context(), 0, ask), refusal == nil)
	}
}
