package identity

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// rival is a history that began as the tests' own, and gave the ids 2 and 3 to other stores.
var rival = Roster{Members: []meta.Node{memberOf(1), {ID: 2, Addr: "stray2", Token: "stray2"}, {ID: 3, Addr: "stray3", Token: "stray3"}}}

// anyReport yields a report for every combination of what a process at some address might say.
func anyReport(addr string) iter.Seq[Report] {
	choices := [][]func(*Report){
		{func(*Report) {}, func(r *Report) { r.Lineage = Lineage{Name: 5, Ancestors: []uint32{0}, Movers: []Mover{{2, 100}}} }},
		{func(r *Report) { r.Roster = three }, func(r *Report) { r.Roster = one }, func(r *Report) { r.Roster = rival }, func(r *Report) { r.Roster = rosterOf(1, 3, 4) }},
		{func(*Report) {}, func(r *Report) { r.Running = true }, func(r *Report) { r.Running, r.Serving = true, true }, func(r *Report) { r.Moving = true }},
		{func(*Report) {}, func(r *Report) { r.Token = "stray" + fmt.Sprint(r.Node) }},
		{func(*Report) {}, func(r *Report) { r.Role = meta.ExportNode }},
		{func(*Report) {}, func(r *Report) { r.Seen = 500 }},
		{func(*Report) {}, func(r *Report) { r.Run.Number = 500 }},
		{func(*Report) {}, func(r *Report) { r.Twin = "elsewhere" }},
		{func(*Report) {}, func(r *Report) { r.Behind, r.Misled = true, true }},
		{func(*Report) {}, func(r *Report) { r.Skipped.Alone = base.Gaps{{1, 99}} }, func(r *Report) { r.Skipped.InQuorum = base.Gaps{{1, 99}} }},
	}
	var choose func(Report, int, func(Report) bool) bool
	choose = func(r Report, depth int, yield func(Report) bool) bool {
		if depth == len(choices) {
			return yield(r)
		}
		return !slices.ContainsFunc(choices[depth], func(change func(*Report)) bool { return !choose(with(r, change), depth+1, yield) })
	}
	return func(yield func(Report) bool) {
		for node := range base.NodeID(4) {
			if !choose(with(starting(node+1, three), func(r *Report) { r.Addr, r.Process = addr, 50 }), 0, yield) {
				return
			}
		}
	}
}

func TestNoReportDisturbsAServingStorageNode(t *testing.T) {
	self := with(selfOf(serving(2, three)), func(s *Self) { s.Marks, s.Join = map[base.NodeID]uint64{1: 50, 3: 50}, []string{"stray"} })
	for r := range anyReport("stray") {
		for _, answers := range []Answers{answersOf(r), answersOf(r, serving(3, three))} {
			if v := Watch(self, base.Run{Number: 100}, answers); v.Action != Run || v.Roster != nil || v.Dismisser != "" || v.Successor != "" {
				t.Fatalf("%+v gives %+v", r, v)
			}
		}
	}
}

// Whatever else happens at a start lasts only while the report does. So does an exit, after which the node is started again.
func TestNoReportMakesAStartingStorageNodeSaveOrGiveUpAnything(t *testing.T) {
	self := with(selfOf(starting(2, three)), func(s *Self) { s.Marks = map[base.NodeID]uint64{1: 50, 3: 50} })
	for r := range anyReport("stray") {
		v := Start(self, answersOf(r))
		isFellow := r.Lineage.Name == 0 && three.Has(r.Token) && three.agreesWith(r.Roster)
		switch {
		case v.Action != Run && v.Action != Wait && v.Action != Exit, v.Successor != "":
		case v.Action != Run && r.Token != self.Token && (r.Twin == "" || r.Lineage.Name != 0 || !three.agreesWith(r.Roster)):
		case v.Dismisser != "" && (!isFellow || !r.Serving || r.Roster.Has(self.Token) || len(r.Skipped.Alone) > 0):
		default:
			continue
		}
		t.Fatalf("%+v gives %+v", r, v)
	}
}

func TestANodeLearnsOfNewMembersOnlyFromItsOwnHistory(t *testing.T) {
	running := func(r Report) Report { r.Running = true; return r }
	later := rosterOf(2, 4, 5, 6)
	for name, c := range map[string]struct {
		self Report
		peer Report
		want int
	}{
		"all that it knew have left":                   {starting(2, three), serving(4, later), 6},
		"and the others wait for it":                   {starting(2, three), running(starting(4, later)), 6},
		"an old image, told by a fellow":               {wentBack(starting(2, three)), saw(500, running(starting(3, rosterOf(1, 2, 3, 4)))), 4},
		"a leftover of a rollback":                     {wentBack(starting(2, three)), saw(500, running(starting(4, rosterOf(1, 2, 3, 4)))), 0},
		"one that still serves":                        {wentBack(starting(2, three)), saw(500, serving(4, rosterOf(1, 2, 3, 4))), 0},
		"an export node that knows one":                {wentBack(starting(2, rosterOf(1, 2, 3, exporter))), saw(500, serving(exporter, rosterOf(1, 2, 3, exporter, 10))), 0},
		"an old image, and all that it knew have left": {wentBack(starting(2, three)), saw(500, serving(4, later)), 6},
		"and those wait for its vote":                  {wentBack(starting(2, three)), saw(500, running(starting(4, later))), 6},
		"a lone voter":                                 {starting(1, one), serving(2, three), 0},
		"a node of another history":                    {starting(1, three), serving(4, rival.extended(rosterOf(4))), 0},
	} {
		t.Run(name, func(t *testing.T) {
			got := 0
			if v := Watch(selfOf(running(c.self)), base.Run{}, answersOf(c.peer)); v.Roster != nil {
				got = len(v.Roster.Members)
			}
			must.Equal(t, "the members that it then knows", got, c.want)
		})
	}
}

// The power failed as the cluster grew: the meta group needs the new members, and the founder had yet to save them.
func TestAFounderThatStillVotesAloneInSomeRangeLearnsOfTheOthers(t *testing.T) {
	self := with(selfOf(starting(1, one)), func(s *Self) { s.Running, s.Rules = true, false })
	must.Equal(t, "its members", Watch(self, base.Run{}, answersOf(starting(2, three))).Roster.Members, three.Members)
}

func TestAFolderThatStayedBehindGivesWayToTheOneThatMoved(t *testing.T) {
	after := rosterOf(1, 2, 3)
	after.Members[0].Addr, after.Members[0].Moves = newAddr(1), 1
	stale := with(starting(1, three), func(r *Report) { r.Running = true })
	current := with(starting(1, after), func(r *Report) { r.Addr, r.Moves, r.Process = newAddr(1), 1, 50 })
	gone := ruling{want: Exit, why: "has moved to new1"}
	gone.check(t, Start(selfOf(starting(1, three)), answersOf(starting(2, after))))
	gone.check(t, Watch(selfOf(stale), base.Run{}, answersOf(starting(2, after))))
	ruling{want: Run}.check(t, Start(selfOf(current), answersOf(stale)))
	exporting := with(starting(2, after), func(r *Report) { r.Role = meta.ExportNode })
	ruling{want: Run}.check(t, Start(selfOf(starting(1, three)), answersOf(exporting)))
	must.Equal(t, "the refusal", fmt.Sprint(Admit(meta.StorageNode, after, 0, stale)), "node 1 has moved to new1, so the folder at old1 is out of date")
	must.Do(Admit(meta.StorageNode, three, 0, current))

	v := Start(selfOf(moved(starting(1, three))), answersOf(serving(2, after)))
	must.Equal(t, "the moves that an old image must exceed at the new address", [2]uint32{uint32(v.Action), v.Moves}, [2]uint32{uint32(Run), 1})
}

func TestARunThatIsOverStartsAgain(t *testing.T) {
	self, run := selfOf(with(starting(2, three), func(r *Report) { r.Running = true })), base.Run{Number: 100, Process: 2}
	for known, want := range map[base.Run]Action{run: Run, {Number: 99, Process: 3}: Run, {Number: 100, Process: 3}: Restart, {Number: 101}: Restart} {
		peer := with(serving(1, three), func(r *Report) { r.Run = known })
		must.Equal(t, fmt.Sprint("the action beside ", known), Watch(self, run, answersOf(peer)).Action, want)
	}
}

func TestARunWhoseAddressLeadsToAnotherProcessStartsAgain(t *testing.T) {
	self := with(selfOf(serving(2, three)), func(s *Self) { s.Reached = false })
	for misled, want := range map[bool]Action{false: Run, true: Restart} {
		must.Equal(t, "the action", Watch(self, base.Run{}, answersOf(with(serving(1, three), func(r *Report) { r.Misled = misled }))).Action, want)
	}
}

func TestAnExportNodeTakesBackOneDiskOnlyIfTheClusterHas(t *testing.T) {
	all := rosterOf(1, 2, 3, exporter)
	self := with(selfOf(serving(exporter, all)), func(s *Self) { s.Marks = map[base.NodeID]uint64{1: 500, 2: 50} })
	restored := wentBack(serving(1, all))
	unaware := wentBack(serving(1, rosterOf(1, exporter))) // of a node that joined after its image
	forked := with(restored, func(r *Report) { r.Skipped = base.Skipped{Alone: r.Skipped.InQuorum} })
	for i, c := range []struct {
		answers Answers
		want    int
	}{{answersOf(restored, serving(2, all)), 1}, {answersOf(restored), 0}, {answersOf(unaware, serving(2, all)), 0}, {answersOf(forked, serving(2, all)), 0}} {
		must.Equal(t, fmt.Sprint("the nodes pardoned in case ", i), len(Watch(self, base.Run{}, c.answers).Pardoned), c.want)
	}
}

func TestWhomAMemberAdmits(t *testing.T) {
	roster := rosterOf(1, 2, 3, 4).With(rosterOf(1, 2, 4).Members)
	gap := base.Gaps{{1, 99}}
	for _, c := range []struct {
		role    meta.NodeRole
		node    base.NodeID
		token   string
		skipped base.Skipped
		want    string
	}{
		{meta.StorageNode, 1, "token1", base.Skipped{InQuorum: gap}, "<nil>"},
		{meta.StorageNode, 1, "token1", base.Skipped{Alone: gap}, "node 1 has run without a quorum on a disk that went back"},
		{meta.ExportNode, 1, "token1", base.Skipped{InQuorum: gap}, "the disk of node 1 has gone back, and it is not yet known whether the whole cluster has"},
		{meta.StorageNode, 2, "stray2", base.Skipped{}, "that store is not the cluster's node 2, or is no longer"},
		{meta.StorageNode, 3, "token3", base.Skipped{}, "that store is not the cluster's node 3, or is no longer"},
		{meta.StorageNode, 5, "token5", base.Skipped{}, "node 5 is not known to be a member yet"},
	} {
		must.Equal(t, "the refusal", fmt.Sprint(Admit(c.role, roster, 50, Report{Node: c.node, Token: c.token, Skipped: c.skipped})), c.want)
	}
}

func TestAStoreTurnsToTheLatestMemberOfItsOwnCluster(t *testing.T) {
	successor := Report{Roster: three}
	stray := with(serving(2, rival), func(r *Report) { r.Addr = "stray2" })
	foreign := with(serving(3, Roster{Members: []meta.Node{{ID: 3, Token: "foreign"}}}), func(r *Report) { r.Cluster = "theirs" })
	for i, c := range []struct {
		self    Report
		answers Answers
		want    string
	}{
		{Report{}, answersOf(serving(1, one), serving(2, three)), "old2 <nil>"},
		{Report{}, answersOf(starting(1, three), serving(2, three), Report{Addr: "empty"}), "old2 <nil>"},
		{Report{}, answersOf(serving(2, three), foreign), " the nodes at old2 and old3 belong to different clusters, so take one of them out of --join"},
		{successor, answersOf(starting(2, three), foreign), "old2 <nil>"},
		{successor, answersOf(serving(1, one), stray), " <nil>"},
	} {
		addr, err := Sponsor(c.self, c.answers)
		must.Equal(t, fmt.Sprint("the sponsor in case ", i), fmt.Sprint(addr, " ", err), c.want)
	}
}
