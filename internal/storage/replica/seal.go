package replica

// Seal closes the host, and returns what it had learnt about its disk. Its replicas then neither write nor confirm a read, so a successor may take their place.
func (h *Host) Seal() DiskTrust {
	learnt := h.DiskTrust()
	h.Close()
	for _, r := range h.Replicas() {
		r.confirmed.Store(false)
		r.readState.Store(nil)
	}
	return learnt
}
