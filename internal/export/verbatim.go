package export

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"

	"github.com/quarrytide/tidemark/internal/patch"
)

// A client that takes patches is sent a piece's frames as they lie in the cache, headers and all. So the kernel
// sends them from its own memory, and the node does not read them. Two things stand in for the check
// that reading would make: the frames have been written or checked lately, and such a client checks each piece itself.
// If that fails it asks again without patches, and then the frames are read.

// gatherBytes is the length below which copying a stretch is cheaper than a packet of its own.
const gatherBytes = 32 << 10

var spareWindows = sync.Pool{New: func() any { return new([sendBytes]byte) }}

// verbatim is a cached piece with its file open, so that it outlasts its place in the cache.
type verbatim struct {
	obtained
	file *os.File
}

// sendVerbatim sends a piece whose text is so many bytes long.
func (d *download) sendVerbatim(ctx context.Context, piece *verbatim, textBytes int64) error {
	layout := piece.entry.layout
	total := layout.Len()
	err := d.file.service.send(ctx, toClient, total, func(from, to int64) error {
		err := d.onClientTime(ctx, func() error { return copyLayout(d.client, piece.file, layout.Cut(from, to)) })
		if err == nil {
			d.countSent(textBytes*to/total - textBytes*from/total)
		}
		return err
	})
	if errors.Is(err, errDamaged) {
		piece.cache.dropUnreadable(ctx, piece.entry, err)
	}
	return err
}

// copyLayout writes up to sendBytes of a file, and moves its position. The error is errDamaged if the file lacks some of them.
func copyLayout(to io.Writer, file *os.File, layout patch.Layout) error {
	if len(layout) == 1 && layout.Len() >= gatherBytes {
		return copyStretch(to, file, layout[0])
	}
	window := spareWindows.Get().(*[sendBytes]byte)
	defer spareWindows.Put(window)
	gathered := window[:0]
	for _, s := range layout {
		room := gathered[len(gathered):][:s.Len()]
		if _, err := file.ReadAt(room, s.Start); err != nil {
			return errors.Join(errDamaged, err)
		}
		gathered = gathered[:len(gathered)+len(room)]
	}
	_, err := to.Write(gathered)
	return err
}

// copyStretch uses sendfile if to leads to a TCP connection.
func copyStretch(to io.Writer, file *os.File, s patch.Stretch) error {
	if _, err := file.Seek(s.Start, io.SeekStart); err != nil {
		return errors.Join(errDamaged, err)
	}
	_, err := io.CopyN(to, file, s.Len())
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = errors.Join(errDamaged, err)
	}
	return err
}
