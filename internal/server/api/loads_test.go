package api

import (
	"context"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/ingest"
)

const fakeLoad = "ledger~1"

func (f *fakeCluster) BeginLoad(_ context.Context, _ *meta.Origin, load meta.BeginLoad) (meta.LoadID, error) {
	f.data.Change(func(c *meta.Catalog) {
		c.Loads = []meta.HiddenTable{{ID: fakeLoad, Table: meta.Table{ID: 99, Definition: load.Definition}, Replace: load.Replace, Lease: load.Lease}}
	})
	return fakeLoad, nil
}

func (f *fakeCluster) RenewLoad(context.Context, meta.LoadID) error { return nil }

func (f *fakeCluster) FinishLoad(ctx context.Context, o *meta.Origin, id meta.LoadID, _ bool) (bool, error) {
	return true, f.AbandonLoad(ctx, o, id)
}

func (f *fakeCluster) AbandonLoad(_ context.Context, _ *meta.Origin, id meta.LoadID) error {
	f.data.Change(func(c *meta.Catalog) {
		c.Loads = slices.DeleteFunc(slices.Clone(c.Loads), func(l meta.HiddenTable) bool { return l.ID == id })
	})
	return nil
}

func (f *fakeCluster) BeginPart(context.Context, meta.LoadID, ingest.UploadHeader) (ingest.UploadID, error) {
	return "1-a", nil
}

func (f *fakeCluster) AddRows(context.Context, meta.LoadID, ingest.UploadID, int64, []byte) error {
	return nil
}

func (f *fakeCluster) EndPart(context.Context, meta.LoadID, ingest.UploadID) (bool, error) {
	return true, nil
}

func TestOnlyAnAdminsPartsReachAHiddenTable(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = meta.WatchesSince })
	writer := n.withNewKey(`{"name":"app","role":"writer"}`)
	n.do("POST", "/v1/loads", `{"table":"ledger","replace":true}`).want(201)
	n.do("GET", "/v1/loads", "").want(200)
	const parts = "/v1/loads/" + fakeLoad + "/parts"
	n.do("POST", parts, `{"from":{"id":1}}`).want(200)
	n.do("POST", parts, `{"from":{"id":1},"to":{"id":1}}`).wantError(400, base.BadRequest, "must come before")
	n.do("POST", parts, `{"to":{}}`).wantError(400, base.BadRequest, `"to": key column "id" is missing`)
	n.do("POST", "/v1/loads/other/parts", `{}`).wantError(404, base.NotFound, "no load")
	n.do("POST", parts+"/1-a/rows", `{"id":1}`).wantError(400, base.BadRequest, `"batch"`)
	n.do("POST", parts+"/1-a/finish", "").want(200)
	for _, path := range []string{"", "/1-a/rows?batch=0", "/1-a/finish"} {
		writer.do("POST", parts+path, "{}").wantError(403, base.Forbidden, "role writer")
	}
	n.do("GET", "/v1/tables/"+fakeLoad, "").wantError(404, base.TableNotFound, "no table")
	n.do("POST", "/v1/loads", `{"table":"`+fakeLoad+`","replace":true}`).wantError(404, base.TableNotFound, "no table")
	n.do("POST", "/v1/loads/"+fakeLoad+"/renew", "").want(204)
	n.do("POST", "/v1/loads/"+fakeLoad+"/finish", "").want(204)
	n.do("DELETE", "/v1/loads/"+fakeLoad, "").want(204)
}

func TestALoadMustSayWhatItIsFor(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = meta.WatchesSince })
	for body, why := range map[string]string{
		`{"replace":true}`:                              `needs a "table"`,
		`{"table":"ledger"}`:                            `or "replace"`,
		`{"table":"ledger","replace":true,"lease_s":0}`: "lease_s",
		`{"table":"a","definition":{"name":"b"}}`:       `is of table "b"`,
	} {
		n.do("POST", "/v1/loads", body).wantError(400, base.BadRequest, why)
	}
	n.do("POST", "/v1/loads", `{"table":"absent","replace":true}`).wantError(404, base.TableNotFound, "absent")
}

func TestBeforeTheUpgradeAReplacementMustDiscardWrites(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = meta.WatchesSince - 1 })
	const load, finish = `{"table":"ledger","replace":true}`, "/v1/loads/" + fakeLoad + "/finish"
	n.do("POST", "/v1/loads", load).wantError(409, base.TableWritten, "upgrade finish")
	n.do("POST", "/v1/restores", `{"id":"r","replace":true}`).wantError(409, base.TableWritten, "upgrade finish")
	n.do("POST", "/v1/loads?discard_writes=yes", load).wantError(400, base.BadRequest, "true or false")
	n.do("POST", "/v1/loads?discard_writes=true", load).want(201)
	n.do("POST", finish, "").wantError(409, base.TableWritten, "upgrade finish")
	n.do("POST", "/v1/restores/finish", `{"loads":["`+fakeLoad+`"]}`).wantError(409, base.TableWritten, "upgrade finish")
	n.do("POST", finish+"?discard_writes=true", "").want(204)
}
