package witness

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// presumption makes the waivers of a node that counts beside other restarted voters, so that a witness which comes later can still show that two had gone back.
// It belongs to [Inquiry.Run].
type presumption struct {
	*Inquiry
	partners   []base.NodeID   // they have voted beside this node in a group with an unconfirmed voter
	lastMember base.NodeID     // the highest id that the folder knew at the start
	last       identity.Waiver // that this made
}

func (p *presumption) notePartners(host *replica.Host) {
	if len(host.Unconfirmed()) > 0 {
		p.partners = slices.Compact(slices.Sorted(slices.Values(append(p.partners, host.Needed()...))))
	}
}

// askExportNodes gives them one round's time, since no write may wait longer for one. A call fails at once for a while after a failed dial.
func (p *presumption) askExportNodes() {
	for began := time.Now(); len(p.openGaps()) > 0 && time.Since(began) < peers.AskTime; {
		p.askWitnesses(p.addresses(p.silent(meta.ExportNode)))
		if len(p.silent(meta.ExportNode)) == 0 || wait.For(p.life, peers.RetryPause) != nil {
			return
		}
	}
}

func (p *presumption) addresses(nodes []meta.Node) (addrs []string) {
	for _, m := range p.cfg.Book.Latest(nodes) {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

// waive makes a waiver, unless the last covers as much. tables says that the storage nodes which are still silent will not be waited for.
// A disk that is known to have gone back presumes nothing, and nor does the acceptance of its loss keep out a storage node, which may have the writes.
func (p *presumption) waive(tables bool) {
	if p.owesWaiver.Load() {
		defer p.owesWaiver.Store(false)
	}
	id := p.cfg.Folder.Identity()
	w := identity.Waiver{Node: id.Node, Gaps: p.openGaps(), Standing: identity.Presumed}
	if len(w.Gaps) == 0 || p.cfg.Folder.Version() < identity.WaiversSince {
		return
	}
	w.With = p.fellows()
	if len(w.With) == 0 || p.WentBack() {
		return
	}
	members, unheard := p.cfg.Peers.Roster().Members, p.silent(meta.ExportNode)
	if len(id.Accepted) > 0 {
		unheard = meta.ExportNode.Among(members)
	} else if tables {
		unheard = append(unheard, p.silent(meta.StorageNode)...)
	}
	for _, m := range append(unheard, p.departed()...) {
		if m.ID <= p.lastMember { // any later one has joined this history
			w.Unheard = append(w.Unheard, m.ID)
		}
	}
	if p.answeredFor.Load() || len(id.Accepted) > 0 {
		w.Standing = identity.Vouched
	}
	if p.last.Covers(w) {
		return
	}
	w.Number = p.nextNumber()
	p.last = w
	p.cfg.Peers.TakeWaivers(identity.Waivers{w})
	if len(w.Unheard) > 0 {
		heard := slices.DeleteFunc(slices.Clone(members), func(m meta.Node) bool { return m.ID == id.Node || !p.hasHeard(m.ID) })
		p.cfg.Peers.Tell(p.life, p.addresses(heard), identity.Waivers{w})
	}
}

// fellows first asks the partners that have begun a run since they were last heard.
func (p *presumption) fellows() []identity.Fellow {
	var addrs []string
	p.mu.Lock()
	for _, node := range p.partners {
		if !p.restarts.Knows(node, p.cfg.Book.Transport.Run(node)) && p.cfg.Book.Alive(node) {
			addrs = append(addrs, p.cfg.Book.Addr(node))
		}
	}
	p.mu.Unlock()
	if len(addrs) > 0 {
		p.askWitnesses(addrs)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.restarts.Fellows(p.partners)
}
