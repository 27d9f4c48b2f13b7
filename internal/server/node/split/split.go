// Package split splits a table at the keys that a user gives, and bounds the ranges that users can ask for by the memory of the nodes.
package split

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"golang.org/x/sync/errgroup"
)

const (
	splitTime  = 25 * time.Second
	retryPause = 10 * time.Millisecond
	// seedsPerNode is how many ranges for each node are first split off and moved, before the remaining splits are made in place.
	// With fewer, long runs of neighbouring ranges would share their nodes, and a scan would keep only those nodes busy.
	seedsPerNode = 8
	// parallelSplits bounds the ranges that one request is splitting at a time.
	parallelSplits = 64
	// maxReplicas is how many replicas a request may give each storage node, at about 15 KB of memory each. It shrinks with the node's memory.
	maxReplicas = 100_000
)

// Config is the parts of a member that a [Splitter] works with.
type Config struct {
	Cluster   txn.Cluster
	Ranges    *route.Map
	Meta      *control.Client
	Directory *directory.Directory
	Memory    memory.Scale
}

// Splitter makes the splits that one member is asked for.
type Splitter struct{ cfg Config }

// New returns a splitter.
func New(cfg Config) *Splitter { return &Splitter{cfg} }

// CheckRoomAt fails if the cluster would have too many ranges once one began at a key of a load.
// A load may always have as many as the table that it replaces, since that is a way to have fewer.
func (s *Splitter) CheckRoomAt(key base.Key) error {
	view := s.cfg.Directory.Last()
	if hidden := view.TableByID(key.Table()); hidden != nil {
		if old := view.Table(hidden.Schema.Definition().Name); old != nil && s.cfg.Ranges.Count(hidden.ID) < s.cfg.Ranges.Count(old.ID) {
			return nil
		}
	}
	return s.checkRangeCount(s.newStarts([]base.Key{key}))
}

// SplitTable implements [api.Cluster]. A range is born on its parent's nodes, and a move costs
// far more than a split. So a long list goes in two stages, with a wait for balance between them.
func (s *Splitter) SplitTable(ctx context.Context, keys []base.Key) error {
	ctx, cancel := context.WithTimeout(ctx, splitTime)
	defer cancel()
	keys = slices.Sorted(slices.Values(keys))
	keys = slices.Compact(keys)
	if more := s.newStarts(keys); more > 0 {
		if err := s.checkRangeCount(more); err != nil {
			return err
		}
	}
	stages := [][]base.Key{keys}
	if seeds := seedsPerNode * len(meta.StorageNode.Among(s.cfg.Directory.LiveNodes())); len(keys) > 2*seeds && s.cfg.Ranges.Count(keys[0].Table()) < seeds {
		var some []base.Key
		for i := 1; i < seeds; i++ {
			some = append(some, keys[i*len(keys)/seeds])
		}
		stages = [][]base.Key{some, keys}
	}
	for _, stage := range stages {
		if err := s.splitAt(ctx, stage); base.CodeOf(err) == base.TooLarge {
			return err
		} else if err != nil {
			return base.Errorf(base.Unavailable, "not all of the splits could be made in time; asking again is safe")
		}
		// The ranges exist now. If they are not yet spread out, they soon will be.
		_, _ = s.cfg.Meta.Call(ctx, &control.Request{Balance: true})
		_, _ = s.cfg.Directory.Refresh(ctx)
	}
	return nil
}

// newStarts counts the keys at which no range begins yet.
func (s *Splitter) newStarts(keys []base.Key) (count int) {
	for _, key := range keys {
		if r, _ := s.cfg.Ranges.Find(key); r.Descriptor.Span.Start != key {
			count++
		}
	}
	return count
}

// checkRangeCount refuses more ranges if the storage nodes have no memory for them. It takes them to have as much as this node.
func (s *Splitter) checkRangeCount(more int) error {
	nodes := len(meta.StorageNode.Among(s.cfg.Directory.Last().Nodes))
	if most := mostRanges(nodes, s.cfg.Memory); s.cfg.Ranges.Len()+more > most {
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
func (s *Splitter) splitAt(ctx context.Context, keys []base.Key) error {
	var group errgroup.Group
	group.SetLimit(parallelSplits)
	for len(keys) > 0 {
		parent := s.cfg.Cluster.Locate(keys[0])
		end, _ := slices.BinarySearch(keys, parent.End)
		inside := keys[:end]
		keys = keys[end:]
		group.Go(func() error {
			// The splits go from right to left, so that each one goes to a range that already has a leader.
			for _, key := range slices.Backward(inside) {
				if key == parent.Start {
					break // so a request that is repeated goes on where it stopped
				}
				if err := s.checkRangeCount(0); err != nil { // other requests may be splitting too
					return err
				}
				if err := s.split(ctx, key); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *Splitter) split(ctx context.Context, key base.Key) error {
	for ctx.Err() == nil {
		parent, _ := s.cfg.Ranges.Find(key)
		version := s.cfg.Directory.Last().ClusterVersion
		command := ranges.NewSplitOf(parent.Descriptor, version, key, control.NewRangeID())
		command.Split.OnPurpose = version >= ranges.RetiringSince
		reply := s.cfg.Cluster.Send(ctx, time.Second, command)[0]
		if reply.Err == nil && reply.Status == ranges.OK {
			return nil
		}
		time.Sleep(retryPause)
	}
	return ctx.Err()
}
