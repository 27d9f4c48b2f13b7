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
		var parts []base.Span
		var commands []ranges.Command
		for _, span := range spans {
			for span.Start < span.End {
				part := base.Span{Start: span.Start, End: min(span.End, cluster.Locate(span.Start).End)}
				command.Key, span.Start = part.Start, part.End
				parts, commands = append(parts, part), append(commands, command)
			}
		}
		spans = nil
		var failure error
		for i, reply := range cluster.Send(ctx, fullPatience, commands...) {
			switch {
			case reply.Err != nil:
				failure = reply.Err
			case reply.Status == ranges.Refused:
				return ErrRefused
			case reply.Status == ranges.OK:
				if parts[i].Start = reply.Span.End; visit != nil {
					visit(reply.Result)
				}
			}
			if parts[i].Start < parts[i].End {
				spans = append(spans, parts[i])
			}
		}
		if len(spans) == 0 {
			break
		}
		if err := cluster.Sleep(ctx, retryPause); err != nil {
			return cmp.Or(failure, err)
		}
	}
	return nil
}

func spansOf(bounds []ranges.Bounds) []base.Span {
	spans := make([]base.Span, len(bounds))
	for i, b := range bounds {
		spans[i] = base.Span{Start: b.First, End: b.Last + "\x00"}
	}
	return spans
}
