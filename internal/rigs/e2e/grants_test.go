package e2e

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
)

func TestAGrantEndsWithItsTable(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	c := newClient(t, cluster, client.Config{})
	key, err := c.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Tables: []string{"t"}})
	noError(t, err)
	partner := newCaller(t, cluster).withKey(key.Key)
	noError(t, c.CreateTable(t.Context(), counters("t")))
	partner.get("/v1/tables/t").is(200)

	noError(t, c.DeleteTable(t.Context(), "t"))
	for _, name := range []string{"t", "other"} {
		noError(t, c.CreateTable(t.Context(), counters(name)))
		partner.get("/v1/tables/"+name).fails(403, "forbidden")
		partner.post("/v1/exports", `{"table":"`+name+`"}`).fails(403, "forbidden")
	}
	partner.get("/v1/tables").is(200).has("tables", "[]")
}
