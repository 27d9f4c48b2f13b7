package route

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

const (
	// membersTime allows for copying a range over a slow link.
	membersTime = 10 * time.Minute
	// writeCost is what a command adds to a range's load, where a read adds one.
	writeCost = 2
)

// Serve answers a peer's request. It does not block.
func (r *Router) Serve(body []byte, reply func([]byte, error)) {
	var req request
	if _, err := req.UnmarshalMsg(body); err != nil {
		reply(nil, err)
		return
	}
	r.serve(&req, func(resp response) {
		encoded := scratch.Get().(*[]byte)
		defer recycle(encoded)
		var err error
		*encoded, err = resp.MarshalMsg(*encoded)
		reply(*encoded, err)
	})
}

// Describe returns what a replica knows of its range.
func Describe(rep *replica.Replica) meta.Range {
	leader := rep.Leadership()
	return meta.Range{Descriptor: rep.Descriptor(), Leader: leader.Node, Term: leader.Term}
}

func (r *Router) local(key base.Key) *replica.Replica {
	if key == "" {
		return r.host.Replica(base.MetaRange)
	}
	return r.host.Holding(key)
}

func (r *Router) serve(req *request, respond func(response)) {
	rep := r.local(req.Key)
	if rep == nil || req.Era.Replaces(rep.Descriptor().Era()) || rep.Descriptor().Frozen && req.Action != actPieces && req.Action != actRemains {
		respond(response{Status: elsewhere})
		return
	}
	done := func(body []byte, err error) {
		resp := response{Body: body}
		switch {
		case errors.Is(err, replica.ErrNotLeader):
			resp.Status = elsewhere
		case errors.Is(err, replica.ErrTooLarge):
			resp = response{Status: tooLarge, Body: []byte(err.Error())}
		case errors.Is(err, txn.ErrSwamped), errors.Is(err, replica.ErrBusy):
			resp = response{Status: swamped}
		case errors.Is(err, errInDoubt):
			resp = response{Status: inDoubt}
		case err != nil:
			resp = response{Status: failed, Body: []byte(err.Error())}
		}
		if err != nil || rep.Descriptor().Generation != req.Generation {
			// A replica that is being removed has a blank descriptor, which must not reach a map.
			if known := Describe(rep); known.Descriptor.Generation != 0 {
				resp.Hint = &known
			}
		}
		respond(resp)
	}
	if req.Intent != nil {
		done = admit(rep, req.Intent, done)
		if done == nil {
			return
		}
	}
	r.act(rep, req, done)
}

func (r *Router) act(rep *replica.Replica, req *request, done replica.Done) {
	switch req.Action {
	case actCommand, actStructural:
		rep.Requests.Add(req.Key, writeCost)
		rep.Propose(req.Body, req.Action == actStructural, done)
	case actBulk:
		r.serveBulk(rep, req, done)
	case actUnhurried:
		rep.Requests.Add(req.Key, writeCost)
		rep.ProposeUnhurried(req.Body, done)
	case actPreview:
		rep.Preview(req.Body, done)
	case actRead:
		r.serveRead(rep, req.Key, req.Body, func(got Reading, err error) { done(got.encode(), err) })
	case actQuery:
		r.serveQuery(rep, req.Body, done)
	case actPieces:
		go func() { done(contain.Value(func() ([]byte, error) { return r.servePieces(req) })) }()
	case actRemains:
		go func() { done(contain.Value(func() ([]byte, error) { return r.serveRemains(rep, req.Body) })) }()
	case actMembers:
		go func() { done(nil, r.serveMembers(rep, req.Body)) }()
	default:
		done(nil, errors.New("unknown action"))
	}
}

// ReadAt calls f with this node's replica of the range that holds key, as it stood at ts.
// It reports false if there is none, or if a bad block has cut f short. Any replica will do, since a ready pin never changes.
func (r *Router) ReadAt(ts base.Timestamp, key base.Key, f func(ranges.Instant, statemachine.Scanner)) bool {
	rep := r.host.Holding(key)
	if rep == nil {
		return false
	}
	var read func() bool
	rep.InspectForScan(func(m statemachine.Machine) {
		if instant, ok := m.(*ranges.Range).At(ts); ok && instant.Span.Contains(key) {
			view := r.host.Store.View()
			read = func() bool {
				defer view.Close()
				return view.Within(func(s statemachine.Scanner) { f(instant, s) }) == nil
			}
		}
	})
	return read != nil && read()
}

// OwnPieces is [Router.Pieces] by this node's replica alone, which may be an observer. It reports false unless that has pieces that add up to the section.
func (r *Router) OwnPieces(ts base.Timestamp, section base.Extent) (pieces []base.Extent, ok bool) {
	found := r.ReadAt(ts, section.Span.Start, func(instant ranges.Instant, view statemachine.Scanner) {
		pieces = instant.Pieces(view, base.Span{Start: section.Span.Start, End: min(section.Span.End, instant.Span.End)})
	})
	var sum base.Totals
	for _, p := range pieces {
		sum.Add(p.Totals)
	}
	return pieces, found && sum == section.Totals && base.Tile(pieces, section.Span)
}

func (r *Router) servePieces(req *request) ([]byte, error) {
	var p pieces
	if _, err := p.UnmarshalMsg(req.Body); err != nil {
		return nil, err
	}
	found := r.ReadAt(p.TS, req.Key, func(instant ranges.Instant, view statemachine.Scanner) {
		p.End = min(p.End, instant.Span.End)
		p.Extents = instant.Pieces(view, base.Span{Start: req.Key, End: p.End})
	})
	if !found {
		return nil, replica.ErrNotLeader
	}
	return statemachine.Encode(nil, &p), nil
}

func (r *Router) serveMembers(rep *replica.Replica, body []byte) error {
	var m Members
	if _, err := m.UnmarshalMsg(body); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), membersTime)
	defer cancel()
	switch {
	case rep.Descriptor().ID != m.Range:
		return errors.New("the key belongs to another range")
	case m.Add != 0:
		return r.book.addVoter(ctx, rep, m.Add, m.Remove)
	case m.Remove != 0:
		return rep.RemoveMember(ctx, m.Remove)
	case m.Demote != 0:
		return rep.Demote(ctx, m.Demote)
	case m.Observer != nil:
		return rep.SetObservers(ctx, base.Observers{First: *m.Observer, Second: m.SecondObserver})
	case m.CopyWithout != nil:
		return rep.TryCopy(*m.CopyWithout)
	case !rep.Leads():
		return replica.ErrNotLeader
	case rep.Leadership().Node == m.Lead:
		return nil
	}
	return rep.HandOver(ctx, m.Lead)
}

// Decline answers a request on a node that has no replicas yet.
func Decline(reply func([]byte, error)) {
	reply(statemachine.Encode(nil, &response{Status: elsewhere}), nil)
}
