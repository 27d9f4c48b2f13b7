package load

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenExportsLoadBack(f *testing.F) {
	formattest.Fuzz(f, 12, func(t *testing.T, s formattest.Sample) {
		for _, format := range formattest.Formats {
			export := string(s.Table.Header(format)) + string(s.Text(format))
			c := &fakeCluster{table: s.Table, rows: map[string]schema.Row{}}
			must.Get(loadOne(t.Context(), c, file(t, backupOf("t", export)), Options{Replace: true}))
			formattest.Same(t, "the table", []byte(c.export(format)), []byte(export))
		}
	})
}
