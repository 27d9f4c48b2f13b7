package api

import (
	"hash/crc32"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func (s *server) downloadURLs(c *call, e *meta.Export) []string {
	urls, path := s.downloadRoots(c.view, e), s.signer.DownloadPath(e, c.holder())
	for i := range urls {
		urls[i] += path
	}
	return urls
}

// downloadRoots returns the URLs of one or more nodes that serve an export.
func (s *server) downloadRoots(v *meta.View, e *meta.Export) (urls []string) {
	self, live := s.Cluster.Self(), s.Cluster.LiveNodes()
	if me := v.Node(self); me != nil && !slices.Contains(live, *me) {
		live = append(slices.Clip(live), *me)
	}
	for _, n := range downloadNodes(live, self, e.ID) {
		urls = append(urls, n.PartnerURL())
	}
	if len(urls) == 0 { // an export node that is draining, and sees no other node
		urls = []string{partnerURL(v, self)}
	}
	return urls
}

// downloadNodes lists the nodes that serve exports, and then one storage node if those are export nodes.
// It begins with this node if that is one of them, and otherwise with one that the export's id picks.
// The others follow in a circle, so that the clients of a large cluster do not all fall back on the same few,
// but the zones take turns, so that a client soon leaves one that is lost. Nodes that share a public URL appear once, and slow export nodes follow the others.
func downloadNodes(live []meta.Node, self base.NodeID, export meta.ExportID) (chosen []meta.Node) {
	turns := map[string]int{}
	add := func(nodes []meta.Node, most int) {
		first := slices.IndexFunc(nodes, func(n meta.Node) bool { return n.ID == self })
		if first < 0 {
			first = int(crc32.ChecksumIEEE([]byte(export))>>1) % max(len(nodes), 1)
		}
		for nodes = slices.Concat(nodes[first:], nodes[:first]); len(nodes) > 0 && len(chosen) < most; {
			next := slices.MinFunc(nodes, func(a, b meta.Node) int { return turns[a.Zone] - turns[b.Zone] })
			turns[next.Zone]++
			chosen, nodes = append(chosen, next), slices.DeleteFunc(nodes, func(n meta.Node) bool { return n.PartnerURL() == next.PartnerURL() })
		}
	}
	if exporters := meta.Exporters(live); len(exporters) > 0 && exporters[0].Role == meta.ExportNode {
		add(slices.DeleteFunc(slices.Clone(exporters), func(n meta.Node) bool { return n.Slow }), maxURLs-1)
		add(slices.DeleteFunc(exporters, func(n meta.Node) bool { return !n.Slow || shares(chosen, n) }), maxURLs-1)
		live = slices.DeleteFunc(meta.StorageNode.Among(live), func(n meta.Node) bool { return shares(chosen, n) })
		add(live, len(chosen)+1)
	} else {
		add(exporters, maxURLs)
	}
	return chosen
}

// shares reports whether a node has the public URL of one of some others.
func shares(others []meta.Node, n meta.Node) bool {
	return slices.ContainsFunc(others, func(other meta.Node) bool { return other.PartnerURL() == n.PartnerURL() })
}
