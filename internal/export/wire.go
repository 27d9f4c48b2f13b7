package export

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tinylib/msgp/msgp"
)

const maxMessageBytes = 2 << 20 // an offer has a key for each block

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

// readMessage skips any zero words before the message.
func readMessage(r io.Reader, message msgp.Unmarshaler) error {
	var length uint32
	for length == 0 {
		if err := binary.Read(r, binary.BigEndian, &length); err != nil {
			return err
		}
	}
	if length > maxMessageBytes {
		return fmt.Errorf("a message claims to be %d bytes long", length)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return err
	}
	_, err := message.UnmarshalMsg(encoded)
	return err
}
