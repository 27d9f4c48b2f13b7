package api

import (
	"fmt"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// sliceOf takes the slice in a request. The meta group checks it against the table that the request turns out to mean.
func sliceOf(columns []string, where []schema.Condition) (schema.Slice, error) {
	if columns != nil && len(columns) == 0 {
		return schema.Slice{}, base.Errorf(base.BadRequest, `"columns" is empty: leave it out to mean all columns`)
	}
	slice := schema.Slice{Columns: columns, Where: where}
	return slice, slice.CheckSize()
}

// appendSlice appends what tells one request's slice from another's, which is nothing for a whole table.
func appendSlice(dst []byte, s schema.Slice) []byte {
	if s.IsZero() {
		return dst
	}
	return fmt.Appendf(dst, " %q %q", s.Columns, s.Where)
}

// schemaOf returns the table that an export's rows make, or nil if the view lacks it.
func schemaOf(v *meta.View, e *meta.Export) *schema.Definition {
	t := v.TableByID(e.Table)
	if t == nil {
		return nil
	}
	if e.Recipe == nil {
		return new(t.Schema.Definition())
	}
	selection, err := e.Recipe.Select(t.Schema)
	if err != nil {
		return nil
	}
	return new(selection.Table().Definition())
}

// usageLife is how old the figures may be that describe an export which is preparing.
const usageLife = 250 * time.Millisecond

// sharedUsage lets hundreds of clients that poll their exports share one question to the meta leader.
type sharedUsage struct {
	mu    sync.Mutex
	usage *meta.Usage
	asked time.Time
}

// get returns the last figures, and asks for new ones if those are old and no other caller is doing so.
func (s *sharedUsage) get(ask func() *meta.Usage) *meta.Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.asked) >= usageLife {
		s.asked = time.Now()
		s.mu.Unlock()
		usage := ask()
		s.mu.Lock()
		s.usage = usage
	}
	if s.usage == nil || time.Since(s.asked) > usageTimeout {
		return nil
	}
	return s.usage
}
