package client_test

import (
	"io"
	"net/http"
	"path"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// An export has either pieces or parts, and a node refuses to list the others.
func TestKeepExportAsksForWhatItsFormatHas(t *testing.T) {
	fakecluster.Simulate(t, func(t *testing.T) {
		cluster, asked := fakecluster.New(t, 1), make(chan string, 1)
		cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if path.Dir(r.URL.Path) != "/v1/exports/e" {
				serve(w, r)
				return
			}
			asked <- path.Base(r.URL.Path)
			_, _ = io.WriteString(w, `{"pieces":[],"parts":[]}`)
		})
		c := cluster.Client(t, client.Config{})
		for format, want := range map[string]string{"ndjson": "pieces", "csv": "pieces", "parquet": "parts", "csv.zst": "parts", "ndjson.zst": "parts"} {
			must.Do(c.KeepExport(t.Context(), client.Export{ID: "e", Format: format}))
			must.Equal(t, "what is listed for "+format, <-asked, want)
		}
	})
}
