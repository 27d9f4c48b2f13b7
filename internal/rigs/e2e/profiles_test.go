package e2e

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

var nodeProfiles = flag.String("node-profiles", "", "a folder for the nodes' CPU profiles and execution traces, in BenchmarkRebuild and BenchmarkAlter")

// profile records some nodes for the next two seconds, if that has been asked for. The result waits for the files.
func profile(b *testing.B, cluster *localcluster.Cluster, nodes []*localcluster.Node, name string) (await func()) {
	var fetches sync.WaitGroup
	for _, n := range nodes {
		for _, kind := range []string{"profile", "trace"} {
			if *nodeProfiles == "" {
				break
			}
			fetches.Go(func() {
				req := must.Get(http.NewRequestWithContext(b.Context(), http.MethodGet, n.URL+"/debug/pprof/"+kind+"?seconds=2", nil))
				req.Header.Set("Authorization", "Bearer "+cluster.AdminKey())
				resp, err := http.DefaultClient.Do(req)
				must.Do(err)
				defer resp.Body.Close()
				must.Do(os.WriteFile(filepath.Join(*nodeProfiles, fmt.Sprintf("%s-%d.%s", name, n.Number, kind)), must.Get(io.ReadAll(resp.Body)), 0o600))
			})
		}
	}
	return fetches.Wait
}
