package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// It runs alone, as the floods do.
func TestAnExportNodeKeepsToTheLeastMemoryLimitAmongLargeSlices(t *testing.T) {
	needLongTests(t)
	if runtime.GOOS != "linux" {
		t.Skip("peak memory is read from /proc")
	}
	cluster := startWatched(t, localcluster.Config{Nodes: 1, ExportNodes: 1, NodeFlags: []string{"--memory-limit", "512MiB", "--cache-bytes", "64MiB"}})
	var rows bytes.Buffer
	for id, noise := 0, make([]byte, 150_000); id < 700; id++ {
		must.Get(rand.Read(noise))
		fmt.Fprintf(&rows, "{\"id\":%d,\"v\":\"%s\"}\n", id, base64.StdEncoding.EncodeToString(noise))
	}
	file := filepath.Join(t.TempDir(), "rows.ndjson")
	noError(t, os.WriteFile(file, rows.Bytes(), 0o600))
	tidemark(t, cluster, "load", "t", file, "--create", "--key", "id")
	for i := range 60 {
		pull := command(t, cluster, "pull", "t", "-o", "-", "--where", fmt.Sprint("id>", i))
		noError(t, pull.Start())
		defer func() { _, _ = pull.Process.Kill(), pull.Wait() }()
	}
	time.Sleep(15 * time.Second)
	peak := must.Get(must.Get(procfs.NewProc(cluster.ExportNodes()[0].PID())).NewStatus()).VmHWM
	t.Logf("the export node's peak was %d MiB", peak>>20)
	if peak < memory.LeastLimit/4 {
		t.Error("that is too low for it to have worked")
	}
	if peak > memory.LeastLimit {
		t.Error("that is over its limit")
	}
}
