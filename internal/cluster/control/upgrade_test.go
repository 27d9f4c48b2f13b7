package control

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// This file searches every state of an upgrade of three nodes, which stop, go back, and return on old images at any moment.

const oldVersion, newVersion base.Version = 4, 5

type modelNode struct {
	release base.Version // zero while it is down
	folder  base.Version
	answer  base.Version // to the roll call that is under way
	holds   bool         // its folder has something that is new
	// A connection from each node has at most its version, and then something new, on its way. Either end's stop clears them.
	told, version, news [3]bool
}

type upgradeState struct {
	nodes               [3]modelNode
	proposed, committed bool
}

// upgradeRules are those that a search may leave out.
type upgradeRules struct{ folderRefuses, versionGoesAhead, logDecides bool }

func (n *modelNode) take() bool {
	if n.release == newVersion {
		n.folder = newVersion
	}
	return n.release == newVersion
}

func (s *upgradeState) stop(i int) {
	n := &s.nodes[i]
	n.release, n.told, n.version, n.news = 0, [3]bool{}, [3]bool{}, [3]bool{}
	for j := range s.nodes {
		s.nodes[j].hangUp(i)
	}
}

func (n *modelNode) hangUp(on int) { n.told[on], n.version[on], n.news[on] = false, false, false }

func (rules upgradeRules) successors(from upgradeState) (next []upgradeState) {
	step := func(enabled bool, change func(s *upgradeState)) {
		if s := from; enabled {
			change(&s)
			next = append(next, s)
		}
	}
	var answers []release
	for i, n := range from.nodes {
		answers = append(answers, release{node: base.NodeID(i + 1), latest: n.answer})
		up := n.release != 0
		step(up, func(s *upgradeState) { s.stop(i) })
		step(!up, func(s *upgradeState) { s.nodes[i].folder, s.nodes[i].holds = oldVersion, false })
		step(!up, func(s *upgradeState) { s.nodes[i].release = newVersion })
		step(!up && (n.folder == oldVersion || !rules.folderRefuses), func(s *upgradeState) { s.nodes[i].release = oldVersion })
		step(up && !from.committed, func(s *upgradeState) { s.nodes[i].answer = n.release })
		step(from.committed || from.proposed && !rules.logDecides, func(s *upgradeState) { s.nodes[i].take() })
		for j, sender := range from.nodes {
			step(up && j != i && sender.release == newVersion && sender.folder == newVersion, func(s *upgradeState) {
				to := &s.nodes[i]
				to.version[j] = to.version[j] || rules.versionGoesAhead && !to.told[j]
				to.told[j], to.news[j] = true, true
			})
			step(n.version[j], func(s *upgradeState) {
				s.nodes[i].version[j] = false
				if !s.nodes[i].take() {
					s.nodes[i].hangUp(j)
				}
			})
			step(n.news[j] && !n.version[j], func(s *upgradeState) { s.nodes[i].news[j], s.nodes[i].holds = false, true })
		}
	}
	decided, _ := versionToFinish(oldVersion, answers)
	step(true, func(s *upgradeState) {
		s.proposed = decided == newVersion // otherwise an earlier proposal is lost with its leader
		for i := range s.nodes {
			s.nodes[i].answer = 0
		}
	})
	step(from.proposed, func(s *upgradeState) { s.proposed, s.committed = false, true })
	return next
}

func (s upgradeState) flaw() string {
	switch {
	case slices.ContainsFunc(s.nodes[:], func(n modelNode) bool { return n.holds && n.release == oldVersion }):
		return "the old release runs on something new"
	case !s.committed && slices.ContainsFunc(s.nodes[:], func(n modelNode) bool { return n.folder == newVersion }):
		return "a node cannot go back, though nothing was finished"
	}
	return ""
}

func (rules upgradeRules) search(t *testing.T) (flaw string) {
	first, finished := modelNode{release: oldVersion, folder: oldVersion}, false
	queue := []upgradeState{{nodes: [3]modelNode{first, first, first}}}
	seen := map[upgradeState]bool{queue[0]: true}
	for ; len(queue) > 0; queue = queue[1:] {
		if flaw := queue[0].flaw(); flaw != "" {
			return flaw
		}
		finished = finished || !slices.ContainsFunc(queue[0].nodes[:], func(n modelNode) bool { return !n.holds })
		for _, s := range rules.successors(queue[0]) {
			if !seen[s] {
				seen[s], queue = true, append(queue, s)
			}
		}
	}
	t.Log(len(seen), "states")
	must.Equal(t, "every node comes to use the new version", finished, true)
	return ""
}

func TestTheModelOfAFinishNeedsEachOfItsRules(t *testing.T) {
	quick.SkipUnlessLong(t)
	for rules, want := range map[upgradeRules]string{
		{true, true, true}:  "",
		{false, true, true}: "the old release runs on something new",
		{true, false, true}: "the old release runs on something new",
		{true, true, false}: "a node cannot go back, though nothing was finished",
	} {
		must.Equal(t, "the flaw", rules.search(t), want)
	}
}

func TestAFullDiskHoldsUpOnlyAFinishThatRaisesTheVersion(t *testing.T) {
	members := []release{{1, newVersion, false}, {2, newVersion, true}}
	_, refusal := versionToFinish(oldVersion, members)
	must.Equal(t, "the refusal", refusal, base.Errorf(base.InUse, "the disks of the nodes [2] are full: give them room first"))
	version, _ := versionToFinish(newVersion, members)
	must.Equal(t, "the version", version, newVersion)
}
