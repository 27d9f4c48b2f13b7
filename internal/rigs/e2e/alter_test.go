package e2e

import (
	"strings"
	"testing"
)

func TestCommandsWorkAcrossAChangeOfColumns(t *testing.T) {
	t.Parallel()
	got := shell(t, startCluster(t, 1), nil, `
		printf 'id,memo,n\n1,a,10\n2,b,20\n' > first.csv
		tidemark load t first.csv --create --key id
		tidemark snapshots create before --tables t
		tidemark pull t -o old.csv
		tidemark pull t -o old.ndjson
		tidemark tables alter t --drop memo --add 'rate:decimal(4)' --add memo:uuid
		printf 'id,n,rate\n3,30,1.5\n' | tidemark load t - --format csv --null-missing
		tidemark pull t -o new.csv --base old.csv
		tidemark pull t -o new.ndjson --base old.ndjson
		tidemark pull t -o before.csv --snapshot before
		cmp before.csv first.csv
		tidemark pull t -o parts/ --format parquet
		tidemark load t new.csv --replace
		tidemark pull t -o - | cmp - new.ndjson
		for form in csv ndjson; do
			tidemark pull t -o next.$form --base old.$form --changes changes.$form
		done
		cat changes.csv new.csv`)
	if want := "_op,id,n,rate,memo\nupsert,1,10,,\nupsert,2,20,,\nupsert,3,30,1.5000,\nid,n,rate,memo\n1,10,,\n2,20,,\n3,30,1.5000,\n"; !strings.HasSuffix(got, want) {
		t.Errorf("the commands wrote\n%s\nwhich should end with\n%s", got, want)
	}
}

func TestAlteringATableOverPlainHTTP(t *testing.T) {
	t.Parallel()
	c := newCaller(t, startCluster(t, 1))
	c.post("/v1/tables", `{"name":"t","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"a","type":"bool"}]}`).is(201)
	tag := c.get("/v1/tables/t").text("etag")
	for body, want := range map[string]struct {
		status int
		code   string
	}{
		`{}`:                      {400, "bad_request"},
		`{"drop_columns":["id"]}`: {400, "bad_request"},
		`{"drop_columns":["b"]}`:  {400, "bad_request"},
		`{"add_columns":[{"name":"b","type":"bool","nullable":false}]}`: {400, "bad_request"},
		`{"add_columns":[{"name":"b","type":"bool","default":true}]}`:   {400, "bad_request"},
		`{"add_columns":[{"name":"a","type":"bool"}]}`:                  {409, "already_exists"},
	} {
		c.do("PATCH", "/v1/tables/t", body).fails(want.status, want.code)
	}
	const again = `{"drop_columns":["a"],"add_columns":[{"name":"a","type":"int64"}]}`
	c.do("PATCH", "/v1/tables/u", again).fails(404, "table_not_found")
	next := c.do("PATCH", "/v1/tables/t", again, "If-Match", tag).is(200).text("etag")
	c.do("PATCH", "/v1/tables/t", again, "If-Match", tag).is(200).has("etag", next)
	c.do("PATCH", "/v1/tables/t", `{"drop_columns":["a"]}`, "If-Match", tag).fails(412, "precondition_failed")
}
