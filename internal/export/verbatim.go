package export

import (
	"context"

	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/pace"
)

// A client that takes patches or columns is sent a piece's frames as they lie in the cache, headers and all. So the kernel
// sends them from its own memory, and the node does not read them. Two things stand in for the check
// that reading would make: the frames have been written or checked lately, and such a client checks each piece itself.
// If the client's check fails, it asks again without patches or columns, and the node then reads and checks the frames.

// sendVerbatim sends so many bytes of a piece's frames, after those that the client already has. progress turns places in them into a count of the file's bytes.
func (d *download) sendVerbatim(ctx context.Context, whole *cache.Opened, skip, bytes int64, progress func(int64) int64) error {
	return d.file.service.pacer.Send(ctx, pace.ToClient, bytes, func(from, to int64) error {
		from, to = skip+from, skip+to
		err := d.onClientTime(ctx, func() error { return whole.Copy(ctx, d.client, from, to) })
		if err == nil {
			d.countSent(progress(to) - progress(from))
		}
		return err
	})
}
