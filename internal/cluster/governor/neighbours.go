package governor

// Seat is what a node uses of its machine.
type Seat struct {
	Machine string // empty if that is not known
	Disk    uint64 // the device of its file system
	Cores   []byte // a bit for each that it may run on
}

// Sharing is what a dedicated node has in common with nodes that have live traffic.
type Sharing uint32

// The things that can be shared.
const (
	SharesDisk Sharing = 1 << iota
	SharesCores
)

// With returns what two seats share.
func (s Seat) With(other Seat) (shared Sharing) {
	if s.Machine == "" || s.Machine != other.Machine {
		return 0
	}
	if s.Disk == other.Disk {
		shared |= SharesDisk
	}
	for i := range min(len(s.Cores), len(other.Cores)) {
		if s.Cores[i]&other.Cores[i] != 0 {
			shared |= SharesCores
		}
	}
	return shared
}

// Share tells a dedicated node's governor what to make way for, until the next call. With shared cores it
// paces as any other does. With only a disk, it heeds only the [Sync] signal, and the limit that follows from that.
func (g *Governor) Share(shared Sharing) { g.shared.Store(uint32(shared)) }

// Shared returns what [Governor.Share] was last told.
func (g *Governor) Shared() Sharing { return Sharing(g.shared.Load()) }

// narrow leaves in a dedicated node's observation what bears on its neighbours.
func (o *observation) narrow(shared Sharing) {
	if o.live, o.ownCores = shared != 0, shared&SharesCores == 0; o.ownCores {
		o.latency[Read], o.latency[Peer] = 0, 0
	}
	if shared&SharesDisk == 0 {
		o.latency[Sync] = 0
	}
}
