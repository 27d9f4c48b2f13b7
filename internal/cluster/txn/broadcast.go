package txn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	// fullPatience outlasts an election.
	fullPatience = 3 * time.Second
	retryPause   = 2 * time.Millisecond
)

// ErrRefused means that a range would not do what it was told.
var ErrRefused = errors.New("a range refused the command")

// Broadcast has every range with keys in the spans carry out a command that is safe to repeat.
// It goes by the spans that the ranges answer with, so that a split cannot hide one from it.
// visit, if not nil, sees each answer; a range may be seen more than once.
func Broadcast(ctx context.Context, cluster Cluster, spans []base.Span, command ranges.Command, visit func(ranges.Result)) error {
	for len(spans) > 0 {
		parts, commands := address(cluster, spans, command)
		replies := cluster.Send(ctx, fullPatience, commands...)
		var failure error
		for _, reply := range replies {
			switch {
			case isPurged(reply.Err):
				return reply.Err
			case reply.Err != nil:
				failure = reply.Err
			case reply.Status == ranges.Refused:
				return ErrRefused
			case reply.Status == ranges.OK && visit != nil:
				visit(reply.Result)
			}
		}
		spans = unreached(parts, replies)
		if len(spans) == 0 {
			break
		}
		if err := cluster.Sleep(ctx, retryPause); err != nil {
			return cmp.Or(failure, err)
		}
	}
	return nil
}

// address cuts spans where ranges are known to end, and returns the command for each part.
func address(cluster Cluster, spans []base.Span, command ranges.Command) (parts []base.Span, commands []ranges.Command) {
	parts, commands = make([]base.Span, 0, len(spans)), make([]ranges.Command, 0, len(spans))
	for _, span := range spans {
		for span.Start < span.End {
			part := base.Span{Start: span.Start, End: min(span.End, cluster.Locate(span.Start).End)}
			command.Key, span.Start = part.Start, part.End
			parts, commands = append(parts, part), append(commands, command)
		}
	}
	return parts, commands
}

// unreached returns what is left of some parts after the replies to their commands.
func unreached(parts []base.Span, replies []Reply) (left []base.Span) {
	for i, part := range parts {
		if reply := &replies[i]; reply.Err == nil && reply.Status == ranges.OK {
			part.Start = reply.Span.End
		}
		if part.Start < part.End {
			left = append(left, part)
		}
	}
	return left
}

func spansOf(bounds []ranges.Bounds) []base.Span {
	spans := make([]base.Span, len(bounds))
	for i, b := range bounds {
		spans[i] = base.Span{Start: b.First, End: b.Last + "\x00"}
	}
	return spans
}
