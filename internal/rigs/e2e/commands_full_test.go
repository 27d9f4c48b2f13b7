package e2e

import (
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

func TestTransfersSayThatTheyWaitForAFullDiskAndGiveUp(t *testing.T) {
	t.Parallel()
	c, dir := churnOnSmallDisk(t, 1000, 256), t.TempDir()
	earlier, rows := filepath.Join(dir, "earlier"), filepath.Join(dir, "rows.ndjson")
	tidemark(t, c.cluster, "backup", earlier)
	tidemark(t, c.cluster, "pull", churnTable, "-o", rows)
	c.leaveFree(smallReserve / 32)
	c.until("the disk guard to stop writes", func() bool {
		_, err := c.client.Commit(c.Context(), client.Add(churnTable, c.key(0), ledger.BalanceColumn, 0))
		return err != nil && c.status().Nodes[0].DiskPressure == 5
	})

	var commands sync.WaitGroup
	for _, tc := range []struct {
		args  []string
		cause string
	}{
		{[]string{"backup", filepath.Join(dir, "later")}, "too short of disk"},
		{[]string{"pull", churnTable, "-o", filepath.Join(dir, "copy.ndjson")}, "too short of disk"},
		{[]string{"restore", earlier, "--replace"}, "the disk is (too )?full"},
		{[]string{"load", churnTable, rows, "--replace"}, "the disk is (too )?full"},
		{[]string{"load", churnTable, rows}, "the disk is full"},
	} {
		commands.Go(func() {
			cmd := command(t, c.cluster, append(tc.args, "--retry-for", "15s")...)
			out, err := cmd.CombinedOutput()
			want := regexp.MustCompile(tc.cause + `.*\. Trying for up to 15s\.\n(?s:.*)gave up after .*` + tc.cause)
			t.Logf("%v: %s", tc.args, out)
			if cmd.ProcessState.ExitCode() != 1 || !want.Match(out) {
				t.Errorf("tidemark %v ended with %v, and its output should match %s", tc.args, err, want)
			}
		})
	}
	commands.Wait()
}
