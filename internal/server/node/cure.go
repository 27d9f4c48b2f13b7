package node

import (
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A cure is tried again after a pause that grows, since each try reads the bad files.
const firstCurePause, longestCurePause = time.Second, time.Minute

var errStillNeeded = errors.New("a bad block hides records that are still needed. If they are rows, 'tidemark ranges recover' gives them up. " +
	"If they are old versions, they go with their exports and snapshots")

// cure runs on a node with a bad block. A cluster of one or two cannot spare it, so it mends what it can from its
// peer, drops its bad blocks in place once they hide nothing that is needed, and then starts again as a sound node.
func (n *Node) cure(m *member) {
	var bad []store.TableFile
	searched, replicas := false, m.host.Replicas()
	for pause, waited := firstCurePause, time.Duration(0); wait.For(n.life, firstCurePause) == nil; {
		if now := m.host.Replicas(); !slices.Equal(now, replicas) { // a mending or a recovery may have covered a block
			replicas, pause = now, firstCurePause
		}
		if waited += firstCurePause; waited < pause || !n.mustCureItself() {
			continue
		}
		var err error
		if !searched {
			bad, err = n.findBadTables(m.host.Store)
			searched = err == nil
		}
		for err == nil && len(bad) > 0 {
			if err = dropBadBlocks(m, bad[0]); err == nil {
				bad = bad[1:]
			}
		}
		if err == nil && n.mustCureItself() {
			if err = n.folder.ClearBadBlock(); err == nil {
				n.Logger.Info("the store has no bad block any more, so the node starts again")
				n.restartIf(true, true)
			}
		}
		if pause, waited, replicas = min(2*pause, longestCurePause), 0, m.host.Replicas(); err != nil && n.life.Err() == nil {
			n.Logger.Error("the store cannot drop its bad blocks yet", "error", err)
		}
	}
}

// mustCureItself reports whether the cluster is too small to rebuild this node, and has all the nodes that a restart would wait for.
func (n *Node) mustCureItself() bool {
	view, err := n.directory.View()
	absent := func(m meta.Node) bool { return m.ID != n.directory.Self() && !m.Lost && !n.book.Alive(m.ID) }
	return err == nil && n.folder.Role() == meta.StorageNode && view.Replicas < meta.MaxReplicas && !slices.ContainsFunc(meta.StorageNode.Among(view.Nodes), absent)
}

func (n *Node) findBadTables(db *store.Store) (bad []store.TableFile, _ error) {
	for _, table := range db.TableFiles() {
		if err := db.ScrubTable(table, func(bytes int) error { return n.permitScrub(n.life, bytes) }); store.IsCorrupt(err) {
			bad = append(bad, table)
		} else if err != nil {
			return nil, err
		}
	}
	return bad, nil
}

func dropBadBlocks(m *member, table store.TableFile) error {
	doubts, err := m.host.Store.Rewrite(table)
	if len(doubts) > 0 {
		m.host.MendWithin(m.host.DeleteUnowned(doubts))
		doubts, err = m.host.Store.Rewrite(table)
	}
	if len(doubts) > 0 {
		return errStillNeeded
	}
	return err
}
