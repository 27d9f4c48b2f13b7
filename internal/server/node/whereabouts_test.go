package node

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

var oldPlaces = []meta.Node{{ID: 1, Addr: "old1", Token: "a"}, {ID: 2, Addr: "old2", Token: "b"}, {ID: 3, Addr: "old3", Token: "c"}}

func searchFrom(addr string, moves uint32) *search {
	return &search{cluster: "ours", self: meta.Node{ID: 1, Addr: addr, Moves: moves}, members: slices.Clone(oldPlaces)}
}

func at(id base.NodeID, addr string, moves uint32, members ...meta.Node) peerInfo {
	return peerInfo{Cluster: "ours", Node: id, Addr: addr, Moves: moves, Members: members}
}

func byAddr(all ...peerInfo) map[string]peerInfo {
	answers := map[string]peerInfo{}
	for _, t := range all {
		answers[t.Addr] = t
	}
	return answers
}

func TestAMovedNodeFindsTheOthersThatHaveMoved(t *testing.T) {
	s, two := searchFrom("new1", 1), at(2, "new2", 1, oldPlaces...)
	two.Callers = []string{"new3"}
	_, settled, err := s.take(byAddr(two))
	must.Do(err)
	must.Equal(t, "it is settled with an address left to ask", settled, false)
	must.Equal(t, "the leads", s.leads(), []string{"new3", "old1"})

	stranger := peerInfo{Cluster: "theirs", Node: 1, Addr: "old1"}
	answers := byAddr(two, at(3, "new3", 1, oldPlaces...), at(1, "new1", 1), stranger)
	_, _, _ = s.take(answers)
	fellows, settled, err := s.take(answers)
	must.Do(err)
	must.Equal(t, "it is settled, with both fellows", settled && len(fellows) == 2, true)
	must.Equal(t, "their addresses", []string{s.members[1].Addr, s.members[2].Addr}, []string{"new2", "new3"})

	fellows, _, _ = s.take(byAddr(at(2, "old2", 0, oldPlaces...)))
	must.Equal(t, "an original counts once its copy is known", len(fellows) > 0 || s.members[1].Addr != "new2", false)
}

func TestNothingIsLearntWhileTwoNodesClaimOneID(t *testing.T) {
	s := searchFrom("new1", 1)
	fellows, settled, err := s.take(byAddr(at(2, "old2", 0), at(2, "new2", 1)))
	if len(fellows) > 0 || settled || err != nil || !slices.Equal(s.members, oldPlaces) {
		t.Errorf("it gave %v, %t and %v, and has %v", fellows, settled, err, s.members)
	}
}

func TestAFolderDoesNotStartBesideOrAfterItsCopy(t *testing.T) {
	moved := meta.Node{ID: 1, Addr: "new1", Moves: 1}
	for want, c := range map[string]struct {
		s      *search
		answer peerInfo
	}{
		"node 1 is running at old1 too": {searchFrom("new1", 1), at(1, "old1", 0)},
		"node 1 has moved to new1":      {searchFrom("old1", 0), at(2, "old2", 0, moved)},
	} {
		if _, _, err := c.s.take(byAddr(c.answer)); err == nil || !strings.Contains(err.Error(), want) || errors.Is(err, replica.ErrWentBack) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestANewStoreJoinsOnlyWhereItIsSure(t *testing.T) {
	ours, theirs := at(2, "old2", 0, oldPlaces...), peerInfo{Cluster: "theirs", Addr: "old3", Members: []meta.Node{{ID: 1, Token: "x"}}}
	must.Equal(t, "with one cluster", must.Get(clusterToJoin(byAddr(ours, peerInfo{Addr: "new"}), nil)), "old2")
	must.Equal(t, "in place of a store that was set aside", must.Get(clusterToJoin(byAddr(ours, theirs), oldPlaces)), "old2")
	must.Equal(t, "while its own cluster is silent", must.Get(clusterToJoin(byAddr(theirs), oldPlaces)), "")
	if _, err := clusterToJoin(byAddr(ours, theirs), nil); err == nil || !strings.Contains(err.Error(), "old2 and old3 belong to different clusters") {
		t.Errorf("with two clusters, it gave %v", err)
	}
}

func TestAMovedNodeAsksThoseThatHaveAskedIt(t *testing.T) {
	s, own := searchFrom("new1", 1), at(1, "new1", 1)
	own.Callers = []string{"new2", "new3"}
	_, _, err := s.take(byAddr(own))
	must.Do(err)
	must.Equal(t, "the leads", s.leads(), []string{"new2", "new3", "old1"})
}

func TestAnOriginalHearsOfACopyThatIsAboutToTakeItsPlace(t *testing.T) {
	var peer callers
	peer.note(vouchQuestion{Cluster: "ours", Node: 1, Addr: "new1", Moved: true}, "ours")
	must.Equal(t, "what another node is told", len(peer.note(vouchQuestion{Cluster: "ours", Node: 3, Addr: "old3"}, "ours")), 0)
	s, two, twin := searchFrom("old1", 0), at(2, "old2", 0, oldPlaces...), at(1, "new1", 1)
	two.Callers = peer.note(vouchQuestion{Cluster: "ours", Node: 1, Addr: "old1"}, "ours")
	for _, answers := range []map[string]peerInfo{byAddr(two), byAddr(two, twin)} {
		_, settled, err := s.take(answers)
		must.Do(err)
		must.Equal(t, "it is settled", settled, false)
	}
	must.Equal(t, "the leads", s.leads(), []string{"new1", "old1"})
	twin.Running = true
	if _, _, err := s.take(byAddr(two, twin)); err == nil {
		t.Error("it starts beside its copy")
	}
}
