package standing

import (
	"errors"
	"os"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/system/host"
)

// Each of hundreds of slices reads a few kilobytes of a file, which takes less time than opening it. So the files that were read last stay open.

// newOpened keeps to a small part of the process's limit on open files, since a store that cannot open one stops the node.
func newOpened() (*lru.Cache[*File, *os.File], error) {
	return lru.NewWithEvict(max(1, min(1024, host.OpenFileLimit()/32)), func(_ *File, file *os.File) {
		_ = file.Close() // it was only read
	})
}

// read is [File.read].
func (s *Files) read(f *File, dst piece.Frames, p region, stretches patch.Layout) (piece.Frames, error) {
	if file, ok := s.opened.Get(f); ok {
		if longer, err := f.read(file, dst, p, stretches); !errors.Is(err, os.ErrClosed) {
			return longer, err
		}
	}
	file, err := os.OpenFile(f.path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // which means nothing for a file, but spares the runtime four calls
	if err != nil {
		return dst, err
	}
	defer s.keepOpen(f, file)
	return f.read(file, dst, p, stretches)
}

func (s *Files) keepOpen(f *File, file *os.File) {
	if had, _ := s.opened.ContainsOrAdd(f, file); had {
		_ = file.Close() // it was only read
	}
	if f.removed.Load() { // an open file would keep its rows on the disk
		s.opened.Remove(f)
	}
}

// readWhole returns what a region of one frame holds, which it reads into room.
func (s *Files) readWhole(f *File, room *piece.Frames, p region) (_ []byte, err error) {
	stretch := f.stretch(p)
	if *room, err = s.read(f, (*room)[:0], p, patch.Layout{{End: stretch.End - stretch.Start}}); err != nil || len(*room) == 0 {
		return nil, err
	}
	held, _, _ := room.Cut()
	return held, nil
}

// CloseIdle closes the files that have been left open. They are opened again when they are next read.
func (s *Files) CloseIdle() { s.opened.Purge() }
