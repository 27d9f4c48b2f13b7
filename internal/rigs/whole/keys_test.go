package whole

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func bankIs(op client.Operator, value string) []client.Condition {
	return []client.Condition{{Column: "bank", Op: op, Value: []byte(value)}}
}

func (b *books) states(exports ...client.Export) (states string) {
	for _, e := range exports {
		states += must.Get(b.admin.Export(context.Background(), e.ID)).State[:1]
	}
	return states
}

// opens counts the nodes that take a secret.
func (b *books) opens(secret string) (nodes int) {
	for _, m := range b.Machines() {
		c := must.Get(client.New(client.Config{URLs: []string{m.URL()}, Key: secret, DialContext: b.outside.dial, RetryFor: time.Minute}))
		if _, err := c.Tables(context.Background()); err == nil {
			nodes++
		} else {
			b.wantRefusal(err, base.Unauthorized, "has expired")
		}
		c.Close()
	}
	return nodes
}

func TestNarrowingAKeyEndsJustTheExportsThatItNoLongerAllows(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3, Export: 1}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		change := func(to client.KeyChange) client.Key { return must.Get(b.admin.ChangeKey(ctx, "acme", to)) }
		change(client.KeyChange{MaxExports: new(10)})
		var exports []client.Export
		for _, req := range []client.ExportRequest{
			{Table: "a"},
			{Table: "a", Where: bankIs("=", "8")},
			{Table: "a", Where: bankIs("=", "7")},
			{Table: "a", Where: bankIs("=", "7"), Columns: []string{"id", "memo"}},
			{Table: "b"},
		} {
			exports = append(exports, must.Get(b.partner.CreateExport(ctx, req)))
		}
		for _, step := range []struct {
			grant client.Grant
			want  string
		}{
			{client.Grant{Table: "a"}, "aaaaa"},
			{client.Grant{Table: "a", Where: bankIs(">=", "7")}, "raaaa"},
			{client.Grant{Table: "a", Where: bankIs("in", "[6,7]")}, "rraaa"},
			{client.Grant{Table: "a", Columns: []string{"id", "memo"}}, "rrrra"},
		} {
			key := change(client.KeyChange{Grants: []client.Grant{step.grant}, Widen: true})
			must.Equal(t, fmt.Sprint("after ", step.grant), []any{b.states(exports...), key.Tables}, []any{step.want, []string{"b"}})
		}
		narrow := must.Get(b.partner.CreateExport(ctx, client.ExportRequest{Table: "a"}))
		must.Equal(t, "columns", len(narrow.Schema.Columns), 2)
		must.Equal(t, "grants after widening", change(client.KeyChange{Tables: []string{"a", "c"}, Widen: true}).Grants, nil)
		must.Equal(t, "exports after widening", b.states(narrow, exports[4], must.Get(b.partner.CreateExport(ctx, client.ExportRequest{Table: "c"}))), "ara")

		_, err := b.admin.ChangeKey(ctx, "acme", client.KeyChange{Grants: []client.Grant{{Table: "a", Columns: []string{"memo"}}}})
		c.wantRefusal(err, base.BadRequest, "primary key")
		_, err = b.admin.ChangeKey(ctx, "acme", client.KeyChange{})
		c.wantRefusal(err, base.BadRequest, "say what to change")
		must.Get(b.admin.CreateKey(ctx, client.Key{Name: "app", Role: "writer", Tables: []string{"a"}}))
		_, err = b.admin.ChangeKey(ctx, "app", client.KeyChange{Tables: []string{}})
		c.wantRefusal(err, base.BadRequest, "every table")
		change(client.KeyChange{Tables: []string{}})
		must.Equal(t, "the tables of a partner with none", len(must.Get(b.partner.Tables(ctx))), 0)
		b.end()
	})
}

func TestAPartnersDeliveriesNameNoColumnThatIsNowHiddenFromIt(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 1, Export: 1}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		where := append(bankIs("=", "7"), client.Condition{Column: "id", Op: ">", Value: []byte("0")})
		must.Get(b.partner.CreateExport(ctx, client.ExportRequest{Table: "a", Columns: []string{"id", "bank", "memo"}, Where: where}))
		shownTo := func(reader *client.Client) string {
			d := must.Get(reader.Deliveries(ctx, client.DeliveryFilter{Owner: "acme"}))[0]
			var tested []string
			for _, condition := range d.Where {
				tested = append(tested, condition.Column)
			}
			return fmt.Sprint(d.Columns, tested)
		}
		const all = "[id bank memo] [bank id]"
		for _, step := range []struct {
			change client.KeyChange
			want   string
		}{
			{client.KeyChange{Grants: []client.Grant{{Table: "a", Columns: []string{"id", "memo"}}}}, "[id memo] [id]"},
			{client.KeyChange{Tables: []string{"a"}, Widen: true}, all},
			{client.KeyChange{Tables: []string{"b"}, Widen: true}, "[] []"},
		} {
			must.Get(b.admin.ChangeKey(ctx, "acme", step.change))
			must.Equal(t, "what the partner and an admin see", []string{shownTo(b.partner), shownTo(b.admin)}, []string{step.want, all})
		}
		b.end()
	})
}

func TestARotatedKeyKeepsItsExportsAndItsOldSecretForTheOverlap(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		rotate := func(overlap time.Duration) string { return must.Get(b.admin.RotateKey(ctx, "acme", overlap)).Key }
		e := must.Get(b.partner.CreateExport(ctx, client.ExportRequest{Table: "a"}))
		first, second, third := rotate(time.Hour), rotate(time.Hour), rotate(10*time.Second)
		time.Sleep(9 * time.Second)
		must.Equal(t, "within the overlap", []int{b.opens(first), b.opens(second), b.opens(third)}, []int{3, 3, 3})
		time.Sleep(2 * time.Second)
		must.Equal(t, "after it", []int{b.opens(first), b.opens(second), b.opens(third)}, []int{0, 0, 3})
		last := c.connect(rotate(0))
		defer last.Close()
		must.Equal(t, "with no overlap", []any{b.opens(third), must.Get(last.Export(ctx, e.ID)).State}, []any{0, "active"})
		_, err := b.admin.RotateKey(ctx, "admin", 0)
		c.wantRefusal(err, base.InUse, "lock you out")
		b.end()
	})
}

// urlStatuses counts the answers of all nodes to the URL of an export, or of a part.
func (b *books) urlStatuses(url string) map[int]int {
	counts := map[int]int{}
	for _, m := range b.Machines() {
		resp := b.openURL(m, url)
		_ = resp.Body.Close()
		counts[resp.StatusCode]++
	}
	return counts
}

func (b *books) openURL(m *Machine, url string) *http.Response {
	_, path, _ := strings.Cut(url, "/download/")
	req := must.Get(http.NewRequestWithContext(context.Background(), http.MethodGet, m.URL()+"/download/"+path, nil))
	return must.Get((&http.Transport{DialContext: b.outside.dial, DisableKeepAlives: true, DisableCompression: true}).RoundTrip(req))
}

func TestASecretThatHasEndedOpensNoURLAndNoBucket(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		text := must.Get(b.partner.CreateExport(ctx, client.ExportRequest{Table: "a"}))
		bucket := b.exportParts("b")
		id := path.Dir(path.Dir(bucket.Prefix))
		// given takes all that a secret is given, and returns a check of what that gets.
		given := func(to *client.Client) func(what string, status int) {
			parquet := must.Get(to.Export(ctx, id))
			urls := []string{must.Get(to.Export(ctx, text.ID)).URL, parquet.URL, must.Get(to.PartsPage(ctx, id, "")).Parts[0].URL}
			listing := b.openURL(c.Storage[0], parquet.URL)
			defer listing.Body.Close()
			var page client.PartsPage
			c.check(json.NewDecoder(listing.Body).Decode(&page))
			return func(what string, status int) {
				for _, url := range append(urls, page.Parts[0].URL) {
					must.Equal(t, "a URL of "+what, b.urlStatuses(url), map[int]int{status: 3})
				}
				must.Equal(t, "the S3 credentials of "+what, b.statuses(inParts{*parquet.S3, bucket.targets}), map[int]int{status: 9})
			}
		}
		carol := c.connect(must.Get(b.admin.CreateKey(ctx, client.Key{Name: "carol", Role: "admin"})).Key)
		defer carol.Close()
		next := c.connect(must.Get(b.admin.RotateKey(ctx, "acme", 20*time.Second)).Key)
		defer next.Close()
		old, present, admins := given(b.partner), given(next), given(carol)
		old("a secret in its overlap", 200)
		time.Sleep(21 * time.Second)
		old("a secret whose overlap is over", 403)
		admins("an admin", 200)
		c.check(b.admin.DeleteKey(ctx, "carol"))
		admins("an admin who has been deleted", 403)
		present("the present secret", 200)
		must.Get(b.admin.RotateKey(ctx, "acme", 0))
		present("a secret that was replaced at once", 403)
		b.end()
	})
}

func TestAKeyExpiresByMostWallClocks(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		expire := func(name string, at client.Expiry) error {
			_, err := b.admin.ChangeKey(ctx, name, client.KeyChange{ExpiresAt: at})
			return err
		}
		secret := must.Get(b.admin.RotateKey(ctx, "acme", 24*time.Hour)).Key
		e := must.Get(b.partner.CreateExport(ctx, client.ExportRequest{Table: "a"}))
		c.wantRefusal(expire("acme", client.Expiry{At: time.Now().Add(-time.Minute)}), base.BadRequest, "in the past")
		c.wantRefusal(expire("admin", client.Expiry{At: time.Now().Add(time.Minute)}), base.InUse, "only admin key")
		c.check(expire("acme", client.Expiry{At: time.Now().Add(10 * time.Second)}))
		c.Oracle().SetSkew(time.Hour)
		time.Sleep(8 * time.Second)
		must.Equal(t, "while one clock is past it", []any{b.opens(secret), b.states(e)}, []any{3, "a"})
		c.Oracle().SetSkew(-time.Hour)
		time.Sleep(3 * time.Second)
		must.Equal(t, "once most are", []any{b.opens(secret), b.states(e), must.Get(b.admin.Keys(ctx))[1].Expired}, []any{0, "r", true})
		c.check(expire("acme", client.Expiry{Never: true}))
		must.Equal(t, "once it is renewed", []any{b.opens(secret), b.states(e)}, []any{3, "r"})

		c.check(expire("acme", client.Expiry{At: time.Now().Add(10 * time.Second)}))
		for _, m := range c.Storage {
			m.PowerOff()
		}
		time.Sleep(time.Minute)
		c.Mend()
		must.Equal(t, "after an outage that took it past its expiry", b.opens(secret), 0)
		b.end()
	})
}
