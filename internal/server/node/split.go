package node

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"golang.org/x/sync/errgroup"
)

const (
	splitTime = 25 * time.Second
	// seedsPerNode is how many ranges for each node are first split off and moved, before the remaining splits are made in place.
	// With fewer, long runs of neighbouring ranges would share their nodes, and a scan would keep only those nodes busy.
	seedsPerNode = 8
	// parallelSplits bounds the ranges that one request is splitting at a time.
	parallelSplits = 64
	// maxReplicas is how many replicas a request may give each storage node, at about 15 KB of memory each. It shrinks with the node's memory.
	maxReplicas = 100_000
)

// SplitTable implements [api.Cluster]. A range is born on its parent's nodes, and a move costs
// far more than a split. So a long list goes in two stages, with a wait for balance between them.
func (n *Node) SplitTable(ctx context.Context, keys []base.Key) error {
	ctx, cancel := context.WithTimeout(ctx, splitTime)
	defer cancel()
	keys = slices.Sorted(slices.Values(keys))
	keys = slices.Compact(keys)
	if more := n.newStarts(keys); more > 0 {
		if err := n.checkRangeCount(more); err != nil {
			return err
		}
	}
	stages := [][]base.Key{keys}
	if seeds := seedsPerNode * len(meta.StorageNode.Among(n.directory.LiveNodes())); len(keys) > 2*seeds && n.ranges.Count(keys[0].Table()) < seeds {
		var some []base.Key
		for i := 1; i < seeds; i++ {
			some = append(some, keys[i*len(keys)/seeds])
		}
		stages = [][]base.Key{some, keys}
	}
	for _, stage := range stages {
		if err := n.splitAt(ctx, stage); base.CodeOf(err) == base.TooLarge {
			return err
		} else if err != nil {
			return base.Errorf(base.Unavailable, "not all of the splits could be made in time; asking again is safe")
		}
		// The ranges exist now. If they are not yet spread out, they soon will be.
		_, _ = n.meta.Call(ctx, &control.Request{Balance: true})
		_, _ = n.directory.Refresh(ctx)
	}
	return nil
}

// newStarts counts the keys at which no range begins yet.
func (n *Node) newStarts(keys []base.Key) (count int) {
	for _, key := range keys {
		if r, _ := n.ranges.Find(key); r.Descriptor.Span.Start != key {
			count++
		}
	}
	return count
}

// checkRangeCount refuses more ranges if the storage nodes have no memory for them. It takes them to have as much as this node.
func (n *Node) checkRangeCount(more int) error {
	nodes := len(meta.StorageNode.Among(n.directory.Last().Nodes))
	if most := mostRanges(nodes, n.Memory.Scale); n.ranges.Len()+more > most {
		return base.Errorf(base.TooLarge,
			"the cluster would have more than %d ranges, which is all that its nodes' memory allows: split at fewer keys, add nodes or raise --memory-limit", most)
	}
	return nil
}

func mostRanges(storageNodes int, scale memory.Scale) int {
	const replicas = 3
	return scale.Count(maxReplicas) * max(storageNodes, replicas) / replicas
}

// splitAt makes a range begin at each of some sorted keys, working on different ranges side by side.
func (n *Node) splitAt(ctx context.Context, keys []base.Key) error {
	m := n.member.Load()
	var group errgroup.Group
	group.SetLimit(parallelSplits)
	for len(keys) > 0 {
		parent := m.link.Locate(keys[0])
		end, _ := slices.BinarySearch(keys, parent.End)
		inside := keys[:end]
		keys = keys[end:]
		group.Go(func() error {
			// The splits go from right to left, so that each one goes to a range that already has a leader.
			for _, key := range slices.Backward(inside) {
				if key == parent.Start {
					break // so a request that is repeated goes on where it stopped
				}
				if err := n.checkRangeCount(0); err != nil { // other requests may be splitting too
					return err
				}
				if err := m.split(ctx, key); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (m *member) split(ctx context.Context, key base.Key) error {
	for ctx.Err() == nil {
		reply := m.link.Send(ctx, time.Second, ranges.NewSplit(key, control.NewRangeID()))[0]
		if reply.Err == nil && reply.Status == ranges.OK {
			return nil
		}
		time.Sleep(retryPause / 10)
	}
	return ctx.Err()
}
