// Package demo does Tidemark's main job once, on one machine, and tells the story.
// It is a small night of package bench, with one partner whose serving node is killed halfway.
package demo

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/bench"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const storageNodes, exportNodes = 3, 1

// night is light enough for two cores, with a link slow enough for the table to change under the copy.
func night() bench.Config {
	cfg := bench.DefaultConfig()
	cfg.Table, cfg.Ledger.Rows = "ledger", 200_000
	cfg.Load.Reads, cfg.Load.Writes, cfg.Load.TxnRows = 500, 500, 4
	cfg.Load.Mix, cfg.Load.Timeout = bench.Mix{Transfer: 1}, 20*time.Second
	cfg.Partners.Count, cfg.Partners.Plain, cfg.Partners.Drops, cfg.Partners.LinkMBps = 1, 1, 5, 12
	cfg.Warmup, cfg.Baseline, cfg.Window = 0, 2*time.Second, 500*time.Millisecond
	return cfg
}

// Result is what the demo saw.
type Result struct {
	KilledNode int           `json:"killed_node"`
	KilledAt   int64         `json:"killed_at_byte"`
	Night      *bench.Report `json:"night"`
}

// Run runs the demo in a temporary folder, which it removes. It tells progress of each step.
func Run(ctx context.Context, progress io.Writer) (*Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began := time.Now()
	logf := func(format string, args ...any) {
		fmt.Fprintf(progress, "%5.1f s  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}

	logf("Starting %d storage nodes and %d export node", storageNodes, exportNodes)
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Nodes: storageNodes, ExportNodes: exportNodes,
		OnExit: func(n *localcluster.Node, _ error) { cancel(n.ExitError()) },
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()

	var r Result
	r.Night, err = bench.Run(ctx, night(), bench.Env{
		Cluster: client.Config{URLs: cluster.URLs(), Key: cluster.AdminKey()},
		Logf:    logf,
		Midway: func(addr string, offset int64) {
			n := cluster.NodeAt("http://" + addr)
			logf("Killing node %d, which is serving the download; the others take over", n.Number)
			n.Kill()
			r.KilledNode, r.KilledAt = n.Number, offset
		},
	})
	return &r, err
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) error {
	night, pulled := r.Night, r.Night.Copies[0]
	writes, reads := night.Traffic["writes"], night.Traffic["reads"]
	text := fmt.Sprintf(`
  Table      %s ledger rows on %d storage nodes, with %d export node
  Export     %s as of timestamp %d, pulled in %.1f s
  Trouble    the link dropped %d times, and node %d was killed at byte %s
  Meanwhile  %s transfers committed and %s reads were answered; %d requests failed
  Cleanup    the old row versions were gone %.1f s after the export

`,
		humanize.Comma(pulled.Rows), night.StorageNodes, night.ExportNodes,
		humanize.Bytes(uint64(pulled.Bytes)), pulled.SnapshotTS, pulled.Done-pulled.Asked,
		pulled.Drops, r.KilledNode, humanize.Comma(r.KilledAt),
		humanize.Comma(writes.Night.Requests-writes.Night.Failed), humanize.Comma(reads.Night.Requests-reads.Night.Failed),
		writes.Night.Failed+reads.Night.Failed, night.Cleanup)

	for _, claim := range []struct{ gate, text string }{
		{"copies", "The copy equals a replay of the acknowledged transactions at its instant, line for line."},
		{"no write lost", "No acknowledged write was lost."},
		{"reads", "Every read was right and fresh."},
		{"order", "Timestamps followed the order of acknowledgement."},
	} {
		if g := night.Gate(claim.gate); g.Passed {
			text += "  ✓ " + claim.text + "\n"
		} else {
			text += "  ✗ " + g.Name + ": " + g.Detail + "\n"
		}
	}
	_, err := io.WriteString(w, text)
	return err
}
