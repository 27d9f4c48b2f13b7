package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestAlertsAndDocsNameRealMetrics(t *testing.T) {
	t.Parallel()
	cluster := startWatched(t, localcluster.Config{Nodes: 1, ExportNodes: 1, Zones: 1})
	c := newCaller(t, cluster)
	c.get("/v1/nothing").is(404) // a counter with labels appears once it has counted
	c.post("/v1/tables", accountsTable("ledger")).is(201)
	c.post("/v1/keys", `{"name":"acme","role":"partner","tables":["ledger"]}`).is(201)
	c.post("/v1/schedules", `{"name":"often","tables":["ledger"],"cron":"@every 1s"}`).is(201)
	c.post("/v1/sources", `{"name":"books"}`).is(201)
	c.do("PUT", "/v1/backups/b1", `{"location":"x","interval_s":10,"round":1}`).is(204)
	await(t, "the schedule's first time", func() bool { return strings.Contains(c.get("/v1/copies").is(200).body, "acme") })
	metrics := c.get("/metrics").is(200).body + c.get(cluster.ExportNodes()[0].URL+"/metrics").is(200).body
	alerts, page := readText(t, "../../../deploy/alerts.yml"), readText(t, "../../../docs/monitoring.md")
	names := regexp.MustCompile(`\btidemark_\w+`).FindAllString(alerts+page, -1)
	for _, name := range names {
		if !strings.Contains(metrics, "# TYPE "+strings.TrimSuffix(name, "_bucket")+" ") && !strings.HasSuffix(name, "_") {
			t.Errorf("no node has the metric %s", name)
		}
	}
	rules := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(alerts, -1)
	for _, rule := range rules {
		if !strings.Contains(page, "`"+rule[1]+"`") {
			t.Errorf("the docs do not say what to do about %s", rule[1])
		}
	}
	if len(names) == 0 || len(rules) == 0 {
		t.Error("found nothing to check")
	}
}

// auditLog returns a node's audit lines.
func auditLog(t *testing.T, n *localcluster.Node) (events []map[string]any) {
	for line := range strings.Lines(readText(t, n.Log)) {
		var event map[string]any
		if json.Unmarshal([]byte(line), &event) == nil && event["audit"] == true {
			events = append(events, event)
		}
	}
	return events
}

func awaitAudit(t *testing.T, n *localcluster.Node, want map[string]any) {
	t.Helper()
	await(t, fmt.Sprintf("node %d to log %v", n.Number, want), func() bool {
		return slices.ContainsFunc(auditLog(t, n), func(event map[string]any) bool {
			for name, value := range want {
				if event[name] != value {
					return false
				}
			}
			return true
		})
	})
}

func TestAuditLogHasEveryExportAndNoLogHasASecret(t *testing.T) {
	t.Parallel()
	for _, level := range []string{"debug", "error"} {
		t.Run(level, func(t *testing.T) {
			cluster := startCluster(t, 3, "--log-level="+level)
			first, admin := cluster.Nodes()[0], newCaller(t, cluster)
			admin.urls = []string{first.URL}
			createAccounts(admin, "ledger")
			created := admin.post("/v1/keys", `{"name":"acme","role":"partner","tables":["ledger"]}`).is(201).has("max_exports", "64")
			acme := admin.withKey(created.text("key"))
			acme.get("/v1/tables/ledger/row?id=1").fails(403, "forbidden")
			secrets := []string{admin.key, acme.key, strings.TrimSpace(readText(t, cluster.SecretFile()))}

			for _, ending := range []struct {
				settings, reason string
				cause            func(e answer)
			}{
				{`"lease_s":1`, "lease", func(answer) {}},
				{`"format":"csv"`, "released", func(e answer) {
					token := acme.get("/v1/exports/" + e.text("id") + "/token?offset=5").is(200).text("token")
					secrets = append(secrets, token)
					acme.get(e.text("url") + "?resume=" + token).is(200)
					acme.get(e.text("url") + "x").is(403)
					admin.delete("/v1/exports/" + e.text("id")).is(204)
					awaitAudit(t, first, map[string]any{"msg": "export deleted", "export": e.text("id"), "by": "admin"})
				}},
				{`"format":"ndjson"`, "released", func(answer) { admin.delete("/v1/keys/acme").is(204) }},
			} {
				e := acme.post("/v1/exports", `{"table":"ledger",`+ending.settings+`}`).is(201)
				secrets = append(secrets, filepath.Base(filepath.Dir(e.text("url"))))
				ending.cause(e)
				id, ts := e.text("id"), e.text("snapshot_ts")
				awaitAudit(t, first, map[string]any{"msg": "export created", "export": id, "by": "acme", "table": "ledger", "snapshot_ts": ts})
				for _, n := range cluster.Nodes() {
					awaitAudit(t, n, map[string]any{"msg": "export ended", "export": id, "owner": "acme", "snapshot_ts": ts, "reason": ending.reason})
				}
			}
			for _, n := range cluster.Nodes() {
				log := readText(t, n.Log)
				if i := slices.IndexFunc(secrets, func(secret string) bool { return strings.Contains(log, secret) }); i >= 0 {
					t.Errorf("the log of node %d has the secret %s", n.Number, secrets[i])
				}
			}
		})
	}
}

func TestClusterWithTLSComesBackAfterANodeWasRemoved(t *testing.T) {
	t.Parallel()
	cfg := localcluster.Config{Binary: binary(t), Dir: t.TempDir(), Nodes: 4, TLS: true}
	start := func(wantNodes int) *localcluster.Cluster {
		t.Helper()
		c, err := localcluster.Start(t.Context(), cfg)
		noError(t, err)
		t.Cleanup(c.Kill)
		if len(c.Nodes()) != wantNodes {
			t.Fatalf("the cluster has the nodes %v, want %d", c.URLs(), wantNodes)
		}
		return c
	}
	c := start(4)
	untrusting := command(t, c, "status", "--retry-for=1s")
	untrusting.Env = append(untrusting.Env, "TIDEMARK_CA_FILE=")
	if out, err := untrusting.CombinedOutput(); err == nil || !strings.Contains(string(out), "certificate") {
		t.Fatalf("without the authority: %v: %s", err, out)
	}
	const rows = "{\"id\":1}\n{\"id\":2}\n"
	file := filepath.Join(t.TempDir(), "rows.ndjson")
	noError(t, os.WriteFile(file, []byte(rows), 0o600))
	tidemark(t, c, "load", "ledger", file, "--create", "--key", "id")

	leaver := c.Nodes()[0]
	id := regexp.MustCompile(`(\d+) +` + regexp.QuoteMeta(leaver.URL)).FindStringSubmatch(tidemark(t, c, "nodes"))[1]
	tidemark(t, c, "nodes", "remove", id)
	await(t, "the node to exit", func() bool { return leaver.PID() == 0 })
	noError(t, c.Stop())

	c = start(3)
	if got := tidemark(t, c, "pull", "ledger", "-o", "-"); got != rows {
		t.Errorf("pulled %q", got)
	}
	noError(t, c.Stop())
	noError(t, os.RemoveAll(leaver.Dir))
	if nodes := tidemark(t, start(4), "nodes"); !strings.Contains(nodes, leaver.URL) {
		t.Errorf("the emptied node has not joined:\n%s", nodes)
	}
}
