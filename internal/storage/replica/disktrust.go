package replica

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// DiskTrust is what a host has learnt about its disk. A process that replaces itself may hand that on in memory,
// where no image can bring it back. Otherwise each bad block would cost its node's ranges a confirmed voter.
type DiskTrust struct {
	Vouched, Meta bool
	Spans         []base.Span
}

// DiskTrust returns what the host has learnt so far, or nothing once it has stopped.
func (h *Host) DiskTrust() DiskTrust {
	found := make(chan DiskTrust, 1)
	if h.inRaft(func() { t := h.raft.trust; found <- DiskTrust{t.vouched, t.meta, slices.Clone(t.spans)} }) != nil {
		return DiskTrust{}
	}
	return <-found
}
