package faults

import (
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// SlowLinks has the nodes of a cluster that is yet to start talk through relays, until stop is called.
// slow is their [localcluster.Network.Choke].
func SlowLinks(cfg *localcluster.Config) (slow func(time.Duration), stop func()) {
	n := localcluster.NewNetwork(0)
	cfg.Advertise, cfg.OnNew = localcluster.RelayHost, n.Attach
	return n.Choke, n.Close
}
