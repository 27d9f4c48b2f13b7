package identity

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var one, pair, three = rosterOf(1), rosterOf(1, 2), rosterOf(1, 2, 3)

type ruling struct {
	self    Self
	answers []Report
	want    Action
	why     string
}

func (c ruling) check(t *testing.T, v Decision) {
	t.Helper()
	if v.Action != c.want || !strings.Contains(v.Why, c.why) {
		t.Errorf("the decision is %d, %q, and not %d, %q", v.Action, v.Why, c.want, c.why)
	}
}

func saw(seen uint64, r Report) Report { r.Seen, r.SeenByRun = seen, []uint64{seen}; return r }

func wentBack(r Report) Report {
	r.Seq, r.Skipped.InQuorum = 1000, base.Gaps{{100, 1000}}
	return r
}

func TestTheRulesOfAStart(t *testing.T) {
	first, second, third := starting(1, three), starting(2, three), starting(3, three)
	unreached := with(selfOf(first), func(s *Self) { s.Reached = false })
	unmigrated := func(r Report) Self { return with(selfOf(r), func(s *Self) { s.Unmigrated = true }) }
	vouched := func(s Self) Self { s.Vouched = true; return s }
	behind := func(r Report) Report { r.Behind = true; return r }
	all := rosterOf(1, 2, 3, exporter)
	observer := with(selfOf(starting(exporter, all)), func(s *Self) { s.Marks = map[base.NodeID]uint64{1: 500, 2: 500, 3: 500} })
	observed := rosterOf(1, exporter)
	lone, accuser := selfOf(starting(1, observed)), saw(101, starting(exporter, observed))
	itsObserver := with(observer, func(s *Self) { s.Roster, s.MarksByRun = observed, map[base.NodeID][]uint64{1: {500}} })
	far := func(r Report) Report { r.Seq = 500; return r }

	for name, c := range map[string]ruling{
		"an ordinary restart needs nobody":        {unreached, nil, Run, ""},
		"an old image of one of three catches up": {selfOf(first), []Report{saw(500, second)}, Run, ""},

		"its address leads elsewhere":                {unreached, []Report{second}, Wait, "do not reach it at its --advertise"},
		"and an operator answers for it":             {vouched(unreached), []Report{second}, Run, ""},
		"a mistyped address, vouched":                {vouched(with(selfOf(moved(first)), func(s *Self) { s.Reached = false })), []Report{serving(2, three)}, Wait, "do not reach it"},
		"a peer hears its twin":                      {selfOf(first), []Report{with(second, func(r *Report) { r.Twin = "old1" })}, Wait, "another process of node 1"},
		"a copy beside its original":                 {selfOf(moved(first)), []Report{first}, Exit, "is running at old1 too"},
		"an original beside its copy":                {selfOf(first), []Report{with(moved(serving(1, three)), func(r *Report) { r.Moving = false })}, Exit, "has moved to new1"},
		"an original beside a copy that has not run": {selfOf(first), []Report{moved(first)}, Run, ""},

		"one node moves in a serving cluster": {selfOf(moved(first)), []Report{serving(2, three)}, Run, ""},
		"one moves, and all answer":           {selfOf(moved(first)), []Report{second, third}, Run, ""},
		"one moves, and one is silent":        {selfOf(moved(first)), []Report{second}, Wait, "node 3 at old3"},
		"and an operator vouches":             {vouched(selfOf(moved(first))), []Report{second}, Run, ""},
		"all move":                            {selfOf(moved(first)), []Report{moved(second), moved(third)}, Move, "parts from any original"},
		"all move, as the second sees it":     {selfOf(moved(second)), []Report{moved(first), moved(third)}, Wait, "node 1 has yet to"},
		"all but a dead one move":             {vouched(selfOf(moved(second))), []Report{moved(third)}, Wait, "nodes give-up"},
		"and it is given up":                  {with(selfOf(moved(second)), func(s *Self) { s.GivenUp = []base.NodeID{1} }), []Report{moved(third)}, Move, ""},
		"a lone node moves":                   {selfOf(moved(starting(1, one))), nil, Move, ""},

		"a lone node listens first":         {with(selfOf(starting(1, one)), func(s *Self) { s.Listened = false }), nil, Wait, "listening"},
		"the voter of two waits":            {selfOf(starting(1, pair)), nil, Wait, "compares its log with node 2"},
		"not for a second that is empty":    {with(selfOf(starting(1, pair)), func(s *Self) { s.Empty = []base.NodeID{2} }), nil, Run, ""},
		"nor for one that was replaced":     {selfOf(starting(1, pair)), []Report{{Addr: "old2"}}, Run, ""},
		"nor once an operator vouches":      {vouched(selfOf(starting(1, pair))), nil, Run, ""},
		"the second needs nobody":           {selfOf(starting(2, pair)), nil, Run, ""},
		"the voter's log is whole":          {selfOf(starting(1, pair)), []Report{saw(100, starting(2, pair))}, Run, ""},
		"the voter's log has gone back":     {vouched(selfOf(starting(1, pair))), []Report{saw(101, starting(2, pair))}, Wait, "disk has gone back"},
		"and has run since":                 {selfOf(wentBack(starting(1, pair))), []Report{saw(101, starting(2, pair))}, Wait, "disk has gone back"},
		"a founder from before the growth":  {selfOf(starting(1, one)), []Report{saw(101, second)}, Wait, "disk has gone back"},
		"its export node cannot call it":    {with(lone, func(s *Self) { s.Reached = false }), []Report{starting(exporter, observed)}, Wait, "do not reach it"},
		"and has stopped answering":         {with(lone, func(s *Self) { s.Reached, s.Uncalled = false, true }), nil, Wait, "do not reach it"},
		"or has never answered":             {with(lone, func(s *Self) { s.Reached = false }), nil, Run, ""},
		"an export node has seen more":      {vouched(lone), []Report{accuser}, Wait, "disk has gone back"},
		"and has gone since":                {with(lone, func(s *Self) { s.Shown = true }), nil, Wait, "nodes vouch"},
		"and an operator has accepted that": {with(lone, func(s *Self) { s.Excused = 101 }), []Report{accuser}, Run, ""},

		"a short log beside whole ones":    {selfOf(behind(first)), []Report{second, third}, Run, ""},
		"a short log beside another":       {selfOf(behind(first)), []Report{second, behind(third)}, Wait, "whole log"},
		"a short log, and one is silent":   {selfOf(behind(first)), []Report{second}, Wait, "whole log"},
		"a short log in a serving cluster": {selfOf(behind(first)), []Report{serving(2, three)}, Rebuild, "ends before"},
		"a lone node's short log":          {selfOf(behind(starting(1, one))), nil, Rebuild, "ends before"},

		"an upgrade of one of three":      {unmigrated(first), nil, Wait, "most storage nodes run this release"},
		"an upgrade of two of three":      {unmigrated(first), []Report{second}, Run, ""},
		"which listens first":             {with(unmigrated(first), func(s *Self) { s.Listened = false }), []Report{second}, Wait, "listening"},
		"an upgrade of two of four":       {unmigrated(starting(1, rosterOf(1, 2, 3, 4))), []Report{second}, Wait, "most storage nodes"},
		"a folder from before an upgrade": {unmigrated(first), []Report{with(serving(2, three), func(r *Report) { r.Run.Number = 5 })}, Wait, "from before an upgrade"},

		"an export node, after one disk went back": {observer, []Report{wentBack(serving(1, all)), far(serving(2, all)), far(serving(3, all))}, Run, ""},
		"an export node, after most did":           {observer, []Report{wentBack(serving(1, all)), wentBack(serving(2, all))}, Wait, "rolled back"},
		"after the last that it knew did":          {observer, []Report{wentBack(serving(1, all.With(rosterOf(1, exporter, 10, 11).Members)))}, Wait, "rolled back"},
		"while those do not serve":                 {observer, []Report{wentBack(starting(1, all)), wentBack(starting(2, all))}, Run, ""},
		"before a lone voter has heard it":         {itsObserver, []Report{with(wentBack(serving(1, observed)), func(r *Report) { r.Waivers = Waivers{WaiveAlone(lone, r.Skipped.InQuorum[0])} })}, Run, ""},
	} {
		t.Run(name, func(t *testing.T) { c.check(t, Start(c.self, answersOf(c.answers...))) })
	}
}

func TestARunIsNumberedAboveAllThatItsPeersKnow(t *testing.T) {
	knows := with(starting(3, three), func(r *Report) { r.Run.Number = 900 })
	must.Equal(t, "the floor", Start(selfOf(starting(1, three)), answersOf(saw(500, starting(2, three)), knows)).Floor, 900)
}

func TestMovedNodesFindEachOtherThroughTheOneThatTheyAllJoin(t *testing.T) {
	hub := with(moved(starting(2, three)), func(r *Report) { r.Waiting = []string{"new3"} })
	must.Equal(t, "whom it asks next", Start(selfOf(moved(starting(1, three))), answersOf(hub)).Leads, []string{"new3", "old1", "old2", "old3"})
}

func TestOnlyAServingClusterIsAskedToGiveUpAnOutgrownFounder(t *testing.T) {
	for want, witness := range map[string]Report{"": starting(2, three), "old2": serving(2, three)} {
		must.Equal(t, "the successor", Start(selfOf(starting(1, one)), answersOf(saw(101, witness))).Successor, want)
	}
}

func TestAMemberFollowsAMoveOnlyByItsJoinOrItsNewAddress(t *testing.T) {
	all := rosterOf(1, 2, 3, exporter)
	v := Start(selfOf(moved(starting(1, all))), answersOf(moved(starting(2, all)), moved(starting(3, all))))
	clone := with(moved(serving(1, *v.Roster)), func(r *Report) { r.Moving, r.Lineage = false, v.Lineage })
	joining := func(r Report, addrs ...string) Self { r.Join = addrs; return selfOf(r) }
	other := with(clone, func(r *Report) { r.Addr, r.Lineage.Name = "third1", 78 })
	for name, c := range map[string]ruling{
		"a node that was moved":       {selfOf(moved(starting(2, all))), []Report{clone}, Move, "follows"},
		"its original":                {selfOf(starting(2, all)), []Report{clone}, Run, ""},
		"an original that has run":    {joining(wentBack(starting(2, all)), "new1"), []Report{clone}, Wait, "without this folder"},
		"an export node":              {selfOf(starting(exporter, all)), []Report{clone}, Run, ""},
		"by its join":                 {joining(starting(exporter, all), "new1"), []Report{clone}, Move, "follows"},
		"whose join names both":       {joining(starting(exporter, all), "new1", "old2"), []Report{clone, serving(2, all)}, Run, ""},
		"whose join names two clones": {joining(starting(exporter, all), "new1", "third1"), []Report{clone, other}, Wait, "two clones"},
		"that has run with the original": {
			with(joining(starting(exporter, all), "new1"), func(s *Self) { s.Marks = map[base.NodeID]uint64{1: 500} }), []Report{clone}, Wait, "keeps its data",
		},
	} {
		t.Run(name, func(t *testing.T) { c.check(t, Start(c.self, answersOf(c.answers...))) })
	}
}
