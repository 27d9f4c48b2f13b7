package membership

import (
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/server/rescue"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// tailsPause lies between two tries to write the tails out, each of which may fill the disk.
const tailsPause = 10 * time.Second

const (
	tailsFolder, tailsPrefix, tailsSuffix = "rescued", "last-writes-", ".pending"

	tailsAdvice = "If no disk had been rolled back, none of those that it lacks was acknowledged, and you can delete the file"
)

// KeepTails writes out the tails of the logs whenever the node has passed a waiver that was made without it, and admits no peer until then.
// No mark need show those entries, since a voter that has gone back may have logged them after this node last heard from it.
func (g *Guard) KeepTails(host *replica.Host, files vfs.FS) {
	g.warnOfKeptTails(files)
	for {
		for g.cfg.Peers.OwesTails() {
			if err := g.keepTails(host, files); err == nil {
				g.cfg.Peers.NoteTailsKept()
			} else if g.cfg.Logger.Error("the cluster went on without this node, which rejoins once it can write its last writes out", "error", err); wait.For(g.life, tailsPause) != nil {
				return
			}
		}
		select {
		case <-g.cfg.Peers.TailsWanted():
		case <-g.life.Done():
			return
		}
	}
}

// warnOfKeptTails names the files of earlier runs, which may have ended before they could compare them with the cluster, or warn of them.
func (g *Guard) warnOfKeptTails(files vfs.FS) {
	dir := files.PathJoin(g.cfg.Folder.Dir(), tailsFolder)
	names, _ := files.List(dir) // most nodes have no such folder
	for _, name := range names {
		if strings.HasPrefix(name, tailsPrefix) && strings.HasSuffix(name, tailsSuffix) {
			g.cfg.Logger.Warn("the cluster may lack this node's last writes of an earlier run, which are kept in a file. "+tailsAdvice, "file", files.PathJoin(dir, name))
		}
	}
}

func (g *Guard) keepTails(host *replica.Host, files vfs.FS) error {
	ends := host.TailEnds()
	if len(ends) == 0 {
		return nil
	}
	path := files.PathJoin(g.cfg.Folder.Dir(), tailsFolder, fmt.Sprint(tailsPrefix, host.Log.Seq(), tailsSuffix))
	if err := rescue.Tails(files, path, host); err != nil {
		return err
	}
	g.cfg.Logger.Info("the cluster went on without this node, which has written its last writes out", "file", path)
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
		g.cfg.Logger.Warn("other nodes restarted or were vouched for while this node was away, and the cluster may lack this node's last writes, so they are kept in a file. "+
			tailsAdvice, "file", path)
	}()
	return nil
}
