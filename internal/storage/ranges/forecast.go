package ranges

import (
	"iter"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// MayChange implements [statemachine.Forecaster]. Unless they are converted, rows change by nothing but the writes that are prepared or that a command brings.
// So does a bucket of history, for as long as it lasts. That is known only on the common shelf, where each bucket is an interval of its own.
func (r *Range) MayChange(in statemachine.Interval, commands iter.Seq[[]byte]) (keys []string, known bool) {
	prefix := statemachine.RowSpace
	if n := len(Bucket{Shelf: commonShelf}.prefix()); len(in.Start) >= n && strings.HasPrefix(in.Start, statemachine.HistorySpace+string(commonShelf)) {
		prefix = in.Start[:n]
	}
	start, starts := strings.CutPrefix(in.Start, prefix)
	end, ends := strings.CutPrefix(in.End, prefix)
	if !starts || !ends {
		return nil, false
	}
	span := base.Span{Start: base.Key(start), End: base.Key(end)}
	note := func(key base.Key) {
		if span.Contains(key) {
			keys = append(keys, prefix+string(key))
		}
	}
	for key := range r.locks {
		note(key)
	}
	for encoded := range commands {
		var c Command
		var writes []Write
		switch {
		case commandDecoder.Decode(encoded, &c) != nil, c.Convert != 0:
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
