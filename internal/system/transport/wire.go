package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// The formats in this file are described in format.go.

const (
	// magic starts with a byte that starts neither an HTTP request nor a TLS record.
	magic = "\xd7TMARK"
	// wireVersion is that of the handshake, which settles the rest. A release that changed it could not run beside the one before.
	wireVersion = 4
	maxAddr     = 512
)

// connKind says what a connection will carry.
type connKind byte

const (
	connLive connKind = 'L'
	connBulk connKind = 'B'
	connOpen connKind = 'O' // live, for the [Open] methods
	connBack connKind = 'R' // dialled at the other end's request, which then begins a bulk connection on it

	connTunnel connKind = 'T' // carries a connection of any other kind on to a third node
)

var errOtherRelease = errors.New("the peer runs another release, which cannot run beside this one")

func preamble(kind connKind) []byte { return append([]byte(magic), wireVersion, byte(kind)) }

func readPreamble(r io.Reader) (connKind, error) {
	var b [len(magic) + 2]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return 0, err
	}
	version, kind := b[len(magic)], connKind(b[len(magic)+1])
	switch {
	case string(b[:len(magic)]) != magic:
		return 0, errors.New("not a Tidemark peer")
	case version != wireVersion:
		return 0, fmt.Errorf("%w: it speaks wire version %d, and this node %d", errOtherRelease, version, wireVersion)
	case kind != connLive && kind != connBulk && kind != connOpen && kind != connBack && kind != connTunnel:
		return 0, fmt.Errorf("unknown kind of connection %q", kind)
	}
	return kind, nil
}

// hello is what each end of a connection says first.
type hello struct {
	incarnation uint64
	Identity
	versions
	from string // the sender's advertised address
	to   string // the address by which the sender knows the receiver
}

func (h hello) run() base.Run { return base.Run{Number: h.Run, Process: h.incarnation, Addr: h.from} }

func (h hello) encode() []byte {
	b := binary.LittleEndian.AppendUint64(nil, h.incarnation)
	b = binary.LittleEndian.AppendUint64(b, h.Run)
	b = binary.LittleEndian.AppendUint32(b, uint32(h.Node))
	b = binary.LittleEndian.AppendUint32(b, h.Lineage)
	b = binary.LittleEndian.AppendUint32(b, h.Moves)
	b = append(b, byte(h.has), byte(h.latest))
	for _, text := range []string{h.Cluster, h.Token, h.from, h.to} {
		b = appendText(b, text)
	}
	for _, gaps := range []base.Gaps{h.Skipped.Alone, h.Skipped.InQuorum} {
		b = append(b, byte(len(gaps)))
		for _, gap := range gaps {
			b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, gap[0]), gap[1])
		}
	}
	return b
}

func readHello(r io.Reader) (h hello, err error) {
	var b [30]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return hello{}, err
	}
	h.incarnation, h.Run = binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])
	h.Node, h.Lineage = base.NodeID(binary.LittleEndian.Uint32(b[16:])), binary.LittleEndian.Uint32(b[20:])
	h.Moves = binary.LittleEndian.Uint32(b[24:])
	h.has, h.latest = base.Version(b[28]), base.Version(b[29])
	for _, text := range []*string{&h.Cluster, &h.Token, &h.from, &h.to} {
		if *text, err = readText(r); err != nil {
			return hello{}, err
		}
	}
	for _, gaps := range []*base.Gaps{&h.Skipped.Alone, &h.Skipped.InQuorum} {
		if _, err := io.ReadFull(r, b[:1]); err != nil {
			return hello{}, err
		}
		for range b[0] {
			if _, err := io.ReadFull(r, b[:16]); err != nil {
				return hello{}, err
			}
			*gaps = append(*gaps, [2]uint64{binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])})
		}
	}
	return h, nil
}

// A verdict follows each end's reading of the other's hello. It is why that end refuses the connection, or empty.
func appendVerdict(dst []byte, refusal error) []byte {
	if refusal == nil {
		return appendText(dst, "")
	}
	return appendText(dst, refusal.Error())
}

func readVerdict(r io.Reader) error {
	refusal, err := readText(r)
	if refusal != "" {
		return fmt.Errorf("refused: %s", refusal)
	}
	return err
}

func appendText(dst []byte, text string) []byte {
	return append(binary.LittleEndian.AppendUint16(dst, uint16(len(text))), text...)
}

func readText(r io.Reader) (string, error) {
	var size [2]byte
	if _, err := io.ReadFull(r, size[:]); err != nil {
		return "", err
	}
	text := make([]byte, binary.LittleEndian.Uint16(size[:]))
	if _, err := io.ReadFull(r, text); err != nil {
		return "", err
	}
	return string(text), nil
}

type frameKind uint8

const (
	kindMessage frameKind = iota + 1
	kindRequest
	kindReply
	kindError
	kindPing
	kindTooLarge // in place of a reply
	kindStart    // of a frame that comes in parts: its kind and its body's size. It ends any earlier one.
	kindPart
	kindRuns    // the nodes' runs that the sender has learnt of since it last said
	kindVersion // the sender's, if that has risen since it last said
)

// callID pairs a reply with its request. It counts up from one on each connection.
type callID uint64

const headerSize = 14

// header precedes the body of each frame.
type header struct {
	kind   frameKind
	method Method
	id     callID
}

func appendFrame(dst []byte, h header, body []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(body)))
	dst = append(dst, byte(h.kind), byte(h.method))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(h.id))
	return append(dst, body...)
}

// readHeader returns the next frame's header and the size of its body.
func readHeader(r *bufio.Reader) (header, int, error) {
	b, err := r.Peek(headerSize)
	if err != nil {
		return header{}, 0, err
	}
	h, size := decodeHeader(b)
	if h.kind < kindMessage || h.kind > kindVersion || size > MaxBody || h.kind == kindPing && size != pingSize || h.kind == kindStart && size != startSize {
		return header{}, 0, fmt.Errorf("malformed frame of kind %d and %d bytes", h.kind, size)
	}
	_, err = r.Discard(headerSize)
	return h, size, err
}

func decodeHeader(b []byte) (_ header, size int) {
	return header{frameKind(b[4]), Method(b[5]), callID(binary.LittleEndian.Uint64(b[6:]))}, int(binary.LittleEndian.Uint32(b))
}

const startSize = 5

// assembly is a frame that is arriving in parts. Its body is nil between two such frames.
type assembly struct {
	header
	body []byte // so far; its capacity is its whole size
}

func (a *assembly) start(h header, body []byte) error {
	kind, size := frameKind(body[0]), binary.LittleEndian.Uint32(body[1:])
	if kind < kindMessage || kind > kindError || size > MaxBody {
		return fmt.Errorf("malformed start of a frame of kind %d and %d bytes", kind, size)
	}
	*a = assembly{header{kind, h.method, h.id}, make([]byte, 0, size)}
	return nil
}

// room returns where the next part goes.
func (a *assembly) room(size int) ([]byte, error) {
	have := len(a.body)
	if a.body == nil || have+size > cap(a.body) {
		return nil, fmt.Errorf("a part of %d bytes belongs to no frame", size)
	}
	a.body = a.body[:have+size]
	return a.body[have:], nil
}

const pingSize = 24

// ping both asks and answers, as NTP's packets do. Since it says how long the answer was held, the
// answer can wait for a write that is needed anyway.
type ping struct {
	stamp time.Duration // the sender's clock; zero if it wants no answer
	echo  time.Duration // the stamp that this answers; zero if none
	held  time.Duration // from that stamp's arrival until now
}

func (p ping) appendFrame(dst []byte) []byte {
	var b [pingSize]byte
	binary.LittleEndian.PutUint64(b[0:], uint64(p.stamp))
	binary.LittleEndian.PutUint64(b[8:], uint64(p.echo))
	binary.LittleEndian.PutUint64(b[16:], uint64(p.held))
	return appendFrame(dst, header{kind: kindPing}, b[:])
}

func decodePing(b []byte) ping {
	field := func(at int) time.Duration { return time.Duration(binary.LittleEndian.Uint64(b[at:])) }
	return ping{stamp: field(0), echo: field(8), held: field(16)}
}
