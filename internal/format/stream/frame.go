// Package stream is the wire format of a connection that carries many reads and transactions at once,
// between the Go client and a node. It begins as an HTTP upgrade. docs/openapi.yaml describes the frames.
package stream

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// Path is where a stream is opened.
	Path = "/v1/stream"
	// Protocol is the value of the Upgrade header.
	Protocol = "tidemark-stream/2"

	// MaxCalls is how many calls a client may have unanswered on one stream, cancelled ones included.
	MaxCalls = 512
	// MaxCallBytes bounds the head and the body of a call together, so that no call holds up the others for long.
	MaxCallBytes = 16 << 10
	// SentMark stands between the idempotency key and the time in the head of a commit. No key can hold it.
	SentMark = "\n"

	headerBytes = 11
	bufferBytes = 16 << 10 // one TLS record
)

// Kind says what a frame is.
type Kind uint8

// The kinds of frame.
const (
	Read     Kind = iota + 1 // the head is a table's name, and the body is the query of a point read
	Commit                   // the head is an idempotency key, perhaps with [SentMark] and a time, and the body is a transaction
	Cancel                   // the client no longer waits for a transaction, which is answered all the same
	Ping                     // a node sends it back at once
	Answer                   // the head is what [AppendHead] writes, and the body is that of the HTTP answer
	Scan                     // like Read, for a page
	ReadKeys                 // the body is that of a read of several keys
)

// Frame is one message. An answer has the ID of its call.
type Frame struct {
	Kind       Kind
	ID         uint32
	Head, Body []byte
}

// Reader reads frames.
type Reader struct {
	in    *bufio.Reader
	limit int
}

// NewReader returns a reader that refuses frames whose head and body come to more than limit bytes.
func NewReader(r io.Reader, limit int) *Reader {
	return &Reader{bufio.NewReaderSize(r, bufferBytes), limit}
}

// Next reads a frame into f. It reuses the memory of f.Head, for the body too.
func (r *Reader) Next(f *Frame) error {
	header, err := r.in.Peek(headerBytes)
	if err != nil {
		return err
	}
	head := int64(binary.BigEndian.Uint16(header[5:]))
	size := head + int64(binary.BigEndian.Uint32(header[7:]))
	if size > int64(r.limit) {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", size, r.limit)
	}
	payload := slices.Grow(f.Head[:0], int(size))[:size]
	*f = Frame{Kind: Kind(header[0]), ID: binary.BigEndian.Uint32(header[1:]), Head: payload[:head], Body: payload[head:]}
	_, _ = r.in.Discard(headerBytes) // these bytes are buffered
	_, err = io.ReadFull(r.in, payload)
	return err
}

// Writer writes frames. It is safe for concurrent use.
type Writer struct {
	queued atomic.Int32 // callers of Send that have yet to add their frames

	mu  sync.Mutex
	out *bufio.Writer
}

// NewWriter returns a writer.
func NewWriter(w io.Writer) *Writer { return &Writer{out: bufio.NewWriterSize(w, bufferBytes)} }

// Send writes a frame, whose head must be shorter than 64 KiB. It never waits for other frames, but frames that queue
// up behind one write share the next. If that write fails, perhaps only the last of their senders gets the error.
func (w *Writer) Send(f Frame) error {
	w.queued.Add(1)
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.add(f)
	if w.queued.Add(-1) > 0 {
		return err
	}
	return w.out.Flush()
}

func (w *Writer) add(f Frame) error {
	header := binary.BigEndian.AppendUint32(append(w.out.AvailableBuffer(), byte(f.Kind)), f.ID)
	header = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(header, uint16(len(f.Head))), uint32(len(f.Body)))
	// A bufio.Writer keeps its first error for every later call.
	_, _ = w.out.Write(header)
	_, _ = w.out.Write(f.Head)
	_, err := w.out.Write(f.Body)
	return err
}
