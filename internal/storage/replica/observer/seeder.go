package observer

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

const (
	// parallelSeeds bounds the seeds that a node receives at a time. Each comes from a different voter.
	parallelSeeds = 4
	// seedTime allows for copying a range over a slow link.
	seedTime = 10 * time.Minute
	// LookEvery is how often the directory is asked for new ranges, and how long a voter is left alone after it has refused.
	LookEvery = 500 * time.Millisecond
)

// seeder is the part of a [Feed] that fetches the observers that the node lacks.
type seeder struct {
	feed     *Feed
	lacking  []base.Descriptor
	lookedAt time.Duration
	underWay map[base.NodeID]base.Span     // by source
	refused  map[base.NodeID]time.Duration // when

	missing, seeded atomic.Int64
}

func (s *seeder) init(f *Feed) {
	s.feed, s.underWay, s.refused = f, map[base.NodeID]base.Span{}, map[base.NodeID]time.Duration{}
}

// Missing returns how many of the ranges assigned to the node it does not hold.
func (f *Feed) Missing() int64 { return f.seeder.missing.Load() }

// Seeded returns how many seeds the node has received.
func (f *Feed) Seeded() int64 { return f.seeder.seeded.Load() }

func (s *seeder) look() {
	if now := s.feed.host.Now(); now-s.lookedAt >= LookEvery {
		s.lookedAt = now
		s.lacking = slices.DeleteFunc(s.feed.directory.Assigned(), func(d base.Descriptor) bool { return !s.feed.host.Lacks(d) })
		s.missing.Store(int64(len(s.lacking)))
		s.startSeeds()
	}
}

func (s *seeder) startSeeds() {
	if len(s.lacking) == 0 || s.feed.room != RoomForSeeds {
		return
	}
	now := s.feed.host.Now()
	for _, d := range s.lacking {
		if len(s.underWay) == parallelSeeds {
			return
		}
		// A range that has split since its seed began may get both halves from that seed.
		if !s.feed.host.Lacks(d) || slices.ContainsFunc(slices.Collect(maps.Values(s.underWay)), d.Span.Overlaps) {
			continue
		}
		free := slices.DeleteFunc(s.feed.liveVoters(d.Span.Start), func(id base.NodeID) bool {
			_, busy := s.underWay[id]
			refusedAt, refused := s.refused[id]
			return busy || refused && now-refusedAt < LookEvery
		})
		if len(free) > 0 {
			s.start(d, free[rand.IntN(len(free))])
		}
	}
}

func (s *seeder) start(d base.Descriptor, from base.NodeID) {
	h := s.feed.host
	s.underWay[from] = d.Span
	h.Go(func() {
		_, err := h.Ask(from, wire.Append(h.NewFrame(), d.ID, wire.Seed, &raftpb.Message{}), seedTime)
		s.feed.steps.Push(func() {
			delete(s.underWay, from)
			if err == nil {
				s.seeded.Add(1)
			} else {
				s.feed.logger.Debug("could not seed an observer", "range", d.ID, "node", from, "error", err)
				s.refused[from] = h.Now()
			}
			// It waits for the next look, so that a range that is always refused holds up no others.
			s.lacking = slices.DeleteFunc(s.lacking, func(o base.Descriptor) bool { return o.ID == d.ID })
			s.startSeeds()
		})
	})
}
