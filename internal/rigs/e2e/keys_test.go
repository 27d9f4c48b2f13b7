package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestChangesToAKeyAreSafeToRepeat(t *testing.T) {
	t.Parallel()
	f := newEntriesFixture(t, 30)
	c := newCaller(t, f.cluster)
	const path, toBank = "/v1/keys/acme", `{"grants":[{"table":"entries","where":[{"column":"bank","op":"=","value":%d}]}],"widen":true}`
	acme := func(field string) string { return c.get("/v1/keys").is(200).text("keys.1." + field) }
	created := c.post("/v1/keys", `{"name":"acme","role":"partner","tables":["entries"],"expires_at":"2999-01-01T01:00:00+01:00"}`).is(201).has("expires_at", "2999-01-01T00:00:00Z")
	early, tag := created.header.Get("Tidemark-Time"), acme("etag")
	time.Sleep(100 * time.Millisecond)

	c.do("PATCH", path, fmt.Sprintf(toBank, 1), "If-Match", tag).is(200)
	c.do("PATCH", path, fmt.Sprintf(toBank, 2), "Idempotency-Key", "two").is(200)
	c.do("PATCH", path, fmt.Sprintf(toBank, 3)).is(200).has("expires_at", "2999-01-01T00:00:00Z")
	c.do("PATCH", path, fmt.Sprintf(toBank, 1), "If-Match", tag).is(200)
	c.do("PATCH", path, fmt.Sprintf(toBank, 2), "Idempotency-Key", "two").is(200)
	c.do("PATCH", path, fmt.Sprintf(toBank, 4), "If-Match", tag).fails(412, "precondition_failed")
	c.do("PATCH", path, fmt.Sprintf(toBank, 5), "Idempotency-Key", "late", "Tidemark-Sent", early).fails(409, "conflict")
	c.do("DELETE", path, "", "If-Match", tag).fails(412, "precondition_failed")
	must.Equal(t, "the bank after repeats and late copies", acme("grants.0.where.0.value"), "3")
	c.do("PATCH", path, `{"role":"admin"}`).fails(400, "bad_request")
	c.do("PATCH", path, `{"expires_at":"soon"}`).fails(400, "bad_request")
	c.do("PATCH", "/v1/keys/nobody", `{"expires_at":null}`).fails(404, "not_found")
	must.Equal(t, "it still expires", strings.Contains(c.do("PATCH", path, `{"expires_at":null}`).is(200).body, "expires_at"), false)

	secret := c.post(path+"/rotate", `{"overlap_s":3600}`, "Idempotency-Key", "r").is(200).text("key")
	c.post(path+"/rotate", `{"overlap_s":3600}`, "Idempotency-Key", "r").is(200).has("key", secret)
	c.withKey(created.text("key")).get("/v1/tables").is(200)
	c.post(path+"/rotate", "").is(200)
	c.withKey(secret).get("/v1/tables").fails(401, "unauthorized")

	f.run(t, 0, withBank7("keys", "update", "acme", "--tables", "entries", "--widen")...)
	secret, _ = f.run(t, 0, "keys", "rotate", "acme", "--overlap", "1h")
	file := filepath.Join(t.TempDir(), "mine.csv")
	f.pull(t, "-o", file, "--key", strings.TrimSpace(secret))
	must.Equal(t, "the copy", readText(t, file), string(f.ofBank7("csv")))
}

func TestDeliveriesTellWhoTookWhat(t *testing.T) {
	t.Parallel()
	f := newEntriesFixture(t, 300)
	admin := newCaller(t, f.cluster)
	secret, _ := f.run(t, 0, withBank7("keys", "create", "acme", "--role", "partner", "--tables", "entries")...)
	acme, size := admin.withKey(strings.TrimSpace(secret)), fmt.Sprint(len(f.ofBank7("ndjson")))
	beta := admin.withKey(admin.post("/v1/keys", `{"name":"beta","role":"partner","tables":["entries"]}`).is(201).text("key"))
	admin.post("/v1/snapshots", `{"name":"night","tables":["entries"]}`).is(201)
	create := func() answer { return beta.post("/v1/exports", `{"table":"entries","snapshot":"night"}`).is(201) }

	pulled := f.pull(t, "-o", filepath.Join(t.TempDir(), "mine"), "--snapshot", "night", "--key", strings.TrimSpace(secret))
	for range 70 {
		beta.delete(pathOf(create())).is(204)
	}
	fetched := create()
	beta.get(pathOf(fetched), "Range", "bytes=0-999").is(206)
	admin.delete("/v1/exports/" + fetched.text("id") + "?verified=true").is(204)
	time.Sleep(5 * time.Second) // until only the record has the count
	beta.get("/v1/deliveries?limit=2").is(200).has("deliveries.0.sent_bytes", "1000").has("deliveries.0.verified", "false").has("deliveries.1.sent_bytes", "0")
	beta.delete(pathOf(fetched) + "?verified=true").is(204)
	admin.get("/v1/deliveries?latest=true").is(200).has("deliveries.1.export", fetched.text("id")).has("deliveries.1.verified", "true").
		has("deliveries.0.grant.where.0.column", "bank")

	own := acme.get("/v1/deliveries").is(200).has("deliveries.0.export", pulled.ExportID).has("deliveries.0.owner", "acme").has("deliveries.0.snapshot", "night")
	own.has("deliveries.0.rows", fmt.Sprint(pulled.Rows)).has("deliveries.0.bytes", size).has("deliveries.0.verified", "true").has("deliveries.0.sha256", pulled.SHA256)
	must.Equal(t, "acme sees beta, or its own grant", strings.Contains(own.body, "beta") || strings.Contains(own.body, "bank"), false)
	acme.get("/v1/deliveries?owner=beta").fails(403, "forbidden")
	for _, c := range []caller{acme, admin} {
		c.get("/v1/exports").is(200).has("exports.0.id", pulled.ExportID)
	}
	listed, _ := f.run(t, 0, "deliveries")
	must.Equal(t, "lines, and verified ones", []int{strings.Count(listed, "\n"), strings.Count(listed, " yes ")}, []int{73, 2})
	log := readText(t, f.cluster.Nodes()[0].Log)
	must.Equal(t, "the audit log has the report", strings.Contains(log, pulled.SHA256), true)

	admin.delete("/v1/keys/acme").is(204)
	namesake := admin.withKey(admin.post("/v1/keys", `{"name":"acme","role":"partner","tables":["entries"]}`).is(201).text("key"))
	namesake.get("/v1/deliveries").is(200).has("deliveries", "[]")
	admin.get("/v1/deliveries?owner=acme").is(200).has("deliveries.0.export", pulled.ExportID)
}
