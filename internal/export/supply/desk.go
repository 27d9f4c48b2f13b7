package supply

import (
	"context"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

var spareReaders memory.Shelf[sorted.Reader]

// desk is a slot for work on rows, with the memory in which bins of a sorted batch are read there.
// It has that memory only while it has the slot. So the slots bound it, however many requests are waiting.
type desk struct {
	slot   place
	bins   piece.Buffer
	reader *sorted.Reader
}

// suits reports whether a desk's slot is one for work on so many bytes.
func (s *Supplier) suits(d *desk, bytes int64) bool {
	return d.slot.lane == s.renderer.Cores() || d.slot.lane == s.renderer.LineFor(bytes)
}

// seat waits until a desk suits so many bytes. It loses its bins unless it does so already.
func (s *Supplier) seat(ctx context.Context, d *desk, bytes int64) error {
	if s.suits(d, bytes) {
		return nil
	}
	d.leave()
	err := d.slot.enter(ctx, s.renderer.LineFor(bytes))
	if err == nil {
		d.reader = spareReaders.Get()
	}
	return err
}

// giveWay leaves the desk if work of an earlier rank waits for its slot.
func (d *desk) giveWay(ctx context.Context) {
	if d.slot.outranked(ctx) {
		d.leave()
	}
}

func (d *desk) leave() {
	if d.reader != nil {
		spareReaders.Put(d.reader)
	}
	piece.SpareBins.Put(d.bins.Frames)
	d.slot.leave()
	*d = desk{}
}
