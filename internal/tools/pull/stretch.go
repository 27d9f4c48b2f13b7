package pull

import (
	"cmp"
	"context"
	"io"

	"github.com/quarrytide/tidemark/client"
)

// StretchToZstd writes the pieces that begin in a stretch of an export to w, as zstd. It shows each to see first.
func StretchToZstd(ctx context.Context, c *client.Client, export client.Export, stretch client.Stretch, w io.Writer, see func(*client.Received) error) error {
	frames, err := newFrameWriter(w)
	if err != nil {
		return err
	}
	err = c.Receive(ctx, export, client.DownloadOptions{Stretch: &stretch, Idle: assumedIdle, Zstd: true, Renew: client.NoRenewal}, func(p *client.Received) error {
		defer p.Release()
		if err := see(p); err != nil {
			return err
		} else if p.Zstd != nil {
			return frames.Keep(p.Zstd)
		}
		return writeAll(frames, p.Text)
	})
	return cmp.Or(err, frames.Flush())
}
