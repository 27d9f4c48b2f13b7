package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestAnApplicationListsAndReadsItsRows(t *testing.T) {
	t.Parallel()
	cluster := startWatched(t, localcluster.Config{Nodes: 3})
	admin, ctx := newCaller(t, cluster), t.Context()
	admin.post("/v1/tables", `{"name":"entries","primary_key":["account","seq"],"columns":[{"name":"account","type":"string"},
		{"name":"seq","type":"int64"},{"name":"amount","type":"decimal"},{"name":"memo","type":"string","nullable":true}]}`).is(201)
	writer := newClient(t, cluster, client.Config{})
	reader := newClient(t, cluster, client.Config{Key: admin.post("/v1/keys", `{"name":"r","role":"reader"}`).is(201).text("key")})
	key := func(account string, seq int64) json.RawMessage {
		return fmt.Appendf(nil, `{"account":"%s","seq":%d}`, account, seq)
	}
	put := func(account string, seq int64, memo string) client.Timestamp {
		return must.Get(writer.Commit(ctx, client.Put("entries", fmt.Appendf(nil, `{"account":"%s","seq":%d,"amount":"5","memo":%q}`, account, seq, memo))))
	}
	// pages returns the numbers of the entries on each page.
	pages := func(req client.ScanRequest) (all [][]int64) {
		for req.Table = "entries"; all == nil || req.After != ""; {
			page, numbers := must.Get(reader.Scan(ctx, req)), []int64{}
			for _, row := range page.Rows {
				numbers = append(numbers, gjson.GetBytes(row.Row, "seq").Int())
			}
			all, req.After = append(all, numbers), page.Next
		}
		return all
	}
	const highest = 1<<63 - 1
	for _, seq := range []int64{-1, 2, 3, highest} {
		put("a", seq, "")
	}
	put("", 10, "")
	put(`a\u0000`, 11, "")
	last := put("a&b", 12, "")
	admin.post("/v1/tables/entries/split", fmt.Sprintf(`{"keys":[%s,%s,%s]}`, key("a", 0), key("a", 1), key("a", 3))).is(204)

	a := []byte(`{"account":"a"}`)
	must.Equal(t, "the whole table", pages(client.ScanRequest{}), [][]int64{{10, -1, 2, 3, highest, 11, 12}})
	must.Equal(t, "an account", pages(client.ScanRequest{Prefix: a, Limit: 2}), [][]int64{{-1, 2}, {3, highest}})
	must.Equal(t, "the same, backwards", pages(client.ScanRequest{Prefix: a, Limit: 3, Descending: true}), [][]int64{{highest, 3, 2}, {-1}})
	must.Equal(t, "a whole key", pages(client.ScanRequest{Prefix: key("a", highest)}), [][]int64{{highest}})
	must.Equal(t, "the empty name", pages(client.ScanRequest{Prefix: []byte(`{"account":""}`)}), [][]int64{{10}})
	must.Equal(t, "no rows", pages(client.ScanRequest{Prefix: []byte(`{"account":"b"}`)}), [][]int64{{}})
	gap := admin.get("/v1/tables/entries/rows?seq=2").fails(400, "bad_request")
	must.Equal(t, "the message names the gap", strings.Contains(gap.body, `\"account\" is missing`), true)

	got := must.Get(reader.Read(ctx, client.RowKey{Table: "entries", Key: key("a&b", 12)}, client.RowKey{Table: "entries", Key: key("a", 0)}))
	must.Equal(t, "two keys", []any{got.Rows[0].Version, got.Rows[1] == nil, got.TS > last}, []any{last, true, true})

	debit := client.AddDecimal("entries", key("a", 2), "amount", "-4.50")
	_, err := writer.Commit(ctx, debit.AtLeastDecimal("0.51"))
	must.Equal(t, "a cent too few", client.CodeOf(err), client.ConditionFailed)
	_, err = reader.Commit(ctx, debit)
	must.Equal(t, "a reader's debit", client.CodeOf(err), client.Forbidden)
	must.Get(writer.Commit(ctx, debit.AtLeastDecimal("0.50")))

	const debited = `{"account":"a","seq":2,"amount":"0.50","memo":""}` + "\n"
	must.Equal(t, "the read command", tidemark(t, cluster, "read", "entries", "account=a", "seq=2", "entries", "seq=9", "account=a"), debited+"null\n")
	hint := strings.Fields(tidemark(t, cluster, "scan", "entries", "account=a", "--limit", "1"))
	second, _, _ := strings.Cut(tidemark(t, cluster, "scan", "entries", "account=a", "--limit", "1", hint[len(hint)-1]), "There may be more")
	must.Equal(t, "the scan command", second, debited)

	var wide []client.RowKey
	for seq := range int64(20) {
		put("wide", seq, strings.Repeat("x", 900_000))
		wide = append(wide, client.RowKey{Table: "entries", Key: key("wide", seq)})
	}
	widePages := pages(client.ScanRequest{Prefix: []byte(`{"account":"wide"}`)})
	must.Equal(t, "pages and rows, of wide rows", []int{len(widePages), len(slices.Concat(widePages...))}, []int{11, 20}) // a page that ends for its bytes cannot tell that it is the last
	must.Equal(t, "a wide row is missing", slices.Contains(must.Get(reader.Read(ctx, wide[:18]...)).Rows, nil), false)
	for _, tooLong := range [][]client.RowKey{wide, slices.Repeat(wide[:1], 1000)} {
		_, err = reader.Read(ctx, tooLong...)
		must.Equal(t, "too many wide rows", client.CodeOf(err), client.TooLarge)
	}
}
