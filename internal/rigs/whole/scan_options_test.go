package whole

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAKeyColumnMayHaveTheNameOfAScansOption(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		user, ctx := must.Get(client.New(client.Config{URLs: c.urls(), Key: c.key, DialContext: c.outside.dial})), context.Background()
		defer user.Close()
		for _, name := range []string{"_limit", "_order", "_after", "_prefix"} {
			row := func(group, n int) string { return fmt.Sprintf(`{%q:%d,"n":%d}`, name, group, n) }
			must.Do(user.CreateTable(ctx, client.Table{Name: name, PrimaryKey: []string{name, "n"}, Columns: []client.Column{{Name: name, Type: "int64"}, {Name: "n", Type: "int64"}}}))
			for i := range 9 {
				must.Get(user.Commit(ctx, client.Put(name, []byte(row(i/3, i%3)))))
			}
			var got []string
			for req := (client.ScanRequest{Table: name, Prefix: fmt.Appendf(nil, `{%q:1}`, name), Limit: 2, Descending: true}); got == nil || req.After != ""; {
				page := must.Get(user.Scan(ctx, req))
				for _, found := range page.Rows {
					got = append(got, string(found.Row))
				}
				got, req.After = append(got, "end of a page"), page.Next
			}
			if want := []string{row(1, 2), row(1, 1), "end of a page", row(1, 0), "end of a page"}; fmt.Sprint(got) != fmt.Sprint(want) {
				c.Fatalf("a scan gave %q, not %q", got, want)
			}
			c.mustFail("a scan that can mean two things", c.Storage[0].Call(http.MethodGet, "/v1/tables/"+name+"/rows?"+name+"=1", "", nil), "is both an option and a key column")
		}
	})
}
