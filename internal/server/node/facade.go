package node

import (
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
)

// facade joins a node's parts into the [api.Cluster] and the [export.Source].
type facade struct {
	*Node
	*directory.Directory
	*catalog.Client
}

func (n *Node) cluster() *facade { return &facade{n, n.directory, n.catalog} }
