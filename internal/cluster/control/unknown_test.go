package control

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func TestARequestWithAnUnknownFieldIsRefused(t *testing.T) {
	request := statemachine.Encode(nil, &Request{Command: &meta.Command{DeleteKey: "k"}})
	for _, later := range machinetest.WithOneMoreField(request, true) {
		answers := make(chan Response)
		go NewClient(nil, nil).Serve(later, func(body []byte, err error) { answers <- must.Get(decodeResponse(body, err)) }, func() string { return "" })
		if refusal := (<-answers).Result.Err; refusal == nil || refusal.Code != base.Unavailable || !strings.Contains(refusal.Message, `unknown field "Later"`) {
			t.Errorf("%x got %v", later, refusal)
		}
	}
}
