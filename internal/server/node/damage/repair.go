package damage

import (
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A repair is tried again after a pause that grows, since each try reads the bad files.
const firstRepairPause, longestRepairPause = time.Second, time.Minute

var errStillNeeded = errors.New("a bad block hides records that are still needed. If they are rows, 'tidemark ranges recover' gives them up. " +
	"If they are old versions, they go with their exports and snapshots")

// Repair runs on a node with a bad block. A cluster of one or two cannot spare it, so it mends what it can from its
// peer, drops its bad blocks in place once they hide nothing that is needed, and then starts again as a sound node.
func (h *Handler) Repair(host *replica.Host) {
	var bad []store.TableFile
	searched, replicas := false, host.Replicas()
	for pause, waited := firstRepairPause, time.Duration(0); wait.For(h.life, firstRepairPause) == nil; {
		if now := host.Replicas(); !slices.Equal(now, replicas) { // a mending or a recovery may have covered a block
			replicas, pause = now, firstRepairPause
		}
		if waited += firstRepairPause; waited < pause || !h.mustRepairItself() {
			continue
		}
		var err error
		if !searched {
			bad, err = h.findBadTables(host.Store)
			searched = err == nil
		}
		for err == nil && len(bad) > 0 {
			if err = dropBadBlocks(host, bad[0]); err == nil {
				bad = bad[1:]
			}
		}
		if err == nil && h.mustRepairItself() {
			if err = h.cfg.Folder.ClearBadBlock(); err == nil {
				h.cfg.Logger.Info("the store has no bad block any more, so the node starts again")
				h.RestartForBadBlock()
			}
		}
		if pause, waited, replicas = min(2*pause, longestRepairPause), 0, host.Replicas(); err != nil && h.life.Err() == nil {
			h.cfg.Logger.Error("the store cannot drop its bad blocks yet", "error", err)
		}
	}
}

// mustRepairItself reports whether the cluster is too small to rebuild this node, and has all the nodes that a restart would wait for.
func (h *Handler) mustRepairItself() bool {
	view, err := h.cfg.Directory.View()
	absent := func(m meta.Node) bool { return m.ID != h.cfg.Directory.Self() && !m.Lost && !h.cfg.Book.Alive(m.ID) }
	return err == nil && h.cfg.Folder.Role() == meta.StorageNode && view.Replicas < meta.MaxReplicas && !slices.ContainsFunc(meta.StorageNode.Among(view.Nodes), absent)
}

func (h *Handler) findBadTables(db *store.Store) (bad []store.TableFile, _ error) {
	for _, table := range db.TableFiles() {
		if err := db.ScrubTable(table, func(bytes int) error { return h.permitScrub(h.life, bytes) }); store.IsCorrupt(err) {
			bad = append(bad, table)
		} else if err != nil {
			return nil, err
		}
	}
	return bad, nil
}

func dropBadBlocks(host *replica.Host, table store.TableFile) error {
	doubts, err := host.Store.Rewrite(table)
	if len(doubts) > 0 {
		host.MendWithin(host.DeleteUnowned(doubts))
		doubts, err = host.Store.Rewrite(table)
	}
	if len(doubts) > 0 {
		return errStillNeeded
	}
	return err
}
