package witness

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// leastPledgers is the least cluster whose meta group can start without one of its voters.
	leastPledgers = 5
	// noteTime bounds one try at a note.
	noteTime = time.Second
)

// Pledger keeps a storage node's pledge to the meta group. See [meta.Pledge].
type Pledger struct {
	Meta    *control.Client
	Ranges  *route.Map
	Inquiry *Inquiry
	Version func() base.Version
}

func (p Pledger) ask(ctx context.Context, c *meta.Command) ([]meta.Pledge, error) {
	ctx, cancel := context.WithTimeout(ctx, noteTime)
	defer cancel()
	resp, err := p.Meta.Call(ctx, &control.Request{Command: c})
	return resp.Result.Pledges, err
}

// Note is [replica.Config.Note].
func (p Pledger) Note(ctx context.Context, notes []base.Note) (taken []base.Note, _ error) {
	records, err := p.ask(ctx, &meta.Command{Notes: notes})
	for _, record := range records {
		taken = append(taken, record.Note)
	}
	return taken, err
}

// Uncovered is [replica.Config.Uncovered]. Two disks that are known to have gone back must not outvote the third, even once an operator has accepted the loss.
func (p Pledger) Uncovered(id base.RangeID) bool {
	return p.Inquiry.Doubts(id) || p.Inquiry.everBack.Load() || len(p.Inquiry.cfg.Folder.Identity().Accepted) > 0
}

// Run learns whether the log reaches the node's last note, and then pledges for as long as the cluster is large enough.
// The host begins bound, since an earlier run may have pledged.
func (p Pledger) Run(host *replica.Host) {
	life, log, own := p.Inquiry.life, host.Log, base.Note{Node: host.Node, Run: host.Run}
	var record []meta.Pledge
	for pause := time.Duration(0); len(record) != 1; pause = recheckEvery / 10 {
		if wait.For(life, pause) != nil {
			return
		}
		if p.Version() >= meta.PledgesSince {
			record, _ = p.ask(life, &meta.Command{Notes: []base.Note{own}})
		}
	}
	if record[0].Run != own.Run { // a later run has begun
		return
	}
	if record[0].Covers(log.Gaps(), log.Seq()) {
		host.Cover()
	}
	given, renewed := record[0].Given, false
	_, _ = host.Bind(given) // fails only when the host stops
	for ; life.Err() == nil; _ = wait.For(life, recheckEvery) {
		switch wanted := p.isLargeEnough(); {
		case wanted && !renewed && p.isWhole(host):
			given = true
			seq, err := host.Bind(true)
			renewed = err == nil && p.give(life, meta.Pledge{Note: base.Note{Node: own.Node, Run: own.Run, Seq: seq}, Given: true, Line: log.Gaps().End()})
		case !wanted && given && p.give(life, meta.Pledge{Note: own}):
			given, renewed = false, false
			_, _ = host.Bind(false) // likewise
		}
	}
}

func (p Pledger) give(ctx context.Context, pledge meta.Pledge) bool {
	record, err := p.ask(ctx, &meta.Command{Pledge: &pledge})
	return err == nil && len(record) == 1 && record[0].Run == pledge.Run
}

func (p Pledger) isLargeEnough() bool {
	members := meta.StorageNode.Among(p.Inquiry.cfg.Peers.Roster().Members)
	return len(slices.DeleteFunc(members, func(m meta.Node) bool { return m.Lost })) >= leastPledgers
}

// isWhole reports whether the node has made up for all that it may have forgotten, even a replica that it lacks.
func (p Pledger) isWhole(host *replica.Host) bool {
	var own []base.Descriptor
	for _, r := range p.Ranges.All() {
		if _, member := r.Descriptor.On(host.Node); member && r.Descriptor.ID != base.MetaRange {
			own = append(own, r.Descriptor)
		}
	}
	return p.Inquiry.cfg.Directory.IsCurrent() && len(host.Unconfirmed()) == 0 && host.Trusts(own)
}
