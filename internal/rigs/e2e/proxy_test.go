package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestEverythingWorksThroughAProxyWithItsDefaults(t *testing.T) {
	t.Parallel()
	for _, program := range proxyPrograms {
		t.Run(program.name, func(t *testing.T) {
			t.Parallel()
			p := startProxied(t, program, program.defaults, localcluster.Config{})
			p.checkLoad(t, 300_000)
			p.checkStatusPage(t)
			p.checkCommitsAcrossACrash(t)
			p.checkPull(t)
			for tool, args := range partnersRecipes(t) {
				t.Run(tool, func(t *testing.T) { p.checkRecipe(t, tool, args) })
			}
		})
	}
}

func TestTheDocumentedProxyConfigurationsWork(t *testing.T) {
	t.Parallel()
	for _, program := range proxyPrograms {
		t.Run(program.name, func(t *testing.T) {
			t.Parallel()
			heading := map[string]string{"haproxy": "HAProxy", "nginx": "nginx"}[program.name]
			p := startProxied(t, program, codeUnder(t, "proxies.md", heading), localcluster.Config{TLS: true})
			p.checkAbandonedDelete(t)
			p.checkLoad(t, 1<<20-20)
			p.checkLongestKeys(t)
			p.checkCommitsAcrossACrash(t)
			p.checkPull(t)
		})
	}
}

func TestTheDocumentedProxyForExportNodesWorks(t *testing.T) {
	t.Parallel()
	haproxy := proxyPrograms[0]
	p := startProxied(t, haproxy, codeUnder(t, "proxies.md", "In front of export nodes"), localcluster.Config{TLS: true, ExportNodes: 2})
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: p.cluster.ClientTLS(), DisableKeepAlives: true}}
	get := func(url string) []byte {
		req := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
		req.Header.Set("Authorization", "Bearer "+p.cluster.AdminKey())
		resp, err := web.Do(req)
		if err != nil {
			return nil
		}
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		return body
	}
	// Each export node's path gets another number of requests for nothing, which the node that answers them counts.
	for i, n := range p.cluster.ExportNodes() {
		await(t, "the proxy has found both export nodes", func() bool {
			return bytes.Contains(get(p.publicURL(n)+"/metrics"), []byte("tidemark_observers_missing"))
		})
		for range 5 + i {
			get(p.publicURL(n) + "/v1/absent")
		}
	}
	for i, n := range p.cluster.ExportNodes() {
		if want := fmt.Appendf(nil, `tidemark_http_errors_total{code="not_found"} %d`, 5+i); !bytes.Contains(get(n.URL+"/metrics"), want) {
			t.Errorf("%s did not get exactly the requests for its own path", documentedHost(n))
		}
	}

	export := must.Get(p.client.CreateExport(t.Context(), client.ExportRequest{Table: "ledger"}))
	await(t, "an export's URLs name both export nodes and the storage nodes", func() bool {
		export = must.Get(p.client.Export(t.Context(), export.ID))
		return len(export.URLs) == 3
	})
	checkDownloads := func() {
		for _, url := range export.URLs {
			await(t, "the file at "+url, func() bool { return bytes.Equal(get(url), p.content()) })
		}
		file := filepath.Join(t.TempDir(), "ledger.ndjson")
		p.succeed(t, command(t, p.cluster, "pull", "ledger", "-o", file), p.cluster.AdminKey())
		wantFile(t, file, p.content())
	}
	checkDownloads()
	for _, n := range p.cluster.ExportNodes() {
		n.Kill()
		checkDownloads()
	}
}

// outsider returns a client that cannot reach the nodes' own addresses.
func (p *proxied) outsider(t *testing.T, received *atomic.Int64) *client.Client {
	return newClient(t, p.cluster, client.Config{URLs: []string{p.url}, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr != p.addr {
			return nil, &net.OpError{Op: "dial", Err: errors.New("only the proxy can be reached")}
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return countedConn{conn, received}, err
	}})
}

type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func (p *proxied) succeed(t *testing.T, cmd *exec.Cmd, key string) []byte {
	t.Helper()
	cmd.Stderr = t.Output()
	out, err := p.through(cmd, key).Output()
	noError(t, err)
	return out
}

func (p *proxied) partnerKey(t *testing.T, name string) string {
	key, err := p.outsider(t, new(atomic.Int64)).CreateKey(t.Context(), client.Key{Name: name, Role: "partner", Tables: []string{"ledger"}})
	noError(t, err)
	return key.Key
}

// checkAbandonedDelete leaves bare DELETEs of the table in the paused proxy, on connections that their clients have closed.
func (p *proxied) checkAbandonedDelete(t *testing.T) {
	noError(t, p.client.CreateTable(t.Context(), client.Table{Name: "kept", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	conns := make([]*tls.Conn, 10)
	for i := range conns {
		conns[i] = must.Get(tls.Dial("tcp", p.addr, p.cluster.ClientTLS()))
	}
	noError(t, p.process.Signal(syscall.SIGSTOP))
	await(t, "the proxy stops", func() bool {
		_, err := p.outsider(t, new(atomic.Int64)).Tables(shortly(t))
		return err != nil
	})
	for _, conn := range conns {
		must.Get(fmt.Fprintf(conn, "DELETE %s/v1/tables/kept HTTP/1.1\r\nHost: proxy\r\nAuthorization: Bearer %s\r\n\r\n", publicPath, p.cluster.AdminKey()))
		noError(t, conn.Close())
	}
	noError(t, p.process.Signal(syscall.SIGCONT))
	time.Sleep(time.Second) // nothing is to happen, so there is nothing to wait for
	_, err := p.outsider(t, new(atomic.Int64)).Table(t.Context(), "kept")
	noError(t, err)
}

func shortly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

// checkLoad loads rows of which any two neighbours make a body of over 1 MiB.
func (p *proxied) checkLoad(t *testing.T, width int) {
	var rows []byte
	for id, size := range []int{width, 800_000, width, 800_000, 5} {
		rows = fmt.Appendf(rows, "{\"id\":%d,\"m\":%q}\n", id, strings.Repeat("x", size))
	}
	noError(t, p.client.CreateTable(t.Context(), client.Table{
		Name: "wide", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "m", Type: "string"}},
	}))
	file := filepath.Join(t.TempDir(), "wide.ndjson")
	noError(t, os.WriteFile(file, rows, 0o600))
	p.succeed(t, command(t, p.cluster, "load", "wide", file), p.cluster.AdminKey())
	if got := p.succeed(t, command(t, p.cluster, "pull", "wide", "-o", "-"), p.cluster.AdminKey()); !bytes.Equal(got, rows) {
		t.Errorf("the table has %d bytes, and not the %d that were loaded", len(got), len(rows))
	}
}

// checkCommitsAcrossACrash mixes reads and commits on the proxy's connections, and kills and restarts a node half way.
// Every commit must succeed, and count once, whatever the proxy answers for the dead node.
func (p *proxied) checkCommitsAcrossACrash(t *testing.T) {
	const writers, rounds = 8, 40
	c, ctx := p.outsider(t, new(atomic.Int64)), t.Context()
	noError(t, c.CreateTable(ctx, client.Table{
		Name: "counters", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "n", Type: "int64"}},
	}))
	var group sync.WaitGroup
	for id := range writers {
		group.Go(func() {
			key := fmt.Appendf(nil, `{"id":%d}`, id)
			op := client.Put("counters", fmt.Appendf(nil, `{"id":%d,"n":0}`, id))
			for n := range rounds {
				if id == 0 && n == rounds/2 {
					if err := p.cluster.Nodes()[1].Restart(ctx); err != nil {
						t.Error(err)
					}
				}
				_, commitErr := c.Commit(ctx, op)
				row, err := c.Get(ctx, "counters", key)
				if want := fmt.Sprintf(`{"id":%d,"n":%d}`, id, n); commitErr != nil || err != nil || string(row.Row) != want {
					t.Errorf("got %s, want %s; the commit: %v; the read: %v", row.Row, want, commitErr, err)
					return
				}
				op = client.Add("counters", key, "n", 1)
			}
		})
	}
	group.Wait()
}

func (p *proxied) checkPull(t *testing.T) {
	file := filepath.Join(t.TempDir(), "ledger.ndjson")
	p.succeed(t, command(t, p.cluster, "pull", "ledger", "-o", file), p.partnerKey(t, "pull"))
	wantFile(t, file, p.content())

	var received atomic.Int64
	c := p.outsider(t, &received)
	export, err := c.CreateExport(t.Context(), client.ExportRequest{Table: "ledger"})
	noError(t, err)
	if !strings.HasPrefix(export.URL, p.url+"/download/") || len(export.URLs) != 1 {
		t.Errorf("the export is at %v", export.URLs)
	}
	var got bytes.Buffer
	noError(t, c.Download(t.Context(), export, &got, client.DownloadOptions{}))
	if !bytes.Equal(got.Bytes(), p.content()) || received.Load() > export.Bytes*3/4 {
		t.Errorf("the client wrote %d of %d bytes, and took %d from the link, where they should be compressed", got.Len(), export.Bytes, received.Load())
	}
}

func (p *proxied) checkRecipe(t *testing.T, tool string, args []string) {
	for _, name := range []string{tool, "curl", "jq", "python3"} {
		needTool(t, name)
	}
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir = t.TempDir()
	p.succeed(t, cmd, p.partnerKey(t, tool))
	files, _ := filepath.Glob(filepath.Join(cmd.Dir, "*"))
	if len(files) != 1 {
		t.Fatalf("it left %v", files)
	}
	wantFile(t, files[0], p.content())
}

func (p *proxied) checkStatusPage(t *testing.T) {
	t.Run("status page", func(t *testing.T) {
		b := openBrowser(t, p.url) // without a final slash
		b.signIn(p.cluster.AdminKey())
		b.awaitText("#nodes tr", p.cluster.URLs()[0], "up")
	})
	resp, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, p.url+"/v1/absent", nil)))
	noError(t, err)
	defer resp.Body.Close()
	must.Equal(t, "a node's own error", resp.Header.Get("Tidemark-Error"), "not_found")
}
