package api

import (
	"crypto/rand"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/host"
)

func (s *server) initCluster(c *call) error {
	proven := s.signer.ProvesInit(bearer(c.r))
	if !proven && !s.fromOwner(c.r) {
		return base.Errorf(base.Unauthorized, "init needs proof of the cluster's secret: use tidemark init --secret-file")
	}
	admin := meta.Key{Name: "admin", Role: meta.Admin, Seed: rand.Text()}
	secret := setSecret(&admin, s.signer.FirstKey(admin.Seed))
	end := s.beginChange(c, "cluster created")
	err := end(true, s.Cluster.Init(c.ctx(), admin))
	switch {
	case base.CodeOf(err) == base.AlreadyExists && proven:
		return s.showFirstKey(c, err)
	case base.CodeOf(err) == base.AlreadyExists:
		return base.Errorf(base.AlreadyExists, "%s; if an interrupted init left you without its key, use tidemark init --secret-file", base.AsError(err).Message)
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
	secret := setSecret(&first, s.signer.FirstKey(first.Seed))
	if c.view.LastTable != 0 || len(c.view.Keys) > 1 || c.view.Key(first.Hash) == nil {
		return exists
	}
	s.audit(c, "first key shown again")
	return c.reply(http.StatusOK, describeKey(first, secret))
}

// relayHeaders show that a request was passed on by a proxy, or was made by a web page in a local browser.
var relayHeaders = []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip", "Via", "Origin"}

// fromOwner reports whether a request comes straight from someone who could read the secret file anyway.
// Loopback alone does not show that, since everyone who comes through a proxy on this machine uses it.
func (s *server) fromOwner(r *http.Request) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	peer, err := netip.ParseAddrPort(r.RemoteAddr)
	if !s.Private || local == nil || err != nil || !peer.Addr().IsLoopback() {
		return false
	}
	if !namesOwnSocket(r) {
		return false
	}
	if slices.ContainsFunc(relayHeaders, func(name string) bool { return r.Header[name] != nil }) {
		return false
	}
	if runtime.GOOS != "linux" { // no other system says whose the caller's socket is
		return true
	}
	caller, err := host.FarSocket(local.AddrPort(), peer)
	return err == nil && caller.Inode != 0 && (caller.User == 0 || caller.User == os.Geteuid())
}
