package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestADiskWithoutInodesIsReportedAsFull(t *testing.T) {
	t.Parallel()
	needLongTests(t)
	dir := t.TempDir()
	mountSmallDisk(t, dir)
	r := &rig{Cluster: startWatched(t, localcluster.Config{Dir: dir, Nodes: 1}), t: t}
	call := func(method, path, body string) (answer, bool) {
		a, err := r.try(5*time.Second, r.Nodes()[0], method, path, body)
		return a, err == nil && a.status < 300
	}
	_, created := call("POST", "/v1/tables", accountsTable("t"))
	if !created {
		t.Fatal("the table was not created")
	}
	write := func() bool {
		_, ok := call("POST", "/v1/txn", txnBody(putOp("t", fmt.Sprintf(`{"id":1,"memo":%q}`, strings.Repeat("x", 100<<10)))))
		return ok
	}
	await(t, "a write", write)

	noError(t, exec.Command("mount", "-o", "remount,nr_inodes=500", dir).Run())
	other := filepath.Join(dir, "other")
	noError(t, os.Mkdir(other, 0o700))
	files := 0
	await(t, "a write to fail", func() bool {
		for os.WriteFile(filepath.Join(other, fmt.Sprint(files)), nil, 0o600) == nil {
			files++
		}
		return !write()
	})
	await(t, "status to show it", func() bool {
		return strings.Contains(tidemark(t, r.Cluster, "status", "--secret-file", filepath.Join(dir, "secret")), "disk low")
	})
	noError(t, os.RemoveAll(other))
	await(t, "a write once there are inodes", write)
}
