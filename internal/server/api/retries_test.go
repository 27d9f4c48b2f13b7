package api

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func replaceLedger(c *meta.Catalog) {
	old := c.Tables[0]
	old.Until = fakeNow.Add(base.OutcomeLifetime)
	c.Closing = append(c.Closing, old)
	c.Tables[0].ID += firstRemoteTable
}

func TestARefusedRetryThatMeetsASwapAsksEveryTableThatMayHaveItsOutcome(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.data.Change(replaceLedger)
	var asked []int
	n.cluster.set(func() {
		n.cluster.hold = func(context.Context) {
			req, isCommit := n.cluster.takeLast().(txn.Request)
			if !isCommit {
				return
			}
			if asked == nil {
				n.data.Change(replaceLedger)
			}
			asked = append(asked, len(req.FormerKeys(req.Ops[0].Key)))
			failure := req.Check(req.Ops[0].Key.Table())
			n.cluster.set(func() { n.cluster.failure = failure })
		}
	})
	body := opsOf(`{"op":"add","table":"ledger","key":{"id":1},"column":"dropped","delta":1}`)
	n.do("POST", "/v1/txn", body, dated("k")...).want(200)
	must.Equal(t, "the replaced tables that each try asked", asked, []int{1, 2})
}

func TestARequestOutlastsItsTablesCreationHoweverOftenOthersChanged(t *testing.T) {
	t.Parallel()
	for others := range 8 {
		n := startNode(t, smallTable)
		var tables []meta.Table
		n.data.Change(func(c *meta.Catalog) { tables, c.Tables = c.Tables, nil })
		refreshes := 0
		n.cluster.set(func() {
			n.cluster.hold = func(context.Context) {
				n.data.Change(func(c *meta.Catalog) {
					refreshes++
					if refreshes > others {
						c.Tables = tables
					}
				})
			}
		})
		if answer := n.do("POST", "/v1/txn", opsOf(deleteOp)); refreshes > others {
			answer.want(200)
		} else {
			answer.wantError(404, base.TableNotFound, "ledger")
		}
	}
}

func TestATransactionThatMeetsItsTablesCreationLooksForAnEarlierOutcomeOnce(t *testing.T) {
	t.Parallel()
	n, looks := startNode(t, smallTable), 0
	n.cluster.refuses = func() {
		looks++
		if looks == 1 {
			n.data.Change(func(c *meta.Catalog) {
				again := c.Tables[0]
				again.ID, again.Definition.Name, again.Succeeded = again.ID+firstRemoteTable, "passing", fakeNow
				c.Tables = append(c.Tables, again)
			})
		}
	}
	body := opsOf(deleteOp, `{"op":"delete","table":"passing","key":{"id":1}}`)
	n.do("POST", "/v1/txn", body, idempotencyHeader, "k", base.SentHeader, fakeNow.Add(-time.Second).Header()).wantError(409, base.Conflict, "created again")
	must.Equal(t, "looks", looks, 1)
}

func TestAnExportThatWasMadeBeforeVersion5IsFoundByItsRepeat(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable).withNewKey(`{"name":"acme","role":"partner","tables":["ledger"],"max_lease_s":3600}`)
	post := func(body string) string {
		return decoded[client.Export](n.do("POST", "/v1/exports", body, idempotencyHeader, "k").want(201)).ID
	}
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = 4 })
	post(`{"table":"ledger","lease_s":3600}`)
	limited := n.cluster.takeLast().(meta.ExportSpec).Repeat
	first := post(`{"table":"ledger"}`)
	must.Equal(t, "the repeat at version 4", n.cluster.takeLast().(meta.ExportSpec).Repeat, limited)

	export := *must.Get(n.cluster.View()).Export(meta.ExportID(first))
	n.cluster.set(func() { n.cluster.granted = map[string][]meta.Export{limited: {export}} })
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = 5 })
	must.Equal(t, "the export at version 5, and what was created", []any{post(`{"table":"ledger"}`), n.cluster.takeLast()}, []any{first, nil})
}

func TestAnExportOrASplitThatIsOverdueIsNotMade(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for path, body := range map[string]string{
		"/v1/exports": `{"table":"ledger"}`, "/v1/exports/batch": `{"exports":[{"table":"ledger"}]}`, "/v1/tables/ledger/split": `{"keys":[{"id":5}]}`,
	} {
		n.do("POST", path, body, idempotencyHeader, "k", base.SentHeader, fakeNow.Add(-2*base.RequestLifetime).Header()).wantError(409, base.Conflict, "too long")
		must.Equal(t, "what "+path+" has asked for", n.cluster.takeLast(), nil)
	}
}

func TestAKeyThatAnOldReleaseCreatedIsNotCreatedAgainByARepeat(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	admin := must.Get(n.cluster.View()).Keys[0]
	content := must.Get(encode([]any{"ops", meta.Admin, []string(nil), 0, time.Duration(0), "POST /v1/keys"}))
	n.cluster.set(func() { n.cluster.made = (&change{idempotencyKey: "then"}).repeat(&admin, content) })
	n.do("POST", "/v1/keys", `{"name":"ops","role":"admin"}`, dated("then")...).wantError(409, base.AlreadyExists, "already created")
	n.do("POST", "/v1/keys", `{"name":"ops","role":"admin"}`, dated("new")...).want(201)
}
