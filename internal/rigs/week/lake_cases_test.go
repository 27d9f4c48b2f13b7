package week

import (
	"fmt"
	"math"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/deltalog"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const accountsIn = "books/accounts/"

func isUpload(req *http.Request) bool {
	return req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/accounts/tidemark-")
}

func isCommit(req *http.Request) bool {
	return req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/accounts/_delta_log/") && strings.HasSuffix(req.URL.Path, ".json")
}

// holdUp makes the nth request of some kind wait. arrived is closed once it has come.
func (l *lake) holdUp(n int64, is func(*http.Request) bool) (arrived chan struct{}, release func()) {
	var seen atomic.Int64
	arrived, released := make(chan struct{}), make(chan struct{})
	l.store.Inject(func(req *http.Request) bucketserver.Fault {
		if is(req) && seen.Add(1) == n {
			close(arrived)
			<-released
		}
		return bucketserver.Pass
	})
	release = sync.OnceFunc(func() { close(released) })
	l.t.Cleanup(release)
	return arrived, release
}

// startElsewhere starts a sync as if on another machine, which shares no lock with this one.
func (l *lake) startElsewhere(flags ...string) *running {
	return l.elsewhere().start(append(l.args(), flags...)...)
}

func (l *lake) says(o outcome, want string) {
	l.t.Helper()
	if said := o.stderr; !strings.Contains(said, want) || want == "" && said != "" {
		l.t.Fatalf("sync said %q, and not %q", said, want)
	}
}

func (l *lake) failsToVerify() {
	l.t.Helper()
	out, err := l.command(binary(), "verify", lakeURL).CombinedOutput()
	if _, exited := err.(*exec.ExitError); !exited || !strings.Contains(string(out), "not a verified copy") { //nolint:errorlint // it is not wrapped
		l.t.Fatalf("verify said %v: %s", err, out)
	}
}

func TestASecondNightInABucketCostsWhatChanged(t *testing.T) {
	l := newLake(newRig(t, 1, 6000))
	first := l.take(0)
	l.says(first, "")
	monday, files := l.view(), l.files("accounts")
	must.Equal(t, "a rerun is up to date", l.take(0).UpToDate, true)
	must.Equal(t, "the files after a rerun", l.files("accounts"), files)

	l.tables["accounts"].rows[3000]["balance"] = 7
	extreme := l.newRow("accounts")
	extreme["id"] = math.MaxInt64 - 1
	l.commit([]client.Op{l.put("accounts", l.tables["accounts"].rows[3000]), l.put("accounts", extreme)})
	second := l.take(0)
	l.holds(l.view())
	if added := len(l.files("accounts")) - len(files); len(files) < 6 || added != 2 || second.WireBytes > first.WireBytes/5 {
		t.Errorf("two rows cost %d files beside %d, and %d bytes beside %d", added, len(files), second.WireBytes, first.WireBytes)
	}
	must.Equal(t, "the earlier version", must.Get(l.readVersion("0")).equal(monday), true)
	must.Equal(t, "the instant and the rows that filters find", l.py(`
import json, polars
t = table("accounts")
print(t.metadata().configuration["tidemark.snapshot_ts"], json.loads(t.history(1)[0]["userMetadata"])["tidemark.snapshot_ts"], t.version())
for id in 1, 3000, 6000, 2**63 - 2:
    print(t.to_pyarrow_table(filters=[("id", "=", id)]).num_rows, polars.scan_delta(t).filter(polars.col("id") == id).collect().height, end=" ")`),
		fmt.Sprintf("%s %[1]s 1\n1 1 1 1 1 1 1 1", second.SnapshotTS))

	l.take(0, "--keep", "1")
	must.Equal(t, "the files with --keep 1", fmt.Sprint(len(l.files("accounts"))), l.py(`print(len(table("accounts").file_uris()))`))
	l.grant(false, "accounts")
	l.says(l.take(0), `"entries" is not in this copy`)
	l.says(l.take(0), "")
}

func TestReadersOfABucketBeginAtACheckpoint(t *testing.T) {
	l := newLake(newRig(t, 1, 300))
	for range 23 {
		l.trade()
		l.says(l.take(0), "")
	}
	l.check(t)
	checkpoint := accountsIn + deltalog.CheckpointName(20)
	l.store.Put(checkpoint, l.store.Get(checkpoint)[:500])
	l.failsToVerify()
	must.Equal(t, "a sync that mends a checkpoint is up to date", l.take(0).UpToDate, true)
	l.holds(l.view())
	for version := range int64(22) {
		l.store.Delete(accountsIn + deltalog.CommitName(version))
		if version < 20 {
			l.store.Delete("books/entries/" + deltalog.CommitName(version))
		}
	}
	l.holds(l.view())

	// Others may look after the table, as long as they leave its rows alone.
	l.py(`t = table("accounts"); t.alter.set_table_properties({"delta.enableChangeDataFeed": "true"}); t.alter.set_column_metadata("id", {"comment": "mine"})
t.create_checkpoint(); t.vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)`)
	must.Equal(t, "a sync after upkeep is up to date", l.take(0).UpToDate, true)
	for range 10 {
		l.trade()
		l.says(l.take(0), "")
	}
	l.holds(l.view())
	must.Equal(t, "what others have set", l.py(`t = table("accounts"); print(t.metadata().configuration["delta.enableChangeDataFeed"], t.schema().fields[0].metadata)`), "true {'comment': 'mine'}")
}

func TestATableInABucketThatSomeoneHasAlteredIsWrittenAfresh(t *testing.T) {
	l := newLake(newRig(t, 1, 3000))
	l.take(0, "--keep", "1")
	inFile := func(change func([]byte) []byte) func() {
		return func() { key := l.files("accounts")[1]; l.store.Put(key, change(l.store.Get(key))) }
	}
	for _, alter := range []func(){
		inFile(func(b []byte) []byte { return b[:len(b)-1] }),
		inFile(func(b []byte) []byte { b[len(b)/2] ^= 1; return b }),
		func() { l.store.Delete(l.files("accounts")[0]) },
		func() { l.py(`table("accounts").delete("id = 5")`) },
		func() { l.py(`table("accounts").optimize.compact()`) },
		func() { l.py(`table("accounts").alter.add_columns(deltalake.Field("mine", "string"))`) },
		func() { // the commit loses its last line
			commits := slices.DeleteFunc(l.store.Keys(accountsIn+deltalog.Folder), func(key string) bool { return !strings.HasSuffix(key, ".json") })
			l.trade()
			l.take(0, "--keep", "1")
			key := accountsIn + deltalog.CommitName(int64(len(commits)))
			text := strings.TrimSpace(string(l.store.Get(key)))
			l.store.Put(key, []byte(text[:strings.LastIndex(text, "\n")]))
			l.store.Delete(accountsIn+deltalog.CheckpointName(int64(len(commits))), accountsIn+deltalog.LastCheckpoint)
		},
	} {
		alter()
		l.failsToVerify()
		l.says(l.take(0, "--keep", "1"), `writing table "accounts" afresh`)
		l.holds(l.view())
	}

	l.trade()
	l.take(0)
	latest := slices.Max(slices.DeleteFunc(l.store.Keys(accountsIn+deltalog.Folder), func(key string) bool { return !strings.HasSuffix(key, ".json") }))
	l.store.Put(latest, l.store.Get(latest)[:99])
	l.failsToVerify()
	l.says(l.take(7), "is damaged")
	l.store.Delete(l.store.Keys(accountsIn)...)
	l.store.Put(slices.Max(l.store.Keys("books/.sync/")), []byte("{"))
	l.says(l.take(0), "without the last run's record")
	l.holds(l.view())
}

func TestATableInABucketThatNoSyncMadeIsRefused(t *testing.T) {
	l := newLake(newRig(t, 1, 40))
	l.store.Put("books/entries/notes.txt", []byte("mine"))
	l.says(l.take(7), "--adopt")
	l.py(`
for n in range(3):
    deltalake.write_deltalake(url("accounts"), pa.table({"id": [n, 9], "part": ["a b", None]}), partition_by=["part"], mode="append", storage_options=store)
    if n == 1: table("accounts").create_checkpoint()`)
	theirs := l.store.Keys(accountsIn)
	l.says(l.take(7, "accounts"), "--adopt")
	must.Equal(t, "the objects after a refusal", l.store.Keys(accountsIn), theirs)
	l.take(0, "--adopt", "--keep", "1")
	l.holds(l.view())
	for _, key := range append(theirs, "books/entries/notes.txt") {
		l.store.Get(key)
	}

	was := l.view()
	l.trade()
	l.py(`table("entries").alter.add_constraint({"small": "id < 100000"})`)
	l.says(l.take(7, "--adopt"), "delta.constraints.small")
	l.py(`table("entries").alter.drop_constraint("small")`)
	l.alter("accounts", client.TableChange{Add: []client.Column{{Name: "Memo", Type: schema.String, Nullable: true}}})
	l.says(l.take(7), "differ only in case")
	l.holds(was)
	l.alter("accounts", client.TableChange{Drop: []string{"Memo"}, Add: []client.Column{{Name: "a b,(c)=.é", Type: schema.String, Nullable: true}}})
	l.trade()
	l.take(0)
	l.holds(l.view())

	l.load("_delta_log", "id", "id:int64", `{"id":1}`)
	l.says(l.take(7, "--adopt"), "another table's log")
	must.Equal(t, "the objects of a table that no reader could open", len(l.store.Keys("books/"+deltalog.Folder)), 0)
}

func TestTwoSyncsIntoABucketNeverMixATable(t *testing.T) {
	l := newLake(newRig(t, 1, 3000))
	l.take(0)
	for i, is := range []func(*http.Request) bool{isUpload, isCommit} {
		l.trade()
		l.snapshot(fmt.Sprint("first", i))
		l.trade()
		want := l.snapshot(fmt.Sprint("second", i))
		arrived, release := l.holdUp(1, is)
		first := l.start(append(l.args(), "--snapshot", fmt.Sprint("first", i))...)
		<-arrived
		must.Equal(t, "the error on the same machine", l.take(1).Error.Code, "target_in_use")
		l.startElsewhere("--snapshot", fmt.Sprint("second", i)).ends(0)
		release()
		l.says(first.ends(1), "has taken the target over")
		l.holds(want)
		l.take(0, "--snapshot", fmt.Sprint("second", i))
		l.check(t)
	}

	// A writer that knows nothing of sync takes the version.
	l.trade()
	arrived, release := l.holdUp(1, isCommit)
	overtaken := l.start(l.args()...)
	<-arrived
	l.py(`table("accounts").delete("id < 50")`)
	release()
	l.says(overtaken.ends(0), "someone else has written it")
	l.holds(l.view())
}

func TestABucketThatFailsCostsASyncOnlyTime(t *testing.T) {
	l := newLake(newRig(t, 1, 12000))
	l.store.Inject(func(*http.Request) bucketserver.Fault { return bucketserver.IgnoreCondition })
	l.says(l.take(7), "If-None-Match")
	l.store.Inject(func(*http.Request) bucketserver.Fault { return bucketserver.Deny })
	l.says(l.take(1), "refuses access")

	want, uploads := l.snapshot("monday"), new(atomic.Int64)
	failAfter := func(n int64, fault bucketserver.Fault) {
		uploads.Store(0)
		l.store.Inject(func(req *http.Request) bucketserver.Fault {
			if isUpload(req) && uploads.Add(1) > n {
				return fault
			}
			return bucketserver.Pass
		})
	}
	for _, fault := range []bucketserver.Fault{bucketserver.Stall, bucketserver.Fail} {
		failAfter(0, fault)
		l.take(4, "--snapshot", "monday", "--deadline", "2s")
	}
	failAfter(8, bucketserver.Stall)
	killed := l.start(append(l.args(), "--snapshot", "monday")...)
	await(t, "a stalled upload", func() bool { return uploads.Load() >= 9 })
	killed.kill()
	must.Equal(t, "the tables before the first commit", len(must.Get(l.read(t.Context()))), 0)

	l.store.BeginUpload(accountsIn + "tidemark-0000000000-AAAAAAAAAAAAAAAAAAAAAAAAAA.parquet")
	l.store.BeginUpload(accountsIn + "theirs.parquet")
	failAfter(math.MaxInt64, bucketserver.Pass)
	l.says(l.take(0, "--snapshot", "monday"), "")
	l.holds(want)
	l.check(t)
	if files := int64(len(l.files("accounts"))); uploads.Load() > files-6 {
		t.Errorf("the rerun stored %d of %d files", uploads.Load(), files)
	}
	must.Equal(t, "the unfinished uploads", l.store.Uploads(), 1)

	// The claim of a run that has died arrives late, and just before this one's.
	var once sync.Once
	l.store.Inject(func(req *http.Request) bucketserver.Fault {
		if req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/.sync/") {
			once.Do(func() {
				l.store.Put(strings.TrimPrefix(req.URL.Path, "/test/"), l.store.Get(l.store.Keys("books/.sync/")[0]))
			})
		}
		return bucketserver.Pass
	})
	l.says(l.take(0, "--snapshot", "monday"), "")

	// Every answer to a commit is lost, until the run has had to open the target again.
	l.trade()
	var lost atomic.Int64
	l.store.Inject(func(req *http.Request) bucketserver.Fault {
		if isCommit(req) && lost.Add(1) <= 6 {
			return bucketserver.LoseAnswer
		}
		return bucketserver.Pass
	})
	l.says(l.take(0), "trying again")
	l.holds(l.view())
	must.Equal(t, "the version", l.py(`print(table("accounts").version())`), "1")
}
