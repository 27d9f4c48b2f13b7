package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"runtime"
)

const (
	chunkBytes = 512 << 10
	// maxRecordBytes leaves room for a row of the greatest size in which every character is escaped.
	maxRecordBytes = 8 << 20
	maxWorkers     = 16
)

var (
	errLongRecord = fmt.Errorf("the record does not end within %d MiB: it is too large, or a quote is not closed", maxRecordBytes>>20)
	errChanged    = errors.New("the file changed while it was being loaded")
)

// chunk is a run of whole records.
type chunk struct {
	position
	text []byte
}

// chunks is a sequence that ends at its first error.
type chunks = iter.Seq2[chunk, error]

// extent is where a chunk lies in the input, so that it can be read again.
type extent struct {
	position
	size int
	crc  uint32
}

func (c chunk) extent() extent { return extent{c.position, len(c.text), crc32.ChecksumIEEE(c.text)} }

// chunks reads the records in order.
func (in *input) chunks(l *layout) chunks {
	return func(yield func(chunk, error) bool) {
		text, err := in.textFrom(l.start.offset)
		if err != nil {
			yield(chunk{}, readError(err))
			return
		}
		at := l.start
		var carried []byte // the start of a record
		var cut bool
		for err == nil {
			if len(carried) > maxRecordBytes {
				yield(chunk{}, &LineError{at.line, errLongRecord})
				return
			}
			buf := make([]byte, len(carried), len(carried)+chunkBytes)
			copy(buf, carried)
			buf, err = fill(text, buf)
			n := len(buf)
			if !errors.Is(err, io.EOF) {
				n = l.wholeRecords(buf)
			} else if in.mayEndInCutValue(l, buf) {
				n, cut = l.wholeRecords(buf), true
			}
			if n > 0 && !yield(chunk{at, buf[:n]}, nil) {
				return
			}
			at, carried = position{at.offset + int64(n), at.line + l.countLines(buf[:n])}, buf[n:]
		}
		if !errors.Is(err, io.EOF) {
			yield(chunk{}, &LineError{at.line, readError(err)})
		} else if cut {
			yield(chunk{}, &LineError{at.line, errUnendedRow})
		}
	}
}

// fill reads until buf is full. [io.ReadFull] would report the end of the text
// just as a decompressor reports a truncated stream.
func fill(r io.Reader, buf []byte) (_ []byte, err error) {
	for n := 0; len(buf) < cap(buf) && err == nil; {
		n, err = r.Read(buf[len(buf):cap(buf)])
		buf = buf[:len(buf)+n]
	}
	return buf, err
}

// chunksAt reads chunks of a plain file again, in any order.
func (in *input) chunksAt(extents []extent) chunks {
	return func(yield func(chunk, error) bool) {
		for _, e := range extents {
			if c, err := in.chunkAt(e); !yield(c, err) || err != nil {
				return
			}
		}
	}
}

func (in *input) chunkAt(e extent) (chunk, error) {
	c := chunk{e.position, make([]byte, e.size)}
	_, err := in.file.ReadAt(c.text, e.offset)
	if errors.Is(err, io.EOF) || err == nil && c.extent() != e {
		err = errChanged
	}
	return c, err
}

// chunksAsBefore reads the records in order again, and fails at the first chunk that is not the one that was checked.
func (in *input) chunksAsBefore(l *layout, checked []indexedChunk) chunks {
	return func(yield func(chunk, error) bool) {
		for c, err := range in.chunks(l) {
			if err == nil && (len(checked) == 0 || c.extent() != checked[0].extent) {
				err = errChanged
			}
			if !yield(c, err) || err != nil {
				return
			}
			checked = checked[1:]
		}
		if len(checked) > 0 {
			yield(chunk{}, errChanged)
		}
	}
}

// headChunk returns the whole records in head.
func (in *input) headChunk(l *layout) chunk {
	text := in.head[l.start.offset:]
	if !in.whole {
		text = text[:l.wholeRecords(text)]
	}
	return chunk{l.start, text}
}

func (l *layout) wholeRecords(text []byte) (n int) {
	if l.csv == nil {
		return l.ends.WholeLen(text)
	}
	for {
		length := l.recordLen(text[n:])
		if length == 0 {
			return n
		}
		n += length
	}
}

func (l *layout) countLines(text []byte) int64 { return int64(l.ends.Count(text)) }

// lineOf returns the line on which a record starts. The record must be a slice of the chunk's text.
func (l *layout) lineOf(c chunk, record []byte) int64 {
	return c.line + l.countLines(c.text[:cap(c.text)-cap(record)])
}

// eachRecord calls visit with the records of c, less their line ends and empty lines, until it fails.
func (l *layout) eachRecord(c chunk, visit func(record []byte) error) error {
	for at := 0; at < len(c.text); {
		record := c.text[at:]
		if n := l.recordLen(record); n > 0 {
			record = record[:n]
		}
		if text := trimLineEnd(record); len(text) > 0 {
			if err := visit(text); err != nil {
				return &LineError{l.lineOf(c, record), err}
			}
		}
		at += len(record)
	}
	return nil
}

func trimLineEnd(line []byte) []byte {
	for len(line) > 0 && (line[len(line)-1] == '\n' || line[len(line)-1] == '\r') {
		line = line[:len(line)-1]
	}
	return line
}

// inParallel applies work to a bounded number of chunks at once, and yields the results in order.
func inParallel[T any](ctx context.Context, source chunks, work func(chunk) (T, error)) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		stopped := make(chan struct{})
		defer close(stopped)
		queue := make(chan chan result, min(runtime.GOMAXPROCS(0), maxWorkers))
		go func() {
			defer close(queue)
			for c, err := range source {
				done := make(chan result, 1)
				select {
				case queue <- done:
				case <-stopped:
					return
				}
				if err = cmp.Or(context.Cause(ctx), err); err != nil {
					done <- result{err: err}
					return
				}
				go func() {
					value, err := work(c)
					done <- result{value, err}
				}()
			}
		}()
		for done := range queue {
			if r := <-done; !yield(r.value, r.err) || r.err != nil {
				return
			}
		}
	}
}
