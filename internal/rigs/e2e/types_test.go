package e2e

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

func eventsTable(name string) string {
	return `{"name":"` + name + `","primary_key":["day","id"],"columns":[{"name":"day","type":"date"},{"name":"id","type":"uuid"},
		{"name":"doc","type":"json","nullable":true},{"name":"blob","type":"bytes","nullable":true}]}`
}

// eventKey returns the members of the i-th key. The keys ascend, from before 1970, and across the UUID's highest bit.
func eventKey(i int) string {
	return fmt.Sprintf(`"day":%q,"id":"%02x000000-0000-4000-8000-%012x"`, time.Date(1969, 12, 1+i/50, 0, 0, 0, 0, time.UTC).Format(time.DateOnly), i%50*5, i*7919)
}

// eventRows are as an export writes them.
func eventRows(n int) (rows []string) {
	docs := []string{`null`, `{"z":[1.10,12345678901234567890.5],"a":{"row":null}}`, `"null"`, `""`, `[]`, `false`, `"two\nlines, \"é\" \\."`}
	blobs := []string{`null`, `""`, `"AP8KIiw="`, `"XC4="`}
	for i := range n {
		rows = append(rows, fmt.Sprintf(`{%s,"doc":%s,"blob":%s}`, eventKey(i), docs[i%len(docs)], blobs[i%len(blobs)]))
	}
	return rows
}

func putEvents(t *testing.T, c *client.Client, rows []string) {
	t.Helper()
	var ops []client.Op
	for _, row := range slices.Backward(rows) {
		ops = append(ops, client.Put("events", []byte(row)))
	}
	_, err := c.Commit(t.Context(), ops...)
	noError(t, err)
}

func TestDatesUUIDsDocumentsAndBytesPassThroughEveryTool(t *testing.T) {
	t.Parallel()
	cluster, dir := startCluster(t, 3, "--split-bytes=262144"), t.TempDir()
	c, api, rows := newCaller(t, cluster), newClient(t, cluster, client.Config{}), eventRows(6000)
	c.post("/v1/tables", eventsTable("events")).is(201)
	// The largest values are longer as CSV than any row is as JSON.
	rows[100] = `{` + eventKey(100) + `,"doc":[` + strings.Repeat(`"",`, schema.MaxRowBytes/3-100) + `0],"blob":null}`
	rows[101] = `{` + eventKey(101) + `,"doc":null,"blob":"` + strings.Repeat("AP8K", schema.MaxRowBytes/4-100) + `"}`
	rows[102] = `{` + eventKey(102) + `,"doc":` + strings.Repeat("[", schema.MaxJSONDepth) + strings.Repeat("]", schema.MaxJSONDepth) + `,"blob":null}`
	putEvents(t, api, rows)
	noError(t, api.SplitTable(t.Context(), "events", []json.RawMessage{[]byte("{" + eventKey(3025) + "}")}))

	row, err := api.Get(t.Context(), "events", []byte("{"+eventKey(1)+"}"))
	noError(t, err)
	must.Equal(t, "the row", string(row.Row), rows[1])
	c.get("/v1/tables/events/row?"+url.Values{"day": {"1969-12-01"}, "id": {"05000000-0000-4000-8000-000000001EEF"}}.Encode()).is(200).has("row", rows[1])

	// pulled returns the bytes that came for the table in one format, after loading them back.
	var copies int
	pulled := func(name string) int64 {
		t.Helper()
		file, content := filepath.Join(dir, name), strings.Join(rows, "\n")+"\n"
		var result pull.Result
		noError(t, json.Unmarshal([]byte(tidemark(t, cluster, "pull", "events", "-o", file, "--base", file, "--json")), &result))
		tidemark(t, cluster, "verify", file, "--export", result.ExportID)
		copies++
		table := fmt.Sprint("copy", copies)
		c.post("/v1/tables", eventsTable(table)).is(201)
		tidemark(t, cluster, "load", table, file)
		c.get(c.post("/v1/exports", `{"table":"`+table+`"}`).is(201).text("url")).is(200).holds(content)
		return result.WireBytes
	}
	first := []int64{pulled("events.ndjson"), pulled("events.csv")}

	// An export that is still active makes the next one of patches.
	c.get(c.post("/v1/exports", `{"table":"events"}`).is(201).text("url")).is(200)
	rows[4000] = `{` + eventKey(4000) + `,"doc":{"changed":true},"blob":"AQ=="}`
	c.txn(putOp("events", "{"+eventKey(4000)+`, "doc": {"ch\u0061nged" :`+"\n"+`true}, "blob": "AQ=="}`)).is(200)
	_, err = api.Commit(t.Context(), client.Delete("events", []byte("{"+eventKey(5000)+"}")))
	noError(t, err)
	rows = slices.Delete(rows, 5000, 5001)
	for i, name := range []string{"events.ndjson", "events.csv"} {
		if again := pulled(name); again >= first[i] {
			t.Errorf("%s: with a base %d bytes came, and without one %d", name, again, first[i])
		}
	}
	parquet := filepath.Join(dir, "events.parquet")
	tidemark(t, cluster, "pull", "events", "-o", parquet)
	tidemark(t, cluster, "verify", parquet, "--checksum", lineChecksum(strings.Join(rows, "\n")+"\n"))
}

// shell runs commands that may call tidemark, and returns what they print.
func shell(t *testing.T, cluster *localcluster.Cluster, env []string, commands string) string {
	t.Helper()
	script := exec.CommandContext(t.Context(), "sh", "-ec", commands)
	script.Dir, script.Stderr = t.TempDir(), t.Output()
	script.Env = slices.Concat(command(t, cluster).Env, env, []string{"PATH=" + filepath.Dir(binary(t)) + ":" + os.Getenv("PATH")})
	out, err := script.Output()
	noError(t, err)
	return string(out)
}

func TestPostgresReadsAndWritesDatesUUIDsDocumentsAndBytes(t *testing.T) {
	t.Parallel()
	postgres, cluster, rows := startPostgres(t), startCluster(t, 1), eventRows(28)
	c := newCaller(t, cluster)
	c.post("/v1/tables", eventsTable("events")).is(201)
	c.post("/v1/tables", eventsTable("back")).is(201)
	putEvents(t, newClient(t, cluster, client.Config{}), rows)
	got := shell(t, cluster, append(postgres, "PGTZ=America/New_York"), `
		psql -qc 'CREATE TABLE events (day date, id uuid, doc json, blob bytea)'
		tidemark pull events -o - --format csv | psql -qc 'COPY events FROM STDIN CSV HEADER'
		psql -c 'COPY events TO STDOUT CSV HEADER' | tidemark load back -
		psql -Atc "SELECT day, id, doc, encode(blob, 'base64') FROM events ORDER BY day, id LIMIT 1 OFFSET 22"`)
	must.Equal(t, "PostgreSQL's row", got, `1969-12-01|6e000000-0000-4000-8000-00000002a88a|{"z":[1.10,12345678901234567890.5],"a":{"row":null}}|AP8KIiw=`+"\n")
	c.get(c.post("/v1/exports", `{"table":"back"}`).is(201).text("url")).is(200).holds(strings.Join(rows, "\n") + "\n")
}
