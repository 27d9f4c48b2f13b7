package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestPartnersAreSentToExportNodesWhileOneIsAlive(t *testing.T) {
	t.Parallel()
	cluster := startWatched(t, localcluster.Config{Nodes: 3, ExportNodes: 2})
	admin := newCaller(t, cluster)
	createAccounts(admin, "ledger")
	export := admin.post("/v1/exports", `{"table":"ledger"}`).is(201)
	roles := func() string {
		var names []string
		for _, url := range admin.get("/v1/exports/" + export.text("id")).is(200).urls() {
			names = append(names, map[bool]string{false: "storage", true: "export"}[cluster.NodeAt(url).Export])
		}
		return strings.Join(names, " ")
	}
	await(t, "the URLs name both export nodes", func() bool { return roles() == "export export storage" })
	for _, n := range cluster.ExportNodes() {
		n.Kill()
	}
	await(t, "the URLs name the storage nodes", func() bool { return roles() == "storage storage storage" })
}

func TestATransactionSentToAnExportNodeAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := startWatched(t, localcluster.Config{Nodes: 1, ExportNodes: 1})
	direct := newCaller(t, cluster)
	createAccounts(direct, "ledger")
	forwarded := direct
	forwarded.urls = []string{cluster.ExportNodes()[0].URL}
	body := txnBody(`{"op":"put","table":"ledger","row":{"id":-1,"balance":5},"if_version":"0"}`)
	ts := forwarded.post("/v1/txn", body, "Idempotency-Key", "k").is(200).text("ts")
	direct.post("/v1/txn", body, "Idempotency-Key", "k").is(200).has("ts", ts)
	forwarded.post("/v1/txn", body).fails(409, "condition_failed")
	forwarded.get("/v1/tables/ledger/row?id=-1").is(200).has("version", ts)
}

func TestAFolderKeepsItsRole(t *testing.T) {
	t.Parallel()
	cluster := startWatched(t, localcluster.Config{Nodes: 1, ExportNodes: 1})
	n := cluster.ExportNodes()[0]
	n.Kill()
	flag := slices.Index(n.Command, "--role")
	n.Command = slices.Delete(n.Command, flag, flag+2)
	out, err := exec.CommandContext(t.Context(), n.Command[0], append(slices.Clone(n.Command[1:]), "--role", "storage")...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "was made for the role export") {
		t.Errorf("starting it as a storage node gave %v and %s", err, out)
	}
	noError(t, n.Restart(t.Context()))
	must.Equal(t, "its log ends with its role", strings.Contains(n.LogTail(2), `"role":"export"`), true)
}
