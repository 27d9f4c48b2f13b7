package e2e

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// buildDir holds the binary for the length of the test run.
var buildDir string

func TestMain(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "tidemark-e2e-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer func() { _ = os.RemoveAll(buildDir) }()
	// Most of these tests wait for clocks, so even two cores have room for more than two. -parallel still decides.
	must.Do(flag.Set("test.parallel", strconv.Itoa(max(3, runtime.GOMAXPROCS(0)))))
	flag.Parse()
	quick.Only("TestDemo")
	m.Run()
}

var build = buildOnce("tidemark", "github.com/quarrytide/tidemark/cmd/tidemark")

// buildOnce returns a function that gives the path of a program, which it builds on first use.
func buildOnce(name, pkg string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		path := filepath.Join(buildDir, name)
		out, err := exec.Command("go", "build", "-o", path, pkg).CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("building %s: %w\n%s", name, err, out)
		}
		return path, nil
	})
}

// binary returns the path of the tidemark executable, which is built on first use.
func binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// startCluster starts a cluster on free ports, which lasts until the test ends.
func startCluster(t testing.TB, nodes int, nodeFlags ...string) *localcluster.Cluster {
	t.Helper()
	return startWatched(t, localcluster.Config{Nodes: nodes, NodeFlags: nodeFlags})
}

// startWatched starts a cluster in which a node that exits by itself fails the test.
// A failed test shows the end of each node's log.
func startWatched(t testing.TB, cfg localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = binary(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	cfg.OnExit = func(n *localcluster.Node, err error) { t.Errorf("node %d exited by itself: %v", n.Number, err) }
	c, err := localcluster.Start(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Kill()
		for _, n := range c.AllNodes() {
			if err := faults.HiddenCrash(n); err != nil {
				t.Error(err)
			}
		}
		if t.Failed() {
			for _, n := range c.AllNodes() {
				t.Logf("the log of node %d ends:\n%s", n.Number, n.LogTail(30))
			}
		}
	})
	return c
}

// command returns a tidemark command that talks to c with its admin key.
func command(t testing.TB, c *localcluster.Cluster, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary(t), args...)
	cmd.Env = append(os.Environ(), "TIDEMARK_URL="+strings.Join(c.URLs(), ","), "TIDEMARK_KEY="+c.AdminKey(), "TIDEMARK_CA_FILE="+c.CAFile())
	return cmd
}
