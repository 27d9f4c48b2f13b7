package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// A small disk beneath the node's folder stands for a quota: the folder's free space does not show it.
func TestDeletingATableEndsAnOutageAtAQuota(t *testing.T) {
	t.Parallel()
	needLongTests(t)
	r := &rig{Cluster: startWatched(t, localcluster.Config{Nodes: 1, NodeFlags: []string{"--memory-limit", "512MiB"}}), t: t}
	node := r.Nodes()[0]
	data := filepath.Join(node.Dir, "data")
	noError(t, node.Stop())
	noError(t, os.Rename(data, data+".old"))
	noError(t, os.Mkdir(data, 0o700))
	mountSmallDisk(t, data)
	noError(t, os.CopyFS(data, os.DirFS(data+".old")))
	noError(t, node.Start())
	succeeds := func(method, path, body string) bool {
		a, err := r.try(20*time.Second, node, method, path, body)
		return err == nil && a.status < 300
	}
	noError(t, r.WaitReady(t.Context()))
	for _, table := range []string{"big", "small"} {
		newCaller(t, r.Cluster).post("/v1/tables", accountsTable(table)).is(201)
	}
	isFull := func() bool {
		return strings.Contains(tidemark(t, r.Cluster, "status", "--secret-file", r.SecretFile()), "disk low")
	}
	for id := 0; ; id++ {
		var noise strings.Builder
		for noise.Len() < 900<<10 {
			noise.WriteString(rand.Text())
		}
		if !succeeds("POST", "/v1/txn", txnBody(putOp("big", fmt.Sprintf(`{"id":%d,"memo":%q}`, id, noise.String())))) && isFull() {
			break
		} else if id > 2000 {
			t.Fatal("the quota was never reached")
		}
	}
	tidemark(t, r.Cluster, "tables", "delete", "big", "--retry-for", "2m")
	awaitWithin(t, 3*time.Minute, "the room to come back", func() bool {
		return !isFull() && succeeds("POST", "/v1/txn", txnBody(putOp("small", `{"id":1}`)))
	})
}
