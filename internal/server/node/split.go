package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	splitTime = 25 * time.Second
	// seedsPerNode is how many ranges for each node are first split off and moved, before the remaining splits are made in place.
	// With fewer, long runs of neighbouring ranges would share their nodes, and a scan would keep only those nodes busy.
	seedsPerNode = 8
	// parallelSplits bounds the ranges that one request is splitting at a time.
	parallelSplits = 64
)

// SplitTable implements [api.Cluster]. A range is born on its parent's nodes, and a move costs
// far more than a split. So a long list goes in two stages, with a wait for balance between them.
func (n *Node) SplitTable(ctx context.Context, keys []base.Key) error {
	ctx, cancel := context.WithTimeout(ctx, splitTime)
	defer cancel()
	keys = slices.Sorted(slices.Values(keys))
	stages := [][]base.Key{keys}
	if seeds := seedsPerNode * len(meta.StorageNode.Among(n.LiveNodes())); len(keys) > 2*seeds && n.ranges.Count(keys[0].Table()) < seeds {
		var some []base.Key
		for i := 1; i < seeds; i++ {
			some = append(some, keys[i*len(keys)/seeds])
		}
		stages = [][]base.Key{some, keys}
	}
	for _, stage := range stages {
		if err := n.splitAt(ctx, stage); err != nil {
			return base.Errorf(base.Unavailable, "not all of the splits could be made in time; asking again is safe")
		}
		// The ranges exist now. If they are not yet spread out, they soon will be.
		_, _ = n.meta.Call(ctx, &control.Request{Balance: true})
		_, _ = n.Refresh(ctx)
	}
	return nil
}

// splitAt makes a range begin at each of some sorted keys, working on different ranges side by side.
func (n *Node) splitAt(ctx context.Context, keys []base.Key) error {
	m := n.member.Load()
	var group errgroup.Group
	group.SetLimit(parallelSplits)
	for len(keys) > 0 {
		parent := m.Locate(keys[0])
		end, _ := slices.BinarySearch(keys, parent.End)
		inside := keys[:end]
		keys = keys[end:]
		group.Go(func() error {
			// The splits go from right to left, so that each one goes to a range that already has a leader.
			for _, key := range slices.Backward(inside) {
				if key == parent.Start {
					break // so a request that is repeated goes on where it stopped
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
		reply := m.Send(ctx, time.Second, ranges.NewSplit(key, control.NewRangeID()))[0]
		if reply.Err == nil && reply.Status == ranges.OK {
			return nil
		}
		time.Sleep(retryPause / 10)
	}
	return ctx.Err()
}
