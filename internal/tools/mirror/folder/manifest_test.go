package folder

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzManifest(f *testing.F) {
	for _, file := range []string{"ledger.csv", "ledger/1-2.parquet", "../ledger.csv", "/etc/ledger.csv", ""} {
		f.Add([]byte(`{"copy":"A","snapshot_ts":"1","tables":[{"table":"ledger","sha256":"0","file":"` + file + `"}]}`))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		m, ok := decodeManifest(text)
		if !ok {
			return
		}
		for _, e := range m.Tables {
			must.Equal(t, e.File+" is within the copy", filepath.IsLocal(e.File), true)
		}
		var again bytes.Buffer
		must.Do(m.write(&again))
		_, ok = decodeManifest(again.Bytes())
		must.Equal(t, "it is read back", ok, true)
	})
}
