package e2e

import (
	"archive/tar"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// A golden cluster is the folder of three nodes that one release killed in mid-write, packed with
// the answers that they owe. This file reads any of them, and knows nothing of what they hold.

var writeGolden = flag.String("write-golden", "", "first write this `name`d golden cluster, with this release")

const (
	goldenDir    = "testdata/clusters"
	goldenSuffix = ".tar.zst"
	debtsFile    = "debts.json"
	goldenNodes  = 3
	// The archives keep the ports that they were written on, so that what is tested is an upgrade and not a move.
	// These ports are clear of other tests' and of those that the kernel hands out.
	goldenPort = 28900
)

// debts is what a golden cluster must answer, in order.
type debts struct {
	Killed time.Time `json:"killed"`
	Calls  []debt    `json:"calls"`
}

// debt is a call and its answer. Later releases may add to an answer's JSON, so only some members count.
type debt struct {
	Method string `json:"method,omitempty"` // GET if empty
	Path   string `json:"path"`
	Body   string `json:"body,omitempty"`
	Key    string `json:"key,omitempty"` // the admin's if empty
	Repeat string `json:"idempotency_key,omitempty"`

	Status  int     `json:"status"`
	Members members `json:"members,omitempty"`
	// File is the answer's bytes or, if the answer describes an export, those at its URL.
	File *string `json:"file,omitempty"`
}

// members holds values by their path in an answer, as [answer.text] gives them.
type members map[string]string

func TestGoldenClusters(t *testing.T) {
	t.Parallel()
	needLongTests(t) // it builds the standard library anew
	executable, err := faults.BuildRebooting(t.Context(), t.TempDir())
	noError(t, err)
	awaitGoldenPorts(t)
	if *writeGolden != "" && !t.Run("write", func(t *testing.T) { writeGoldenCluster(t, *writeGolden) }) {
		return
	}
	archives, _ := filepath.Glob(filepath.Join(goldenDir, "*"+goldenSuffix))
	if len(archives) == 0 {
		t.Fatal("there is no golden cluster in", goldenDir)
	}
	for _, archive := range archives {
		t.Run(strings.TrimSuffix(filepath.Base(archive), goldenSuffix), func(t *testing.T) { collectDebts(t, executable, archive) })
	}
}

// awaitGoldenPorts makes test runs on one machine take turns. The port after the nodes' is the lock.
func awaitGoldenPorts(t *testing.T) {
	deadline := time.Now().Add(2 * time.Minute)
	hold := func(node int) net.Listener {
		for ; ; time.Sleep(100 * time.Millisecond) {
			l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", goldenPort+10*node))
			if err == nil {
				return l
			} else if time.Now().After(deadline) {
				t.Fatal("golden clusters need their own ports:", err)
			}
		}
	}
	turn := hold(goldenNodes)
	t.Cleanup(func() { turn.Close() })
	for node := range goldenNodes {
		noError(t, hold(node).Close())
	}
}

func startGolden(t *testing.T, cfg localcluster.Config) *rig {
	cfg.Nodes, cfg.Port, cfg.NodeFlags = goldenNodes, goldenPort, []string{"--split-bytes", "65536"}
	return &rig{Cluster: startWatched(t, cfg), t: t}
}

func collectDebts(t *testing.T, executable, archive string) {
	dir := t.TempDir()
	unpack(t, archive, dir)
	var owed debts
	noError(t, json.Unmarshal([]byte(readText(t, filepath.Join(dir, debtsFile))), &owed))

	// The nodes' clocks are set back to the kill, or the leases would have run out.
	r := startGolden(t, localcluster.Config{Dir: dir, Binary: executable, OnNew: func(n *localcluster.Node) error {
		return errors.Join(faults.GiveClock(n), faults.SetClock(n, time.Until(owed.Killed)+time.Second))
	}})
	for i, d := range owed.Calls {
		d.collect(r, r.Nodes()[i%goldenNodes])
	}
	// A node that cannot read its data is rebuilt from the others, and its answers would not show it.
	r.awaitWhole()
	for _, n := range r.Nodes() {
		if id := r.storeID(n); id > goldenNodes {
			t.Errorf("node %d gave up its data, and joined again as %d:\n%s", n.Number, id, n.LogTail(30))
		}
		var identity struct{ Format int }
		noError(t, json.Unmarshal([]byte(readText(t, filepath.Join(n.Dir, "data", "identity.json"))), &identity))
		if identity.Format < 4 {
			t.Errorf("node %d's folder still has format %d, so an earlier release would open it", n.Number, identity.Format)
		}
	}
}

// collect makes the call at a node, for as long as it is told to try again, and checks the answer.
func (d debt) collect(r *rig, n *localcluster.Node) (a answer) {
	r.t.Helper()
	headers := []string{"Authorization", "Bearer " + cmp.Or(d.Key, r.AdminKey())}
	if d.Repeat != "" {
		headers = append(headers, "Idempotency-Key", d.Repeat)
	}
	await(r.t, "an answer from "+d.Path, func() bool {
		var err error
		a, err = r.try(15*time.Second, n, cmp.Or(d.Method, "GET"), d.Path, d.Body, headers...)
		return err == nil && !notYet(a) && a.header.Get("Tidemark-Error") != "conflict"
	})
	a.asked += fmt.Sprintf(" %.200s", d.Body)
	a.is(d.Status)
	for path, want := range d.Members {
		a.has(path, want)
	}
	switch {
	case d.File == nil:
	case strings.HasPrefix(d.Path, "/v1/exports"):
		a.has("bytes", fmt.Sprint(len(*d.File))).has("checksum", lineChecksum(*d.File))
		debt{Path: pathOf(a), Status: 200, File: d.File}.collect(r, n)
	default:
		a.holds(*d.File)
	}
	return a
}

func unpack(t *testing.T, archive, dir string) {
	packed, err := zstd.NewReader(strings.NewReader(readText(t, archive)))
	noError(t, err)
	defer packed.Close()
	root, err := os.OpenRoot(dir)
	noError(t, err)
	defer root.Close()
	for files := tar.NewReader(packed); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		noError(t, err)
		content, err := io.ReadAll(files)
		noError(t, errors.Join(err, root.MkdirAll(filepath.Dir(header.Name), 0o700), root.WriteFile(header.Name, content, 0o600)))
	}
}
