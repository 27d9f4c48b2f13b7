package api

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAPartnersLeaseIsLimited(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	usual := n.withNewKey(`{"name":"usual","role":"partner","tables":["ledger"]}`)
	long := n.withNewKey(`{"name":"long","role":"partner","tables":["ledger"],"max_lease_s":86400}`)
	for _, field := range []string{"lease_s", "idle_s"} {
		ask := func(as *node, seconds string) response {
			return as.do("POST", "/v1/exports", `{"table":"ledger","`+field+`":`+seconds+`}`)
		}
		ask(usual, "28800").want(201)
		ask(usual, "28801").wantError(400, base.BadRequest, "at most 28800 seconds (its max_lease_s)")
		ask(long, "86400").want(201)
		ask(long, "1e12").wantError(400, base.BadRequest, "at most 86400")
		ask(n, "31536000").want(201)
	}
	limits := map[string]*float64{}
	for _, key := range decoded[struct{ Keys []client.Key }](n.do("GET", "/v1/keys", "").want(200)).Keys {
		limits[key.Name] = key.MaxLeaseSeconds
	}
	must.Equal(t, "the limits", limits, map[string]*float64{"admin": nil, "usual": new(28800.0), "long": new(86400.0)})
	n.do("POST", "/v1/keys", `{"name":"a","role":"partner","tables":["ledger"],"max_lease_s":0}`).wantError(400, base.BadRequest, "max_lease_s")
	n.do("POST", "/v1/keys", `{"name":"a","role":"writer","max_lease_s":60}`).wantError(400, base.BadRequest, "only a partner")
}

func TestAKeysLimitShortensTheDefaultsButNeverLengthensThem(t *testing.T) {
	for limit, want := range map[time.Duration][2]time.Duration{
		0: {defaultLease, defaultIdle}, time.Minute: {time.Minute, time.Minute}, time.Hour: {time.Hour, defaultIdle}, 24 * time.Hour: {defaultLease, defaultIdle},
	} {
		spec := must.Get(readExport(client.ExportRequest{Table: "ledger"}, &meta.Key{Role: meta.Partner, MaxLease: limit})).limited
		must.Equal(t, "the lease and the idle limit under "+limit.String(), [2]time.Duration{spec.Lease, spec.Idle}, want)
	}
}

func TestOnePartnerCannotFillANode(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	greedy := n.withNewKey(`{"name":"greedy","role":"partner","tables":["ledger"]}`)
	other := n.withNewKey(`{"name":"other","role":"partner","tables":["ledger"]}`)
	greedy.do("POST", "/v1/exports", `{"table":"ledger"}`+strings.Repeat(" ", maxPartnerBodyBytes)).wantError(413, base.TooLarge, "64 KiB")

	e := greedy.export("csv")
	owner := must.Get(n.cluster.View()).Export(meta.ExportID(e.ID)).Owner
	for range maxDownloadsPerKey {
		n.server.perOwner.Take(owner)
	}
	for range maxCallsPerPartner {
		n.server.perPartner.Take(owner)
	}
	greedy.do("GET", e.URL, "").want(429)
	greedy.do("GET", "/v1/exports", "").wantError(429, base.Busy, "greedy")
	other.do("GET", other.export("csv").URL, "").want(200)
}
