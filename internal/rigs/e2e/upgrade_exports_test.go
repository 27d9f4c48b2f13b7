package e2e

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// A partner's job names each night's export by its own idempotency key.
func TestAnExportsURLNamesNoOtherInstantAfterARollback(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, u *upgrade) {
		ask := func(key string) client.Export {
			export, err := u.admin.CreateExportWithKey(t.Context(), key, client.ExportRequest{Table: "ledger"})
			noError(t, err)
			return export
		}
		first, copies := ask("first night"), map[*localcluster.Node]string{}
		killNodes(u.Nodes()...)
		for _, n := range u.Nodes() {
			copies[n] = t.TempDir()
			noError(t, faults.CopyFolder(copies[n], n.Dir))
		}
		u.install(u.today, u.Nodes()...)
		u.awaitOwnData()
		must.Equal(t, "a repeat across the upgrade", ask("first night").ID, first.ID)
		second := ask("second night")
		must.Equal(t, "a repeat after it", ask("second night").ID, second.ID)

		killNodes(u.Nodes()...)
		for n, dir := range copies {
			noError(t, faults.Restore(n.Dir, dir))
		}
		u.install(u.old, u.Nodes()...)
		u.awaitOwnData()
		if again := ask("second night"); again.ID == second.ID {
			t.Errorf("two exports have the id %s", again.ID)
		}
		u.insist(u.Nodes()[0], http.MethodGet, must.Get(url.Parse(second.URL)).Path, "").is(404)
	})
}
