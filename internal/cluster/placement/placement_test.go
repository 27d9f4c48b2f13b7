package placement

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

type cluster struct {
	t      *testing.T
	nodes  []Node
	ranges []Range
	sets   Sets
	live   Liveness // but for Up
}

func (c *cluster) liveness() Liveness {
	c.live.Up = map[base.NodeID]bool{}
	for _, n := range c.nodes {
		c.live.Up[n.ID] = n.Up
	}
	return c.live
}

func (c *cluster) plan() []Move {
	c.sets = c.sets.Arrange(c.nodes, c.ranges)
	return Plan(c.sets, c.liveness(), c.nodes, c.ranges)
}

// newCluster returns tables that have just been split, so that all ranges are on the first three nodes.
func newCluster(t *testing.T, nodes int, rangesPerTable ...int) *cluster {
	c := &cluster{t: t}
	for id := range base.NodeID(nodes) {
		c.nodes = append(c.nodes, Node{ID: id + 1, Up: true})
	}
	for table, count := range rangesPerTable {
		for i := range uint32(count) {
			d := base.Descriptor{ID: base.RangeID(len(c.ranges) + 2), Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}
			d.Span.Start = base.RowKey(base.TableID(table+1), binary.BigEndian.AppendUint32(nil, i))
			c.ranges = append(c.ranges, Range{Descriptor: d, Leader: 1, Want: 3})
		}
	}
	return c
}

func (c *cluster) carryOut(m Move) (copies int) {
	for _, s := range m.Steps() {
		c.step(&c.ranges[m.Range.ID-2], s)
		if s.Add != 0 {
			copies++
		}
	}
	return copies
}

func (c *cluster) step(r *Range, m Step) {
	replicas := slices.DeleteFunc(slices.Clone(r.Descriptor.Replicas), func(member base.Replica) bool {
		return member.ID.Node() == m.Remove || member.ID.Node() == m.Add
	})
	if m.Add != 0 {
		if n := c.nodes[m.Add-1]; !n.Up || n.Leaving || n.Full {
			c.t.Fatalf("a replica was sent to %+v", n)
		}
		replicas = append(replicas, base.Replica{ID: base.ReplicaID(m.Add)})
	}
	r.Descriptor.Replicas = replicas
	if len(replicas) < r.Want {
		c.t.Fatalf("%+v left the range short", m)
	}
	if m.Lead != 0 {
		r.Leader = m.Lead
	} else if m.Remove == r.Leader {
		r.Leader = replicas[0].ID.Node()
	}
}

// settle carries out plans until one is empty, and returns how many replicas were copied.
func (c *cluster) settle() (copies int) {
	c.t.Helper()
	for range 1000 {
		moves := c.plan()
		if len(moves) == 0 {
			return copies
		}
		for _, m := range moves {
			copies += c.carryOut(m)
		}
	}
	c.t.Fatal("the plans never end")
	return 0
}

func replicasByNode(ranges []Range) map[base.NodeID]int {
	counts := map[base.NodeID]int{}
	for _, r := range ranges {
		for _, member := range r.Descriptor.Replicas {
			counts[member.ID.Node()]++
		}
	}
	return counts
}

func (c *cluster) wantEven(ranges []Range, nodes int) {
	c.t.Helper()
	counts := slices.Sorted(maps.Values(replicasByNode(ranges)))
	share := float64(setSize*len(ranges)) / float64(nodes)
	if len(counts) != nodes || float64(counts[0]) <= 0.95*share-1 || float64(counts[nodes-1]) >= 1.05*share+1 {
		c.t.Errorf("replicas by node: %v", replicasByNode(ranges))
	}
}

func TestEachTableEndsUpEven(t *testing.T) {
	for _, nodes := range []int{3, 4, 5, 16, 64} {
		c := newCluster(t, nodes, 200, 64)
		copies := c.settle()
		c.wantEven(c.ranges[:200], nodes)
		c.wantEven(c.ranges[200:], nodes)
		if least := 3 * 264 * (nodes - 3) / nodes; copies > least+least/10 {
			t.Errorf("%d nodes: %d copies, where %d would do", nodes, copies, least)
		}
	}
}

func TestSmallTablesSpreadToo(t *testing.T) {
	c := newCluster(t, 5, slices.Repeat([]int{1}, 20)...)
	c.settle()
	c.wantEven(c.ranges, 5)
}

// A download reads ranges in key order, a few at a time, and must find them on many nodes.
func TestNeighboursAreOnDifferentNodes(t *testing.T) {
	const window = 8
	for _, nodes := range []int{5, 16, 64} {
		c := newCluster(t, nodes, 200)
		c.settle()
		for i := range len(c.ranges) - window {
			if counts := replicasByNode(c.ranges[i : i+window]); len(counts) < min(nodes, window) {
				t.Errorf("%d nodes: the %d ranges from %d on are all on %v", nodes, window, i, counts)
				break
			}
		}
	}
}

func TestLeadersFollowLoadButNotItsNoise(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	c := newCluster(t, 5, 50)
	measure := func() {
		for i := range c.ranges {
			c.ranges[i].Load = int64(20_000 / float64(i+10) * (0.95 + random.Float64()/10))
		}
	}
	for range 10 {
		measure()
		c.settle()
	}
	led := map[base.NodeID]int64{}
	for _, r := range c.ranges {
		led[r.Leader] += r.Load
	}
	if loads := slices.Sorted(maps.Values(led)); len(loads) < 5 || loads[4] > loads[0]*3/2 {
		t.Errorf("load by node: %v", led)
	}
	for range 100 {
		measure()
		if len(c.plan()) > 0 {
			t.Fatal("noise of 5% moved a leader")
		}
	}
}

func TestALeavingNodeIsEmptiedAndAFullOneIsSpared(t *testing.T) {
	c := newCluster(t, 6, 60)
	c.settle()
	c.nodes[0].Leaving, c.nodes[1].Full = true, true
	held := replicasByNode(c.ranges)[2]
	c.settle()
	if counts := replicasByNode(c.ranges); counts[1] != 0 || counts[2] > held {
		t.Errorf("replicas by node: %v", counts)
	}
}

func TestRepairsFinishBeforeAnyMoveForBalance(t *testing.T) {
	c := newCluster(t, 16, 320)
	c.settle()
	for c.nodes[7].Leaving = true; replicasByNode(c.ranges)[8] > 0; {
		for _, m := range c.plan() {
			c.carryOut(m)
			if m.Set != nil {
				t.Fatalf("%+v was planned beside the repairs", m)
			}
		}
	}
	c.settle()
	c.wantEven(c.ranges, 15)
}

func TestANodeThatIsOnlyDownKeepsItsReplicas(t *testing.T) {
	c := newCluster(t, 5, 20)
	c.settle()
	c.nodes[4].Up = false
	if copies := c.settle(); copies != 0 {
		t.Errorf("%d replicas were copied", copies)
	}
}

func TestMovesUnderWayAreCounted(t *testing.T) {
	c := newCluster(t, 4, 40)
	for _, m := range c.plan() {
		c.ranges[m.Range.ID-2].Moving = &m
	}
	for _, m := range c.plan() {
		if m.Set != nil || c.ranges[m.Range.ID-2].Moving != nil {
			t.Errorf("%+v was planned beside the moves under way", m)
		}
	}
}

func TestAnyClusterSettles(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 5+random.IntN(12), 1+random.IntN(40), 1+random.IntN(8), 1)
		for i := range c.ranges {
			c.ranges[i].Load = random.Int64N(1 << random.IntN(16))
		}
		c.settle()
		leaver := 1 + base.NodeID(random.IntN(len(c.nodes)))
		c.nodes[leaver-1].Leaving = true
		c.nodes[random.IntN(len(c.nodes))].Full = true
		c.settle()
		if replicasByNode(c.ranges)[leaver] != 0 {
			t.Errorf("seed %d: the leaving node still has replicas", seed)
		}
	}
}

func TestANewTableNeedsAMajority(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.nodes[0].Up = false
	if got := First(c.nodes, c.ranges, 3); !slices.Equal(got, []base.NodeID{4, 2, 3}) {
		t.Errorf("chose %v", got)
	}
	c.nodes[1].Up, c.nodes[2].Up = false, false
	if got := First(c.nodes, c.ranges, 3); got != nil {
		t.Errorf("chose %v with one node up", got)
	}
}

// BenchmarkPlan times what the meta leader does twice a second when nothing needs to move.
func BenchmarkPlan(b *testing.B) {
	const nodes = 256
	c := newCluster(nil, nodes, 20_000)
	for i := range c.ranges {
		r := &c.ranges[i]
		for j := range r.Descriptor.Replicas {
			r.Descriptor.Replicas[j].ID = base.ReplicaID((i*97+j)%nodes + 1)
		}
		r.Leader = r.Descriptor.Replicas[1].ID.Node()
	}
	for b.Loop() {
		if moves := c.plan(); len(moves) > 0 {
			b.Fatalf("%d moves in an even cluster", len(moves))
		}
	}
}

func TestARangeWithANewLeaderKeepsItButMaySpread(t *testing.T) {
	c := newCluster(t, 4, 32)
	for i := range c.ranges {
		c.ranges[i].NewLeader = true
	}
	if moves := c.plan(); len(moves) != arrivalsPerNode || slices.ContainsFunc(moves, func(m Move) bool { return !slices.Contains(m.Set, 4) }) {
		t.Errorf("moves: %+v", moves)
	}
}

// newReturned returns a settled cluster in which node 1 has just come back, and leads nothing.
func newReturned(t *testing.T) *cluster {
	c := newCluster(t, 3, 48)
	for i := range c.ranges {
		c.ranges[i].Leader, c.ranges[i].Load = base.NodeID(2+i%2), 1000
	}
	return c
}

func TestANodeThatIsBehindOnOneRangeIsHandedNone(t *testing.T) {
	c := newReturned(t)
	c.ranges[0].Behind = []base.NodeID{1}
	if moves := c.plan(); len(moves) > 0 {
		t.Errorf("moves: %+v", moves)
	}
	c.ranges[0].Behind = []base.NodeID{2}
	if moves := c.plan(); !slices.ContainsFunc(moves, func(m Move) bool { return m.Range.ID%2 == 0 && m.Lead == 1 }) {
		t.Errorf("a node that is behind hands nothing over: %+v", moves)
	}
}

func TestANodeTakesItsLoadInSteps(t *testing.T) {
	c := newReturned(t)
	for step := range rampSteps - 1 {
		for i := range c.ranges {
			c.ranges[i].NewLeader = false
		}
		moves := c.plan()
		if want := len(c.ranges) / len(c.nodes) / rampSteps; len(moves) != want {
			t.Fatalf("step %d has %d handovers, want %d", step, len(moves), want)
		}
		for _, m := range moves {
			c.carryOut(m)
			c.ranges[m.Range.ID-2].NewLeader = true
		}
		if moves := c.plan(); len(moves) > 0 {
			t.Fatalf("step %d is followed at once by %+v", step, moves)
		}
	}
}

func TestOfTwoLeaversTheOneThatIsDownGoesFirst(t *testing.T) {
	for _, down := range []base.NodeID{2, 3} {
		c := newCluster(t, 5, 1)
		c.nodes[1].Leaving, c.nodes[2].Leaving, c.nodes[down-1].Up = true, true, false
		if got, want := c.plan()[0].Steps(), []Step{{Add: 4, Replacing: down}, {Remove: down}}; !slices.Equal(got, want) {
			t.Errorf("the steps are %+v, want %+v", got, want)
		}
	}
}

func TestALoneVoterKeepsItsLearnersUntilTwoCanVote(t *testing.T) {
	voter, learner := base.Replica{ID: 1}, func(id base.ReplicaID) base.Replica { return base.Replica{ID: id, Learner: true} }
	up, down, dead, full := Node{Up: true}, Node{}, Node{Leaving: true}, Node{Up: true, Full: true}
	for name, c := range map[string]struct {
		others   []Node
		replicas []base.Replica
		want     []Step
	}{
		"a second node":           {[]Node{up}, []base.Replica{voter}, []Step{{Add: 2}}},
		"no third":                {[]Node{up}, []base.Replica{voter, learner(2)}, nil},
		"its learner is down":     {[]Node{down}, []base.Replica{voter, learner(2)}, nil},
		"its learner is dead":     {[]Node{dead}, []base.Replica{voter, learner(2)}, []Step{{Remove: 2}}},
		"a third node":            {[]Node{up, up}, []base.Replica{voter, learner(2)}, []Step{{Add: 3}}},
		"one of two is down":      {[]Node{up, down}, []base.Replica{voter, learner(2), learner(3)}, nil},
		"two learners":            {[]Node{up, up}, []base.Replica{voter, learner(2), learner(3)}, []Step{{Add: 2}}},
		"one is full":             {[]Node{full, up, up}, []base.Replica{voter, learner(2), learner(3)}, []Step{{Add: 4}}},
		"one of only two is full": {[]Node{full, up}, []base.Replica{voter, learner(2), learner(3)}, []Step{{Add: 3}}},
		"a joint change":          {[]Node{dead, up, up}, []base.Replica{voter, learner(2), {ID: 3, Joining: true}, {ID: 4, Joining: true}}, []Step{{Add: 3}}},
	} {
		cluster := newCluster(t, 1, 1)
		for i, n := range c.others {
			n.ID = base.NodeID(i + 2)
			cluster.nodes = append(cluster.nodes, n)
		}
		r := &cluster.ranges[0]
		r.Descriptor.Replicas, r.Want, r.Load = c.replicas, min(len(cluster.nodes), 3), 10_000
		var steps []Step
		for _, m := range cluster.plan() {
			steps = append(steps, m.Steps()...)
		}
		if !slices.Equal(steps, c.want) {
			t.Errorf("%s: the steps are %+v, and should be %+v", name, steps, c.want)
		}
	}
}

func TestANewTableGetsThreeVotersThoughOneNodeIsDead(t *testing.T) {
	dead, draining := Node{ID: 1, Leaving: true}, Node{ID: 2, Leaving: true, Up: true}
	a, b := Node{ID: 3, Up: true}, Node{ID: 4, Up: true}
	for _, c := range []struct {
		nodes []Node
		want  []base.NodeID
	}{
		{[]Node{dead, a, b}, []base.NodeID{3, 4, 1}},
		{[]Node{dead, draining, a, b}, []base.NodeID{3, 4, 2}},
		{[]Node{dead, a, {ID: 4}}, nil},
	} {
		if got := First(c.nodes, nil, 3); !slices.Equal(got, c.want) {
			t.Errorf("among %+v it goes to %v, and should go to %v", c.nodes, got, c.want)
		}
	}
}

func TestADamagedLoneVoterGivesItsLearnerNoVote(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.nodes[0].Full, c.nodes[0].Damaged = true, true
	c.ranges[0].Descriptor.Replicas, c.ranges[0].Want = []base.Replica{{ID: 1}, {ID: 2, Learner: true}}, 2
	if moves := c.plan(); len(moves) != 0 {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestARepairTurnsFromALearnerWhoseDiskHasFilled(t *testing.T) {
	c := newCluster(t, 5, 1)
	c.nodes[2].Leaving, c.nodes[3].Full = true, true
	c.ranges[0].Descriptor.Replicas = append(c.ranges[0].Descriptor.Replicas, base.Replica{ID: 4, Learner: true})
	if moves := c.plan(); len(moves) != 1 || moves[0].Remove != 4 {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestTheMetaGroupKeepsItsLeaderAsItShrinks(t *testing.T) {
	c := newCluster(t, 4)
	d := base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}
	for _, n := range c.nodes {
		if moves := Plan(Sets{}, c.liveness(), c.nodes, []Range{{Descriptor: d, Leader: n.ID, Want: 3}}); len(moves) != 1 || moves[0].Remove == n.ID {
			t.Fatalf("with node %d leading, the moves are %+v", n.ID, moves)
		}
	}
}

func TestRangesWhoseSnapshotsKeepFailingHoldUpNoOthers(t *testing.T) {
	const stuck = 2 * arrivalsPerNode
	c := newCluster(t, 4, 3*stuck)
	c.nodes[2] = Node{ID: 3, Leaving: true}
	for i := range stuck {
		d := &c.ranges[i].Descriptor
		d.Replicas = append(d.Replicas, base.Replica{ID: 4, Learner: true})
	}
	if moves := c.plan(); len(moves) != stuck+arrivalsPerNode {
		t.Errorf("there are %d moves, of which %d are taken up again", len(moves), stuck)
	}
}
