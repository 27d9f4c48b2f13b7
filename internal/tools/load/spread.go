package load

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	firstSampleGap = 16 << 10
	maxSampleKeys  = 1 << 15

	// A table is cut into rangesPerNode parts for each node, within these sizes. Ranges with rows never merge, so those that it has count.
	rangesPerNode = 4
	minRangeBytes = 4 << 20
	maxRangeBytes = 128 << 20 // half the size at which a range splits by default

	keysPerSplit = 128 // so that no one request takes long
)

// sample is keys taken at even gaps of bytes. The gap doubles whenever there are too many.
type sample struct {
	keys      [][]byte
	bytes     int64
	next      int64 // the count of bytes at which a key is due
	doublings int
}

func (s *sample) add(r row) {
	for s.bytes += int64(len(r.json)); s.next < s.bytes; s.next += firstSampleGap << s.doublings {
		if len(s.keys) == maxSampleKeys {
			for i := range maxSampleKeys / 2 {
				s.keys[i] = s.keys[2*i]
			}
			s.keys = s.keys[:maxSampleKeys/2]
			s.doublings++
		}
		s.keys = append(s.keys, bytes.Clone(r.key))
	}
}

// spread splits a table ahead of a load, so that every node takes its share from the first row. It sorts the sample.
// Doing it again changes nothing.
func spread(ctx context.Context, cluster Cluster, name string, table *schema.Table, load sample) error {
	keys, size := load.keys, load.bytes
	if size < 2*minRangeBytes {
		return nil
	}
	ranges, err := cluster.Ranges(ctx, name)
	if err != nil {
		return err
	}
	nodes, err := countNodes(ctx, cluster, ranges)
	if err != nil {
		return err
	}
	parts := min(size/minRangeBytes, max(int64(rangesPerNode*nodes-len(ranges)+1), size/maxRangeBytes))
	for some := range slices.Chunk(splitKeys(keys, ranges, int(parts)), keysPerSplit) {
		objects := make([]json.RawMessage, len(some))
		for i, key := range some {
			if objects[i], err = table.AppendKeyJSON(nil, key); err != nil {
				return err
			}
		}
		if err := cluster.SplitTable(ctx, name, objects); client.CodeOf(err) == client.TooLarge {
			break // the cluster has all the ranges that it may, and the rows fit in those
		} else if err != nil {
			return err
		}
	}
	return nil
}

// countNodes asks the cluster how many nodes it has. A writer's key may not ask, so for one it counts the nodes that hold the table.
func countNodes(ctx context.Context, cluster Cluster, ranges []client.Range) (int, error) {
	status, err := cluster.Status(ctx)
	if client.CodeOf(err) != client.Forbidden {
		return len(slices.DeleteFunc(status.Nodes, func(n client.Node) bool { return n.Role == "export" })), err
	}
	holders := map[string]bool{}
	for _, r := range ranges {
		for _, url := range r.Replicas {
			holders[url] = true
		}
	}
	return len(holders), nil
}

// splitKeys cuts each range into as many equal pieces as it would receive parts of the sample.
func splitKeys(keys [][]byte, ranges []client.Range, parts int) (splits [][]byte) {
	slices.SortFunc(keys, bytes.Compare)
	total := len(keys)
	for i := 0; i < len(ranges) && len(keys) > 0; i++ {
		n := len(keys)
		if i+1 < len(ranges) {
			n, _ = slices.BinarySearchFunc(keys, ranges[i+1].Start, bytes.Compare)
		}
		pieces := (n*parts + total/2) / total
		for piece := 1; piece < pieces; piece++ {
			if key := keys[piece*n/pieces]; !bytes.Equal(key, keys[0]) {
				splits = append(splits, key)
			}
		}
		keys = keys[n:]
	}
	return slices.CompactFunc(splits, bytes.Equal)
}
