package api

import (
	"context"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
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

func TestOnlyABackupsOwnExportsGoUnaudited(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	carol := n.withNewKey(`{"name":"carol","role":"admin"}`)
	n.data.Change(func(c *meta.Catalog) {
		c.ClusterVersion, c.Backups = meta.BorrowingSince, []meta.Backup{{ID: "b", Round: 2, Key: c.Keys[0].ID}}
	})
	for who, tc := range map[string]struct {
		caller *node
		claim  string
		own    bool
	}{"the backup": {n, "true", true}, "a pull with its key": {n, "", false}, "another key": {carol, "", false}, "another key that claims it": {carol, "true", false}} {
		before := len(n.log.String())
		tc.caller.do("POST", "/v1/exports", `{"table":"ledger","snapshot":"backup/b/1"}`, base.BackupHeader, tc.claim).want(201)
		logged := strings.Contains(n.log.String()[before:], "export requested")
		must.Equal(t, "whether "+who+" is logged and recorded", []bool{logged, n.cluster.takeLast().(meta.ExportSpec).Borrowed}, []bool{!tc.own, !tc.own})
	}
}
