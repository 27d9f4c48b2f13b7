package client

// An address can come to lead to another cluster that takes the same keys, such as a clone or one restored from a backup.
// So a client keeps to the cluster that first serves it at a given URL. It names that in every request, and other clusters' nodes refuse those.
//
// Nodes of release 0.4 and before neither give a name nor check one. They are trusted at the given URLs,
// and elsewhere only until a given URL has named a cluster.

import (
	"net/http"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
)

// claim is what a node last said of its cluster.
type claim struct{ name, former string }

// ownCluster returns the name of the client's cluster. That is empty until a given URL has named one, and [base.NoCluster] while they only say so.
func (s *nodeSet) ownCluster() string {
	if name := s.cluster.Load(); name != nil {
		return *name
	}
	return ""
}

// ClusterName returns the name of the cluster that the client keeps to, once that has answered. A clone has another, and so has a cluster that has moved.
func (c *Client) ClusterName() string { return c.nodes.ownCluster() }

func isClusterName(name string) bool { return name != "" && name != base.NoCluster }

func (n *node) claimed() claim {
	if c := n.claim.Load(); c != nil {
		return *c
	}
	return claim{}
}

// isOurs reports whether a node may be used if it gives some name.
func (s *nodeSet) isOurs(n *node, name string) bool {
	own := s.ownCluster()
	if !isClusterName(own) {
		return n.given || own == ""
	}
	return name == own || n.given && !isClusterName(name)
}

// otherClusterError says that an answer came from a node that is not of the client's cluster.
type otherClusterError struct {
	refused bool // so it has done nothing
}

func (*otherClusterError) Error() string {
	return "the node there is not known to belong to the cluster that this client has been using"
}

// exchange sends a request to a node, for the client's cluster. Every request goes through it.
func (s *nodeSet) exchange(n *node, req *http.Request) (*http.Response, error) {
	if own := s.ownCluster(); isClusterName(own) {
		req.Header[base.ClusterHeader] = []string{own}
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil || resp.StatusCode >= http.StatusMultipleChoices && resp.Header.Get(errorHeader) == "" { // a proxy's error says nothing of the node
		return resp, err
	}
	said := claim{resp.Header.Get(base.ClusterHeader), resp.Header.Get(base.FormerClustersHeader)}
	if said != n.claimed() {
		n.claim.Store(new(said))
	}
	if n.given && said.name != "" && said.name != s.ownCluster() {
		s.chooseCluster(said, accepts(req, resp.StatusCode))
	}
	if !s.isOurs(n, said.name) {
		_ = resp.Body.Close()
		return nil, &otherClusterError{refused: resp.StatusCode == http.StatusServiceUnavailable}
	}
	return resp, nil
}

// accepts reports whether an answer shows that its cluster knows the client's key, or has signed its URL. Every cluster answers the calls that need neither.
func accepts(req *http.Request, status int) bool {
	if strings.HasSuffix(req.URL.Path, "/healthz") || strings.HasSuffix(req.URL.Path, "/v1/public-key") {
		return false
	}
	return status < http.StatusInternalServerError && status != http.StatusUnauthorized && status != http.StatusForbidden
}

// chooseCluster considers the name that a given URL has answered with.
func (s *nodeSet) chooseCluster(said claim, serves bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch own := s.ownCluster(); {
	case !isClusterName(own) && serves:
		s.cluster.Store(&said.name)
	case s.hasMoved(own, said):
		s.cluster.Store(&said.name)
		for _, n := range s.all {
			if stream := n.stream.Load(); stream != nil {
				stream.retire()
			}
		}
	}
}

// hasMoved reports whether the client's cluster has become another. A clone has the same former names as a cluster that has moved,
// so every given URL must lead to the new one, and no node of the old one may still answer.
func (s *nodeSet) hasMoved(own string, to claim) bool {
	return slices.Contains(strings.Fields(to.former), own) && !slices.ContainsFunc(s.all, func(n *node) bool {
		name := n.claimed().name
		return n.given && name != to.name || name == own && (n.up.Load() || n.running.Load())
	})
}
