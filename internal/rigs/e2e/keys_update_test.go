package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAnUpdateKeepsTheLimitsThatItDoesNotName(t *testing.T) {
	t.Parallel()
	f := newEntriesFixture(t, 30)
	for _, name := range []string{"accounts", "rates"} {
		noError(t, f.client.CreateTable(t.Context(), client.Table{Name: name, PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "bank", Type: "int64"}}}))
	}
	secret, _ := f.run(t, 0, "keys", "create", "acme", "--role", "partner", "--tables", "entries", "--columns", "id,amount,memo,bank", "--where", "bank=7")
	f.run(t, 0, "keys", "create", "app", "--role", "writer")

	const entries, rates = "entries: columns id,amount,memo; rows where bank = 7", "rates: all columns; all rows"
	for _, step := range []struct {
		args string
		code int
		want string // the whole grant, or a part of the refusal
	}{
		{"acme --columns id,amount,memo", 0, entries},
		{"acme --tables entries", 0, entries},
		{"acme --tables entries --where bank=7", 0, entries},
		{"acme --max-exports 3", 0, entries},
		{"acme --columns id,secret", 1, `by the columns ["secret"]`},
		{"acme --where bank=6", 1, `condition on "bank"`},
		{"acme --all-columns", 1, "--widen"},
		{"acme --clear-where", 1, "--widen"},
		{"acme --where memo!=a,b", 1, "not clearly one value"},
		{"acme --tables entries,accounts", 2, "--grant accounts"},
		{"acme --tables entries,accounts --where bank=7", 2, "--grant accounts"},
		{"acme --tables accounts --columns id", 2, "--grant accounts"},
		{"acme --grant=", 2, "--grant is empty"},
		{"acme --widen", 2, "say what to change"},
		{"acme --revoke entires", 1, "no table"},
		{"acme --grant rates", 0, rates + "|" + entries},
		{"acme --tables rates,entries", 0, rates + "|" + entries},
		{"acme --columns id", 2, "say with --grant"},
		{"acme --grant accounts --where bank=7", 0, rates + "|" + entries + "|accounts: all columns; rows where bank = 7"},
		{"acme --grant accounts --where id>0 --widen", 0, rates + "|" + entries + "|accounts: all columns; rows where bank = 7 and id > 0"},
		{"acme --grant accounts --where bank>=6 --widen", 0, rates + "|" + entries + "|accounts: all columns; rows where id > 0 and bank >= 6"},
		{"acme --grant accounts --clear-where --widen --revoke rates", 0, "accounts: all columns; all rows|" + entries},
		{"acme --revoke accounts", 0, entries},
		{"nobody --grant rates", 1, "no key named"},
		{"app --grant rates", 2, "may use every table"},
		{"app --tables rates", 0, rates},
		{"app --columns id", 2, "only a partner's"},
		{"app --revoke rates", 1, "would open every table"},
	} {
		args := strings.Fields(step.args)
		_, said := f.run(t, step.code, append([]string{"keys", "update"}, args...)...)
		if step.code == 0 {
			must.Equal(t, step.args, said, "updated "+args[0]+"\n  "+strings.ReplaceAll(step.want, "|", "\n  ")+"\n")
		} else if !strings.Contains(said, step.want) {
			t.Errorf("%s says %q, and should say %q", step.args, said, step.want)
		}
	}
	c := newCaller(t, f.cluster)
	for _, body := range []string{`{"tables":["entries"]}`, `{"grants":[{"table":"entries","columns":["id"]}]}`, `{"grants":[{"table":"entries"}],"widen":false}`} {
		c.do("PATCH", "/v1/keys/acme", body).fails(400, "bad_request")
	}
	f.run(t, 0, "keys", "rotate", "acme", "--overlap", "1h")
	got, _ := f.run(t, 0, "pull", "entries", "-o", "-", "--key", strings.TrimSpace(secret))
	must.Equal(t, "what the partner gets after all that", got, string(f.ofBank7("ndjson")))
}

func TestAnUpdateGivesBackNoTableThatWasRevokedMeanwhile(t *testing.T) {
	t.Parallel()
	f := newEntriesFixture(t, 30)
	f.run(t, 0, "keys", "create", "acme", "--role", "partner", "--tables", "entries,later")
	node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(f.cluster.URLs()[0])))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPatch {
			if _, err := f.client.ChangeKey(r.Context(), "acme", client.KeyChange{Tables: []string{"entries"}}); err != nil {
				t.Error(err)
			}
		}
		node.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	_, said := f.run(t, 1, "keys", "update", "acme", "--grant", "entries", "--columns", "id", "--url", proxy.URL)
	must.Equal(t, said, strings.Contains(said, "changed meanwhile"), true)
	must.Equal(t, "the tables", must.Get(f.client.Keys(t.Context()))[1].Tables, []string{"entries"})
}

func TestAnUpdateWidensNoGrantUnaskedBeforeTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	u := startRelease(t, newRelease("027a84c09ff7ac6c08fd28cd6125fc808a0f5ee3", ""))
	noError(t, u.command(u.old, "keys", "create", "acme", "--role", "partner", "--tables", "ledger", "--where", "id>=100").Run())
	update := []string{"keys", "update", "acme", "--where", "id<500"}
	operator := func() client.Operator { return must.Get(u.admin.Keys(t.Context()))[1].Grants[0].Where[0].Op }
	if u.command(u.today, update...).Run() == nil {
		t.Error("a wider grant was taken without --widen")
	}
	must.Equal(t, "the condition", operator(), ">=")
	noError(t, u.command(u.today, append(update, "--widen")...).Run())
	must.Equal(t, "the condition after --widen", operator(), "<")
}
