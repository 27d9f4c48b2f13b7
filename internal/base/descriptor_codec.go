package base

import "github.com/tinylib/msgp/msgp"

//msgp:ignore Descriptor Observers

// MarshalMsg writes a tuple that leaves out a second observer of zero, so that an old log replays to the same records.
func (d *Descriptor) MarshalMsg(b []byte) (_ []byte, err error) {
	b = msgp.AppendArrayHeader(b, 5+uint32(min(d.SecondObserver, 1)))
	if b, err = d.Span.MarshalMsg(msgp.AppendUint64(b, uint64(d.ID))); err != nil {
		return b, err
	}
	b = msgp.AppendArrayHeader(msgp.AppendUint32(b, d.Generation), uint32(len(d.Replicas)))
	for i := 0; i < len(d.Replicas) && err == nil; i++ {
		b, err = d.Replicas[i].MarshalMsg(b)
	}
	b = msgp.AppendUint32(b, uint32(d.Observer))
	if d.SecondObserver != 0 {
		b = msgp.AppendUint32(b, uint32(d.SecondObserver))
	}
	return b, err
}

// UnmarshalMsg is the inverse of [Descriptor.MarshalMsg].
func (d *Descriptor) UnmarshalMsg(b []byte) ([]byte, error) {
	*d = Descriptor{}
	generation := func(b []byte) (rest []byte, err error) {
		d.Generation, rest, err = msgp.ReadUint32Bytes(b)
		return rest, err
	}
	return readTuple(b, d.ID.UnmarshalMsg, d.Span.UnmarshalMsg, generation, d.readReplicas, d.Observer.UnmarshalMsg, d.SecondObserver.UnmarshalMsg)
}

func (d *Descriptor) readReplicas(b []byte) ([]byte, error) {
	count, b, err := msgp.ReadArrayHeaderBytes(b)
	if err != nil || count == 0 {
		return b, err
	}
	if uint64(count) > uint64(len(b)) {
		return b, msgp.ErrShortBytes
	}
	d.Replicas = make([]Replica, count)
	for i := 0; i < len(d.Replicas) && err == nil; i++ {
		b, err = d.Replicas[i].UnmarshalMsg(b)
	}
	return b, err
}

// Msgsize bounds the length of the encoding.
func (d *Descriptor) Msgsize() int {
	return 1 + msgp.Uint64Size + d.Span.Msgsize() + 3*msgp.Uint32Size + msgp.ArrayHeaderSize + len(d.Replicas)*new(Replica).Msgsize()
}
