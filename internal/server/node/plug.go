package node

import "github.com/quarrytide/tidemark/internal/system/plug"

// Plug lets a link's reader run the Raft round for the frames that it has read, and write what that round sends.
func (n network) Plug() *plug.Plug { return n.transport.Plug() }
