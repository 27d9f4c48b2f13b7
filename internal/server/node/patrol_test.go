package node

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/transport"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

func TestAPeerThatHasForgottenARunIsRefusedAndExamined(t *testing.T) {
	n, log := &Node{folder: must.Get(folder.Open(vfs.Default, t.TempDir()))}, must.Get(raftlog.Open(vfs.Default, t.TempDir(), 1<<20))
	defer n.folder.Close()
	defer log.Close()
	must.Do(n.folder.Load())
	must.Do(n.folder.Update(func(id *folder.Identity) { id.Members = oldPlaces }))
	n.log.Store(log)
	log.Witness(2, 50)
	g := gate{route.NewBook(nil), n, &hearsay{node: n}}
	must.Do(g.Admit(transport.Identity{Node: 2, Token: "b", Gaps: [][2]uint64{{50, 100}}}, "honest"))
	must.Equal(t, "it is refused", g.Admit(transport.Identity{Node: 2, Token: "b", Gaps: [][2]uint64{{49, 100}}}, "forgetful") != nil, true)
	must.Equal(t, "the suspects", n.suspects.take(), map[string]uint64{"forgetful": 50})

	follower := transport.Identity{Node: 3, Token: "c", Hearsay: []base.Gap{{Node: 2, Before: 50, After: 100}}}
	must.Do(g.Admit(follower, "honest"))
	follower.Hearsay[0].Before--
	must.Equal(t, "its follower is refused", g.Admit(follower, "follower") != nil, true)
	must.Equal(t, "those that told of it", g.hearsay.tellers.take(), map[string]base.NodeID{"follower": 2})

	must.Do(n.folder.Update(func(id *folder.Identity) { id.Members = oldPlaces[1:] }))
	must.Equal(t, "one that has left is refused", g.Admit(transport.Identity{Node: 1, Token: "a"}, "left") != nil, true)
	must.Equal(t, "one with a member's id is refused", g.Admit(transport.Identity{Node: 3, Token: "x"}, "other") != nil, true)
	must.Do(g.Admit(transport.Identity{Node: 4, Token: "d"}, "newcomer"))
}

func TestAnExportNodeFollowsARollbackToBeforeAMemberLeft(t *testing.T) {
	n, log := &Node{folder: must.Get(folder.Open(vfs.Default, t.TempDir()))}, must.Get(raftlog.Open(vfs.Default, t.TempDir(), 1<<20))
	defer n.folder.Close()
	defer log.Close()
	later := append(slices.Clone(oldPlaces[1:]), meta.Node{ID: 4, Token: "d"})
	must.Do(n.folder.Load())
	must.Do(n.folder.Update(func(id *folder.Identity) { id.Members = later }))
	n.log.Store(log)
	n.followRollback(peerInfo{Node: 1, Token: "a", Serving: true, Members: oldPlaces[:1]}, 0)
	must.Equal(t, "the members beside a splinter", n.folder.Identity().Members, later)
	n.followRollback(peerInfo{Node: 1, Token: "a", Serving: true, Members: oldPlaces}, 0)
	must.Equal(t, "the members beside most of the cluster", n.folder.Identity().Members, oldPlaces)
}

func TestANewMemberTakesNoGapsFromASplinter(t *testing.T) {
	n, log := &Node{folder: must.Get(folder.Open(vfs.Default, t.TempDir()))}, must.Get(raftlog.Open(vfs.Default, t.TempDir(), 1<<20))
	defer n.folder.Close()
	defer log.Close()
	must.Do(n.folder.Load())
	must.Do(n.folder.Update(func(id *folder.Identity) { id.Members = oldPlaces }))
	n.log.Store(log)
	n.transport = must.Get(transport.New(transport.Config{Addr: "new", Secret: make([]byte, 32)}))
	defer n.transport.Close()
	g, peer := gate{route.NewBook(nil), n, &hearsay{node: n}}, transport.Identity{Node: 1, Token: "a", Gaps: [][2]uint64{{1, 9}}}
	g.Met(peer, "old1")
	must.Equal(t, "the gaps of a peer of which it has no mark", len(g.hearsay.self.Hearsay), 0)
	log.Witness(1, 1)
	g.Met(peer, "old1")
	must.Equal(t, "the gaps of one that it could judge", len(g.hearsay.self.Hearsay), 1)
	n.objection.splinter.Store(errCutOff)
	must.Equal(t, "a splinter that was told refuses its peers", g.Admit(peer, "old1") != nil, true)
}
