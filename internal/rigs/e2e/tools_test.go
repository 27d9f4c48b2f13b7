package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/pgserver"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// recipe returns the first code block under a heading of the partners' page.
func recipe(t *testing.T, heading string) string {
	t.Helper()
	return codeUnder(t, "partners.md", heading)
}

// codeUnder returns the first code block under a heading of a page of the manual.
func codeUnder(t *testing.T, name, heading string) string {
	t.Helper()
	page, err := os.ReadFile("../../../docs/" + name)
	noError(t, err)
	match := regexp.MustCompile("(?s)# " + regexp.QuoteMeta(heading) + "\n.*?```\\w+\n(.*?)```").FindSubmatch(page)
	if match == nil {
		t.Fatalf("the page has no recipe under %q", heading)
	}
	return string(match[1])
}

// flakyProxy is a forward proxy to one cluster. It refuses the second download with 503 and the fourth
// with 502, and cuts the first and the third short. It cuts the fifth, and the first answer to a POST, within their headers.
type flakyProxy struct {
	*httptest.Server
	downloads, resumes, posts atomic.Int32
}

func newFlakyProxy(t *testing.T, cluster *localcluster.Cluster) *flakyProxy {
	p := new(flakyProxy)
	p.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cluster.NodeAt(r.URL.String()) == nil {
			http.Error(w, "not a node of this cluster", http.StatusForbidden)
			return
		}
		forward := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0)}
		if r.Method == http.MethodGet {
			if from := r.Header.Get("Range") + r.URL.Query().Get("offset"); from != "" && from != "0" && from != "bytes=0-" {
				p.resumes.Add(1)
			}
			switch p.downloads.Add(1) {
			case 2:
				w.Header().Set("Retry-After", "1")
				http.Error(w, `{"error": {"code": "unavailable"}}`, http.StatusServiceUnavailable)
				return
			case 4:
				http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
				return
			case 5:
				cutHeaders(w, forward, r)
				return
			case 1, 3:
				forward.ModifyResponse = cutBody
			}
		} else if r.Method == http.MethodPost && p.posts.Add(1) == 1 {
			cutHeaders(w, forward, r)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(p.Close)
	return p
}

// cutHeaders closes the connection before an answer has given its length.
func cutHeaders(w http.ResponseWriter, forward http.Handler, r *http.Request) {
	answer := httptest.NewRecorder()
	forward.ServeHTTP(answer, r)
	if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		defer conn.Close()
		fmt.Fprintf(conn, "HTTP/1.1 %d %s\r\n", answer.Code, http.StatusText(answer.Code))
		if span := answer.Header().Get("Content-Range"); span != "" {
			fmt.Fprintf(conn, "Content-Range: %s\r\n", span)
		}
	}
}

func cutBody(resp *http.Response) error {
	resp.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(resp.Body, 300_007), iotest.ErrReader(io.ErrUnexpectedEOF)), resp.Body}
	return nil
}

// partnersRecipes returns the command that runs each tool's whole recipe.
func partnersRecipes(t *testing.T) map[string][]string {
	shell := func(tool string) []string {
		return []string{"sh", "-c", recipe(t, "Create the export") + recipe(t, "Download with "+tool) + recipe(t, "Check and finish")}
	}
	return map[string][]string{
		"curl": shell("curl"), "wget": shell("wget"), "aria2c": shell("aria2c"),
		"python3": {"python3", "-c", recipe(t, "With Python's standard library")},
	}
}

func TestPartnersRecipesResume(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	for tool, args := range partnersRecipes(t) {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			for _, name := range []string{tool, "curl", "jq", "python3"} {
				needTool(t, name)
			}
			key, err := f.client.CreateKey(t.Context(), client.Key{Name: tool, Role: "partner", Tables: []string{"ledger"}})
			noError(t, err)
			proxy := newFlakyProxy(t, f.cluster)
			cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
			cmd.Dir = t.TempDir()
			cmd.Env = append(os.Environ(), "TIDEMARK_URL="+strings.Join(f.cluster.URLs(), ","), "TIDEMARK_KEY="+key.Key,
				"http_proxy="+proxy.URL, "no_proxy=", "NO_PROXY=")
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}

			files, _ := filepath.Glob(filepath.Join(cmd.Dir, "*"))
			if len(files) != 1 || proxy.resumes.Load() < 3 {
				t.Fatalf("it left %v, after resuming %d times", files, proxy.resumes.Load())
			}
			wantFile(t, files[0], f.content())
			id := strings.TrimSuffix(strings.TrimPrefix(filepath.Base(files[0]), "ledger-"), ".ndjson")
			await(t, "the export's release", func() bool { return f.exportState(t, id) == "released" })
		})
	}
}

func TestPartnersRecipesStopWhereRetryingCannotHelp(t *testing.T) {
	t.Parallel()
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	plain := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "a row") }))
	defer plain.Close()
	curl := []string{needTool(t, "sh"), "-c", recipe(t, "Download with curl")}
	python := []string{needTool(t, "python3"), "-c", recipe(t, "With Python's standard library")}
	needTool(t, "curl")
	for _, c := range []struct {
		args      []string
		url, want string
	}{{curl, plain.URL, "(23)"}, {curl, untrusted.URL, "(60)"}, {python, untrusted.URL, "CERTIFICATE_VERIFY_FAILED"}} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		cmd := exec.CommandContext(ctx, c.args[0], c.args[1:]...)
		cmd.Dir = t.TempDir()
		cmd.Env = append(os.Environ(), "url="+c.url, "file=no/such/folder", "TIDEMARK_URL="+c.url, "TIDEMARK_KEY=any", "no_proxy=*")
		out, err := cmd.CombinedOutput()
		cancel()
		if cmd.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), c.want) {
			t.Errorf("%s: got %v, want exit code 1 and %s:\n%s", c.args[0], err, c.want, out)
		}
	}
}

// startPostgres starts a server, and returns the environment that reaches it.
func startPostgres(t *testing.T) []string {
	needTool(t, "psql")
	return pgserver.Start(t).Env()
}

func TestPostgresLoadsTheCSVWithTheSameValues(t *testing.T) {
	t.Parallel()
	postgres := startPostgres(t)
	cluster := startCluster(t, 1)
	c := newClient(t, cluster, client.Config{})
	noError(t, c.CreateTable(t.Context(), client.Table{Name: "ledger", PrimaryKey: []string{"id"}, Columns: []client.Column{
		{Name: "id", Type: "int64"}, {Name: "memo", Type: "string", Nullable: true}, {Name: "amount", Type: "decimal", Nullable: true},
		{Name: "rate", Type: "float64"}, {Name: "open", Type: "bool"}, {Name: "at", Type: "timestamp"},
	}}))

	memos := []any{nil, "", " ", `\.`, `\N`, "NULL", `a,b`, `say "hi"`, "line\nbreak", "cr\rlf\r\n", "tab\t", `back\slash`, "ünï 😀",
		"a\n\\.\nb", "a\r\n\\.\r\nb", "a\n\\.", "\\.\n\\.\n\\.\"\n"}
	amounts := []string{`null`, `"0.00"`, `"-0.01"`, `"999999999999999999999999999999999999.99"`}
	rates := []string{"0", "0.1", "-1e-7", "1.7976931348623157e308", "5e-324"}
	times := []string{"0001-01-01T00:00:00Z", "1969-12-31T23:59:59.999999Z", "2027-01-05T14:00:00.5+02:00", "9999-12-31T23:59:59.999999Z"}
	var ops []client.Op
	var rows []json.RawMessage
	for i, memo := range memos {
		text, err := json.Marshal(memo)
		noError(t, err)
		rows = append(rows, fmt.Appendf(nil, `{"id":%d,"memo":%s,"amount":%s,"rate":%s,"open":%t,"at":%q}`,
			int64(1<<63-1)-int64(i), text, amounts[i%len(amounts)], rates[i%len(rates)], i%2 == 0, times[i%len(times)]))
		ops = append(ops, client.Put("ledger", rows[i]))
	}
	_, err := c.Commit(t.Context(), ops...)
	noError(t, err)
	written, err := json.Marshal(rows)
	noError(t, err)

	for _, at := range []string{"0001-01-01T00:00:00+01:00", "9999-12-31T23:59:59-01:00"} {
		_, err := c.Commit(t.Context(), client.Put("ledger", fmt.Appendf(nil, `{"id":0,"rate":0,"open":true,"at":%q}`, at)))
		if client.CodeOf(err) != client.BadRequest || !strings.Contains(err.Error(), "years 0001 to 9999") {
			t.Errorf("writing %s, which PostgreSQL could not read from the export: %v", at, err)
		}
	}

	run := func(commands string) ([]byte, error) {
		script := exec.CommandContext(t.Context(), "sh", "-ec", commands)
		// PostgreSQL reads what was written by itself, as JSON, and compares that with what it loaded.
		script.Stdin = strings.NewReader(`SELECT count(*) || ' equal' FROM
			(TABLE ledger INTERSECT SELECT * FROM json_populate_recordset(NULL::ledger, :'written')) AS same; TRUNCATE ledger;`)
		script.Dir = t.TempDir()
		script.Env = append(append(command(t, cluster).Env, postgres...),
			"WRITTEN="+string(written), "PATH="+filepath.Dir(binary(t))+":"+os.Getenv("PATH"))
		return script.CombinedOutput()
	}
	_, err = run(`psql -c 'CREATE TABLE ledger (id bigint, memo text, amount numeric(38, 2), rate double precision, open boolean, at timestamptz)'`)
	noError(t, err)
	file := filepath.Join(strings.TrimPrefix(postgres[0], "PGHOST="), "ledger.csv") // the server may read it there
	load := fmt.Sprintf(`tidemark pull ledger -o - --format csv > %s; chmod a+r %[1]s; psql -c "COPY ledger FROM '%[1]s' (FORMAT csv, HEADER MATCH)"; `, file)
	out, err := run(load + `psql -Atq -v ON_ERROR_STOP=1 -v written="$WRITTEN"`)
	if want := fmt.Appendf(nil, "COPY %d\n%d equal\n", len(rows), len(rows)); err != nil || !bytes.HasSuffix(out, want) {
		t.Errorf("got %v and\n%s\nwant\n%s", err, out, want)
	}

	_, err = c.Commit(t.Context(), client.Put("ledger", []byte(`{"id":0,"memo":"a\u0000b\nc","rate":0,"open":true,"at":"2027-01-05T14:00:00Z"}`)))
	noError(t, err)
	if out, err := run(load); err == nil || !bytes.Contains(out, []byte("invalid byte sequence")) {
		t.Errorf("a value with a NUL must fail the load, not lose text: %v\n%s", err, out)
	}
}
