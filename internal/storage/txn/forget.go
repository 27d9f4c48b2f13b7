package txn

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// forgetBatch is how many decisions of one range justify an entry in its log without waiting for more.
const forgetBatch = 16

// finished is a commit that every participant knows of, so that its decision can be forgotten.
type finished struct {
	txn    ranges.TxnID
	anchor base.Key
	since  base.Time
	// settled says that the decision's range has taken it for an orphan, and will do so at every check until it is forgotten.
	settled bool
}

func (c *Coordinator) finish(f finished) {
	f.since = c.cluster.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.finished = append(c.finished, f)
}

// Tidy tells anchors to forget the decisions that are finished. Call it now and then.
//
// Each decision waits for up to gather, so that others of its range can share a command with it. Where
// there are hundreds of ranges, nearly every transaction would otherwise cost one more entry in a log.
func (c *Coordinator) Tidy(gather time.Duration) {
	c.mu.Lock()
	all := c.finished
	c.finished = nil
	c.mu.Unlock()

	now := c.cluster.Now()
	var commands []ranges.Command
	var waiting []finished
	for _, batch := range byAnchor(c.cluster, all) {
		urgent := slices.ContainsFunc(batch, func(f finished) bool { return f.settled })
		if !urgent && len(batch) < forgetBatch && now.Sub(batch[0].since).Abs() < gather {
			waiting = append(waiting, batch...)
			continue
		}
		command := ranges.Command{Key: batch[0].anchor}
		for _, f := range batch {
			command.Forget = append(command.Forget, f.txn)
		}
		commands = append(commands, command)
	}
	c.cluster.Post(commands...)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.finished = slices.Concat(waiting, c.finished)
}

// byAnchor groups decisions by their ranges, and keeps their order.
func byAnchor(cluster Cluster, all []finished) (batches [][]finished) {
	index := map[base.Key]int{}
	for _, f := range all {
		start := cluster.Locate(f.anchor).Start
		i, ok := index[start]
		if !ok {
			i, batches = len(batches), append(batches, nil)
			index[start] = i
		}
		batches[i] = append(batches[i], f)
	}
	return batches
}
