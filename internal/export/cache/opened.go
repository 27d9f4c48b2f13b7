package cache

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// gatherBytes is the length below which copying a stretch is cheaper than a packet of its own.
const gatherBytes = 32 << 10

var spareWindows = sync.Pool{New: func() any { return new([governor.MaxWrite]byte) }}

// Opened is a cached piece with its file open, so that it can still be sent if the cache drops it meanwhile.
type Opened struct {
	Obtained
	file openFile
}

// Open opens a piece that has been left in the cache, so that its frames can be sent unread.
// It returns nil if they have not been written or checked lately, or are gone.
func (o Obtained) Open() *Opened {
	if !o.entry.checkedWithin(soundFor) {
		return nil
	}
	file, err := o.entry.file.open(o.entry.layout)
	if err != nil {
		return nil
	}
	return &Opened{o, file}
}

// Len returns the length of the frames.
func (o *Opened) Len() int64 { return o.entry.layout.Len() }

// Copy writes a part of the frames, of [governor.MaxWrite] bytes at most. If the file lacks it, the cache forgets the piece.
func (o *Opened) Copy(ctx context.Context, w io.Writer, from, to int64) error {
	err := copyLayout(w, o.file, o.entry.layout.Cut(from, to))
	if errors.Is(err, piece.ErrDamaged) {
		o.cache.dropUnreadable(ctx, o.entry, err)
	}
	return err
}

// Close closes the file.
func (o *Opened) Close() { o.file.close() }

// copyLayout writes part of a file, and moves its position. The error is errDamaged if the file lacks some of those bytes.
func copyLayout(to io.Writer, file openFile, layout patch.Layout) error {
	switch {
	case len(layout) != 1:
	case file.holds(layout[0]):
		_, err := to.Write(file.held[layout[0].Start:layout[0].End])
		return err
	case file.held == nil && layout.Len() >= gatherBytes:
		return copyStretch(to, file.file, layout[0])
	}
	window := spareWindows.Get().(*[governor.MaxWrite]byte)
	defer spareWindows.Put(window)
	gathered := window[:0]
	for _, s := range layout {
		room := gathered[len(gathered):][:s.Len()]
		if _, err := file.ReadAt(room, s.Start); err != nil {
			return errors.Join(piece.ErrDamaged, err)
		}
		gathered = gathered[:len(gathered)+len(room)]
	}
	_, err := to.Write(gathered)
	return err
}

// copyStretch uses sendfile if to leads to a TCP connection.
func copyStretch(to io.Writer, file *os.File, s patch.Stretch) error {
	if _, err := file.Seek(s.Start, io.SeekStart); err != nil {
		return errors.Join(piece.ErrDamaged, err)
	}
	_, err := io.CopyN(to, file, s.Len())
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = errors.Join(piece.ErrDamaged, err)
	}
	return err
}
