package base

import "github.com/tinylib/msgp/msgp"

//msgp:ignore Error

// MarshalMsg writes a tuple that leaves out its last fields while they are unset, so that an old log replays to the same records.
func (e *Error) MarshalMsg(b []byte) ([]byte, error) {
	count := uint32(4)
	if e.OpIndex != nil {
		count = 6
	} else if e.DueInSeconds != 0 {
		count = 5
	}
	b = msgp.AppendString(msgp.AppendString(msgp.AppendArrayHeader(b, count), string(e.Code)), e.Message)
	b = msgp.AppendDuration(msgp.AppendString(b, string(e.Reason)), e.RetryAfter)
	if count >= 5 {
		b = msgp.AppendFloat64(b, e.DueInSeconds)
	}
	if count >= 6 {
		b = msgp.AppendInt(b, *e.OpIndex)
	}
	return b, nil
}

// UnmarshalMsg is the inverse of [Error.MarshalMsg].
func (e *Error) UnmarshalMsg(b []byte) ([]byte, error) {
	return readTuple(b, e.Code.UnmarshalMsg, into(&e.Message, msgp.ReadStringBytes), e.Reason.UnmarshalMsg,
		into(&e.RetryAfter, msgp.ReadDurationBytes), into(&e.DueInSeconds, msgp.ReadFloat64Bytes), e.readOpIndex)
}

func (e *Error) readOpIndex(b []byte) ([]byte, error) {
	e.OpIndex = new(int)
	return into(e.OpIndex, msgp.ReadIntBytes)(b)
}

// Msgsize bounds the length of the encoding.
func (e *Error) Msgsize() int {
	return 1 + e.Code.Msgsize() + msgp.StringPrefixSize + len(e.Message) + e.Reason.Msgsize() + msgp.DurationSize + msgp.Float64Size + msgp.IntSize
}

// fieldReader decodes one value, and returns what follows it.
type fieldReader = func([]byte) ([]byte, error)

func into[T any](field *T, read func([]byte) (T, []byte, error)) fieldReader {
	return func(b []byte) (rest []byte, err error) {
		*field, rest, err = read(b)
		return rest, err
	}
}

// readTuple decodes as many fields as a tuple has, and passes over any that follow them.
func readTuple(b []byte, fields ...fieldReader) ([]byte, error) {
	count, b, err := msgp.ReadArrayHeaderBytes(b)
	for i := 0; i < int(count) && err == nil; i++ {
		if i < len(fields) {
			b, err = fields[i](b)
		} else {
			b, err = msgp.Skip(b)
		}
	}
	return b, err
}
