package cli

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/spf13/cobra"
)

// useFakeCluster points the environment at a fake cluster, and returns it with its table's bytes.
func useFakeCluster(t *testing.T) (*fake.Cluster, []byte) {
	cluster := fake.New(t, 1)
	t.Setenv("TIDEMARK_URL", cluster.Nodes[0].URL)
	t.Setenv("TIDEMARK_KEY", fake.Key)
	t.Chdir(t.TempDir())
	return cluster, cluster.SetPieces(fake.Pieces(1, 3, 1000))
}

// runLine runs a command line, and fails the test unless it exits with the given code.
func runLine(t *testing.T, wantCode int, line string) (stdout, stderr string) {
	t.Helper()
	var out, errOut strings.Builder
	if code := Run(t.Context(), strings.Fields(line), strings.NewReader(""), &out, &errOut); code != wantCode {
		t.Errorf("tidemark %s: exit code %d, want %d\n%s", line, code, wantCode, &errOut)
	}
	return out.String(), errOut.String()
}

func TestWrongUsageExitsWith2AndDoesNothing(t *testing.T) {
	cluster, _ := useFakeCluster(t)
	for line, want := range map[string]string{
		"pul":                                     `unknown command "pul"`,
		"tables drop ledger":                      `unknown command "drop"`,
		"pull -o x":                               "missing TABLE",
		"pull ledger":                             "-o FILE",
		"pull ledger extra -o x":                  `"extra"`,
		"pull ledger -o x --fast":                 "--fast",
		"pull ledger -o .":                        "folder",
		"pull ledger -o x --format xml":           `"xml"`,
		"pull ledger -o x.parquet.zst":            "compressed already",
		"pull ledger -o x --lease -1h":            "--lease",
		"pull ledger -o x --limit-rate fast":      "positive size",
		"pull ledger -o x --parallel -1":          "--parallel",
		"pull ledger -o x --snapshot=":            "--snapshot is empty",
		"pull ledger -o x --url db1:7400":         "not a node URL",
		"load ledger":                             "missing FILE",
		"verify x":                                "--checksum",
		"verify x --checksum 12":                  "16 hexadecimal",
		"verify x --checksum 12 --export e":       "none of the others",
		"nodes remove first":                      "ID",
		"keys create app --role writer --tables=": "--tables is empty",
		"dev --split-bytes 10":                    "--split-bytes must be",
		"dev --log-level loud":                    "--log-level",
		"bench --round-trip 2ms":                  "--round-trip needs --dev",
		"bench --dev 3 --steal all=9ms/5ms":       "a longer period",
		"bench --dev 3 --steal 4=1ms/5ms":         "must name nodes",
		"bench --dev 3 --kill-zone 1":             "one of the --zones",
		"bench --joint-writes 1":                  "at least two tables",
		"bench --shape orders --width 300":        "--width goes only",
		"bench --settlement --partners 10":        "partners with slices",
		"bench --dev 3 --observers 3":             "--observers must be 1 or 2",
		"bench --dev 3 --max-exports 0":           "--max-exports must be",
		"keys create acme":                        "--role",
		"snapshots create nightly":                "--tables",
		"exports create ledger --format feather":  `"feather"`,
	} {
		if stdout, stderr := runLine(t, exitUsage, line); stdout != "" || !strings.Contains(stderr, want) {
			t.Errorf("tidemark %s printed %q and %q, want a message with %q", line, stdout, stderr, want)
		}
	}
	if left, _ := filepath.Glob("*"); len(left) > 0 || len(cluster.Exports()) > 0 {
		t.Errorf("it made the files %v and %d exports", left, len(cluster.Exports()))
	}
}

func TestHelpHasExamplesAndNoKey(t *testing.T) {
	useFakeCluster(t)
	t.Setenv("TIDEMARK_KEY", "tm_hidden")
	var check func(cmd *cobra.Command)
	check = func(cmd *cobra.Command) {
		line := strings.TrimPrefix(cmd.CommandPath(), "tidemark") + " --help"
		if help, _ := runLine(t, exitOK, line); !strings.Contains(help, "Examples:") || strings.Contains(help, "tm_hidden") {
			t.Errorf("tidemark%s printed\n%s", line, help)
		}
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(newRootCommand())
}

func TestPullChoosesItsOutputByName(t *testing.T) {
	cluster, want := useFakeCluster(t)
	for i, tc := range []struct{ args, format, start string }{
		{"out", "ndjson", `{"id"`},
		{"OUT.CSV", "csv", `{"id"`}, // the fake has only one rendering
		{"out.csv --format ndjson", "ndjson", `{"id"`},
		{"out.csv.zst", "csv", "\x28\xb5\x2f\xfd"},
		{"out.bin --zstd", "ndjson", "\x28\xb5\x2f\xfd"},
		{"out.parquet", "ndjson", "PAR1"},
	} {
		stdout, stderr := runLine(t, exitOK, "pull ledger -o "+tc.args)
		got, _ := os.ReadFile(strings.Fields(tc.args)[0])
		if format := cluster.Exports()[i].Format; stdout+stderr != "" || format != tc.format || !bytes.HasPrefix(got, []byte(tc.start)) {
			t.Errorf("-o %s exported %s, wrote %.10q and printed %q", tc.args, format, got, stdout+stderr)
		}
	}
	if stdout, stderr := runLine(t, exitOK, "pull ledger -o - --json"); stdout != string(want) || !strings.Contains(stderr, `"rows"`) {
		t.Errorf("-o - printed %d bytes, and %q", len(stdout), stderr)
	}
}

func TestPullSaysThatANameMisleads(t *testing.T) {
	useFakeCluster(t)
	if _, stderr := runLine(t, exitOK, "pull ledger -o ledger.csv.gz"); !strings.Contains(stderr, "will not be a .gz file") {
		t.Errorf("it said %q", stderr)
	}
}

func TestPullWritesThroughALink(t *testing.T) {
	_, want := useFakeCluster(t)
	if err := errors.Join(os.WriteFile("real", nil, 0o666), os.Symlink("real", "link")); err != nil {
		t.Fatal(err)
	}
	runLine(t, exitOK, "pull ledger -o link")
	if got, _ := os.ReadFile("real"); !bytes.Equal(got, want) {
		t.Errorf("the link's target has %d bytes, want %d", len(got), len(want))
	}
}

func TestOnlyATrustedCertificateIsAccepted(t *testing.T) {
	cluster, want := useFakeCluster(t)
	front := httptest.NewTLSServer(cluster.Nodes[0].Config.Handler)
	defer front.Close()
	t.Setenv("TIDEMARK_URL", front.URL)
	if _, stderr := runLine(t, exitFailure, "pull ledger -o -"); !strings.Contains(stderr, "certificate") {
		t.Errorf("it said %q", stderr)
	}
	if err := os.WriteFile("ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}), 0o666); err != nil {
		t.Fatal(err)
	}
	if stdout, _ := runLine(t, exitOK, "pull ledger -o - --ca-file ca.pem"); stdout != string(want) {
		t.Errorf("it printed %d bytes, want %d", len(stdout), len(want))
	}
}

func TestVerify(t *testing.T) {
	_, content := useFakeCluster(t)
	check := " --checksum " + client.FormatChecksum(schema.Checksum(content))
	for name, tc := range map[string]struct {
		stored []byte
		code   int
	}{
		"plain":   {content, exitOK},
		"zstd":    {zstd.EncodeTo(nil, content), exitOK},
		"short":   {content[:len(content)-1], exitFailure},
		"changed": {bytes.Replace(content, []byte("1"), []byte("2"), 1), exitFailure},
	} {
		if err := os.WriteFile(name, tc.stored, 0o666); err != nil {
			t.Fatal(err)
		}
		if stdout, _ := runLine(t, tc.code, "verify --json "+name+check); strings.Contains(stdout, `"ok": true`) != (tc.code == exitOK) {
			t.Errorf("%s: %s", name, stdout)
		}
	}
	runLine(t, exitFailure, "verify plain --bytes 5"+check)
}

// silence is an input that never ends. It interrupts the command that waits for it.
type silence struct {
	interrupt func()
	until     <-chan struct{}
}

func (s silence) Read([]byte) (int, error) {
	s.interrupt()
	<-s.until
	return 0, io.EOF
}

func TestWaitingForInputCanBeInterrupted(t *testing.T) {
	useFakeCluster(t)
	for _, line := range []string{"load ledger -", "tables create -", "verify - --checksum 0000000000000000"} {
		ctx, cancel := context.WithCancel(t.Context())
		var stderr strings.Builder
		code := Run(ctx, strings.Fields(line), silence{cancel, t.Context().Done()}, io.Discard, &stderr)
		if code != exitFailure || !strings.Contains(stderr.String(), "interrupted") {
			t.Errorf("tidemark %s: exit code %d after %q", line, code, &stderr)
		}
	}
}

func TestANodeThatIsDownShowsNoFigures(t *testing.T) {
	var out strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&out)
	err := printNodes(cmd, new(clientFlags), []client.Node{{ID: 3, URL: "http://db3", State: "down", Replicas: 49}})
	if got := strings.Join(strings.Fields(out.String()), " "); err != nil || !strings.HasSuffix(got, "3 http://db3 down 49 0 - - - - - -") {
		t.Errorf("got %q, %v", got, err)
	}
}
