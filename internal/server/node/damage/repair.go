package damage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A repair is tried again after a pause that grows, since each try reads the bad files.
const firstRepairPause, longestRepairPause = time.Second, time.Minute

var errStillNeeded = errors.New("a bad block hides records that are still needed. If they are rows, 'tidemark ranges recover' gives them up. " +
	"If they are old versions, they go with their exports and snapshots")

// rebuildPatience is how long a node of a larger cluster waits to be given up and rebuilt, before it repairs itself.
const rebuildPatience = 20 * time.Second

// Repair runs on a node with a bad block that the cluster cannot spare, since it has only one or two nodes, or since the others are damaged too.
// It mends what it can from its peers, drops its bad blocks in place once they hide nothing that is needed, and then starts again as a sound node.
func (h *Handler) Repair(host *replica.Host) {
	if h.cfg.Folder.Role() != meta.StorageNode {
		return
	}
	var bad []store.TableFile
	var broken []statemachine.Interval
	var damagedFor, completeFor time.Duration
	searched, replicas := false, host.Replicas()
	for pause, waited := firstRepairPause, time.Duration(0); wait.For(h.life, firstRepairPause) == nil; {
		if now := host.Replicas(); !slices.Equal(now, replicas) { // a mending or a recovery may have covered a block
			replicas, pause = now, firstRepairPause
		}
		patience, complete := h.outlook()
		damagedFor, completeFor = damagedFor+firstRepairPause, completeFor+firstRepairPause
		if !complete {
			completeFor = 0
		} else if completeFor == patience+firstRepairPause {
			pause = firstRepairPause
		}
		waited += firstRepairPause
		if waited < pause || damagedFor <= patience {
			continue
		}
		var err error
		if !searched {
			bad, broken, err = h.findDamage(host.Store)
			searched = err == nil
		}
		var hidden []statemachine.Interval
		bad = slices.DeleteFunc(bad, func(table store.TableFile) bool {
			needed, failure := dropBadBlocks(host, table)
			hidden, err = append(hidden, needed...), cmp.Or(err, failure)
			return failure == nil
		})
		if len(broken) > 0 {
			broken = mendBrokenRows(host, broken)
		}
		if len(broken) > 0 {
			hidden, err = append(hidden, broken...), cmp.Or(err, stillNeeded(broken))
		}
		host.NoteUnmended(hidden)
		_, complete = h.outlook()
		if err == nil && complete && completeFor > patience {
			if err = h.cfg.Folder.ClearBadBlock(); err == nil {
				h.cfg.Logger.Info("the store has no bad block any more, so the node starts again")
				h.RestartForBadBlock()
			}
		}
		pause, waited, replicas = min(2*pause, longestRepairPause), 0, host.Replicas()
		if err != nil && h.life.Err() == nil {
			h.cfg.Logger.Error("the store cannot drop its bad blocks yet", "error", err)
		}
	}
}

// outlook returns how long to wait for a rebuild, and whether the cluster has all the nodes that a restart would wait for.
func (h *Handler) outlook() (patience time.Duration, complete bool) {
	view, err := h.cfg.Directory.View()
	if err != nil {
		return rebuildPatience, false
	}
	absent := func(m meta.Node) bool { return m.ID != h.cfg.Directory.Self() && !m.Lost && !h.cfg.Book.Alive(m.ID) }
	complete = !slices.ContainsFunc(meta.StorageNode.Among(view.Nodes), absent)
	if complete && view.Replicas < meta.MaxReplicas {
		return 0, true
	}
	return rebuildPatience, complete
}

// findDamage looks for broken rows only if every file is sound, since a bad block would stop that search.
func (h *Handler) findDamage(db *store.Store) (bad []store.TableFile, broken []statemachine.Interval, err error) {
	pace := func(bytes int) error { return h.permitScrub(h.life, bytes) }
	for _, table := range db.TableFiles() {
		if err := db.ScrubTable(table, pace); store.IsCorrupt(err) {
			bad = append(bad, table)
		} else if err != nil {
			return nil, nil, err
		}
	}
	if len(bad) == 0 {
		broken, err = db.BrokenRows(record.WholeSpace(statemachine.RowSpace), pace)
	}
	return bad, broken, err
}

// mendBrokenRows returns those that are left.
func mendBrokenRows(host *replica.Host, broken []statemachine.Interval) []statemachine.Interval {
	host.MendWithin(host.DeleteUnowned(broken))
	return slices.DeleteFunc(broken, func(row statemachine.Interval) bool {
		still, err := host.Store.BrokenRows(row, func(int) error { return nil })
		return err == nil && len(still) == 0
	})
}

func stillNeeded(taints []statemachine.Interval) error {
	return fmt.Errorf("%w. The first is at the key %q", errStillNeeded, taints[0].Start)
}

func dropBadBlocks(host *replica.Host, table store.TableFile) (needed []statemachine.Interval, _ error) {
	taints, err := host.Store.Rewrite(table)
	if len(taints) > 0 {
		host.MendWithin(host.DeleteUnowned(taints))
		taints, err = host.Store.Rewrite(table)
	}
	if len(taints) > 0 {
		return taints, stillNeeded(taints)
	}
	return nil, err
}
