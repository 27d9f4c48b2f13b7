package pull

import (
	"context"
	"io"

	"github.com/quarrytide/tidemark/client"
)

// Feed hands an active export's pieces to a caller that stores them itself, and that makes and ends the export.
type Feed struct{ transfer }

// NewFeed returns one that begins at a position. base, unless it is nil, takes the place of [Job.Base], and is likely to be of the instant baseTS.
func (j Job) NewFeed(export client.Export, from client.Position, base io.Reader, baseTS client.Timestamp) *Feed {
	return &Feed{transfer{Job: j, export: export, from: from, baseText: base, baseTS: baseTS}}
}

// Run calls take for each piece in order. That must not keep the piece's text. A nil error means that the whole export has been checked.
func (f *Feed) Run(ctx context.Context, take func(*client.Received) error) error {
	return f.run(ctx, func(p *client.Received, _ []byte) error { return take(p) })
}

// Confirm lets the cluster release what lies below an offset. It may be called at any time.
func (f *Feed) Confirm(offset int64) { f.safe.Store(offset) }
