package e2e

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func noError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newClient returns a client that lasts until the test ends. It is an admin's, and by default for all nodes.
func newClient(t testing.TB, c *localcluster.Cluster, cfg client.Config) *client.Client {
	t.Helper()
	cfg.Key, cfg.TLS = cmp.Or(cfg.Key, c.AdminKey()), c.ClientTLS()
	if cfg.URLs == nil {
		cfg.URLs = c.URLs()
	}
	made, err := client.New(cfg)
	noError(t, err)
	t.Cleanup(made.Close)
	return made
}

// await polls for half a minute.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	awaitWithin(t, 30*time.Second, what, done)
}

func awaitWithin(t *testing.T, limit time.Duration, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func readText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	noError(t, err)
	return string(text)
}

func toJSON(t *testing.T, v any) []byte {
	text, err := json.Marshal(v)
	noError(t, err)
	return text
}

// needTool skips a test whose tool is not installed, except in CI, which must have them all.
func needTool(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	return path
}

// tidemark runs a command against c that must succeed, and returns all that it printed.
func tidemark(t *testing.T, c *localcluster.Cluster, args ...string) string {
	t.Helper()
	out, err := command(t, c, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("tidemark %v: %v\n%s", args, err, out)
	}
	return string(out)
}
