package membership

import (
	"fmt"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/server/rescue"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// KeepTails writes out the tails of the logs whenever the node has passed a vouch that was made without it, and admits no peer until then.
// No mark need show those entries, since the voter that was vouched for may have logged them after this node last heard from it.
func (g *Guard) KeepTails(host *replica.Host, files vfs.FS) {
	for {
		if g.cfg.Peers.OwesTails() {
			g.keepTails(host, files)
		}
		select {
		case <-g.cfg.Peers.TailsWanted():
		case <-g.life.Done():
			return
		}
	}
}

func (g *Guard) keepTails(host *replica.Host, files vfs.FS) {
	defer g.cfg.Peers.NoteTailsKept() // even if that has failed, since the cluster may need this node
	ends := host.TailEnds()
	if len(ends) == 0 {
		return
	}
	path := files.PathJoin(g.cfg.Folder.Dir(), "rescued", fmt.Sprintf("last-writes-%d.pending", host.Log.Seq()))
	if err := rescue.Tails(files, path, host); err != nil {
		g.cfg.Logger.Error("could not keep this node's last writes, which are lost if a vouch that it has missed was wrong", "error", err)
		return
	}
	g.cfg.Logger.Info("this node has missed a vouch, and has written its last writes out", "file", path)
	go func() {
		for caughtUp := false; !caughtUp && len(ends) > 0; maps.DeleteFunc(ends, host.HasApplied) {
			if wait.For(g.life, peers.RetryPause) != nil {
				return
			}
			caughtUp = g.cfg.Directory.IsCurrent() && len(host.Unconfirmed()) == 0 && wait.For(g.life, watchEvery) == nil
		}
		if info, err := files.Stat(path); len(ends) == 0 || err == nil && info.Size() == 0 {
			_ = rescue.Discard(files, path) // it is only litter
			return
		}
		g.cfg.Logger.Warn("a disk was vouched for while this node was away, and the cluster may lack this node's last writes, so they are kept in a file. "+
			"If no disk had been rolled back, none of those that it lacks was acknowledged, and you can delete the file", "file", path)
	}()
}
