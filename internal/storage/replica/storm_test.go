package replica

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

var (
	firstStorm = flag.Uint64("storm", 0, "the seed of the first storm")
	storms     = flag.Uint64("storms", 6, "how many storms to run")
)

// storm has what the model of package quorum leaves out: the real Raft, with pre-votes, snapshots, sleep and splits.
type storm struct {
	*rig
	random        *rand.Rand
	nodes         []base.NodeID
	images        map[base.NodeID]*vfs.MemFS
	wentBack      bool // in this round
	expels, split bool
	serial        int
	calls         sync.WaitGroup

	mu           sync.Mutex
	acknowledged map[base.Key][]string
}

var stormKeys = []base.Key{"b", "x"}

// In each round one disk may go back. Then every node returns, and the ranges must serve all that they acknowledged, with no operator.
func TestStormsWithOldDisksLoseNothing(t *testing.T) {
	for seed := *firstStorm; seed < *firstStorm+*storms; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			voters := []base.NodeID{3, 3, 5}[seed%3]
			withRig(t, voters+1, voters, func(_ *testing.T, r *rig) {
				s := &storm{
					rig: r, random: rand.New(rand.NewPCG(seed, 0)), nodes: r.peersOf(0), expels: seed%3 == 1,
					images: map[base.NodeID]*vfs.MemFS{}, acknowledged: map[base.Key][]string{},
				}
				defer s.calls.Wait()
				for range 3 {
					for range 60 {
						s.strike()
						s.use()
						time.Sleep(time.Duration(s.random.ExpFloat64() * float64([]time.Duration{time.Millisecond, 5 * tick}[s.random.IntN(2)])))
					}
					if !s.settle() {
						return
					}
				}
			})
		})
	}
}

func (s *storm) anyNode() base.NodeID { return s.nodes[s.random.IntN(len(s.nodes))] }

// replicas returns those that run.
func (s *storm) replicas() (all []*Replica) {
	for _, id := range s.nodes {
		if h := s.host(id); h != nil {
			all = append(all, h.Replicas()...)
		}
	}
	return all
}

func (s *storm) strike() {
	switch id, draw := s.anyNode(), s.random.IntN(20); {
	case s.host(id) == nil:
		s.start(id)
	case draw == 0:
		s.crash(id)
	case draw == 1:
		s.reboot(id)
	case draw <= 4:
		s.images[id] = s.image(id)
	case draw == 5 && s.images[id] != nil && !s.wentBack:
		s.putBack(id, s.images[id])
		s.images[id], s.wentBack = nil, true
	case draw == 6 && !s.wentBack:
		s.forgetWithoutWitness(id)
	case draw == 7:
		s.isolate(id)
	case draw == 8:
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		s.lose(func(_, _ base.NodeID, _ *wire.Message) bool { return random.IntN(3) == 0 })
	case draw <= 11:
		s.heal()
	case draw == 12:
		s.host(id).Checkpoint()
	default:
		s.changeMembers(id)
	}
}

// forgetWithoutWitness has a node forget what it did while some others were cut off, and then meet only those.
func (s *storm) forgetWithoutWitness(id base.NodeID) {
	others := s.peersOf(id)
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	cutOff := func(nodes []base.NodeID) {
		s.lose(func(from, to base.NodeID, _ *wire.Message) bool {
			return slices.Contains(nodes, from) != slices.Contains(nodes, to)
		})
		for range 8 {
			s.changeMembers(s.anyNode())
			s.use()
			time.Sleep(5 * tick)
		}
	}
	stale, image := 1+s.random.IntN(len(others)-1), s.image(id)
	cutOff(others[:stale])
	s.isolate(id)
	s.putBack(id, image)
	s.wentBack = true
	cutOff(others[stale:])
}

func (s *storm) changeMembers(id base.NodeID) {
	for _, rep := range s.replicas() {
		d, leaver, draw := rep.Descriptor(), s.anyNode(), s.random.IntN(4)
		member, _ := d.On(id)
		if expulsion := (base.Expulsion{Range: d.ID, Replica: member.ID}); s.expels && draw == 0 && member.ID != 0 && quorum.HasPair(d) && !slices.ContainsFunc(s.expelled, func(e base.Expulsion) bool { return e.Range == d.ID }) {
			s.expelled = append(s.expelled, expulsion)
		}
		rep.host.SetExpulsions(lastTable, s.expelled)
		if !rep.Leads() || leaver == id {
			continue
		}
		s.calls.Go(func() {
			ctx, cancel := context.WithTimeout(rep.host.ctx, 3*time.Second)
			defer cancel()
			if draw <= 1 {
				_ = rep.Demote(ctx, id)
			} else {
				_ = rep.AddVoter(ctx, id, leaver)
			}
		})
	}
}

// use sends a read and a write to every replica that takes itself to lead.
func (s *storm) use() {
	for _, rep := range s.replicas() {
		span := rep.Descriptor().Span
		if !rep.Leads() {
			continue
		}
		if span.Contains("b") && span.Contains("x") {
			// The notebook would apply a command for a key that a split has taken away, so only the left key is used until then.
			span.End = "m"
			if s.serial > 20 && !s.split {
				s.split = true
				submit(rep, "split m")
			}
		}
		for _, key := range stormKeys {
			if span.Contains(key) {
				s.calls.Go(func() { s.read(rep, key) })
				s.write(rep, key)
			}
		}
	}
}

func (s *storm) write(rep *Replica, key base.Key) {
	s.serial++
	text := fmt.Sprintf("<%d>", s.serial)
	submit(rep, "erase "+string(key)+"."+strings.Repeat(".", s.random.IntN(4<<10))) // so that logs are cut, and snapshots are needed
	rep.Propose([]byte(string(key)+" "+text), false, func(_ []byte, err error) {
		s.mu.Lock()
		if err == nil {
			s.acknowledged[key] = append(s.acknowledged[key], text)
		}
		s.mu.Unlock()
	})
}

// read reports whether a replica has confirmed a read. It must then have all that was acknowledged before.
func (s *storm) read(rep *Replica, key base.Key) bool {
	s.mu.Lock()
	want := slices.Clone(s.acknowledged[key])
	s.mu.Unlock()
	if confirm(rep) != nil {
		return false
	}
	s.rig.mu.Lock() // so that its node does not close the store meanwhile
	defer s.rig.mu.Unlock()
	if s.hosts[rep.host.Node] != rep.host {
		return false
	}
	got := value(rep, key)
	for _, text := range want {
		if strings.Count(got, text) != 1 && rep.Descriptor().Span.Contains(key) {
			s.t.Errorf("node %d has %s %d times in row %s, after it was acknowledged", rep.host.Node, text, strings.Count(got, text), key)
			break
		}
	}
	return true
}

// settle heals everything, and waits until every range serves, with all its members confirmed.
// A survivor that has restarted must be vouched for. It reports false if that would be a lie.
func (s *storm) settle() bool {
	s.heal()
	for _, id := range s.nodes {
		if s.host(id) == nil {
			s.start(id)
		}
		s.host(id).SetExpulsions(lastTable, s.expelled)
	}
	for try := range 100 {
		time.Sleep(time.Second)
		if try == 20 && len(s.expelled) > 0 && !s.wentBack {
			for _, id := range s.nodes {
				s.host(id).Vouch()
			}
		}
		if s.tend() {
			s.wentBack = false
			return true
		}
	}
	if len(s.expelled) == 0 || !s.wentBack {
		for _, rep := range s.replicas() {
			s.t.Errorf("the ranges do not serve: node %d has %+v, led by %+v, confirmed %t", rep.host.Node, rep.Descriptor(), rep.Leadership(), rep.Confirmed())
		}
	}
	return false
}

// tend does the planner's and the keepers' work, and reports whether none was left.
func (s *storm) tend() (done bool) {
	latest := map[base.RangeID]*Replica{}
	for _, rep := range s.replicas() {
		if old := latest[rep.rangeID]; old == nil || rep.Leads() || !old.Leads() && rep.Descriptor().Generation > old.Descriptor().Generation {
			latest[rep.rangeID] = rep
		}
	}
	done = true
	for _, rep := range s.replicas() {
		d := latest[rep.rangeID].Descriptor()
		if member, _ := d.On(rep.host.Node); member.ID < rep.id && member.ID != 0 || member.ID == rep.id {
			continue
		}
		done = false
		if d.Generation >= rep.Descriptor().Generation && rep.host.HaveReached(d) {
			rep.host.Remove(rep)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(latest)) {
		leader := latest[id]
		for _, e := range s.expelled {
			if member, _ := leader.Descriptor().On(e.Replica.Node()); e.Range == id && member.ID == e.Replica {
				ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
				if partner := s.anyNode(); partner != member.ID.Node() {
					_ = leader.AddVoter(ctx, partner, member.ID.Node())
				}
				if leader.Descriptor().Voters() > 2 || member.Learner {
					_ = leader.RemoveMember(ctx, member.ID.Node())
				}
				cancel()
			}
		}
		d := leader.Descriptor()
		done = done && !d.IsJoint() && len(leader.CaughtUp()) == len(d.Replicas)
		for _, key := range stormKeys {
			done = done && (!d.Span.Contains(key) || s.read(leader, key))
		}
	}
	return done
}
