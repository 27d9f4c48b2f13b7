package ranges

import (
	"iter"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// MayChange implements [statemachine.Forecaster]. It knows only of rows, which change by nothing but the writes that are prepared or that a command brings.
func (r *Range) MayChange(in statemachine.Interval, commands iter.Seq[[]byte]) (keys []string, known bool) {
	start, inRows := strings.CutPrefix(in.Start, statemachine.RowSpace)
	end, endsInRows := strings.CutPrefix(in.End, statemachine.RowSpace)
	if !inRows || !endsInRows {
		return nil, false
	}
	span := base.Span{Start: base.Key(start), End: base.Key(end)}
	note := func(key base.Key) {
		if span.Contains(key) {
			keys = append(keys, statemachine.RowSpace+string(key))
		}
	}
	for key := range r.locks {
		note(key)
	}
	for encoded := range commands {
		var c Command
		var writes []Write
		switch _, err := c.UnmarshalMsg(encoded); {
		case err != nil:
			return nil, false
		case c.OnePhase != nil:
			writes = c.OnePhase.Writes
		case c.Prepare != nil:
			writes = c.Prepare.Writes
		}
		for i := range writes {
			note(writes[i].Key)
		}
	}
	return keys, true
}
