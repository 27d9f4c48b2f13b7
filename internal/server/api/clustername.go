package api

import (
	"net/http"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
)

// ClusterName is how a node names its cluster to clients. See [base.ClusterHeader].
type ClusterName struct {
	Present string
	Former  []string
}

// InCluster has a handler name its cluster, and refuse what is meant for another before it looks at anything else.
// A node without a cluster refuses nothing, since it serves only an operator who has the secret.
func InCluster(next http.Handler, cluster func() ClusterName) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, meant := cluster(), r.Header.Get(base.ClusterHeader)
		w.Header().Set(base.ClusterHeader, name.Present)
		if meant == "" || meant == name.Present || name.Present == base.NoCluster {
			next.ServeHTTP(w, r)
			return
		}
		w.Header()["Cache-Control"] = noStore
		if len(name.Former) > 0 {
			w.Header().Set(base.FormerClustersHeader, strings.Join(name.Former, " "))
		}
		(&call{w: w, r: r}).replyError(base.Errorf(base.Unavailable, "this node belongs to cluster %s, and the request is for %.64q", name.Present, meant))
	})
}
