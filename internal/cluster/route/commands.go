package route

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// commandTime bounds the wait for a leader that has taken a command. The transport
// notices a dead one much sooner; this is for one whose disk has stopped.
const commandTime = 5 * time.Second

// firstCommandTime is the same for a transaction's first command, which would be left in doubt. It may wait for a sync that is under way, and then for its own.
// A leader that the range can do without hands over much sooner, and says so.
const firstCommandTime = 2 * commandTime

// timePerByte adds to that what a command and its two copies need on a link of about 25 Mbit/s.
const timePerByte = time.Microsecond

func newCommandCall(c *ranges.Command) call {
	encoded := scratch.Get().(*[]byte) // the encoder asks for several times the room that a small command takes
	defer recycle(encoded)
	*encoded = statemachine.Encode(*encoded, c)
	body, begins := *encoded, c.Prepare != nil || c.OnePhase != nil
	if cap(body) <= transport.HeavyBytes {
		body = slices.Clone(body)
	}
	action, weight := actCommand, weigh(c, body)
	switch {
	case begins && weight >= bulkBytes:
		action = actBulk
	case c.Split != nil || c.Seal != 0 || c.Freeze != nil:
		action = actStructural
	case c.MayPreview():
		action = actPreview
	case c.Unhurried:
		action = actUnhurried
	}
	timeout := commandTime
	if begins {
		timeout = firstCommandTime
	}
	return call{
		request: request{Action: action, Key: c.Key, Body: body, Weight: weight, Intent: c.Intent()},
		timeout: timeout + time.Duration(len(body))*timePerByte, begins: begins,
	}
}

// fanOut is some commands that go side by side.
type fanOut struct {
	router   *Router
	ctx      context.Context
	patience time.Duration
	began    time.Time
	parts    []fanOutPart
	open     atomic.Int64 // parts
	complete func(*fanOut)
}

type fanOutPart struct {
	call
	ended atomic.Bool // after which the next two are set
	body  []byte
	err   error
}

// Send delivers commands side by side, as [txn.Cluster] describes.
func (r *Router) Send(ctx context.Context, now base.Time, patience time.Duration, commands []ranges.Command) []txn.Reply {
	complete := make(chan struct{}) // so that the caller is woken once, and not for each answer
	e := &fanOut{router: r, ctx: ctx, patience: patience, complete: func(*fanOut) { close(complete) }}
	func() {
		r.book.Transport.Combiner().Hold()
		defer r.book.Transport.Combiner().Release()
		e.start(now, commands)
	}()
	select {
	case <-complete:
	case <-ctx.Done():
	}
	return e.repliesSoFar()
}

// SendThen is [Router.Send] that does not wait. It gives the replies to done, which must not block.
func (r *Router) SendThen(ctx context.Context, now base.Time, patience time.Duration, commands []ranges.Command, done func([]txn.Reply)) {
	e := &fanOut{router: r, ctx: ctx, patience: patience, complete: func(e *fanOut) { done(e.repliesSoFar()) }}
	e.start(now, commands)
}

// start sends the commands, and calls complete once each has an answer.
func (e *fanOut) start(now base.Time, commands []ranges.Command) {
	e.parts, e.began = make([]fanOutPart, len(commands)), time.Now()
	e.open.Store(int64(len(commands)))
	if len(commands) == 0 {
		e.complete(e)
	}
	for i := range commands {
		p := &e.parts[i]
		commands[i].Now = now
		p.call = newCommandCall(&commands[i])
		// The first try nearly always works, and needs no goroutine.
		e.router.ask(e.router.pick(&p.call), &p.call, func(resp response) {
			if body, final, err := p.outcome(resp); final {
				e.end(p, body, err)
				return
			}
			if p.Action == actUnhurried { // the range has a new leader, whose readers may be waiting for this
				p.Action = actCommand
			}
			go func() {
				body, err := e.router.do(e.ctx, &p.call, e.patience)
				e.end(p, body, err)
			}()
		})
	}
}

func (e *fanOut) end(p *fanOutPart, body []byte, err error) {
	e.router.noteOutcome(&p.call, e.began, err)
	p.body, p.err = body, err
	p.ended.Store(true)
	if e.open.Add(-1) == 0 {
		e.complete(e)
	}
}

func (e *fanOut) repliesSoFar() []txn.Reply {
	replies := make([]txn.Reply, len(e.parts))
	for i := range replies {
		switch p, reply := &e.parts[i], &replies[i]; {
		case !p.ended.Load():
			reply.Err = context.DeadlineExceeded
		case p.err != nil:
			reply.Err = p.err
		default:
			_, reply.Err = reply.UnmarshalMsg(p.body)
		}
	}
	return replies
}

// Locate returns the span of the range that holds a key, or that of its table if no range is known.
func (r *Router) Locate(key base.Key) base.Span {
	if entry, ok := r.Map.Find(key); ok {
		return entry.Descriptor.Span
	}
	return base.TableSpan(key.Table())
}
