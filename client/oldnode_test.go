package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
)

func TestANodeThatIsTooOldToRecoverTheMetaGroupIsNamed(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.URL.Path == "/v1/recovery" {
			fake.Refuse(w, base.Errorf(base.NotFound, "there is nothing at %q", r.URL.Path))
		} else {
			serve(w, r)
		}
	})
	_, err := cluster.Client(t, client.Config{}).PlanMetaRecovery(t.Context())
	if client.CodeOf(err) != client.NotFound || !strings.HasPrefix(err.Error(), "http") || !strings.Contains(err.Error(), "upgrade that node") {
		t.Fatal(err)
	}
}
