package api

import (
	"context"
	"regexp"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// beforeCreation is a cluster that calls a function before it makes exports.
type beforeCreation struct {
	*fakeCluster
	call func()
}

func (c beforeCreation) CreateExports(ctx context.Context, specs []meta.ExportSpec) ([]meta.Export, error) {
	c.call()
	return c.fakeCluster.CreateExports(ctx, specs)
}

func TestWhoAskedForAnExportIsLoggedBeforeItExists(t *testing.T) {
	n, logged := startNode(t, smallTable), make(chan string, 1)
	n.server.Cluster = beforeCreation{n.cluster, func() { logged <- n.log.String() }}
	n.export("csv")
	if log := <-logged; !regexp.MustCompile(`"export requested" audit=true from=\S+ by=admin table=ledger format=csv`).MatchString(log) {
		t.Errorf("a node that died now would have logged only:\n%s", log)
	}
}
