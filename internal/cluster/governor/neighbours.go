package governor

// Footprint is what a node uses of its machine.
type Footprint struct {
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

// With returns what two footprints share.
func (s Footprint) With(other Footprint) (shared Sharing) {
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
// has the CPU limit and the limit on sending. With a shared disk, it heeds the [Sync] signal.
func (g *Governor) Share(shared Sharing) { g.shared.Store(uint32(shared)) }

// Shared returns what [Governor.Share] was last told.
func (g *Governor) Shared() Sharing { return Sharing(g.shared.Load()) }

// narrow leaves in a dedicated node's observation what bears on its neighbours.
func (o *observation) narrow(shared Sharing) {
	o.dedicated = true
	o.live, o.ownCores = shared != 0, shared&SharesCores == 0
	if o.ownCores {
		o.latency[Read], o.latency[Peer] = 0, 0
	}
	if shared&SharesDisk == 0 {
		o.latency[Sync] = 0
	}
}

// lightReadBytes is the most that a node reads from its disk in a period without being blamed for slow syncs.
const lightReadBytes = 256 << 10

// byUse returns what the limits on all work, on sending and on writing each go by. On a dedicated node, a queue holds back only
// the work that can have made it. A slow peer or a slow sync would otherwise all but stop the rendering, for which every partner waits.
func (o observation) byUse() (all, sending, storing observation) {
	all, sending, storing = o, o, o
	sending.used, storing.used = o.sent, o.stored
	storing.excused = [signals]bool{Read: true, Peer: true, Sync: o.stored <= quietUse}
	if o.dedicated { // its reads are answered by other nodes
		all.excused = [signals]bool{Read: true, Peer: true, Sync: !o.readsDisk}
		sending.excused = [signals]bool{Read: true, Sync: true}
	}
	return all, sending, storing
}
