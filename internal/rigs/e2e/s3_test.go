package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
	"github.com/quarrytide/tidemark/internal/tools/bench"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

var s3Readers = []string{"pyarrow", "polars", "pandas", "boto3"}

// s3Command returns the manual's command for a tool.
func s3Command(t *testing.T, tool string) string {
	needTool(t, tool)
	return regexp.MustCompile(tool + ` (s3 )?sync ".*\$id"`).FindString(readText(t, "../../../docs/parquet.md"))
}

// s3Copier returns that command, made to leave just the parts in ledger/, and to list two files at a time.
func s3Copier(t *testing.T, tool string) string {
	return strings.NewReplacer("${PARTS%/*/}", "$PARTS", "tidemark-copies/$id", "ledger/").Replace(s3Command(t, tool)) +
		map[string]string{"rclone": " --s3-list-chunk 2", "aws": " --delete --page-size 2"}[tool]
}

// s3Partner has a Parquet export, the same rows as NDJSON, and a folder in which it runs the usual data tools.
type s3Partner struct {
	cluster *localcluster.Cluster
	dir     string
	export  client.Export
	rows    string
}

func newS3Partner(t *testing.T, cluster *localcluster.Cluster) *s3Partner {
	return &s3Partner{cluster: cluster, dir: t.TempDir()}
}

// take makes the exports. Nothing may be written meanwhile.
func (p *s3Partner) take(t *testing.T, req client.ExportRequest) {
	c, rows := newClient(t, p.cluster, client.Config{}), new(bytes.Buffer)
	noError(t, c.Download(t.Context(), must.Get(c.CreateExport(t.Context(), client.ExportRequest{Table: req.Table, Where: req.Where})), rows, client.DownloadOptions{}))
	noError(t, os.WriteFile(p.dir+"/rows.ndjson", rows.Bytes(), 0o600))
	req.Format = "parquet"
	p.export, p.rows = must.Get(c.CreateExport(t.Context(), req)), rows.String()
}

// try runs a script that is told nothing but the export's s3, and which authority to trust.
func (p *s3Partner) try(t *testing.T, script string) (said string, _ error) {
	cmd, s3 := exec.CommandContext(t.Context(), "sh", "-ec", script), p.export.S3
	cmd.Dir, cmd.Env = p.dir, []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + p.dir, "AWS_EC2_METADATA_DISABLED=true", "EXPORT=" + string(toJSON(t, p.export)), "PARTS=" + s3.Bucket + "/" + s3.Prefix,
		"AWS_ENDPOINT_URL=" + s3.Endpoint, "AWS_REGION=" + s3.Region, "AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3.SecretAccessKey,
	}
	if ca := p.cluster.CAFile(); ca != "" {
		cmd.Env = append(cmd.Env, "SSL_CERT_FILE="+ca, "AWS_CA_BUNDLE="+ca)
	}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (p *s3Partner) run(t *testing.T, script string) {
	t.Helper()
	if said, err := p.try(t, script); err != nil {
		t.Errorf("%s: %v\n%s", script, err, said)
	}
}

// reading returns a script that fails unless a library reads exactly the export's rows.
func (p *s3Partner) reading(t *testing.T, reader string) string {
	python := cmp.Or(os.Getenv("TIDEMARK_DATA_PYTHON"), "the Python in TIDEMARK_DATA_PYTHON")
	return fmt.Sprintf(`%q %q %s "$EXPORT" ~/rows.ndjson`, needTool(t, python), must.Get(filepath.Abs("testdata/read_parts.py")), reader)
}

// readWithEveryTool has the copiers replace what they copied before.
func (p *s3Partner) readWithEveryTool(t *testing.T) {
	t.Helper()
	for _, reader := range s3Readers {
		p.run(t, p.reading(t, reader))
	}
	for _, tool := range []string{"rclone", "aws"} {
		p.run(t, fmt.Sprintf("mkdir -p %s/ledger; cd %[1]s; %s", tool, s3Copier(t, tool)))
		must.Equal(t, tool+"'s copy is right", textOfParts(t, filepath.Join(p.dir, tool, "ledger")) == p.rows, true)
	}
}

func TestDataToolsReadEveryTypeOverS3UntilTheExportEnds(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	cluster := startWatched(t, localcluster.Config{Nodes: 1, ExportNodes: 2, NodeFlags: []string{smallParts}})
	c, p, random := newClient(t, cluster, client.Config{}), newS3Partner(t, cluster), rand.New(rand.NewPCG(1, 2))
	def := slicetest.Definition("mixed", random)
	noError(t, c.CreateTable(t.Context(), def))
	for range 1500 {
		must.Get(c.Commit(t.Context(), client.Put("mixed", slicetest.Row(def, random))))
	}
	p.take(t, client.ExportRequest{Table: "mixed", Where: []client.Condition{{Column: "n", Op: "<", Value: json.RawMessage("0")}}})
	p.readWithEveryTool(t)
	p.run(t, "cd aws/ledger; "+p.reading(t, "duckdb"))

	p.take(t, client.ExportRequest{Table: "mixed"})
	must.Equal(t, "there are several pages of parts", p.export.Parts > 4, true)
	for _, n := range cluster.ExportNodes() {
		if n != cluster.NodeAt(p.export.S3.Endpoint) {
			n.Kill()
		}
	}
	p.readWithEveryTool(t)
	p.run(t, "cd aws/ledger; "+p.reading(t, "duckdb"))
	p.run(t, `PARTS=${PARTS%/*/}; `+s3Copier(t, "rclone"))
	tidemark(t, cluster, "verify", p.dir+"/ledger", "--public-key", must.Get(c.PublicKey(t.Context())).String())

	p.take(t, client.ExportRequest{Table: "mixed", IdleSeconds: new(5.0)})
	await(t, "the export's end", func() bool { return must.Get(c.Export(t.Context(), p.export.ID)).State == "expired" })
	scripts := []string{"cd rclone; " + s3Copier(t, "rclone"), "cd aws; " + s3Copier(t, "aws")}
	for _, reader := range s3Readers {
		scripts = append(scripts, p.reading(t, reader))
	}
	for _, script := range scripts {
		if said, err := p.try(t, script); err == nil || !regexp.MustCompile(`\b410\b|SnapshotExpired`).MatchString(said) {
			t.Errorf("after the end, %s: %v\n%s", script, err, said)
		}
	}
	must.Equal(t, "the copies stay", []bool{textOfParts(t, p.dir+"/rclone/ledger") == p.rows, textOfParts(t, p.dir+"/aws/ledger") == p.rows}, []bool{true, true})
}

func TestDataToolsReadThroughTheDocumentedProxies(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	for heading, program := range map[string]proxyProgram{"nginx": proxyPrograms[1], "HAProxy": proxyPrograms[0], "In front of export nodes": proxyPrograms[0]} {
		t.Run(heading, func(t *testing.T) {
			t.Parallel()
			config := codeUnder(t, "proxies.md", heading)
			proxy := startProxied(t, program, config, localcluster.Config{TLS: true, ExportNodes: strings.Count(config, "use-server"), NodeFlags: []string{smallParts}})
			p := newS3Partner(t, proxy.cluster)
			p.take(t, client.ExportRequest{Table: "ledger"})
			must.Equal(t, "the endpoint is the proxy's", strings.HasPrefix(p.export.S3.Endpoint, proxy.url), true)
			p.readWithEveryTool(t)
			for _, n := range proxy.cluster.ExportNodes() {
				if proxy.publicURL(n) == p.export.S3.Endpoint {
					n.Kill()
					await(t, "the proxy to turn to another node", func() bool {
						_, err := p.try(t, `curl -fsS --cacert "$SSL_CERT_FILE" "$AWS_ENDPOINT_URL/healthz" && rm -r rclone aws`)
						return err == nil
					})
					p.readWithEveryTool(t)
				}
			}
		})
	}
}

func TestTheRecipesForParquetPartsWork(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	needTool(t, "jq")
	for _, tool := range []string{"rclone", "aws"} {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			f, dir, copier := newPullFixture(t, smallParts), t.TempDir(), s3Command(t, tool)
			night := "export AWS_EC2_METADATA_DISABLED=true\n" + codeUnder(t, "parquet.md", "With S3 tools") +
				strings.Replace(codeUnder(t, "parquet.md", "Keeping a copy"), s3Command(t, "rclone"), copier, 1)
			holds := func(folder string, want []byte) {
				t.Helper()
				must.Equal(t, folder+" is right", textOfParts(t, dir+folder+"/ledger") == string(want), true)
				f.run(t, 0, "verify", dir+folder, "--public-key", dir+"/cluster.pub")
			}
			mustRun(t, f.shell(t, dir, codeUnder(t, "parquet.md", "With pull")+night))
			first := f.content()
			holds("/lake", first)
			holds("/current", first)

			f.change(t)
			for _, failure := range []string{"false", "true"} { // the tool stops halfway, and may not even say so
				if f.shell(t, dir, strings.Replace(night, copier, copier+`; rm "tidemark-copies/$id"/ledger/part-0000001-*; `+failure, 1)).Run() == nil {
					t.Error("the recipe succeeded without a part")
				}
				holds("/current", first)
			}
			// A second run begins while this one copies, and must not remove its folder.
			noError(t, os.WriteFile(dir+"/second.sh", []byte(night), 0o600))
			mustRun(t, f.shell(t, dir, strings.Replace(night, copier, copier+"; sh second.sh || :", 1)))
			holds("/current", f.content())
			must.Equal(t, "the copies that are kept", len(must.Get(os.ReadDir(dir+"/tidemark-copies"))), 1)
		})
	}
}

func TestNightWithParquetPartsAndRclone(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	needTool(t, "rclone")
	c := startWatched(t, localcluster.Config{Nodes: 3, ExportNodes: 2, NodeFlags: []string{"--split-bytes=262144"}})
	cfg := bench.DefaultConfig()
	cfg.Ledger.Rows, cfg.Load.Reads, cfg.Load.Writes = 20_000, 200, 500
	cfg.Partners = bench.Partners{
		Count: 6, Slices: 2, Start: "rush", Format: "ndjson", Drops: 3, LinkMBps: 0.3,
		Parquet: 4, S3: 2, S3Command: `rclone sync ":s3,provider=Other,env_auth:$PARTS" .`,
	}
	cfg.Warmup, cfg.Baseline, cfg.Window = 0, time.Second, time.Second
	r := must.Get(bench.Run(t.Context(), cfg, bench.Env{
		Cluster: client.Config{URLs: c.URLs(), Key: c.AdminKey()},
		Disturb: bench.Outage{Nodes: c.ExportNodes()[:1], After: 2 * time.Second, For: 2 * time.Second, Logf: t.Logf}.Crash,
	}))
	_ = r.Print(t.Output())
	asParts := slices.DeleteFunc(slices.Clone(r.Copies), func(c bench.Copy) bool { return c.PartBytes == 0 })
	must.Equal(t, "correct, cleaned up, and the copies in parts", []any{r.Correct, r.Gate("cleanup").Passed, len(asParts)}, []any{true, true, 4})
}
