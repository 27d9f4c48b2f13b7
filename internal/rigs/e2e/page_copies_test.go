package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/timetable"
)

// nextNight gives the schedule "nightly" a new snapshot, and no other for ten minutes.
func nextNight(t *testing.T, admin caller) {
	t.Helper()
	admin.delete("/v1/schedules/nightly")
	for interval := 600; ; interval++ {
		cron := fmt.Sprintf("@every %ds", interval)
		due := must.Get(timetable.Parse(cron, "UTC")).Next(time.Now())
		if left := time.Until(due); left < 2*time.Second || left > 3*time.Second {
			continue
		}
		created := admin.post("/v1/schedules", fmt.Sprintf(`{"name":"nightly","cron":%q,"tables":["accounts","ledger"]}`, cron)).is(201)
		if created.text("next_at") == due.Format(time.RFC3339) {
			await(t, "the snapshot", func() bool {
				return strings.Contains(admin.get("/v1/snapshots").body, "nightly@"+created.text("next_at"))
			})
			return
		}
		admin.delete("/v1/schedules/nightly").is(204) // it was created after that time
	}
}

func TestStatusPageShowsWhoHasLastNightsCopy(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	needTool(t, "chromium")
	cluster := startCluster(t, 3)
	oracle, other := oracleAndOther(t, cluster)
	admin := newCaller(t, cluster)
	admin.urls = []string{other.URL}
	size := len(createAccounts(admin, "ledger"))
	createAccounts(admin, "accounts")
	const markup = `<img src=x onerror="document.title='markup'">`
	keys := map[string]string{}
	for name, tables := range map[string]string{
		"syncs": `"accounts","ledger"`, "pulls": `"accounts","ledger"`, "half": `"accounts","ledger"`,
		"yesterday": `"ledger"`, "cancels": `"ledger"`, "loops": `"ledger"`, "slow": `"ledger"`, markup: `"ledger"`,
	} {
		keys[name] = admin.post("/v1/keys", fmt.Sprintf(`{"name":%q,"role":"partner","tables":[%s]}`, name, tables)).is(201).text("key")
	}
	dir := t.TempDir()
	take := func(partner string, args ...string) {
		tidemark(t, cluster, append(args, "--snapshot", "nightly", "--max-late", "1h", "--key", keys[partner])...)
	}
	begin := func(partner, table string) answer {
		return admin.withKey(keys[partner]).post("/v1/exports", fmt.Sprintf(`{"table":%q,"snapshot":"nightly","max_late_s":3600}`, table)).is(201)
	}
	takeWhole := func() {
		take("syncs", "sync", filepath.Join(dir, "books"))
		take("pulls", "pull", "accounts", "ledger", "-o", filepath.Join(dir, "pulled")+"/")
	}

	nextNight(t, admin)
	takeWhole()
	take("yesterday", "pull", "ledger", "-o", filepath.Join(dir, "yesterday.csv"))
	b := openBrowser(t, other.URL)
	b.signIn(cluster.AdminKey())
	b.awaitText("#copies tr", "yesterday", "ledger delivered")

	nextNight(t, admin) // no row has changed, so the first two fetch next to nothing
	takeWhole()
	take("syncs", "sync", filepath.Join(dir, "books"))
	admin.delete("/v1/exports/" + begin("half", "accounts").text("id")).is(204)
	take("half", "pull", "ledger", "-o", filepath.Join(dir, "half.csv"))
	cancelled, looping := begin("cancels", "ledger"), begin("loops", "ledger")
	admin.get(cancelled.text("url")).is(200)
	for range 5 {
		admin.get(fmt.Sprintf("%s?offset=0&length=%d", looping.text("url"), size/2)).is(200)
	}
	admin.get(fmt.Sprintf("%s?offset=0&length=%d", begin("slow", "ledger").text("url"), size/2)).is(200)
	b.awaitText("#exports tr", cancelled.text("id"), "not verified yet")
	b.cancel(cancelled.text("id"), true)

	b.awaitText("#exports tr.ended", cancelled.text("id"), "released, not verified")
	b.awaitText("#exports tr", looping.text("id"), "repeating")
	b.awaitText("#copies tr", "cancels", "missing", "ledger failed (cancelled")
	b.awaitText("#copies tr", "loops", "pulling", "ledger repeating")
	b.awaitText("#copies tr", markup, "missing", "ledger not begun")
	b.awaitText("#copies tr", "yesterday", "missing", "ledger not begun")
	b.awaitText("#copies tr", "half", "missing", "accounts failed", "ledger delivered")
	b.awaitText("#copies tr", "slow", "ledger pulling")
	b.awaitText("#copies tr", "syncs", "accounts delivered", "ledger delivered")
	b.awaitText("#copies tr", "pulls", "accounts delivered", "ledger delivered")
	b.awaitText("#copies p", "4 missing", "2 pulling", "2 delivered")
	must.Equal(t, "the title, and whether last requests are shown", evaluate[string](b, `document.title + document.querySelector("#deliveries-card").checkVisibility()`), "Tidemarkfalse")
	noError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "copies.png"), must.Get(chromedp.Run(b.tab, chromedp.FullScreenshot(100))), 0o600))

	own := admin.withKey(keys["cancels"]).get("/v1/copies").is(200).has("schedules.0.partners.0.partner", "cancels").has("schedules.0.partners.0.state", "missing")
	must.Equal(t, "the partners and tables that a partner sees", []int{strings.Count(own.body, `"partner"`), strings.Count(own.body, `"table"`)}, []int{1, 1})
	admin.withKey(keys["cancels"]).get("/metrics").fails(403, "forbidden")

	oracle.Kill()
	await(t, "the same states under a new meta leader", func() bool {
		metrics := admin.get("/metrics").body
		for partner, state := range map[string]string{"syncs": "delivered", "pulls": "delivered", "half": "missing", "yesterday": "missing", "loops": "pulling"} {
			if !strings.Contains(metrics, fmt.Sprintf(`tidemark_cluster_partner_copy{partner=%q,schedule="nightly",state=%q} 1`, partner, state)) {
				return false
			}
		}
		return true
	})
	listed := tidemark(t, cluster, "copies")
	t.Log(listed)
	must.Equal(t, "lines, and missing partners", []int{strings.Count(listed, "\n"), strings.Count(listed, " missing ")}, []int{9, 4})
}
