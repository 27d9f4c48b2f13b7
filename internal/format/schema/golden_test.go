package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func goldenTable() *Table {
	var def Definition
	must.Do(json.Unmarshal(must.Get(os.ReadFile("testdata/table.json")), &def))
	return must.Get(Compile(def))
}

// There is no flag to rewrite the golden files. A difference means that stored rows or
// half-finished downloads would break on an upgrade.
func TestFormatsHaveNotChanged(t *testing.T) {
	table := goldenTable()
	got := map[string][]byte{"export.csv": table.Header(base.CSV), "export.ndjson": table.Header(base.NDJSON)}
	for object := range bytes.Lines(must.Get(os.ReadFile("testdata/input.ndjson"))) {
		row := must.Get(table.ParseRow(nil, object))
		got["stored.txt"] = fmt.Appendf(got["stored.txt"], "key %x\nrow %x\n", table.AppendKey(nil, row), row)
		for _, f := range formats {
			name := "export." + f.String()
			got[name] = table.AppendLine(got[name], f, row)
		}
	}
	for name, got := range got {
		if want := must.Get(os.ReadFile("testdata/" + name)); !bytes.Equal(got, want) {
			t.Errorf("%s:\n got %q\nwant %q", name, got, want)
		}
	}
}
