package api

// A stranger is a connection that has yet to show a key or a signature. net/http limits a header's bytes
// but not its lines, and short lines take up to thirty times their size in memory until the header ends.
// So strangers share a budget for what they have sent. Past it, the oldest are closed.
const (
	maxStrangerBytes = 16 << 20
	// maxCharge is the most that net/http reads of one header, but for what it has read ahead. It holds only one at a time.
	maxCharge = maxHeaderBytes + 4<<10
)

// metered is a connection that reports what is read from it, as those of the node's listener do.
type metered interface{ Meter(count func(bytes int)) }

func (c *connection) received(bytes int) {
	if c.known.Load() {
		return
	}
	cs := c.all
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.known.Load() || cs.open[c.Conn] == nil {
		return
	}
	c.setCharge(min(c.charge+bytes, maxCharge))
	for cs.strangerBytes > maxStrangerBytes { // a stranger is never working, so each round closes some
		cs.evict(func(c *connection) bool { return c.charge > 0 })
	}
}

// recognise notes that a connection has shown a key or a signature.
func (c *connection) recognise() {
	if !c.known.Swap(true) {
		c.all.mu.Lock()
		defer c.all.mu.Unlock()
		c.setCharge(0)
	}
}

// setCharge needs c.all.mu.
func (c *connection) setCharge(bytes int) {
	c.all.strangerBytes += bytes - c.charge
	c.charge = bytes
}
