package export

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// unpackedFrames is how many frames a node keeps decompressed: about 45 MiB, and 128 MiB at the very most.
const unpackedFrames = 1024

// unpacker decompresses frames for clients that take plain bytes, and remembers the last ones. The client that is ahead
// does the decompressing for the others, who therefore catch up. So partners come to move through the file together.
type unpacker struct {
	codec  *piece.Codec
	memory memory.Scale

	mu      sync.Mutex
	clients int
	slots   atomic.Pointer[[]unpacked] // nil unless there are several clients
}

type unpacked struct {
	mu           sync.Mutex
	frame, plain []byte
}

// join counts a client until leave is called.
func (u *unpacker) join() (leave func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.clients++
	if u.clients > 1 && u.slots.Load() == nil {
		u.slots.Store(new(make([]unpacked, u.memory.Count(unpackedFrames))))
	}
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.clients--
	}
}

// trim frees the memory if there are too few clients to share it. That is not
// done when a client leaves, since short requests come and go all the time.
func (u *unpacker) trim() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.clients < 2 {
		u.slots.Store(nil)
	}
}

// appendPlain appends a frame's bytes to dst, and says whether it had to decompress them.
func (u *unpacker) appendPlain(dst, frame []byte, plainLen int64) (_ []byte, worked bool, err error) {
	slots := u.slots.Load()
	if slots == nil {
		dst, err = u.codec.AppendPlain(dst, frame, plainLen)
		return dst, true, err
	}
	// A frame is looked up by its whole content, so it is shared between instants,
	// and never mistaken for another. The frame ends with a hash of its content.
	slot := &(*slots)[binary.LittleEndian.Uint32(frame[len(frame)-4:])%uint32(len(*slots))]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	worked = !bytes.Equal(slot.frame, frame)
	if worked {
		slot.frame = slot.frame[:0]
		if slot.plain, err = u.codec.AppendPlain(slot.plain[:0], frame, plainLen); err != nil {
			return nil, true, err
		}
		slot.frame = append(slot.frame, frame...)
	}
	return append(dst, slot.plain...), worked, nil
}
