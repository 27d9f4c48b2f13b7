package backup

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAnOldBackupsKeysLoseTheNamesThatHaveNoTable(t *testing.T) {
	var r restoring
	notices := 0
	r.Notify = func(string) { notices++ }
	r.backup.Tables = []Table{{Definition: client.Table{Name: "kept"}}}
	r.settings.Keys = []client.HashedKey{{Key: client.Key{Role: "writer", Tables: []string{"gone", "kept", "old (deleted)"}}}, {Key: client.Key{Role: "reader"}}}
	r.endNamesWithoutTables()
	must.Equal(t, "the writer's tables", r.settings.Keys[0].Tables, []string{"gone (deleted)", "kept", "old (deleted)"})
	must.Equal(t, "the reader's tables", r.settings.Keys[1].Tables, nil)
	must.Equal(t, "notices", notices, 1)
}
