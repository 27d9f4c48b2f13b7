package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// flatten compacts the staircases of level 0. Where keys rise, each flush may overlap only the one before it. Each then adds a sublevel,
// in which every read has to look. But Pebble goes by the number of files at one key, and would leave hundreds of sublevels as they are.
func (s *Store) flatten(ctx context.Context) {
	for !s.cfg.Damaged {
		select {
		case <-s.staircase:
		case <-ctx.Done():
			return
		}
		levels, err := s.db.SSTables()
		s.check(err)
		if start, files := longestChain(levels[0]); files >= busySublevels {
			// A compaction of one key takes its whole chain from level 0, and little from the other levels.
			_ = s.reclaimer.compact(ctx, statemachine.Only(start)) // the disk is full, or the store is closing; any other error fails the store
		}
	}
}

// longestChain returns the first key of the largest set of files that are joined by overlaps, and how many those are. It sorts the files.
func longestChain(files []pebble.SSTableInfo) (start string, length int) {
	slices.SortFunc(files, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var chain statemachine.Interval
	var links int
	for _, file := range files {
		in := boundsOf(file)
		if in.Start >= chain.End {
			chain, links = in, 0
		}
		chain.End, links = max(chain.End, in.End), links+1
		if links > length {
			start, length = chain.Start, links
		}
	}
	return start, length
}
