package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	settleTimeout = 2 * time.Minute
	// One compaction leads to the next, and export nodes look for work every 2 s. So the cluster must be seen at rest this many times in a row.
	settledLooks, lookEvery = 6, 500 * time.Millisecond
)

// leftoverGauges are zero once a node has done the work that follows a load.
var leftoverGauges = []string{"tidemark_store_compactions", "tidemark_store_preloading", "tidemark_observers_missing", "tidemark_export_standing_pending"}

// AwaitSettled waits until a cluster has finished the repairs, seeds, compactions, caching and standing copies that follow a
// bulk load. Under live traffic they go slowly, and would slow the first baseline, which would make
// every ratio to it look too good. If they have not ended in two minutes, it logs that and returns.
func AwaitSettled(ctx context.Context, c *client.Client, cluster client.Config, logf func(string, ...any)) error {
	nodes := newDirect(cluster)
	defer nodes.transport.CloseIdleConnections()
	for deadline, settled := time.Now().Add(settleTimeout), 0; ; {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		var work string
		if status.UnderReplicated > 0 {
			work = fmt.Sprintf("%d ranges are under-replicated", status.UnderReplicated)
		}
		for _, n := range status.Nodes {
			if work == "" && mayHaveKey(cluster.URLs, n) && nodes.isCatchingUp(ctx, n.URL) {
				work = fmt.Sprintf("node %d is still working on the loaded rows", n.ID)
			}
		}
		settled++
		if work != "" {
			settled = 0
		}
		if settled == settledLooks {
			return nil
		}
		if work != "" && time.Now().After(deadline) {
			logf("Going on although %s", work)
			return nil
		}
		if err := wait.For(ctx, lookEvery); err != nil {
			return err
		}
	}
}

// isCatchingUp reports whether a node's metrics show work that is left from a load. A node that does not answer shows none.
func (d *direct) isCatchingUp(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	status, metrics, err := d.get(ctx, url+"/metrics")
	if err != nil || status != http.StatusOK {
		return false
	}
	for line := range bytes.Lines(metrics) {
		name, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		if slices.Contains(leftoverGauges, string(name)) && string(value) != "0" {
			return true
		}
	}
	return false
}
