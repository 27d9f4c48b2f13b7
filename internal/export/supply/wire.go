package supply

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/export/piece"
)

// writeMessage writes a message after its length, a big-endian 32-bit word.
func writeMessage(w io.Writer, message msgp.Marshaler) error {
	encoded, err := message.MarshalMsg(make([]byte, 4))
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(encoded, uint32(len(encoded)-4))
	_, err = w.Write(encoded)
	return err
}

func readMessage(r io.Reader, message msgp.Unmarshaler) error {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return err
	}
	if length > piece.MaxMessageBytes {
		return fmt.Errorf("a message claims to be %d bytes long", length)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return err
	}
	_, err := message.UnmarshalMsg(encoded)
	return err
}

// writeIndex writes what follows a request.
func writeIndex(w io.Writer, req piece.Request) (err error) {
	if len(req.Offer.IndexData) > 0 {
		_, err = w.Write(req.Offer.IndexData)
	}
	return err
}

// readIndex reads what follows a request, into memory from piece.SpareIndexes.
func readIndex(r io.Reader, req *piece.Request) (err error) {
	req.Offer.IndexData, err = readPayload(r, &piece.SpareIndexes, nil, req.Offer.Index.Total, piece.MaxIndexBytes)
	return err
}

// writeAnswer writes a result. Unless that is a failure, it then has write send what b holds.
func writeAnswer(w io.Writer, res piece.Result, b *piece.Buffer, write func(payload []byte) error) error {
	if res.Failure != "" {
		return writeMessage(w, &res)
	}
	res.FrameSize, res.IndexSize, res.RowSize = int64(len(b.Frames)), int64(len(b.Index)), int64(len(b.Rows))
	err := writeMessage(w, &res)
	for _, payload := range [][]byte{b.Frames, b.Index, b.Rows} {
		if err == nil && len(payload) > 0 {
			err = write(payload)
		}
	}
	return err
}

// readPayloads appends to b what follows a result.
func readPayloads(body io.Reader, req piece.Request, res piece.Result, b *piece.Buffer) (err error) {
	kept := len(b.Frames)
	// Frames of bytes that do not compress are a little longer than those bytes, and so is a stack. A part may be as long as its stored rows, with a footer.
	if b.Frames, err = readPayload(body, &piece.SpareFrames, b.Frames, res.FrameSize, req.MaxRowBytes()+piece.MaxMessageBytes); err != nil {
		return err
	}
	if b.Index, err = readPayload(body, &piece.SpareIndexes, b.Index, res.IndexSize, piece.MaxIndexBytes); err != nil {
		return err
	}
	if 0 < res.RowSize && res.RowSize <= req.MaxRowBytes() {
		b.Rows = withRoom(b.Rows, int(res.RowSize))
	}
	if b.Rows, err = readPayload(body, &piece.SpareFrames, b.Rows, res.RowSize, req.MaxRowBytes()); err != nil {
		return err
	}
	if piece.IndexSum(0, b.Rows) != res.RowSum {
		return piece.ErrDamaged
	}
	// Reading to the end lets the connection be used again.
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	return b.Frames[kept:].Check(res.Holds.Shape.Total)
}

// readPayload appends size bytes to dst.
func readPayload(r io.Reader, memory *piece.Spares, dst []byte, size, limit int64) ([]byte, error) {
	if size < 0 || size > limit {
		return dst, fmt.Errorf("a message is followed by %d bytes, where %d is the most", size, limit)
	}
	if size == 0 {
		return dst, nil
	}
	dst = memory.Grow(dst, size)
	n, err := io.ReadFull(r, dst[len(dst):][:size])
	return dst[:len(dst)+n], err
}
