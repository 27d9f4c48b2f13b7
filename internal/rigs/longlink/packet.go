package longlink

import "encoding/binary"

// packet is an IP packet (RFC 791). Its other methods are only for one that [packet.isTCP] (RFC 9293).
type packet []byte

// connection is a connection's two ports, the lower first. The link has only one address at each end.
type connection [2]uint16

const (
	leastHeaderBytes, protocolAt, protocolTCP = 20, 9, 6
	flagsAt, checksumAt                       = 13, 16
	flagSYN, flagRST, flagACK                 = 0x02, 0x04, 0x10
)

func (p packet) isTCP() bool {
	return len(p) >= leastHeaderBytes && p[0]>>4 == 4 && p[protocolAt] == protocolTCP && len(p) >= p.headerBytes()+leastHeaderBytes
}

func (p packet) headerBytes() int { return 4 * int(p[0]&15) }

func (p packet) segment() []byte { return p[p.headerBytes():] }

func (p packet) connection() connection {
	from, to := binary.BigEndian.Uint16(p.segment()), binary.BigEndian.Uint16(p.segment()[2:])
	return connection{min(from, to), max(from, to)}
}

func (p packet) opens() bool { return p.segment()[flagsAt]&(flagSYN|flagACK) == flagSYN }

// makeReset sets the flag, and updates the checksum as RFC 1624 does.
func (p packet) makeReset() {
	if s := p.segment(); s[flagsAt]&flagRST == 0 {
		s[flagsAt] |= flagRST
		sum := uint32(^binary.BigEndian.Uint16(s[checksumAt:])) + flagRST
		binary.BigEndian.PutUint16(s[checksumAt:], ^uint16(sum+sum>>16))
	}
}
