package machines

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestATablesRangesShareItsDefinition(t *testing.T) {
	const count = 200
	wide := schema.Definition{Name: "t", PrimaryKey: []string{"c0"}}
	for i := range schema.MaxColumns {
		wide.Columns = append(wide.Columns, schema.Column{Name: fmt.Sprint("c", i), Type: schema.Int64})
	}
	open := func() (statemachine.Machine, []byte) {
		state := ranges.EmptyState(base.Descriptor{ID: 2, Span: base.TableSpan(1)}, wide, 1<<20)
		return must.Get(Open(2, state, nil)), state
	}
	machines, before := make([]statemachine.Machine, count), liveBytes()
	for i := range machines {
		machines[i], _ = open()
	}
	if each := (liveBytes() - before) / count; each > 32<<10 {
		t.Errorf("each range takes %d bytes", each)
	}

	wide.Columns[1].Nullable = true
	remade, state := open()
	must.Equal(t, "the state of another table of the same name", remade.AppendState(nil), state)
	runtime.KeepAlive(machines)
}
