package route

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// commandTime bounds the wait for a leader that has taken a command. The transport
// notices a dead one much sooner; this is for one whose disk has stopped.
const commandTime = 5 * time.Second

// timePerByte adds to that what a command and its two copies need on a link of about 25 Mbit/s.
const timePerByte = time.Microsecond

func newCommandCall(c *ranges.Command) call {
	body, begins := statemachine.Encode(nil, c), c.Prepare != nil || c.OnePhase != nil
	action, weight := actCommand, weigh(c, body)
	switch {
	case begins && weight >= bulkBytes:
		action = actBulk
	case c.Split != nil || c.Seal != 0:
		action = actStructural
	case c.MayPreview():
		action = actPreview
	case c.Unhurried:
		action = actUnhurried
	}
	return call{
		request: request{Action: action, Key: c.Key, Body: body, Weight: weight},
		timeout: commandTime + time.Duration(len(body))*timePerByte, timed: begins,
	}
}

// answer is what became of one of several commands.
type answer struct {
	index int
	body  []byte
	err   error
}

// Send delivers commands side by side, as [txn.Cluster] describes.
func (r *Router) Send(ctx context.Context, now base.Time, patience time.Duration, commands []ranges.Command) []txn.Reply {
	complete := make(chan struct{}) // so that the caller is woken once, and not for each answer
	r.book.Transport.Plug().Hold()
	answers := r.start(ctx, now, patience, commands, func(chan answer) { close(complete) })
	r.book.Transport.Plug().Release()
	select {
	case <-complete:
	case <-ctx.Done():
	}
	return repliesSoFar(answers)
}

// SendThen is [Router.Send] that does not wait. It gives the replies to done, which must not block.
func (r *Router) SendThen(ctx context.Context, now base.Time, patience time.Duration, commands []ranges.Command, done func([]txn.Reply)) {
	r.start(ctx, now, patience, commands, func(answers chan answer) { done(repliesSoFar(answers)) })
}

// start sends commands, and calls complete once the channel that it returns has an answer to each.
func (r *Router) start(ctx context.Context, now base.Time, patience time.Duration, commands []ranges.Command, complete func(chan answer)) chan answer {
	answers := make(chan answer, len(commands))
	var count atomic.Int64
	calls, began := make([]call, len(commands)), time.Now()
	deliver := func(a answer) {
		r.noteOutcome(&calls[a.index], began, a.err)
		if answers <- a; count.Add(1) == int64(cap(answers)) {
			complete(answers)
		}
	}
	if len(commands) == 0 {
		complete(answers)
	}
	for i := range commands {
		commands[i].Now = now
		calls[i] = newCommandCall(&commands[i])
		// The first try nearly always works, and needs no goroutine.
		r.ask(r.pick(&calls[i]), &calls[i], func(resp response) {
			if body, final, err := calls[i].outcome(resp); final {
				deliver(answer{i, body, err})
				return
			}
			if calls[i].Action == actUnhurried { // the range has a new leader, whose readers may be waiting for this
				calls[i].Action = actCommand
			}
			go func() {
				body, err := r.do(ctx, &calls[i], patience)
				deliver(answer{i, body, err})
			}()
		})
	}
	return answers
}

func repliesSoFar(answers chan answer) []txn.Reply {
	replies := make([]txn.Reply, cap(answers))
	for i := range replies {
		replies[i].Err = context.DeadlineExceeded // unless it is answered
	}
	for range len(answers) {
		a := <-answers
		reply := &replies[a.index]
		if reply.Err = a.err; a.err == nil {
			_, reply.Err = reply.UnmarshalMsg(a.body)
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
