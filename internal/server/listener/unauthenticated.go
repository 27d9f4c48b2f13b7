package listener

import "io"

// An unauthenticated connection is one whose present request has yet to show a key or a signature. net/http limits a header's bytes
// but not its lines, and short lines take up to thirty times their size in memory until the header ends.
// So such connections share a budget for what they have sent. Past it, the oldest are closed.
const (
	maxUnauthenticatedBytes = 16 << 20
	// maxCharge is the most that net/http reads of one header, apart from what it has read ahead. It holds only one header at a time.
	maxCharge = maxHeaderBytes + 4<<10
	// headerStep is the most that is read at once, so that little of a body is charged with its header.
	// Every connection can be charged for one step and one TLS record at once, within about the budget.
	headerStep = maxUnauthenticatedBytes / maxConnections / 2
	// Bytes that TLS holds are not parsed, so this many take the memory of one that is.
	recordBytesPerCharge = 32
)

// metered is a connection whose reads can be passed through a function, as those of the node's listener can.
type metered interface {
	Meter(read func(from io.Reader, p []byte) (int, error))
}

func (c *Conn) meter() {
	if socket, ok := UnderTLS(c.Conn).(metered); ok {
		socket.Meter(c.readRecords)
	}
	_, beneath := probed(c.Conn)
	if text, ok := beneath.(metered); ok { // without TLS, this is the socket again
		text.Meter(c.readText)
	}
}

func (c *Conn) readText(from io.Reader, p []byte) (int, error) {
	if !c.known.Load() {
		p = p[:min(len(p), headerStep)]
	}
	n, err := from.Read(p)
	c.received(n)
	return n, err
}

func (c *Conn) readRecords(from io.Reader, p []byte) (int, error) {
	n, err := from.Read(p)
	c.received((n + recordBytesPerCharge - 1) / recordBytesPerCharge)
	return n, err
}

func (c *Conn) received(bytes int) {
	if c.known.Load() {
		return
	}
	cs := c.all
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for cs.closingBytes > cs.unauthenticatedLimit && cs.open[c.Conn] != nil { // these bytes are parsed only once there is memory for them
		cs.changed.Wait()
	}
	if c.known.Load() || cs.open[c.Conn] == nil {
		return
	}
	c.setCharge(min(c.charge+bytes, maxCharge))
	for cs.unauthenticatedBytes > cs.unauthenticatedLimit { // such a connection is never busy, so each round closes some
		cs.evict(func(c *Conn) bool { return c.charge > 0 })
	}
}

// MarkAuthenticated notes that a connection's present request has shown a key or a signature.
func (c *Conn) MarkAuthenticated() {
	if !c.known.Swap(true) {
		c.all.mu.Lock()
		defer c.all.mu.Unlock()
		c.setCharge(0)
	}
}

// setCharge sets what the connection counts for in the shared budget. The caller holds c.all.mu.
func (c *Conn) setCharge(bytes int) {
	c.all.unauthenticatedBytes += bytes - c.charge
	c.charge = bytes
}
