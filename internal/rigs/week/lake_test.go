package week

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const lakeURL = "s3://" + bucketserver.Name + "/books"

// openLake is Python that reaches the store itself with the package deltalake.
const openLake = `
import deltalake, os, pyarrow as pa
store = {"AWS_ENDPOINT_URL": os.environ["STORE"], "AWS_ALLOW_HTTP": "true"}
os.environ.pop("AWS_ENDPOINT_URL_S3")
url = lambda name: "` + lakeURL + `/" + name
table = lambda name, **how: deltalake.DeltaTable(url(name), storage_options=store, **how)
`

// readLake prints a view for each line that it is given, of the version that the line names, if it does.
const readLake = openLake + `
import json, sys
def lines(name, version):
    try:
        rows = table(name, version=version).to_pyarrow_table().sort_by("id")
    except deltalake.exceptions.TableNotFoundError:
        return None
    return [rows.column_names] + [["" if v is None else str(v) for v in row.values()] for row in rows.to_pylist()]
for line in sys.stdin:
    try:
        tables = {name: lines(name, json.loads(line)) for name in ("accounts", "entries", "rates")}
        print(json.dumps({"view": {name: rows for name, rows in tables.items() if rows}}), flush=True)
    except Exception as e:
        print(json.dumps({"error": repr(e)}), flush=True)
`

// lake is a bucket of Delta tables, which deltalake reads.
type lake struct {
	*rig
	store *bucketserver.Server

	mu        sync.Mutex
	questions io.Writer
	answers   *json.Decoder
}

func newLake(r *rig) *lake {
	l := &lake{rig: r, store: bucketserver.Start(r.t)}
	r.env = append(l.store.Env(), "STORE="+l.store.Direct)
	reader := r.command(l.interpreter(), "-c", readLake)
	l.questions, l.answers, reader.Stderr = must.Get(reader.StdinPipe()), json.NewDecoder(must.Get(reader.StdoutPipe())), os.Stderr
	reader.Cancel = nil // it is read until the test's cleanups
	must.Do(reader.Start())
	r.t.Cleanup(func() {
		_ = reader.Process.Kill()
		_ = reader.Wait()
	})
	return l
}

func (l *lake) interpreter() string {
	return needTool(l.t, cmp.Or(os.Getenv("TIDEMARK_DATA_PYTHON"), "the Python in TIDEMARK_DATA_PYTHON"))
}

func (l *lake) args() []string { return []string{lakeURL, "--file-size", "100KB"} }

func (l *lake) read(context.Context) (view, error) { return l.readVersion("null") }

func (l *lake) readVersion(version string) (view, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var answer struct {
		View  view
		Error string
	}
	must.Get(io.WriteString(l.questions, version+"\n"))
	if err := l.answers.Decode(&answer); err != nil || answer.Error == "" {
		return answer.View, err
	}
	return nil, errors.New(answer.Error)
}

// py runs a script that may use what openLake defines, and returns what it printed.
func (l *lake) py(script string) string {
	l.t.Helper()
	out, err := l.command(l.interpreter(), "-c", openLake+script+"\nimport sys; sys.stdout.flush(); os._exit(0)").CombinedOutput()
	if err != nil {
		l.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return strings.TrimSpace(string(out))
}

// check also demands that the bucket has just the files of each table's last two versions.
func (l *lake) check(t *testing.T) {
	l.shell("tidemark verify " + lakeURL)
	must.Equal(t, "the records", len(l.store.Keys("books/.sync/")), 1)
	kept := l.py(`
for name in "` + strings.Join(l.granted, " ") + `".split():
    latest = table(name).version()
    print(*{path.split("/", 3)[3] for v in range(max(latest - 1, 0), latest + 1) for path in table(name, version=v).file_uris()})`)
	var stored []string
	for _, name := range l.granted {
		stored = append(stored, l.files(name)...)
	}
	must.Equal(t, "the files", slices.Sorted(slices.Values(stored)), slices.Sorted(strings.FieldsSeq(kept)))
}

func (l *lake) files(table string) []string { return l.store.Keys("books/" + table + "/tidemark-") }

// take runs a sync of the present.
func (l *lake) take(exitCode int, flags ...string) outcome {
	l.t.Helper()
	return l.sync(exitCode, append(l.args(), flags...)...)
}

// holds fails the test unless deltalake reads some tables, and verify accepts them.
func (l *lake) holds(want view) {
	l.t.Helper()
	if got := must.Get(l.read(l.t.Context())); !got.equal(want) {
		l.t.Fatalf("the bucket has\n%vin the place of\n%v", got, want)
	}
	l.shell("tidemark verify " + lakeURL)
}

// spoil has one request in every few fail, lose its answer or be cut.
func (l *lake) spoil(seed uint64, every int) {
	var mu sync.Mutex
	luck, faults := rand.New(rand.NewPCG(seed, 2)), []bucketserver.Fault{bucketserver.Fail, bucketserver.Cut, bucketserver.LoseAnswer}
	l.store.Inject(func(*http.Request) bucketserver.Fault {
		mu.Lock()
		defer mu.Unlock()
		if luck.IntN(every) > 0 {
			return bucketserver.Pass
		}
		return faults[luck.IntN(len(faults))]
	})
}

func TestAWeekIntoABucket(t *testing.T) {
	runWeek(t, 7, func(r *rig) warehouse {
		l := newLake(r)
		l.spoil(seedOr(7), 40)
		return l
	})
}

func TestDeltalakePolarsAndDuckDBReadABucket(t *testing.T) {
	l := newLake(newTypes(t))
	l.take(0)
	l.shell("tidemark verify " + lakeURL)
	for _, script := range []string{
		`read = lambda t: table(t).to_pyarrow_table().to_pylist()`,
		`read = lambda t: pa.table(deltalake.QueryBuilder().register("t", table(t)).execute("SELECT * FROM t").read_all()).to_pylist()`,
		`import polars; read = lambda t: polars.read_delta(url(t), storage_options=store).to_dicts()`,
		`import duckdb; read = lambda t: duckdb.from_arrow(table(t).to_pyarrow_dataset()).arrow().read_all().to_pylist()`,
	} {
		l.python("TIDEMARK_DATA_PYTHON", openLake+script+"\nrows, none = read('events'), read('none')")
	}
}
