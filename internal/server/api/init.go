package api

import (
	"crypto/rand"
	"net/http"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func (s *server) initCluster(c *call) error {
	if !s.signer.ProvesInit(bearer(c.r)) {
		return base.Errorf(base.Unauthorized, "init needs proof of the cluster's secret: use tidemark init --secret-file")
	}
	admin := meta.Key{Name: "admin", Role: meta.Admin, Seed: rand.Text()}
	secret := setSecret(&admin, s.signer.KeyText(admin.Seed))
	end := s.beginChange(c, "cluster created")
	err := end(true, s.Cluster.Init(c.ctx(), admin))
	switch {
	case base.CodeOf(err) == base.AlreadyExists:
		return s.showFirstKey(c, err)
	case err != nil:
		return err
	}
	return c.reply(http.StatusCreated, describeKey(admin, secret))
}

// showFirstKey answers an init whose earlier answer may have been lost. Once the cluster has had a
// table or another key, someone evidently has the first key, and the answer is exists.
func (s *server) showFirstKey(c *call, exists error) error {
	if err := s.refresh(c); err != nil {
		return err
	}
	first := c.view.Keys[0]
	for _, text := range s.signer.KeyTexts(first.Seed) {
		secret := setSecret(&first, text)
		if c.view.LastTable == 0 && len(c.view.Keys) == 1 && c.view.Key(first.Hash) != nil {
			s.audit(c, "first key shown again")
			return c.reply(http.StatusOK, describeKey(first, secret))
		}
	}
	return exists
}
