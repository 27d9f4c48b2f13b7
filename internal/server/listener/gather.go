package listener

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
)

// TLS makes a system call for each record of recordBytes. The records of a write of up to maxGathered share one.
const recordBytes, maxGathered = 16 << 10, 256 << 10

var spareRecords = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// gatheringConn lies beneath TLS, which makes one Write at a time.
type gatheringConn struct {
	net.Conn
	// awaited is how many more bytes are sure to be written before TLS returns to its caller. Records are longer
	// than their text, so a count that starts at the text's length runs out by the last record, and nothing is left behind.
	awaited atomic.Int64
	records *bytes.Buffer
}

func (c *gatheringConn) Write(p []byte) (int, error) {
	last := c.awaited.Add(-int64(len(p))) <= 0
	if c.records == nil {
		if last {
			return c.Conn.Write(p)
		}
		c.records = spareRecords.Get().(*bytes.Buffer)
		c.records.Reset()
	}
	c.records.Write(p)
	if !last {
		return len(p), nil
	}
	_, err := c.Conn.Write(c.records.Bytes())
	spareRecords.Put(c.records)
	c.records = nil
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// NetConn returns the connection underneath.
func (c *gatheringConn) NetConn() net.Conn { return c.Conn }
