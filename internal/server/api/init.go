package api

import (
	"crypto/rand"
	"net/http"
	"net/netip"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func (s *server) initCluster(c *call) error {
	proven := s.signer.ProvesInit(bearer(c.r))
	if !proven && !fromThisMachine(c.r) {
		return base.Errorf(base.Unauthorized, "from another machine, init needs proof of the cluster's secret: use tidemark init --secret-file")
	}
	admin := meta.Key{Name: "admin", Role: meta.Admin, Seed: rand.Text()}
	secret := setSecret(&admin, s.signer.FirstKey(admin.Seed))
	err := s.Cluster.Init(c.ctx(), admin)
	switch {
	case base.CodeOf(err) == base.AlreadyExists && proven:
		return s.showFirstKey(c, err)
	case base.CodeOf(err) == base.AlreadyExists:
		return base.Errorf(base.AlreadyExists, "%s; if an interrupted init left you without its key, use tidemark init --secret-file", base.AsError(err).Message)
	case s.auditChange(c, true, err, "cluster created") != nil:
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
	secret := setSecret(&first, s.signer.FirstKey(first.Seed))
	if c.view.LastTable != 0 || len(c.view.Keys) > 1 || c.view.Key(first.Hash) == nil {
		return exists
	}
	s.audit(c, "first key shown again")
	return c.reply(http.StatusOK, describeKey(first, secret))
}

// fromThisMachine reports whether a request came over loopback. It does not count
// a request from a web page in a local browser, which has an Origin header.
func fromThisMachine(r *http.Request) bool {
	peer, err := netip.ParseAddrPort(r.RemoteAddr)
	return err == nil && peer.Addr().IsLoopback() && r.Header.Get("Origin") == ""
}
