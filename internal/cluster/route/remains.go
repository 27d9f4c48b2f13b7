package route

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Remains returns a frozen range's last descriptor, and what it leaves to its successor. Any of its replicas that has frozen can answer.
func (r *Router) Remains(ctx context.Context, of base.Descriptor) (base.Descriptor, ranges.Remains, error) {
	answer := remains{Range: base.Descriptor{ID: of.ID}}
	body, err := r.do(ctx, newReadCall(actRemains, of.Span.Start, statemachine.Encode(nil, &answer)), readTime)
	if err == nil {
		_, err = answer.UnmarshalMsg(body)
	}
	return answer.Range, answer.Remains, err
}

func (r *Router) serveRemains(rep *replica.Replica, body []byte) ([]byte, error) {
	var answer remains
	if _, err := answer.UnmarshalMsg(body); err != nil {
		return nil, err
	}
	var read func(statemachine.Scanner) ranges.Remains
	var view *store.View
	rep.InspectForScan(func(m statemachine.Machine) {
		if d := m.Descriptor(); d.Frozen && d.ID == answer.Range.ID {
			answer.Range, read, view = d, m.(*ranges.Range).Remains(), r.host.Store.View()
		}
	})
	if view == nil {
		return nil, replica.ErrNotLeader
	}
	defer view.Close()
	err := view.Within(func(s statemachine.Scanner) { answer.Remains = read(s) })
	return statemachine.Encode(nil, &answer), err
}
