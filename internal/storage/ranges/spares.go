package ranges

import (
	"iter"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Spares implements [statemachine.Forecaster]. It is sure only of rows, which change by nothing but the writes that are prepared or that a command brings.
func (r *Range) Spares(in statemachine.Interval, commands iter.Seq[[]byte]) bool {
	start, inRows := strings.CutPrefix(in.Start, statemachine.RowSpace)
	end, endsInRows := strings.CutPrefix(in.End, statemachine.RowSpace)
	if !inRows || !endsInRows {
		return false
	}
	span := base.Span{Start: base.Key(start), End: base.Key(end)}
	for key := range r.locks {
		if span.Contains(key) {
			return false
		}
	}
	inSpan := func(w Write) bool { return span.Contains(w.Key) }
	for encoded := range commands {
		var c Command
		if _, err := c.UnmarshalMsg(encoded); err != nil ||
			c.OnePhase != nil && slices.ContainsFunc(c.OnePhase.Writes, inSpan) || c.Prepare != nil && slices.ContainsFunc(c.Prepare.Writes, inSpan) {
			return false
		}
	}
	return true
}
