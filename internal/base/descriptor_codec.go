package base

import "github.com/tinylib/msgp/msgp"

//msgp:ignore Descriptor Observers

// MarshalMsg writes a tuple that leaves out its last fields while they are zero, so that an old log replays to the same records.
func (d *Descriptor) MarshalMsg(b []byte) (_ []byte, err error) {
	fields := 5 + uint32(min(d.SecondObserver, 1))
	if d.Tied {
		fields = 9
	} else if d.Founding != 0 || d.Frozen {
		fields = 8
	}
	b = msgp.AppendArrayHeader(b, fields)
	if b, err = d.Span.MarshalMsg(msgp.AppendUint64(b, uint64(d.ID))); err != nil {
		return b, err
	}
	b = msgp.AppendArrayHeader(msgp.AppendUint32(b, d.Generation), uint32(len(d.Replicas)))
	for i := 0; i < len(d.Replicas) && err == nil; i++ {
		b, err = d.Replicas[i].MarshalMsg(b)
	}
	b = msgp.AppendUint32(b, uint32(d.Observer))
	if fields > 5 {
		b = msgp.AppendUint32(b, uint32(d.SecondObserver))
	}
	if fields > 6 {
		b = msgp.AppendBool(msgp.AppendUint64(b, uint64(d.Founding)), d.Frozen)
	}
	if d.Tied {
		b = msgp.AppendBool(b, true)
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
	flag := func(field *bool) func([]byte) ([]byte, error) {
		return func(b []byte) (rest []byte, err error) {
			*field, rest, err = msgp.ReadBoolBytes(b)
			return rest, err
		}
	}
	return readTuple(b, d.ID.UnmarshalMsg, d.Span.UnmarshalMsg, generation, d.readReplicas, d.Observer.UnmarshalMsg, d.SecondObserver.UnmarshalMsg, d.Founding.UnmarshalMsg, flag(&d.Frozen), flag(&d.Tied))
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
	return 1 + 2*msgp.Uint64Size + 2*msgp.BoolSize + d.Span.Msgsize() + 3*msgp.Uint32Size + msgp.ArrayHeaderSize + len(d.Replicas)*new(Replica).Msgsize()
}
