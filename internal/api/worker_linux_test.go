package api

import (
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/idle"
	"github.com/quarrytide/tidemark/internal/must"
)

const stuckWorkerArg = "be-a-stuck-worker"

// TestMain lets the test program be a worker that answers pings, and never ends a job.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != stuckWorkerArg {
		os.Exit(m.Run())
	}
	must.Do(idle.Serve(func(io.ReadWriter, *idle.Loan) { select {} }))
}

// choosyWorker takes either the jobs that send or those that render.
type choosyWorker struct {
	*idle.Process
	sends bool
	taken atomic.Int64
}

func (w *choosyWorker) Dial(socket syscall.Conn) (idle.Job, error) {
	if w.sends != (socket != nil) {
		return nil, os.ErrInvalid
	}
	w.taken.Add(1)
	return w.Process.Dial(socket)
}

func TestADownloadOutlastsAWorkerThatNeverEndsAJob(t *testing.T) {
	t.Parallel()
	for name, sends := range map[string]bool{"rendering": false, "sending": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			worker := &choosyWorker{Process: idle.New(slog.New(slog.DiscardHandler), stuckWorkerArg), sends: sends}
			t.Cleanup(worker.Close)
			o := largeTable
			o.Nodes, o.Replicas, o.Rows, o.WorkerShare, o.Process = 1, 1, 8000, 4, worker
			n := startNode(t, o)
			e, file := n.export("ndjson"), n.data.File(base.NDJSON)
			n.do("GET", e.URL, "").want(200).wantBody(file)
			if worker.taken.Load() == 0 {
				t.Skip("the machine is too busy for the worker to be given a job")
			}
		})
	}
}
