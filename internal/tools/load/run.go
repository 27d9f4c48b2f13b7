package load

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	runBufferBytes = 32 << 10
	runHeadBytes   = 12
)

// markBytes is how far apart a run's marks are. It is a variable for the sake of tests.
var markBytes int64 = 256 << 10

// run is some rows with rising keys. Each is the lengths of its key and of its JSON and a checksum, in four bytes each, and then those two.
type run struct {
	file    runFile
	size    int64
	marks   []mark
	offsets []int64 // of the marks
	last    []byte  // key
	longest int     // key and JSON
	merges  int     // that its rows have been through
}

type runFile interface {
	io.ReaderAt
	io.WriteCloser
}

type memoryFile struct{ bytes.Buffer }

func (f *memoryFile) ReadAt(p []byte, at int64) (int, error) {
	return bytes.NewReader(f.Bytes()).ReadAt(p, at)
}

func (*memoryFile) Close() error { return nil }

func newRunInMemory() (*run, error) { return &run{file: new(memoryFile)}, nil }

func newRunOnDisk() (*run, error) {
	file, err := temporaryFile()
	return &run{file: file}, err
}

func (r *run) close() { r.file.Close() }

// extend adds the rows that fill gives it.
func (r *run) extend(fill func(add func(key, json []byte) error) error) error {
	w := bufio.NewWriterSize(r.file, chunkBytes)
	err := fill(func(key, json []byte) error {
		if len(r.marks) == 0 || r.marks[len(r.marks)-1].bytes >= markBytes {
			r.marks, r.offsets = append(r.marks, mark{key: bytes.Clone(key)}), append(r.offsets, r.size)
		}
		r.marks[len(r.marks)-1].bytes += int64(len(json) + 1)
		r.size, r.last = r.size+int64(runHeadBytes+len(key)+len(json)), append(r.last[:0], key...)
		head := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(w.AvailableBuffer(), uint32(len(key))), uint32(len(json)))
		head, r.longest = binary.LittleEndian.AppendUint32(head, checksumOf(key, json)), max(r.longest, len(key)+len(json))
		_, _ = w.Write(append(head, key...)) // its errors are sticky
		_, err := w.Write(json)
		return err
	})
	return cmp.Or(err, w.Flush())
}

// checksumOf guards a row while the sorter's disk has it. No later check could tell a changed value from a true one.
func checksumOf(key, json []byte) uint32 { return uint32(xxh3.Hash(key)>>32 ^ xxh3.Hash(json)) }

var errSpoiltRun = errors.New("the disk does not return what was written to it")

// cursor is a place in a run.
type cursor struct {
	longest   int   // as in its run
	left      int64 // bytes
	in        *bufio.Reader
	age       int // a later run has a higher one
	record    []byte
	key, json []byte // nil at the end
}

// seek returns a cursor at the first row from a key on.
func (r *run) seek(key []byte) (*cursor, error) {
	i, exact := slices.BinarySearchFunc(r.marks, key, byKey)
	if !exact {
		i = max(i-1, 0)
	}
	c := &cursor{longest: r.longest, left: r.size - r.offsets[i]}
	c.in = bufio.NewReaderSize(io.NewSectionReader(r.file, r.offsets[i], c.left), runBufferBytes)
	err := c.next()
	for err == nil && c.key != nil && bytes.Compare(c.key, key) < 0 {
		err = c.next()
	}
	return c, err
}

func (c *cursor) next() error {
	head, err := c.in.Peek(runHeadBytes)
	c.key, c.json = nil, nil
	if c.left == 0 {
		return nil
	} else if err != nil {
		return err
	}
	keyEnd := runHeadBytes + int(binary.LittleEndian.Uint32(head))
	end := keyEnd + int(binary.LittleEndian.Uint32(head[4:]))
	sum := binary.LittleEndian.Uint32(head[8:])
	if end-runHeadBytes > c.longest {
		return errSpoiltRun
	}
	c.record, c.left = slices.Grow(c.record[:0], end)[:end], c.left-int64(end)
	c.key, c.json = c.record[runHeadBytes:keyEnd], c.record[keyEnd:]
	if _, err = io.ReadFull(c.in, c.record); err == nil && checksumOf(c.key, c.json) != sum {
		return errSpoiltRun
	}
	return err
}

// cursors is a heap, in which the latest row of the least key comes first.
type cursors []*cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursors) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key, h[j].key), h[j].age-h[i].age) < 0
}

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// merge gives use the latest row of each key, from one key up to another, or to the end if that is nil.
func merge(runs []*run, from, to []byte, use func(key, json []byte) error) error {
	var open cursors
	for age, r := range runs {
		c, err := r.seek(from)
		if err != nil {
			return blameSorting(err)
		}
		c.age = age
		if c.key != nil {
			heap.Push(&open, c)
		}
	}
	var last []byte // no encoded key is empty
	for len(open) > 0 && (to == nil || bytes.Compare(open[0].key, to) < 0) {
		c := open[0]
		if !bytes.Equal(c.key, last) {
			if err := use(c.key, c.json); err != nil {
				return err
			}
			last = append(last[:0], c.key...)
		}
		switch err := c.next(); {
		case err != nil:
			return blameSorting(err)
		case c.key == nil:
			heap.Pop(&open)
		default:
			heap.Fix(&open, 0)
		}
	}
	return nil
}
