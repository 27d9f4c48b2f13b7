package node

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

const (
	heartbeatEvery = 250 * time.Millisecond
	// heartbeatsPerSecond is about what the meta leader gets from a cluster large enough to slow down.
	heartbeatsPerSecond = 400
	heartbeatTime       = time.Second
	// saturatedCore is how much of each second a core is busy, on a node that can do no more.
	saturatedCore = 800 * time.Millisecond
)

func (n *Node) heartbeatLoop(m *member) {
	b := &n.briefing
	for {
		b.mu.Lock()
		answered := b.next
		b.next = make(chan struct{})
		b.mu.Unlock()

		for activity := n.exports.TakeActivity(); ; time.Sleep(retryPause / 4) {
			heard, current := n.heartbeat(m, activity)
			if current {
				break
			}
			if heard {
				activity = n.exports.TakeActivity()
			}
		}
		close(answered)

		// Any request with an unknown key or table asks for a heartbeat, so a flood of them must not set the pace.
		time.Sleep(2 * time.Millisecond)
		select {
		case <-b.wanted:
		case <-time.After(max(heartbeatEvery, time.Duration(len(b.view.Load().Nodes))*time.Second/heartbeatsPerSecond)):
		}
	}
}

// heartbeat reports to the meta leader, and says whether that heard, and whether the node is now up to date.
func (n *Node) heartbeat(m *member, activity []meta.Activity) (heard, current bool) {
	id, sent := n.folder.id(), boottime.Now()
	hb := &control.Heartbeat{
		Cluster: id.Cluster, Node: id.Node, Seq: m.host.Log.Seq(), Wall: time.Now(), Clock: n.clock.now(), Map: meta.MapVersion(n.briefing.mapSeen.Load()),
		Load: n.load(m), Survey: m.keeper.survey.Swap(nil), Activity: activity,
	}
	old := n.briefing.view.Load()
	if old != nil {
		hb.Catalog = old.Version
	}
	ctx, cancel := context.WithTimeout(context.Background(), heartbeatTime)
	defer cancel()
	resp, err := n.meta.Call(ctx, &control.Request{Heartbeat: hb})
	switch {
	case base.CodeOf(err) == base.Forbidden:
		n.fail(err)
	case err != nil:
		m.keeper.survey.CompareAndSwap(nil, hb.Survey)
		return false, false
	case resp.Briefing.Stranger:
		n.leave(old)
	}
	n.absorb(m, resp.Briefing)
	if resp.Briefing.Clock == 0 {
		return true, false
	}
	n.clock.set(resp.Briefing.Clock)
	// A map that lags does no harm, but a node that was away may have gaps in it until the last page.
	current = len(resp.Briefing.Ranges) <= control.MapPage
	if current || int64(sent) < n.briefing.goodTo.Load() {
		n.briefing.goodTo.Store(int64(sent + control.ViewTime))
	}
	return true, current
}

func (n *Node) absorb(m *member, b *control.Briefing) {
	if b.Catalog != nil {
		n.book.Learn(b.Catalog.Nodes)
		n.meta.ShareOracle(len(meta.StorageNode.Among(b.Catalog.Nodes)))
	}
	n.book.SetDown(b.Down)
	n.briefing.full.Store(&b.Full)
	for _, mark := range b.Marks {
		m.host.Log.Witness(mark.Node, mark.Seq)
	}
	n.ranges.Update(b.Ranges...)
	n.briefing.mapSeen.Store(uint64(b.Map))
	if b.Progress != nil {
		n.briefing.view.Store(n.briefing.view.Load().With(b.Progress))
	}
	if b.Catalog == nil {
		return
	}
	view := meta.NewView(*b.Catalog)
	old := n.briefing.view.Swap(view)
	n.exports.Prune(view)
	if old != nil {
		n.logEndings(old, view)
	}
	if old == nil || !sameTables(old, view) {
		n.ranges.Prune(b.Catalog)
		n.briefing.request() // the leader waits to hear that every node knows
		m.keeper.nudge()
	}
}

// sameTables relies on a table going only one way: created, closing, purged.
func sameTables(a, b *meta.View) bool {
	return a.LastTable == b.LastTable && len(a.Tables) == len(b.Tables) && len(a.Closing) == len(b.Closing)
}

// leave handles the news that this store is no longer a member. It does not return.
func (n *Node) leave(last *meta.View) {
	if last == nil || last.Node(n.Self()) == nil || !last.Node(n.Self()).Draining {
		n.fail(fmt.Errorf("%w: the cluster has given it up", errDamaged))
	}
	n.Logger.Info("this node has been drained and removed")
	if err := n.folder.update(func(id *identity) { id.Removed = true }); err != nil {
		n.fail(err)
	}
	n.quit()
	select {}
}

// diskLoad returns the part of the node's load that [control.PressureOf] looks at.
func (n *Node) diskLoad(m *member) meta.Load {
	load := meta.Load{HistoryBytes: m.keeper.historyBytes.Load(), DiskFilling: m.keeper.filling.rate.Load()}
	if disk, err := vfs.Default.GetDiskUsage(n.Dir); err == nil {
		load.DiskBytes, load.DiskFree = int64(disk.TotalBytes), int64(disk.AvailBytes)
	}
	return load
}

func (n *Node) load(m *member) meta.Load {
	load, room := n.diskLoad(m), n.governor.Report()
	load.ReadP99, load.BaselineP99, load.Crowded = room.ReadP99, room.BaselineP99, room.Crowded
	load.ExportRate, load.CacheBytes, load.Budget = n.exports.WireRate(), n.exports.CacheBytes(), m.diskBudget.budget()
	load.Started, load.Replicas = n.started.UnixMicro(), len(m.host.Replicas())
	load.CPU = processCPU()
	load.Saturated, load.DiskBound = room.Saturated, room.DiskBound || m.diskBudget.noCache.Load()
	if m.feed != nil { // an export node has no pace but that of its cores
		load.Saturated = time.Duration(m.keeper.cpu.rate.Load()) > time.Duration(runtime.GOMAXPROCS(0))*saturatedCore
	}
	return load
}

func processCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// remember keeps on disk what the node will need to find its cluster, and the time, after a restart.
func (n *Node) remember(view *meta.View) error {
	id, epoch := n.folder.id(), n.clock.epoch()
	if me := view.Node(id.Node); me != nil && (me.Addr != n.Addr || me.URL != n.URL || me.PublicURL != n.PublicURL.String()) {
		if _, err := n.askMeta(context.Background(), &control.Request{Command: &meta.Command{Join: new(n.self())}}); err != nil {
			return err
		}
	}
	if slices.Equal(id.Members, view.Nodes) && epoch.Sub(id.Epoch).Abs() < time.Second/2 {
		return nil
	}
	if err := n.folder.sweep(view); err != nil {
		return err
	}
	return n.folder.update(func(id *identity) { id.Members, id.Epoch = view.Nodes, epoch })
}
