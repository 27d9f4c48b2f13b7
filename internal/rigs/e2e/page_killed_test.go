package e2e

import (
	"testing"

	"github.com/tidwall/gjson"
)

// The page has no key, and so does not poll. The test hands it a node's answers, and counts polls in place of seconds.
func TestStatusPageSoonShowsThatADownloadHasStopped(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium")
	cluster := startCluster(t, 1)
	admin := newCaller(t, cluster)
	createAccounts(admin, "ledger")
	listWhile := func(moving bool) (list string) {
		await(t, "the export's rate to change", func() bool {
			list = admin.get("/v1/exports").is(200).body
			return gjson.Get(list, "exports.0.bytes_per_s").Float() > 0 == moving
		})
		return list
	}
	kill := trickle(t, admin.post("/v1/exports", `{"table":"ledger","lease_s":3600}`).is(201).text("url"))
	running := listWhile(true)
	kill()
	stopped := listWhile(false)

	b := openBrowser(t, cluster.Nodes()[0].URL)
	evaluate[bool](b, "%s; true", admin.get("/status.js").is(200).body) // the page runs it as a module, which hides its functions
	stateAfter := func(polls int, list string) (state string) {
		for range polls {
			state = evaluate[string](b, `showExports((%s).exports), document.querySelector("#exports .badge").textContent`, list)
		}
		return state
	}
	if state := stateAfter(10, running); state == "waiting" {
		t.Fatalf("a running download shows as %q", state)
	}
	if state := stateAfter(1, stopped); state == "waiting" {
		t.Error("one poll without a byte shows as a stop")
	}
	if state := stateAfter(2, stopped); state != "waiting" {
		t.Errorf("after three polls without a byte, the page shows %q", state)
	}
	if state := stateAfter(1, running); state == "waiting" {
		t.Error("a download that has gone on shows as waiting")
	}
}
