package supply

import (
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// Only a range's observers can scan it, but any node can send a piece, and sending it to every partner costs several times what making it does.
// Partners write their copies in order, so all of them wait for the node whose scans are furthest behind. That node therefore sends nothing.

const (
	// A node is behind if at least leastBacklog scans have been awaited from it, in the mean, and backlogLead times as many as from each other node.
	leastBacklog, backlogLead = 2, 2
	// backlogMemory is the time over which that mean is taken. A client keeps a list of pieces for about as long.
	backlogMemory = 3 * time.Second
)

// Senders chooses the nodes from which clients should fetch pieces.
type Senders struct {
	nodes []meta.Node
}

// Senders returns the homes that have time to send.
func (s *Supplier) Senders() Senders {
	homes := meta.Exporters(s.fitNodes())
	return Senders{keepingUp(homes, s.awaited.backlogs(homes))}
}

// Of returns a piece's home, or if that is behind, the node that would take its place. The home then sends the piece only to that one.
// It returns the zero node if there is none.
func (s Senders) Of(id piece.ID) meta.Node { return Choose(s.nodes, homeName(id)) }

// keepingUp returns the nodes that are not behind. There is always one, if there is any node.
func keepingUp(nodes []meta.Node, backlogs map[base.NodeID]float64) []meta.Node {
	var all float64
	for _, n := range nodes {
		all += backlogs[n.ID]
	}
	others := float64(len(nodes) - 1)
	return slices.DeleteFunc(slices.Clone(nodes), func(n meta.Node) bool {
		own := backlogs[n.ID]
		return own >= leastBacklog && own*others > backlogLead*(all-own)
	})
}

// backlog is a moving mean, over time, of the requests that are awaited from one node.
type backlog struct {
	mean float64
	at   time.Time
}

// after returns the mean at a time, given how many requests have been awaited since it was last worked out.
func (b backlog) after(requests int, now time.Time) backlog {
	kept := math.Exp(-now.Sub(b.at).Seconds() / backlogMemory.Seconds())
	return backlog{b.mean*kept + float64(requests)*(1-kept), now}
}
