package control

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

func TestAChangeThatMayHaveBeenMadeIsNotCalledRefused(t *testing.T) {
	refusal := func(code base.Code) Response { return Response{Result: meta.Result{Err: base.Errorf(code, "no")}} }
	elsewhere, begun := Response{Elsewhere: true}, Response{Elsewhere: true, Begun: true}
	for name, test := range map[string]struct {
		answers []Response
		want    base.Code
	}{
		"no leader began it":             {[]Response{elsewhere, refusal(base.Unavailable)}, base.Unavailable},
		"the next leader cannot take it": {[]Response{begun, refusal(base.Unavailable)}, base.OutcomeUnknown},
		"the next leader refuses it":     {[]Response{begun, refusal(base.InUse)}, base.InUse},
		"the next leader has its result": {[]Response{begun, {}}, ""},
		"there is no next leader":        {[]Response{begun, elsewhere}, base.OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
			addr := listener.Addr().String()
			wire := must.Get(transport.New(transport.Config{Addr: addr, Secret: []byte("sixteen bytes or more"), Logger: slog.New(slog.DiscardHandler)}))
			defer wire.Close()
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			answers := make(chan Response, len(test.answers))
			for _, a := range test.answers {
				answers <- a
			}
			wire.Handle(route.MethodMeta, func(_ []byte, reply func([]byte, error)) {
				select {
				case a := <-answers:
					reply(statemachine.Encode(nil, &a), nil)
				default:
					giveUp()
				}
			})
			wire.Listen(listener)
			wire.Identify(transport.Identity{Cluster: "test", Node: 1}, nil)

			origin := new(meta.Origin)
			_, err := NewClient(wire, func() []string { return []string{addr} }).Call(ctx, &Request{Command: &meta.Command{Origin: origin, DeleteTable: "t"}})
			must.Equal(t, "the code", base.CodeOf(err), test.want)
			must.Equal(t, "later copies ask for a refusal to stand", origin.Doubted, test.answers[0].Begun)
		})
	}
}
