package api

import (
	"crypto/ed25519"
	"net/http"

	"github.com/quarrytide/tidemark/client"
)

func (s *server) getPublicKey(c *call) error {
	key, err := s.Cluster.SigningKey(c.ctx())
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, client.PublicKeyAnswer{PublicKey: client.PublicKey(key.Public().(ed25519.PublicKey))})
}
