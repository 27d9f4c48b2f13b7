package pull

import (
	"context"
	"sync/atomic"

	"github.com/quarrytide/tidemark/client"
)

// queued is a table's export, which may have to wait for its turn. All that needs the key is done meanwhile,
// so that the table can be fetched by its export's URL if the key has been rotated by then.
type queued struct {
	first  client.Export // as it was granted
	stored atomic.Bool   // all of it is on the disk

	ready    chan struct{} // is closed once the rest is set, and the run's state is its own again
	err      error
	active   client.Export
	manifest client.Manifest // these two are set only for parts
	signed   client.SignedManifest
}

// attend makes the export the run's own, and keeps it until the context ends. tables names all of the folder's.
func (q *queued) attend(ctx context.Context, r *run, tables []string) {
	stop := r.attend(ctx, q.first, &q.stored)
	defer func() { stop() }()
	q.err = r.adopt(ctx, q.first)
	if q.err == nil {
		stop()
		q.active = *r.state.Export
		stop = r.attend(ctx, q.active, &q.stored)
		if r.Container == Parts {
			q.err = q.fetchManifest(ctx, r.Client, tables)
		}
	}
	close(q.ready)
	<-ctx.Done()
}

func (q *queued) fetchManifest(ctx context.Context, c *client.Client, tables []string) error {
	key, err := c.PublicKey(ctx)
	if err == nil {
		q.signed, err = c.Manifest(ctx, q.first.ID, tables...)
	}
	if err == nil {
		q.manifest, err = q.signed.Verify(key)
	}
	return err
}

func (q *queued) await() error {
	<-q.ready
	return q.err
}

// latest returns the export as it is known now.
func (q *queued) latest() client.Export {
	select {
	case <-q.ready:
		if q.err == nil {
			return q.active
		}
	default:
	}
	return q.first
}
