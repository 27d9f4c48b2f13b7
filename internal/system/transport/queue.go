package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Lane says what a frame may overtake on its link. Without lanes, a few megabytes of rows on a
// slow link would hold up the heartbeats behind them for longer than an election takes.
type Lane uint8

const (
	// Ordinary frames arrive in order, and before any heavy frame that was queued later.
	Ordinary Lane = iota
	// Urgent frames wait for one write at most, and may overtake any other. They must be few or small.
	Urgent
	// Heavy frames arrive in order. They go in parts, and share the link evenly with the ordinary ones.
	Heavy

	lanes
)

const (
	// HeavyBytes is the size from which a call or a reply is heavy.
	HeavyBytes = 32 << 10
	// mostUrgentBytes is that size for the [Prompt] methods.
	mostUrgentBytes = 1 << 20
	// shareBytes is about the most that one write takes of the ordinary lane, and of the heavy one.
	shareBytes = 128 << 10

	// maxQueue bounds the bytes that wait for one link's writer. Ordinary frames have laneRoom
	// more than heavy ones, and urgent ones as much again, so that rows crowd out nothing else.
	maxQueue = MaxBody + 8<<20
	laneRoom = 4 << 20
	// Calls are bounded by what a node admits. Messages are not, since a range goes on without a follower on a slow link.
	// So a lane drops them while it has mostMessageBytes. That shrinks with the node's memory, and is twice what its leaders take on at once.
	mostMessageBytes = 128 << 20
)

// laneFor returns the lane of a call or a reply.
func (m Method) laneFor(size int) Lane {
	switch {
	case m&Prompt != 0 && size < mostUrgentBytes:
		return Urgent
	case size < HeavyBytes:
		return Ordinary
	}
	return Heavy
}

// sendQueue holds the frames that wait for a link's writer.
type sendQueue struct {
	urgent            []byte
	ordinary          bytes.Buffer
	heavy             []heavyFrame
	heavyBytes        int
	heavyMessageBytes int // the part of those that is not calls or replies

	// These count the bytes that have entered and left each lane. A heavy frame leaves with its last part.
	entered, left [lanes]int64
}

type heavyFrame struct {
	header
	body   []byte
	taken  int   // of its body
	begun  bool  // its header has been taken
	behind int64 // how much of the ordinary lane goes first
}

// place is where a frame ends in a queue.
type place struct {
	lane Lane
	end  int64
}

func (q *sendQueue) size() int { return len(q.urgent) + q.ordinary.Len() + q.heavyBytes }

func (q *sendQueue) hasRoom(lane Lane, body int) bool {
	return q.size()+headerSize+body <= maxQueue+[lanes]int{Ordinary: laneRoom, Urgent: 2 * laneRoom}[lane]
}

// messageBytes returns about how much of a lane's messages is waiting. Urgent ones are few, and are not counted.
func (q *sendQueue) messageBytes(lane Lane) int {
	return [lanes]int{Ordinary: q.ordinary.Len(), Heavy: q.heavyMessageBytes}[lane]
}

// hasLeft reports whether the frame at a place has been taken, and so may have arrived.
func (q *sendQueue) hasLeft(p place) bool { return q.left[p.lane] >= p.end }

// push copies a frame. An urgent one keeps its turn if the next write takes all that is ahead of it.
func (q *sendQueue) push(lane Lane, h header, body []byte) place {
	size := headerSize + len(body)
	switch {
	case lane == Heavy:
		q.heavy = append(q.heavy, heavyFrame{header: h, body: slices.Clone(body), behind: q.entered[Ordinary]})
		q.heavyBytes += size
		if h.kind == kindMessage {
			q.heavyMessageBytes += size
		}
	case lane == Urgent && q.ordinary.Len() >= shareBytes:
		return q.pushFirst(h, body)
	default:
		lane = Ordinary
		q.ordinary.Grow(size)
		q.ordinary.Write(appendFrame(q.ordinary.AvailableBuffer(), h, body))
	}
	q.entered[lane] += int64(size)
	return place{lane, q.entered[lane]}
}

// pushFirst copies a frame that must arrive before any that is pushed later.
func (q *sendQueue) pushFirst(h header, body []byte) place {
	q.urgent = appendFrame(q.urgent, h, body)
	q.entered[Urgent] += int64(headerSize + len(body))
	return place{Urgent, q.entered[Urgent]}
}

// take appends one write's worth to batch. It drops the requests for which nobody waits, or a link that had once fallen behind would stay full of them.
func (q *sendQueue) take(batch []byte, awaited func(callID) bool) []byte {
	wanted := func(h header) bool { return h.kind != kindRequest || awaited(h.id) }
	batch = append(batch, q.urgent...)
	q.urgent, q.left[Urgent] = nil, q.entered[Urgent]
	return q.takeHeavy(q.takeOrdinary(batch, wanted), wanted)
}

func (q *sendQueue) takeOrdinary(batch []byte, wanted func(header) bool) []byte {
	for full := len(batch) + shareBytes; len(batch) < full && q.ordinary.Len() > 0; {
		h, size := decodeHeader(q.ordinary.Bytes())
		frame := q.ordinary.Next(headerSize + size)
		q.left[Ordinary] += int64(len(frame))
		if wanted(h) {
			batch = append(batch, frame...)
		}
	}
	if q.ordinary.Len() == 0 && q.ordinary.Cap() > maxKeptBuffer {
		q.ordinary = bytes.Buffer{}
	}
	return batch
}

func (q *sendQueue) takeHeavy(batch []byte, wanted func(header) bool) []byte {
	for full := len(batch) + shareBytes; len(batch) < full && len(q.heavy) > 0 && q.heavy[0].behind <= q.left[Ordinary]; {
		f := &q.heavy[0]
		if wanted(f.header) {
			part := f.body[f.taken:min(f.taken+full-len(batch), len(f.body))]
			if !f.begun {
				start := binary.LittleEndian.AppendUint32([]byte{byte(f.kind)}, uint32(len(f.body)))
				batch, f.begun = appendFrame(batch, header{kindStart, f.method, f.id}, start), true
			}
			batch = appendFrame(batch, header{kind: kindPart}, part)
			f.taken += len(part)
			if f.taken < len(f.body) {
				break
			}
		}
		size := headerSize + len(f.body)
		if f.kind == kindMessage {
			q.heavyMessageBytes -= size
		}
		q.heavyBytes, q.left[Heavy] = q.heavyBytes-size, q.left[Heavy]+int64(size)
		*f, q.heavy = heavyFrame{}, q.heavy[1:]
	}
	return batch
}
