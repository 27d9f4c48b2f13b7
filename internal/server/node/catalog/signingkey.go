package catalog

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// SigningKey implements [api.Cluster]. A cluster makes its key when that is first needed, so one from an earlier release gets one too.
func (c *Client) SigningKey(ctx context.Context) (ed25519.PrivateKey, error) {
	view, err := c.cfg.Directory.View()
	if err == nil && len(view.SigningKey) == 0 {
		seed := make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		_ = c.command(ctx, meta.Command{SigningKey: seed}) // the view shows whether this or another node's has been adopted
		view, err = c.cfg.Directory.View()
	}
	switch {
	case err != nil:
		return nil, err
	case len(view.SigningKey) == 0:
		return nil, base.Errorf(base.Unavailable, "the cluster could not make its signing key just now: try again")
	}
	return ed25519.NewKeyFromSeed(view.SigningKey), nil
}
