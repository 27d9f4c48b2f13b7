package week

import (
	"cmp"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// newTypes returns a rig whose partner may take only a table with a column of each type, and an empty one.
func newTypes(t *testing.T) *rig {
	r := newRig(t, 1, 4)
	for _, name := range []string{"events", "none"} {
		var table client.Table
		must.Do(json.Unmarshal([]byte(`{"name":"`+name+`","primary_key":["id"],"columns":[{"name":"id","type":"uuid"},{"name":"n","type":"int64","nullable":true},
			{"name":"amount","type":"decimal"},{"name":"rate","type":"float64"},{"name":"ok","type":"bool"},{"name":"memo","type":"string"},{"name":"seen","type":"timestamp"},
			{"name":"day","type":"date"},{"name":"doc","type":"json","nullable":true},{"name":"blob","type":"bytes"},{"name":"peer","type":"uuid","nullable":true}]}`), &table))
		must.Do(r.admin.CreateTable(t.Context(), table))
	}
	r.commit([]client.Op{
		client.Put("events", []byte(`{"id":"0a000000-0000-4000-8000-000000000001","n":9007199254740993,"amount":"999999999999999999999999999999999999.99","rate":0.5,"ok":true,
			"memo":"é, \"b\"\nc","seen":"2027-01-05T10:30:00.000001Z","day":"2027-01-05","doc":{"a":[1.10,"x"]},"blob":"AP8=","peer":"f0000000-0000-4000-8000-000000000002"}`)),
		client.Put("events", []byte(`{"id":"f0000000-0000-4000-8000-000000000002","amount":"-0.01","rate":-2,"ok":false,"memo":"","seen":"1500-01-01T00:00:00Z","day":"1500-01-01","blob":""}`)),
	})
	r.grant(false, "events", "none")
	return r
}

// checkRows is Python that ends a script, which has set rows and none to lists of dicts.
const checkRows = `
import datetime as d, decimal, os
want = [
    ["0a000000-0000-4000-8000-000000000001", 9007199254740993, decimal.Decimal("999999999999999999999999999999999999.99"), 0.5, True, 'é, "b"\nc',
     d.datetime(2027, 1, 5, 10, 30, 0, 1), d.date(2027, 1, 5), '{"a":[1.10,"x"]}', b"\0\xff", "f0000000-0000-4000-8000-000000000002"],
    ["f0000000-0000-4000-8000-000000000002", None, decimal.Decimal("-0.01"), -2.0, False, "", d.datetime(1500, 1, 1), d.date(1500, 1, 1), None, b"", None],
]
got = [[v.replace(tzinfo=None) if isinstance(v, d.datetime) else v for v in row.values()] for row in rows]
assert got == want and none == [], (got, none)
print("right", flush=True)
os._exit(0)  # some libraries' threads can abort an interpreter that is shutting down
`

func (r *rig) python(variable, script string) {
	r.t.Helper()
	cmd := r.command(needTool(r.t, cmp.Or(os.Getenv(variable), "the Python in "+variable)), "-c", script+checkRows)
	cmd.Env = append(cmd.Env, "TZ=UTC", "SPARK_LOCAL_IP=127.0.0.1")
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "right\n") {
		r.t.Errorf("%s: %v\n%s", script, err, out)
	}
}

func TestDuckDBPolarsAndPyarrowReadAFolder(t *testing.T) {
	r := newTypes(t)
	r.sync(0, "books")
	r.shell("tidemark verify books")
	for _, script := range []string{
		`import duckdb; read = lambda t: duckdb.sql(f"FROM 'books/current/{t}/*.parquet'").arrow().read_all().to_pylist()`,
		`import polars; read = lambda t: polars.read_parquet(f"books/current/{t}/").to_dicts()`,
		`import pyarrow.parquet as pq; read = lambda t: pq.read_table(f"books/current/{t}").to_pylist()
for column, value in ("id", "0a000000-0000-4000-8000-000000000001"), ("doc", '{"a":[1.10,"x"]}'):
    assert pq.read_table("books/current/events", filters=[(column, "=", value)]).num_rows == 1`,
	} {
		r.python("TIDEMARK_DATA_PYTHON", script+"\nrows, none = read('events'), read('none')")
	}
}

func TestSparkReadsAFolderWithNoSchema(t *testing.T) {
	r := newTypes(t)
	r.sync(0, "books")
	for dir, flags := range map[string]string{"csv": "--format csv", "ndjson": "--format ndjson", "packed": "--format csv --zstd"} {
		r.sync(0, append(strings.Fields(flags), dir)...)
	}
	r.python("TIDEMARK_SPARK_PYTHON", `
import os, sys
os.environ["JAVA_HOME"], os.environ["PYSPARK_PYTHON"] = sys.prefix + "/lib/jvm", sys.executable
from pyspark.sql import SparkSession
spark = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").getOrCreate()
rows, none = ([row.asDict() for row in spark.read.parquet("books/current/" + t).collect()] for t in ("events", "none"))
csv = lambda path: spark.read.csv(path, header=True, multiLine=True, escape='"')
for text in csv("csv/current/events"), csv("csv/current/events.csv"), csv("packed/current/events.csv.zst"), spark.read.json("ndjson/current/events.ndjson"):
    assert [row.id for row in text.collect()] == [row["id"] for row in rows] and text.first().memo == rows[0]["memo"], text.collect()
spark.stop()`)
}

func TestTheManualsCommandLoadsDuckDB(t *testing.T) {
	needTool(t, "duckdb")
	r := newRig(t, 1, 40)
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile("../../../docs/sync.md"))), "### Into DuckDB\n\n```sh\n")
	recipe, _, _ := strings.Cut(strings.ReplaceAll(section, "ledger", "accounts"), "```")
	for _, added := range []string{"tier", "class"} {
		r.alter("accounts", client.TableChange{Add: []client.Column{{Name: added, Type: "string", Nullable: true}}})
		r.trade()
		r.shell(recipe + `duckdb books.db -c "COPY (FROM accounts ORDER BY id) TO 'loaded.csv'"`)
		must.Equal(t, "the table", must.Get(readCSV(r.dir+"/loaded.csv")), r.view()["accounts"])
	}
}
