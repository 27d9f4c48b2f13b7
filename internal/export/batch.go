package export

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// SendBatch writes a table, and then the frames of those pieces at some ascending offsets that the node has cached, as an [Accept] with
// the same key would get them as columns. It leaves the others out, so that no piece waits behind one that has yet to be rendered.
// announce is told how much it is about to write.
func (f *File) SendBatch(ctx context.Context, client Client, offsets []int64, key meta.KeyID, announce func(bytes int64)) error {
	s, last := f.service, offsets[len(offsets)-1]
	s.metrics.Downloads.Inc()
	defer s.metrics.Downloads.Dec()
	d := f.startDownload(ctx, client, offsets[0], last, true)
	defer d.close()
	ctx, as := d.watch.ctx, form{s.entitled.of(key), true}

	type member struct {
		cache.Obtained
		textBytes int64
	}
	var members []member
	var entries []piece.Entry
	var frameBytes int64
	for _, offset := range offsets {
		p, err := f.awaitPiece(ctx, offset)
		if err != nil {
			return err
		} else if p.start != offset {
			return base.Errorf(base.BadRequest, "no listed piece starts at offset %d", offset)
		}
		if got, ok := s.supplier.Cached(f.request(p, as)); ok {
			members, frameBytes = append(members, member{got, p.end - p.start}), frameBytes+got.Holds.Tag.Bytes
			entries = append(entries, piece.Entry{Offset: offset, Tag: got.Holds.Tag, Digest: got.Holds.Digest, TextHash: got.Holds.TextHash, Shape: got.Holds.Shape})
		}
	}
	if len(members) > 0 { // otherwise the pieces that the client is about to ask for come first
		f.renderAhead(ctx, last, as)
	}

	table := piece.AppendTable(nil, entries)
	announce(int64(len(table)) + frameBytes)
	err := d.write(ctx, table)
	for i := 0; i < len(members) && err == nil; i++ {
		err = d.sendCached(ctx, members[i].Obtained, members[i].textBytes)
	}
	return err
}

// sendCached sends a piece's frames verbatim, after checking them if that has not been done lately.
func (d *download) sendCached(ctx context.Context, got cache.Obtained, textBytes int64) error {
	whole := got.Open()
	if whole == nil {
		err := abandonable(ctx, func() error {
			b, err := d.file.service.reading.Get(ctx)
			if err == nil {
				defer b.Release()
				got.Check(ctx, b)
			}
			return err
		})
		if err != nil {
			return err
		}
		whole = got.Open()
		if whole == nil {
			return errStackLost
		}
	}
	defer whole.Close()
	if got.Holds.Shape.Patched() {
		d.file.service.metrics.Patched.Inc()
	}
	return d.sendVerbatim(ctx, whole, 0, whole.Len(), func(sent int64) int64 { return textBytes * sent / whole.Len() })
}
