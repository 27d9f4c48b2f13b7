package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const publicPath = "/tidemark"

// proxied is a cluster of three storage nodes whose public URL is that of a real proxy.
type proxied struct {
	*pullFixture
	addr, url string // of the proxy
	process   *os.Process
}

// proxyProgram starts a proxy from the text of its configuration.
type proxyProgram struct {
	name string
	// defaults sets nothing but addresses, in the words of the documented configuration.
	// HAProxy passes the public path on, and nginx takes it off.
	defaults string
	command  func(t *testing.T, dir, config string) []string
}

var proxyPrograms = []proxyProgram{{
	name:     "haproxy",
	defaults: "listen tidemark\n mode http\n bind :443\n server db1 db1:7400\n server db2 db2:7400\n server db3 db3:7400\n",
	command: func(t *testing.T, dir, config string) []string {
		return []string{"-db", "-n", "1000", "-f", writeConfig(t, dir, config)}
	},
}, {
	name: "nginx",
	defaults: `upstream tidemark { server db1:7400; server db2:7400; server db3:7400; }
		server { listen 443; location /tidemark/ { proxy_pass http://tidemark/; } }`,
	command: func(t *testing.T, dir, config string) []string {
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			config += fmt.Sprintf("\n%s_temp_path %s;", kind, filepath.Join(dir, kind))
		}
		config = "daemon off; master_process off; pid nginx.pid; events {}\nhttp { access_log off;\n" + config + "\n}"
		return []string{"-p", dir, "-e", "stderr", "-c", writeConfig(t, dir, config)}
	},
}}

func writeConfig(t *testing.T, dir, config string) string {
	path := filepath.Join(dir, "proxy.conf")
	noError(t, os.WriteFile(path, []byte(config), 0o600))
	return path
}

// proxiedStorageNodes is how many storage nodes the documented configurations have.
const proxiedStorageNodes = 3

// startProxied puts a proxy, configured for the documented machines, in front of a new cluster with cfg's TLS and export nodes.
func startProxied(t *testing.T, program proxyProgram, config string, cfg localcluster.Config) *proxied {
	tool, dir, p := needTool(t, program.name), t.TempDir(), new(proxied)
	cfg.Nodes = proxiedStorageNodes
	cfg.OnNew = func(n *localcluster.Node) error {
		if first := netip.MustParseAddrPort(n.Addr); n.Number == 1 { // the ports after a node's own are spare
			p.addr = netip.AddrPortFrom(first.Addr(), first.Port()+5).String()
			p.url = strings.Replace(n.URL, n.Addr, p.addr, 1) + publicPath
		}
		n.Command = append(n.Command, "--public-url", p.publicURL(n))
		return nil
	}
	cluster := startWatched(t, cfg)
	p.pullFixture = fillPullFixture(t, cluster)

	if cfg.TLS {
		both := readText(t, filepath.Join(cluster.Dir(), "cert.pem")) + readText(t, filepath.Join(cluster.Dir(), "key.pem"))
		noError(t, os.WriteFile(filepath.Join(cluster.Dir(), "public.pem"), []byte(both), 0o600))
	}
	local := []string{"bind :443", "bind " + p.addr, "listen 443", "listen " + p.addr, "/etc/tidemark", cluster.Dir(), "db.example.com", "localhost"}
	for _, n := range cluster.AllNodes() {
		local = append(local, documentedHost(n)+":7400", n.Addr)
	}
	proxy := exec.CommandContext(t.Context(), tool, program.command(t, dir, strings.NewReplacer(local...).Replace(config))...)
	proxy.Stderr = t.Output()
	noError(t, proxy.Start())
	p.process = proxy.Process
	t.Cleanup(func() { _ = proxy.Wait() }) // the end of the test's context has killed it
	awaitListening(t, p.addr)
	return p
}

// documentedHost returns the name that the documented configurations have for a node.
func documentedHost(n *localcluster.Node) string {
	if n.Export {
		return fmt.Sprint("export", n.Number-proxiedStorageNodes)
	}
	return fmt.Sprint("db", n.Number)
}

// publicURL gives each export node a path of its own.
func (p *proxied) publicURL(n *localcluster.Node) string {
	if n.Export {
		return p.url + "/" + documentedHost(n)
	}
	return p.url
}

// through returns the command with an environment that knows only the proxy.
func (p *proxied) through(cmd *exec.Cmd, key string) *exec.Cmd {
	cmd.Env = append(os.Environ(), "TIDEMARK_URL="+p.url, "TIDEMARK_KEY="+key, "TIDEMARK_CA_FILE="+p.cluster.CAFile(), "no_proxy=127.0.0.1")
	return cmd
}
