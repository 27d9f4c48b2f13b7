package pull

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/format/schema"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const testPieces = 20

var errDisk = errors.New("the disk failed")

type pullTest struct {
	*testing.T
	cluster *fake.Cluster
	job     Job
	paths   paths
	want    []byte
	notes   []string
}

func newPullTest(t *testing.T) *pullTest {
	t.Parallel()
	return newSerialPullTest(t)
}

func newSerialPullTest(t *testing.T) *pullTest {
	p := &pullTest{T: t, paths: must.Get(pathsFor(filepath.Join(t.TempDir(), "copy"), client.Shard{}))}
	p.job = Job{
		Request: client.ExportRequest{Table: "ledger", Format: "ndjson"}, Container: Plain,
		Notify: func(message string) { p.notes = append(p.notes, message) }, Progress: func(int64, int64) {},
	}
	p.useNewCluster(1)
	return p
}

func (p *pullTest) useNewCluster(seed uint64) {
	p.cluster = fake.New(p, 2)
	p.job.Client = p.cluster.Client(p, client.Config{})
	p.changeTable(seed)
}

// changeTable makes later exports differ from earlier ones in content, but hardly in length.
func (p *pullTest) changeTable(seed uint64) {
	p.want = p.cluster.SetPieces(fake.Pieces(seed, testPieces, 3000))
}

// interrupt runs the job until it has half of the export.
func (p *pullTest) interrupt() {
	p.Helper()
	ctx, cancel := context.WithCancel(p.Context())
	defer cancel()
	job := p.job
	job.Progress = func(done, total int64) {
		if done > total/2 {
			cancel()
		}
	}
	if _, err := job.ToFile(ctx, p.paths.target); !errors.Is(err, context.Canceled) {
		p.Fatalf("an interrupted run gave %v", err)
	}
	p.wantNoTarget()
}

func (p *pullTest) wantNoTarget() {
	p.Helper()
	if _, err := os.Stat(p.paths.target); !errors.Is(err, os.ErrNotExist) {
		p.Fatalf("the file exists after a failed run: %v", err)
	}
}

// finish runs the job and checks all that a successful run promises.
func (p *pullTest) finish(wantExports int, wantNote string) Result {
	p.Helper()
	result, err := p.job.ToFile(p.Context(), p.paths.target)
	p.must(err)
	got := p.read(p.paths.target)
	must.Equal(p.T, "the file's SHA-256", result.SHA256, sha256Of(got))
	if p.job.Container == Zstd {
		got, err = must.Get(zstd.NewReader(nil)).DecodeAll(got, nil) // zstd.DecodeTo cannot be used on virtual time
		p.must(err)
	}
	if p.job.Container == Parquet {
		var text bytes.Buffer
		must.Get(parquetfile.Unpack(p.Context(), &text, bytes.NewReader(got), int64(len(got))))
		got = text.Bytes()
	}
	if !bytes.Equal(got, p.want) {
		p.Errorf("the copy has %d bytes that are not the export's %d", len(got), len(p.want))
	}
	if left, _ := filepath.Glob(p.paths.target + "?*"); len(left) > 0 {
		p.Errorf("it left %v behind", left)
	}
	exports := p.cluster.Exports()
	if len(exports) != wantExports || slices.ContainsFunc(exports, func(e client.Export) bool { return e.State == "active" }) {
		p.Errorf("want %d exports, all ended; got %+v", wantExports, exports)
	}
	must.Equal(p.T, "the SHA-256 that the cluster was left", exports[len(exports)-1].SHA256, sha256Of(p.want))
	if notes := strings.Join(p.notes, "\n"); !strings.Contains(notes, wantNote) || (wantNote == "") != (notes == "") {
		p.Errorf("it said %q, want %q", notes, wantNote)
	}
	return result
}

func (p *pullTest) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *pullTest) read(path string) []byte {
	p.Helper()
	data, err := os.ReadFile(path)
	p.must(err)
	return data
}

// crashAt runs the job to its end, and then puts the files back as they were when the cluster got
// the first request with the given method. That is what a kill at that moment leaves.
// The cluster carries the request out only if reaches is true.
func (p *pullTest) crashAt(method string, reaches bool) {
	p.Helper()
	dir, saved := filepath.Dir(p.paths.target), p.TempDir()
	ctx, cancel := context.WithCancel(p.Context())
	defer cancel()
	copied := make(chan error, 1)
	p.cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.Method != method || strings.HasSuffix(r.URL.Path, "/progress") {
			serve(w, r)
			return
		}
		if ctx.Err() == nil {
			if reaches {
				serve(httptest.NewRecorder(), r)
			}
			copied <- os.CopyFS(saved, os.DirFS(dir))
			cancel()
		}
		fake.Refuse(w, base.Errorf(base.BadRequest, "the client is dead"))
	})
	_, _ = p.job.ToFile(ctx, p.paths.target)
	p.must(<-copied)
	p.must(os.RemoveAll(dir))
	p.must(os.CopyFS(dir, os.DirFS(saved)))
	p.cluster.SetFault(nil)
	p.notes = nil
}

func TestAnInterruptedPullGoesOnWithTheSameExport(t *testing.T) {
	for _, container := range []Container{Plain, Zstd} {
		t.Run(string(container), func(t *testing.T) {
			p := newPullTest(t)
			p.job.Container = container
			p.interrupt()
			if info, err := os.Stat(p.paths.state); err != nil || info.Mode().Perm() != 0o600 {
				t.Errorf("the state holds a signed URL, but is %v (%v)", info.Mode(), err)
			}
			// A kill leaves bytes that the state does not count, and the table moves on.
			p.must(os.WriteFile(p.paths.part, append(p.read(p.paths.part), bytes.Repeat([]byte("torn"), len(p.want))...), 0o666))
			p.cluster.SetPieces(fake.Pieces(2, testPieces, 3000))
			if result := p.finish(1, ""); result.ResumedFrom < result.Bytes/2 {
				t.Errorf("it went on from byte %d of %d", result.ResumedFrom, result.Bytes)
			} else if rest := result.Bytes - result.ResumedFrom; result.WireBytes < rest/10 || result.WireBytes > rest/2 {
				t.Errorf("%d bytes on the wire brought %d that compress about four to one", result.WireBytes, rest)
			}
		})
	}
}

func TestAPullWithoutSHA256(t *testing.T) {
	for _, container := range []Container{Plain, Zstd, Parquet} {
		t.Run(string(container), func(t *testing.T) {
			p := newPullTest(t)
			p.job.Container, p.job.SkipSHA256 = container, true
			result := must.Get(p.job.ToFile(t.Context(), p.paths.target))
			must.Equal(t, "the hashes", result.SHA256+p.cluster.Exports()[0].SHA256, "")
			wantMeasured(t, p.read(p.paths.target), p.want)

			p.must(os.Remove(p.paths.target))
			p.interrupt()
			p.job.SkipSHA256 = false // so the next run must hash what the last one did not
			p.finish(2, "")
		})
	}
}

func TestAnEmptyExport(t *testing.T) {
	for _, container := range []Container{Plain, Zstd, Parquet} {
		t.Run(string(container), func(t *testing.T) {
			p := newPullTest(t)
			p.job.Container, p.want = container, p.cluster.SetPieces(nil)
			p.finish(1, "")
			if empty := len(p.read(p.paths.target)) == 0; empty != (container == Plain) {
				t.Errorf("the file is empty: %v", empty)
			}
		})
	}
}

func TestAKillAroundARequest(t *testing.T) {
	for name, tc := range map[string]struct {
		method  string
		reaches bool
		note    string
	}{
		"before the export is made": {http.MethodPost, false, ""},
		"after the export is made":  {http.MethodPost, true, ""},
		"between rename and delete": {http.MethodDelete, false, "run again for a newer copy"},
	} {
		for _, container := range []Container{Plain, Parquet} {
			t.Run(name+"/"+string(container), func(t *testing.T) {
				p := newPullTest(t)
				p.job.Container = container
				p.crashAt(tc.method, tc.reaches)
				p.finish(1, tc.note)
			})
		}
	}
}

func TestAPullWhoseSecretStopsWorkingKeepsItsExportForTheNewOne(t *testing.T) {
	p := newPullTest(t)
	p.cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.Method == http.MethodDelete {
			t.Error("the pull tried to end its export")
		}
		if strings.HasPrefix(r.URL.Path, "/download/") && strings.HasSuffix(r.URL.Path, "/pieces") {
			fake.Refuse(w, base.Errorf(base.NotFound, "an earlier release lists pieces only for a key"))
			return
		}
		if strings.HasPrefix(r.URL.Path, "/v1/") && len(p.cluster.Exports()) > 0 {
			fake.Refuse(w, base.Errorf(base.Unauthorized, "the key has been rotated"))
			return
		}
		serve(w, r)
	})
	_, err := p.job.ToFile(t.Context(), p.paths.target)
	must.Equal(t, "the pull's failure", client.CodeOf(err), client.Unauthorized)
	p.cluster.SetFault(nil)
	p.finish(1, "")
}

func TestAKillBeforeTheRenameDoesNotPassOffTheOldFile(t *testing.T) {
	p := newPullTest(t)
	p.crashAt(http.MethodDelete, false)
	p.must(os.Rename(p.paths.target, p.paths.part))
	p.must(os.WriteFile(p.paths.target, bytes.ToUpper(p.want), 0o666))
	p.finish(1, "")
}

func TestTheFinishedCopyOfAnEndedExportIsNotThisRuns(t *testing.T) {
	for name, end := range map[string]func(p *pullTest){
		"deleted": func(p *pullTest) { p.crashAt(http.MethodDelete, true) },
		"idle":    func(p *pullTest) { p.crashAt(http.MethodDelete, false); p.cluster.Expire(base.EndIdle) },
	} {
		for _, container := range []Container{Plain, Parquet} {
			t.Run(name+"/"+string(container), func(t *testing.T) {
				p := newPullTest(t)
				p.job.Container, p.job.Request.LeaseSeconds = container, new(3600.0)
				end(p)
				p.changeTable(2)
				p.finish(2, "new export from byte 0")
			})
		}
	}
}

func TestARunAsksWithItsOwnLimits(t *testing.T) {
	p := newPullTest(t)
	p.job.Request.LeaseSeconds = new(12 * 3600.0)
	p.crashAt(http.MethodPost, false)
	p.job.Request.LeaseSeconds = new(60.0)
	p.finish(1, "other limits")
	if lease := time.Until(p.cluster.Exports()[0].ExpiresAt); lease > time.Minute {
		t.Errorf("the export has a lease of %v", lease)
	}
}

func TestAFileIsNotPrivateBecauseTheOldOneWasMovedAway(t *testing.T) {
	p := newPullTest(t)
	p.must(os.WriteFile(p.paths.target, []byte("yesterday\n"), 0o666))
	archived := filepath.Join(t.TempDir(), "archived")
	p.atHalf(func() { _ = os.Rename(p.paths.target, archived) })
	p.finish(1, "")
	must.Equal(t, "the mode", must.Get(os.Stat(p.paths.target)).Mode(), must.Get(os.Stat(archived)).Mode())
}

func TestAZstdCopyThatIsCutBetweenFramesIsNotWhole(t *testing.T) {
	p := newPullTest(t)
	p.job.Container = Zstd
	p.interrupt()
	part := p.read(p.paths.part)[:must.Get(loadState(p.paths.state)).Mark.File.Size]
	must.Get(zstd.DecodeTo(nil, part))
	if _, err := Measure(t.Context(), bytes.NewReader(part), io.Discard, Wanted{}); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("half of a copy gives %v", err)
	}
}

func TestAPartIsNeverMixedWithOtherBytes(t *testing.T) {
	for name, change := range map[string]func(p *pullTest){
		"another format":    func(p *pullTest) { p.job.Request.Format = "csv" },
		"another snapshot":  func(p *pullTest) { p.job.Request.Snapshot = "nightly" },
		"another container": func(p *pullTest) { p.job.Container = Zstd },
		"another table": func(p *pullTest) {
			p.job.Request.Table = "accounts"
			p.cluster.SetTable(client.Table{Name: "accounts"})
		},
		"the part is gone":  func(p *pullTest) { p.must(os.Remove(p.paths.part)) },
		"the part is short": func(p *pullTest) { p.must(os.Truncate(p.paths.part, 100)) },
		"the part's rows were reordered": func(p *pullTest) {
			lines := bytes.SplitAfter(p.read(p.paths.part), []byte("\n"))
			lines[0], lines[1] = lines[1], lines[0]
			p.must(os.WriteFile(p.paths.part, bytes.Join(lines, nil), 0o666))
		},
		"the state is damaged": func(p *pullTest) {
			p.must(os.Truncate(p.paths.state, 100))
			p.cluster.Expire(base.EndIdle) // nobody knows its id any more
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPullTest(t)
			p.interrupt()
			p.changeTable(2)
			change(p)
			p.finish(2, "new export from byte 0")
		})
	}
	t.Run("another cluster", func(t *testing.T) {
		p := newPullTest(t)
		p.interrupt()
		p.useNewCluster(2)
		p.finish(1, "another cluster")
	})
	t.Run("a part without a state", func(t *testing.T) {
		p := newPullTest(t)
		p.must(os.WriteFile(p.paths.part, []byte("something else\n"), 0o666))
		p.finish(1, "")
	})
}

func TestExpiryDuringARunFailsItAndTheNextStartsAgain(t *testing.T) {
	for name, before := range map[string]func(p *pullTest){"a new export": func(*pullTest) {}, "a resumed export": (*pullTest).interrupt} {
		t.Run(name, func(t *testing.T) {
			p := newPullTest(t)
			before(p)
			job, pieces := p.job, 0
			job.Parallel, job.Progress = 1, func(int64, int64) {
				pieces++
				if pieces == 3 {
					p.cluster.Expire(base.EndBudget)
				}
			}
			if _, err := job.ToFile(t.Context(), p.paths.target); client.CodeOf(err) != client.SnapshotExpired {
				t.Fatalf("got %v", err)
			}
			p.wantNoTarget()
			p.changeTable(2)
			p.finish(2, "snapshot expired; starting a new export from byte 0")
		})
	}
}

func TestAnEarlierRunsEndedExportIsReplacedInTheSameRun(t *testing.T) {
	for name, leave := range map[string]func(p *pullTest){
		"half downloaded": func(p *pullTest) { p.interrupt(); p.cluster.Expire(base.EndIdle) },
		"before it was recorded": func(p *pullTest) {
			p.crashAt(http.MethodPost, true)
			p.cluster.Expire(base.EndLease)
		},
		"while one node still calls it active": func(p *pullTest) {
			p.interrupt()
			p.cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				if strings.HasSuffix(r.URL.Path, "/pieces") && len(p.cluster.Exports()) == 1 {
					p.cluster.Expire(base.EndIdle)
				}
				serve(w, r)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPullTest(t)
			leave(p)
			p.changeTable(2)
			p.finish(2, "the last run's export has ended")
		})
	}
}

func TestAPartFromTheFirstReleaseIsContinued(t *testing.T) {
	for name, leave := range map[string]func(p *pullTest){
		"half downloaded": (*pullTest).interrupt,
		"renamed":         func(p *pullTest) { p.crashAt(http.MethodDelete, false) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPullTest(t)
			p.job.Container = Zstd
			leave(p)
			saved := must.Get(loadState(p.paths.state))
			saved.Mark.Hashes, saved.SHA256 = nil, nil
			p.must(os.WriteFile(p.paths.state, must.Get(json.Marshal(saved)), 0o600))
			p.finish(1, map[string]string{"renamed": "run again for a newer copy"}[name])
		})
	}
}

func TestAPartThatIsChangedDuringTheRunIsNotPublished(t *testing.T) {
	for name, change := range map[string]func(part string) error{
		"emptied": func(part string) error { return os.Truncate(part, 0) },
		"removed": os.Remove,
		"replaced": func(part string) error {
			return errors.Join(os.Remove(part), os.WriteFile(part, []byte("other\n"), 0o666))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPullTest(t)
			pieces := 0
			p.job.Progress = func(int64, int64) {
				pieces++
				if pieces == testPieces/2 {
					p.must(change(p.paths.part))
				}
			}
			if _, err := p.job.ToFile(t.Context(), p.paths.target); err == nil || !strings.Contains(err.Error(), "changed by another program") {
				t.Errorf("got %v", err)
			}
			p.wantNoTarget()
		})
	}
}

// faultyFile fails one kind of operation. A failed sync loses the bytes, and the next succeeds.
type faultyFile struct {
	*os.File
	fails  string
	writes int
	failed bool
}

func (f *faultyFile) Write(p []byte) (int, error) {
	f.writes++
	if f.fails == "write" && f.writes == testPieces/2 {
		n, _ := f.File.Write(p[:len(p)/2])
		return n, errDisk
	}
	return f.File.Write(p)
}

func (f *faultyFile) Sync() error {
	if f.fails == "sync" && !f.failed {
		f.failed = true
		return errors.Join(errDisk, f.Truncate(0))
	}
	return f.File.Sync()
}

func (f *faultyFile) Close() error {
	err := f.File.Close()
	if f.fails == "close" {
		return errDisk
	}
	return err
}

func TestADiskErrorFailsTheRunAndTheNextGoesOn(t *testing.T) {
	for _, operation := range []string{"write", "sync", "close"} {
		for _, container := range []Container{Plain, Zstd, Parquet} {
			t.Run(operation+"/"+string(container), func(t *testing.T) {
				p := newPullTest(t)
				p.job.Container = container
				job := p.job
				job.openFile = func(path string, flag int) (file, error) {
					f, err := os.OpenFile(path, flag, 0o666)
					return &faultyFile{File: f, fails: operation}, err
				}
				if _, err := job.ToFile(t.Context(), p.paths.target); !errors.Is(err, errDisk) {
					t.Fatalf("got %v", err)
				}
				p.wantNoTarget()
				p.finish(1, "")
			})
		}
	}
}

func TestOnlySavedProgressIsConfirmed(t *testing.T) {
	p := newPullTest(t)
	p.job.Progress = func(done, total int64) {
		for deadline := time.Now().Add(20 * time.Second); done > total/2 && p.cluster.Exports()[0].ConfirmedBytes == 0; {
			time.Sleep(10 * time.Millisecond)
			if time.Now().After(deadline) {
				t.Fatal("nothing was confirmed")
			}
		}
		confirmed := p.cluster.Exports()[0].ConfirmedBytes
		if saved, err := loadState(p.paths.state); err != nil || saved.Mark.Offset < confirmed {
			t.Errorf("%d bytes are confirmed, but %d saved (%v)", confirmed, saved.Mark.Offset, err)
		}
	}
	p.finish(1, "")
}

func TestASecondRunIsLockedOut(t *testing.T) {
	p := newPullTest(t)
	second := p.job
	p.job.Progress = func(done, _ int64) {
		if done > 0 {
			return
		}
		if _, err := second.ToFile(t.Context(), p.paths.target); err == nil || !strings.Contains(err.Error(), "another tidemark pull") {
			t.Errorf("the second run gave %v", err)
		}
	}
	p.finish(1, "")
}

// A lock file that is removed keeps nobody out, like a mount that grants flock to every machine.
func TestWithoutAWorkingLockTheNewestRunTakesOver(t *testing.T) {
	for name, tc := range map[string]struct {
		first, second Container
		exports       int
		note          string
	}{
		"the same request": {Plain, Plain, 1, ""},
		"compressed":       {Zstd, Zstd, 1, ""},
		"as Parquet":       {Parquet, Parquet, 1, ""},
		"another request":  {Zstd, Plain, 2, "new export from byte 0"},
	} {
		for _, pause := range []int{1, testPieces / 2, testPieces + 1} {
			t.Run(fmt.Sprint(name, "/paused at ", pause), func(t *testing.T) {
				p := newPullTest(t)
				first, calls := p.job, 0
				first.Container, p.job.Container = tc.first, tc.second
				var published []byte
				first.Progress = func(int64, int64) {
					calls++
					if calls == pause {
						p.must(os.Remove(p.paths.lock))
						p.finish(tc.exports, tc.note)
						published = p.read(p.paths.target)
					}
				}
				// The first run wakes with pieces in hand, and with the published file still open.
				if _, err := first.ToFile(t.Context(), p.paths.target); err == nil || !strings.Contains(err.Error(), "taken over") {
					t.Errorf("the first run gave %v", err)
				}
				if left, _ := filepath.Glob(p.paths.target + "?*"); len(left) > 0 || !bytes.Equal(p.read(p.paths.target), published) {
					t.Errorf("the first run changed the file, or left %v behind", left)
				}
			})
		}
	}
}

func TestARunWaitsForADyingOne(t *testing.T) {
	p := newPullTest(t)
	dying := flock.New(p.paths.lock)
	p.must(dying.Lock())
	time.AfterFunc(100*time.Millisecond, func() { _ = dying.Unlock() })
	p.finish(1, "")
}

func TestARefusedExportLeavesNothingBehind(t *testing.T) {
	p := newPullTest(t)
	p.job.Request.Table = "missing"
	_, err := p.job.ToFile(t.Context(), p.paths.target)
	if left, _ := filepath.Glob(p.paths.target + "*"); client.CodeOf(err) != client.TableNotFound || len(left) > 0 {
		t.Errorf("got %v, and the files %v", err, left)
	}
}

func sha256Of(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// wantMeasured checks all that Measure says of a file.
func wantMeasured(t *testing.T, stored, content []byte) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "copy")
	must.Do(os.WriteFile(path, stored, 0o600))
	file := must.Get(os.Open(path))
	defer file.Close()
	want := Measurement{Size: base.Size{Bytes: int64(len(content)), Checksum: schema.Checksum(content)}, SHA256: Sums{File: sha256Of(stored), Export: sha256Of(content)}}
	var text bytes.Buffer
	if got, err := Measure(t.Context(), file, &text, Wanted{File: true, Export: true}); err != nil || got.Size != want.Size || got.SHA256 != want.SHA256 || !bytes.Equal(text.Bytes(), content) {
		t.Errorf("got %+v and %d bytes of text (%v), want %+v", got, text.Len(), err, want)
	}
}

func TestMeasure(t *testing.T) {
	plain := bytes.Join(fake.Pieces(1, 2, 3000), nil)
	frames := zstd.EncodeTo(zstd.EncodeTo(nil, plain[:1000]), plain[1000:])
	for _, tc := range []struct{ stored, content []byte }{{plain, plain}, {frames, plain}, {nil, nil}, {[]byte("a\n"), []byte("a\n")}} {
		wantMeasured(t, tc.stored, tc.content)
	}
	if _, err := Measure(t.Context(), bytes.NewReader(frames[:len(frames)-9]), io.Discard, Wanted{}); err == nil {
		t.Error("a cut zstd file was measured")
	}
}
