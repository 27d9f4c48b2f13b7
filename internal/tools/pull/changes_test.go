package pull

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const threeChanges = `{"_op":"upsert","id":-1,"memo":"new"}
{"_op":"delete","id":0,"memo":null}
{"_op":"upsert","id":1,"memo":""}
`

// nextNight pulls a copy, makes threeChanges, and has the job write those. Its base is that copy, at the target or beside it.
func (p *pullTest) nextNight(inPlace bool) {
	p.finish(1, "")
	dir := filepath.Dir(p.paths.target)
	p.job.Base, p.job.Changes = p.paths.target, &ChangesFile{Path: filepath.Join(dir, "delta"), Container: p.job.Container}
	if !inPlace {
		p.job.Base = filepath.Join(dir, "old")
		p.must(os.Rename(p.paths.target, p.job.Base))
	}
	pieces := fake.Pieces(1, testPieces, 3000)
	pieces[0] = slices.Concat([]byte(`{"id":-1,"memo":"new"}`+"\n"+`{"id":1,"memo":""}`+"\n"), bytes.SplitN(pieces[0], []byte("\n"), 3)[2])
	p.want = p.cluster.SetPieces(pieces)
}

func (p *pullTest) wantChanges(result Result, want string) {
	p.Helper()
	path := p.job.Changes.Path
	wantMeasured(p.T, p.read(path), []byte(want))
	rows, checksum := int64(bytes.Count([]byte(want), []byte("\n"))), client.FormatChecksum(schema.Checksum([]byte(want)))
	must.Equal(p.T, "the result", result.Changes, &Changed{path, rows, int64(len(want)), checksum})
	must.Equal(p.T, "working files", must.Get(filepath.Glob(path+"?*")), nil)
}

func TestAnInterruptedPullWritesAllItsChanges(t *testing.T) {
	for _, container := range []Container{Plain, Zstd, Parquet} {
		t.Run(string(container), func(t *testing.T) {
			p := newPullTest(t)
			p.job.Container = container
			p.nextNight(false)
			p.interrupt()
			p.wantChanges(p.finish(2, ""), threeChanges)

			p.job.Base = p.paths.target
			p.wantChanges(p.finish(3, ""), "")
		})
	}
}

func TestChangesOutliveAKillOnceTheirBaseIsGone(t *testing.T) {
	for _, halfOverwritten := range []bool{false, true} {
		t.Run(fmt.Sprint(halfOverwritten), func(t *testing.T) {
			p := newPullTest(t)
			p.nextNight(true)
			p.crashAt(http.MethodDelete, true)
			if halfOverwritten {
				p.must(os.WriteFile(p.paths.part, p.want, 0o600))
				p.must(os.Truncate(p.paths.target, 0))
			}
			p.wantChanges(p.finish(2, "apply those changes"), threeChanges)
		})
	}
}

func TestNoChangesAreToldFromAMissingOrCutBase(t *testing.T) {
	p := newPullTest(t)
	p.nextNight(false)
	whole := p.read(p.job.Base)
	refused := func(want string) {
		_, err := p.job.ToFile(t.Context(), p.paths.target)
		must.Equal(t, "the error", fmt.Sprint(err), want)
		must.Equal(t, "files of changes", must.Get(filepath.Glob(p.job.Changes.Path+"*")), nil)
		p.wantNoTarget()
	}
	p.must(os.Remove(p.job.Base))
	refused("there is no earlier copy " + p.job.Base + " to tell the changes from: if this is your first, create it as an empty file")
	p.must(os.WriteFile(p.job.Base, whole[:70], 0o600))
	refused("nothing proves that " + p.job.Base + " is as it was pulled, since it has no label and matches the SHA-256 of no delivery that the cluster remembers: " + startAfresh)

	p.must(os.WriteFile(p.job.Base, whole, 0o600))
	p.job.Progress = func(done, total int64) {
		if done == total {
			p.must(os.Truncate(p.job.Base, 70))
		}
	}
	refused("writing the changes to " + p.job.Changes.Path + ": row 2 of " + p.job.Base + ": it is cut short")

	p.job.Progress = func(int64, int64) {}
	p.must(os.WriteFile(p.job.Base, whole, 0o600))
	result := p.finish(2, "")
	p.wantChanges(result, threeChanges)
	must.Equal(t, "resumed from", result.ResumedFrom, result.Bytes)
}

func TestNoChangesAreToldFromABaseThatIsEmptiedDuringTheDownload(t *testing.T) {
	p := newPullTest(t)
	p.nextNight(false)
	if _, labelled := labelOf(p.job.Base); !labelled {
		t.Skip("this file system has no extended attributes")
	}
	p.job.Progress = func(done, total int64) {
		if done == total {
			p.must(os.Truncate(p.job.Base, 0))
		}
	}
	_, err := p.job.ToFile(t.Context(), p.paths.target)
	must.Equal(t, "whether it is refused", strings.Contains(fmt.Sprint(err), "is now empty"), true)
	must.Equal(t, "files of changes", must.Get(filepath.Glob(p.job.Changes.Path+"*")), nil)
}
