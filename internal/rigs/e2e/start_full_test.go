package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestANodeThatWaitsForRoomSaysSoAndStops(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mountSmallDisk(t, dir)
	node := startWatched(t, localcluster.Config{Dir: dir, Nodes: 1}).Nodes()[0]
	noError(t, node.Stop())
	node.Log = filepath.Join(t.TempDir(), "node.log") // where there is room
	if os.WriteFile(filepath.Join(node.Dir, "junk"), make([]byte, smallDisk), 0o600) == nil {
		t.Fatal("the disk did not fill")
	}
	noError(t, node.Start())
	await(t, "the node to say why it waits", func() bool { return strings.Contains(node.LogTail(20), "the store waits for room") })
	noError(t, node.Stop())
}
