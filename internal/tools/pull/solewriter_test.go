package pull

import (
	"bytes"
	"encoding/binary"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const answerMark = "\x50\x2a\x4d\x18\x04\x00\x00\x00" // begins a skippable frame of four bytes

// withVaryingFrames runs a test on virtual time, where any link is fast, against nodes that never send the same frames twice.
func withVaryingFrames(t *testing.T, test func(p *pullTest)) {
	fake.Simulate(t, func(t *testing.T) {
		p := newSerialPullTest(t)
		p.job.Container = Zstd
		var answers atomic.Uint32
		p.cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if !fake.IsDownload(r) {
				serve(w, r)
				return
			}
			whole := httptest.NewRecorder()
			serve(whole, r)
			maps.Copy(w.Header(), whole.Header())
			_, _ = w.Write(append(binary.LittleEndian.AppendUint32([]byte(answerMark), answers.Add(1)), whole.Body.Bytes()...))
		})
		test(p)
	})
}

func TestOnAFastLinkTheNodesFramesAreKeptAndContinuedInPlace(t *testing.T) {
	withVaryingFrames(t, func(p *pullTest) {
		p.interrupt()
		part := must.Get(os.Stat(p.paths.part))
		p.finish(1, "")
		must.Equal(p.T, "whether the part became the target", os.SameFile(part, must.Get(os.Stat(p.paths.target))), true)
		if kept := bytes.Count(p.read(p.paths.target), []byte(answerMark)); kept < testPieces-4 { // the first are asked for before any probe is back
			p.Errorf("it kept the frames of %d pieces in %d", kept, testPieces)
		}
	})
}

func TestARunThatIsTakenOverCannotSpoilAFileOfTheNodesFrames(t *testing.T) {
	withVaryingFrames(t, func(p *pullTest) {
		first, calls := p.job, 0
		var published []byte
		first.Progress = func(int64, int64) {
			calls++
			if calls == testPieces/2 {
				p.must(os.Remove(p.paths.lock))
				p.finish(1, "")
				published = p.read(p.paths.target)
			}
		}
		if _, err := first.ToFile(p.Context(), p.paths.target); err == nil || !strings.Contains(err.Error(), "taken over") {
			p.Errorf("the first run gave %v", err)
		}
		must.Equal(p.T, "whether the file is as it was published", bytes.Equal(p.read(p.paths.target), published), true)
	})
}

func TestAFileOfTheNodesFramesGoesOnAfterAReboot(t *testing.T) {
	withVaryingFrames(t, func(p *pullTest) {
		p.interrupt()
		part := must.Get(os.Open(p.paths.part))
		defer part.Close()
		p.must(os.WriteFile(p.paths.state, bytes.Replace(p.read(p.paths.state), []byte(`"locked_under":"`), []byte(`"locked_under":"another`), 1), 0o600))
		if result := p.finish(1, ""); result.ResumedFrom < result.Bytes/2 {
			p.Errorf("it went on from byte %d of %d", result.ResumedFrom, result.Bytes)
		}
		must.Equal(p.T, "whether the old part became the target", os.SameFile(must.Get(part.Stat()), must.Get(os.Stat(p.paths.target))), false)
	})
}

func TestACheckpointAndTheFirstOfTheNodesFramesAreBothSaved(t *testing.T) {
	p := newSerialPullTest(t)
	r := must.Get(p.job.newRun(p.paths.target))
	defer r.claim.release()
	f := must.Get(os.Create(p.paths.part))
	defer f.Close()
	for offset := range int64(50) {
		r.state = state{}
		filling := &partialFile{run: r, file: f, transfer: &transfer{}}
		filling.latest.Store(&mark{Position: client.Position{Offset: offset}})
		var both errgroup.Group
		both.Go(filling.checkpoint)
		both.Go(filling.vary)
		p.must(both.Wait())
		saved := must.Get(loadState(p.paths.state))
		must.Equal(t, "the saved offset", saved.Mark.Offset, offset)
		must.Equal(t, "whether the state tells of the nodes' frames", saved.Writers.Varied, true)
	}
}
