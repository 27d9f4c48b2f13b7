package export

import (
	"context"

	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/pace"
)

// A client that takes patches is sent a piece's frames as they lie in the cache, headers and all. So the kernel
// sends them from its own memory, and the node does not read them. Two things stand in for the check
// that reading would make: the frames have been written or checked lately, and such a client checks each piece itself.
// If that fails it asks again without patches, and then the frames are read.

// sendVerbatim sends a piece whose text is so many bytes long.
func (d *download) sendVerbatim(ctx context.Context, whole *cache.Opened, textBytes int64) error {
	total := whole.Len()
	return d.file.service.pacer.Send(ctx, pace.ToClient, total, func(from, to int64) error {
		err := d.onClientTime(ctx, func() error { return whole.Copy(ctx, d.client, from, to) })
		if err == nil {
			d.countSent(textBytes*to/total - textBytes*from/total)
		}
		return err
	})
}
