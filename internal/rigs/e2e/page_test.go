package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	tab context.Context
}

func openBrowser(t *testing.T, url string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(needTool(t, "chromium")),
		chromedp.Flag("disable-component-update", true), chromedp.WindowSize(1300, 900))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium will not start as root otherwise
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	ctx, quit := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(quit)
	tab, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	noError(t, chromedp.Do(tab, chromedp.Navigate(url)))
	return browser{t, tab}
}

func evaluate[T any](b browser, format string, args ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.tab, chromedp.Evaluate[T](fmt.Sprintf(format, args...)))
	noError(b.t, err)
	return value
}

func (b browser) signIn(key string) {
	b.t.Helper()
	noError(b.t, chromedp.Do(b.tab, chromedp.SendKeys(chromedp.CSS("#key"), key), chromedp.Click(chromedp.CSS("#sign-in button"))))
}

// awaitText waits until a visible element that matches a selector shows all of some words.
func (b browser) awaitText(selector string, words ...string) {
	b.t.Helper()
	await(b.t, fmt.Sprintf("%q in %s", words, selector), func() bool {
		texts := evaluate[[]string](b, `[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText)`, selector)
		return slices.ContainsFunc(texts, func(text string) bool {
			return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
		})
	})
}

// exportRow is a script's expression for an export's row.
func exportRow(id string) string {
	return fmt.Sprintf(`[...document.querySelectorAll("#exports tr")].find(r => r.innerText.includes(%q))`, id)
}

// cancel presses an export's button, and answers the question that follows.
func (b browser) cancel(id string, sure bool) {
	b.t.Helper()
	dialogs := chromedp.Events(b.tab, page.JavascriptDialogOpening)
	evaluate[int](b, `setTimeout(() => %s.querySelector("button").click())`, exportRow(id))
	for _, err := range dialogs {
		noError(b.t, err)
		break
	}
	_, err := chromedp.Call(b.tab, page.HandleJavaScriptDialog, page.HandleJavaScriptDialogParams{Accept: sure})
	noError(b.t, err)
}

// trickle takes a few bytes of a download at a time, until it is stopped.
func trickle(t *testing.T, url string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for offset := 0; ctx.Err() == nil; offset += 100 {
			req, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s?offset=%d&length=100", url, offset), nil)
			if resp, err := http.DefaultClient.Do(req); err == nil {
				_, _ = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return func() { cancel(); <-done }
}

// oracleAndOther returns the node that leads the meta group, and another.
func oracleAndOther(t *testing.T, cluster *localcluster.Cluster) (oracle, other *localcluster.Node) {
	t.Helper()
	c := newClient(t, cluster, client.Config{})
	status, err := c.Status(t.Context())
	noError(t, err)
	for _, n := range status.Nodes {
		if n.Oracle {
			oracle = cluster.NodeAt(n.URL)
		} else {
			other = cluster.NodeAt(n.URL)
		}
	}
	return oracle, other
}

func TestStatusPage(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium")
	const owner = `<img src=x onerror="document.title='markup'">`
	cluster := startCluster(t, 3)
	oracle, other := oracleAndOther(t, cluster)
	admin := newCaller(t, cluster)
	admin.urls = []string{other.URL}
	size := len(createAccounts(admin, "ledger"))
	partner := admin.withKey(admin.post("/v1/keys", fmt.Sprintf(`{"name":%q,"role":"partner","tables":["ledger"]}`, owner)).is(201).text("key"))
	monitorKey := admin.post("/v1/keys", `{"name":"graphs","role":"monitor"}`).is(201).text("key")
	slow := partner.post("/v1/exports", `{"table":"ledger","lease_s":170}`).is(201)
	steady := admin.post("/v1/exports", `{"table":"ledger","storage_budget_bytes":5000000}`).is(201)

	b := openBrowser(t, other.URL)
	b.signIn("wrong")
	b.awaitText("#problem", "unknown")
	b.signIn("“" + monitorKey + "”")
	b.awaitText("#problem", "curly quote")
	b.signIn(monitorKey)
	b.awaitText("#totals", "3 of 3")
	b.awaitText("#exports-note", "Only an admin")
	noError(t, chromedp.Do(b.tab, chromedp.Click(chromedp.CSS("#sign-out"))))
	b.signIn(cluster.AdminKey())
	b.awaitText("#nodes tr", oracle.URL, "oracle")

	b.awaitText("#exports tr", steady.text("id"))
	evaluate[bool](b, `%s.querySelector("button").pressed = true`, exportRow(steady.text("id")))
	stop := trickle(t, slow.text("url"))
	admin.get(fmt.Sprintf("%s?offset=0&length=%d", steady.text("url"), size/2)).is(200)
	overwriteAccounts(admin, "ledger", 2)
	held := fmt.Sprintf("%.1f kB of 5.0 MB", float64(size)/1000)
	b.awaitText("#exports tr", steady.text("id"), held, fmt.Sprintf("%.1f kB of", float64(size/2)/1000))
	b.awaitText("#exports tr.late", slow.text("id"), owner, "will miss its lease")
	if late, title := evaluate[int](b, `document.querySelectorAll(".late").length`), evaluate[string](b, "document.title"); late != 1 || title != "Tidemark" {
		t.Errorf("%d exports are late, and the title is %q", late, title)
	}
	await(t, "the metrics to count the late export", func() bool {
		return strings.Contains(admin.get("/metrics").body, "tidemark_cluster_late_exports 1\n")
	})
	stop()

	b.cancel(steady.text("id"), false)
	b.cancel(slow.text("id"), true)
	b.awaitText("#exports tr.ended", slow.text("id"), "released", "ended; its file had")
	if !evaluate[bool](b, `%s.querySelector("button").pressed === true`, exportRow(steady.text("id"))) {
		t.Error("a poll replaced a button, and would have lost a click on it")
	}
	admin.get(slow.text("url")).expired("released")
	b.awaitText("#deliveries tr", owner, "not verified")
	b.awaitText("#deliveries-note", "0 of 1")
	admin.get("/v1/exports/"+steady.text("id")).is(200).has("state", "active")

	noError(t, other.Pause())
	b.awaitText("#problem", "has not answered yet")
	b.awaitText("#health", "no answer")
	noError(t, other.Resume())
	await(t, "a gap in the chart", func() bool {
		return evaluate[int](b, `document.querySelectorAll("#traffic-chart polyline").length`) > 1
	})
	b.awaitText("#health", "healthy")

	oracle.Kill()
	b.awaitText("#nodes tr", oracle.URL, "down")
	ranges := admin.get("/v1/status").is(200).text("ranges")
	b.awaitText("#totals", ranges+" + meta")
	await(t, "the new leader to know what was sent", func() bool {
		return admin.get("/v1/exports/"+steady.text("id")).is(200).text("sent_bytes") == fmt.Sprint(size/2)
	})
	if done := evaluate[float64](b, `%s.querySelector("progress").value`, exportRow(steady.text("id"))); done < 0.49 || done > 0.51 {
		t.Errorf("under a new meta leader, half an export shows as %v", done)
	}
	admin.get(fmt.Sprintf("%s?offset=%d&length=%d", steady.text("url"), size/2, size/4)).is(200)
	b.awaitText("#exports tr", steady.text("id"), fmt.Sprintf("%.1f kB of", float64(size/2+size/4)/1000))
	if points := evaluate[int](b, `Math.max(...[...document.querySelectorAll("#reads-chart polyline.live")].map(line => line.points.length))`); points < 2 {
		t.Errorf("the chart has %d points", points)
	}
}

func TestStatusPageShowsZonesCordonsAndRepair(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium")
	cluster := startWatched(t, localcluster.Config{Nodes: 3, Zones: 3, NodeFlags: []string{"--dead-after", "3s"}})
	oracle, other := oracleAndOther(t, cluster)
	tidemark(t, cluster, "nodes", "cordon", "1", "--for", "1h")
	b := openBrowser(t, oracle.URL)
	b.signIn(cluster.AdminKey())
	b.awaitText("#nodes tr:first-child", "cordoned")
	newCaller(t, cluster).post("/v1/sources", `{"name":"books"}`).is(201)
	b.awaitText("#upkeep", "source books: ")
	tidemark(t, cluster, "nodes", "uncordon", "1")
	other.Kill()
	b.awaitText("#upkeep", "zone "+other.Zone+": 0 of 1 up", "zone "+oracle.Zone+": 1 of 1 up", "repair: 1 replicas", "cluster version")
}

func TestStatusPageInAnOutageOfTheMetaGroup(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium")
	cluster := startCluster(t, 3)
	b := openBrowser(t, cluster.Nodes()[0].URL)
	b.signIn(cluster.AdminKey())
	b.awaitText("#totals", "3 of 3")
	killNodes(cluster.Nodes()[1:]...)
	b.awaitText("#problem", "tidemark status --secret-file")
	b.awaitText("#outages", "meta group")
	if shown := evaluate[string](b, `document.body.innerText`); strings.Contains(shown, "3 of 3") || !strings.Contains(shown, "serves no table") {
		t.Errorf("the page shows %q", shown)
	}
}
