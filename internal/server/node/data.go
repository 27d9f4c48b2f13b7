package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/upkeep"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/host"
)

// firstFormatWithOwnMarks is the first disk format whose nodes hear only their own cluster.
const firstFormatWithOwnMarks = 3

func (n *node) openData(ctx context.Context) (*store.Store, error) {
	err := n.folder.Load()
	if host.DiskIsFull(err) { // not even a new identity fits
		if err = n.housekeeper.MakeRoomToJoin(ctx, n.hasRoomToJoin); err == nil {
			err = n.folder.Load()
		}
	}
	if err != nil {
		return nil, err
	}
	id := n.folder.Identity()
	switch {
	case id.Removed:
		n.damage.AwaitHearing(ctx)
		return nil, n.errRemoved()
	case n.folder.HasBadBlock():
		if err := n.damage.MindBadBlock(ctx); err != nil {
			return nil, err
		}
	}
	if id.Node == 0 {
		if err := n.housekeeper.MakeRoomToJoin(ctx, n.hasRoomToJoin); err != nil {
			return nil, err
		}
	}
	// Only the earlier release can mend a torn manifest, and only beside its peers. They would upgrade once this node had answered them.
	if id.Node != 0 && !n.folder.IsMigrated() {
		if err := store.Check(store.Config{FS: n.FS, Dir: n.folder.Data("store")}); err != nil {
			return nil, err
		}
	}
	var db *store.Store
	if err = n.openLog(); err == nil {
		err = n.start(ctx)
	}
	if err == nil {
		db, err = store.Open(store.Config{
			FS: n.FS, Dir: n.folder.Data("store"), MustExist: id.Node != 0, CacheBytes: n.Memory.Rows, Memory: n.Memory.Scale,
			HistoryBytes: upkeep.UsableBytes(n.ExportDiskBytes), Damaged: n.damage.Damaged(), Version: n.folder.Version, Logger: n.Logger, Fail: n.damage.Fail,
			Marks: n.log.Load().CopyOfMarks,
		})
	}
	if err != nil {
		if log := n.log.Swap(nil); log != nil {
			err = errors.Join(err, log.Close())
		}
		return nil, err
	}
	n.AtExit(n.log.Load())
	n.AtExit(db)
	return db, nil
}

// openLog opens the log, after which the node answers its peers' questions.
func (n *node) openLog() error {
	id := n.folder.Identity()
	disk, err := n.FS.GetDiskUsage(n.Dir)
	if err != nil {
		return err
	}
	if !fitsNewStore(disk) { // the disk guard would drop it, but runs only once the store has had room to open
		raftlog.RemoveSpill(n.FS, n.folder.Data("log"))
	}
	log, err := raftlog.Open(n.FS, n.folder.Data("log"), int64(upkeep.LogSegmentBytes(disk)))
	for n.acceptsCut(err) { // zeros can complete a header, whose record is then cut short
		log, err = raftlog.Open(n.FS, n.folder.Data("log"), int64(upkeep.LogSegmentBytes(disk)))
	}
	switch {
	case err != nil:
		return err
	case id.Node == 0: // before any peer is told its token
		err = n.startAfresh(log)
	case id.Format < firstFormatWithOwnMarks:
		err = log.OutrunForeignMarks(id.Node)
	}
	if err != nil {
		return errors.Join(err, log.Close())
	}
	log.RegainMarks(id.Node, store.ReadMarks(n.FS, n.folder.Data("store")), id.Marks)
	log.Shrink(n.Memory.Scale)
	n.log.Store(log)
	return nil
}

// acceptsCut reports whether a log that failed to open has only lost its end, and is now ready to be opened as one that has gone back.
// It can then still vote, without which peers that have restarted too could not confirm each other. No quorum corrects a lone voter.
func (n *node) acceptsCut(err error) bool {
	id := n.folder.Identity()
	cut, isCut := errors.AsType[*raftlog.CutShortError](err)
	if !isCut || id.Node == 0 || n.peers.VotesAlone() || n.folder.Role() != meta.StorageNode || !n.folder.IsMigrated() {
		return false
	}
	return n.folder.Update(func(id *folder.Identity) {
		id.Reached = max(id.Reached, cut.Seq+1)
		id.Forgot = max(id.Forgot, id.Reached, id.MadeUp+1)
	}) == nil && cut.Accept(n.FS) == nil
}

// startAfresh gives a store that has no id a new token. The folder may be an image from before its node joined,
// or one of many clones, and the cluster would give the old token an id that has voted.
func (n *node) startAfresh(log *raftlog.Log) error {
	if log.Seq() > 0 {
		return fmt.Errorf("%w: its log is a member's, and its identity has no id", folder.ErrDamaged)
	}
	return n.folder.RenewToken()
}

func (n *node) errRemoved() error {
	if n.folder.IsPreserved() {
		return fmt.Errorf("this node was removed from its cluster, and may have writes that the cluster lacks: keep %s, and give the node an empty folder to add it again", n.Dir)
	}
	return fmt.Errorf("this node was removed from its cluster: empty %s to add it again", n.Dir)
}
