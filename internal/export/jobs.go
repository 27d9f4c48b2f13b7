package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/idle"
	"github.com/quarrytide/tidemark/internal/schema"
)

const (
	// windowBytes of a rendering are read at a time. The longest frame fits.
	windowBytes = sendBytes
	// A send job stops early once it has taken jobPatience, so that the node can take over from a worker
	// that is starved, and wait for a client that is slow.
	jobPatience = 250 * time.Millisecond
	leastSleep  = 500 * time.Microsecond
	// partyLanes is so many that two of forty partners seldom share one.
	partyLanes = 4096
)

// ScanFunc is [Source.Scan] on a checkpoint.
type ScanFunc func(from Checkpoint, ts base.Timestamp, span base.Span, read func(Rows) error) error

// JobServer is the worker's side of exports. It knows nothing of the cluster, and keeps nothing that matters.
type JobServer struct {
	scan     ScanFunc
	yield    func()
	unpacker unpacker
	// A party's jobs take turns in its lane, so that more connections do not get it more of the CPU.
	lanes [partyLanes]sync.Mutex
}

// NewJobServer returns a server that calls yield after each slice of work.
func NewJobServer(scan ScanFunc, yield func()) (*JobServer, error) {
	codec, err := newCodec()
	return &JobServer{scan: scan, yield: yield, unpacker: unpacker{codec: codec}}, err
}

// Serve does one job, after which the caller must close conn. If it cannot answer, the node has stopped listening.
func (w *JobServer) Serve(conn io.ReadWriter, loan *idle.Loan) {
	var j job
	switch err := readMessage(conn, &j); {
	case err != nil:
	case j.Render != nil:
		w.serveRender(conn, j.Render)
	case j.Send != nil:
		res := sendResult{Reached: j.Send.From}
		if err := w.send(j.Send, loan, &res); err != nil {
			res.Failure = err.Error()
		}
		_ = writeMessage(conn, &res)
	}
}

// Trim frees memory that is not in use.
func (w *JobServer) Trim() { w.unpacker.trim() }

func (w *JobServer) serveRender(conn io.ReadWriter, j *renderJob) {
	if readIndex(conn, &j.Request) != nil {
		return
	}
	defer spareIndexes.put(j.Request.Offer.index)
	var b buffer
	defer b.recycle()
	ctx, hungUp := context.WithCancel(context.Background())
	defer hungUp()
	go func() {
		_, _ = conn.Read(make([]byte, 1)) // nothing more comes
		hungUp()
	}()
	res, err := w.render(ctx, j, &b)
	if err != nil {
		res = result{Failure: err.Error(), NotHere: errors.Is(err, ErrNotHere)}
	}
	_ = writeAnswer(conn, res, &b, func(payload []byte) error {
		_, err := conn.Write(payload)
		return err
	})
}

func (w *JobServer) render(ctx context.Context, j *renderJob, b *buffer) (res result, err error) {
	table, err := schema.Compile(j.Table)
	if err != nil {
		return result{}, err
	}
	var surveyed int64
	pace := func(ctx context.Context, kind work, bytes int) error {
		if kind == surveying {
			surveyed += int64(bytes)
		}
		w.yield()
		return ctx.Err()
	}
	r := renderer{codec: w.unpacker.codec, pace: pace, table: table, req: j.Request, out: b}
	err = w.scan(j.Checkpoint, j.Request.TS, j.Request.rest(), func(rows Rows) (err error) {
		res, err = r.run(ctx, rows)
		return err
	})
	res.Surveyed = surveyed
	return res, err
}

var spareWindows = sync.Pool{New: func() any { return new([windowBytes]byte) }}

// send keeps res true of what the socket has had, even if it fails.
// The baton's mark is how far it has come past j.From, in whole slices.
func (w *JobServer) send(j *sendJob, loan *idle.Loan, res *sendResult) error {
	if loan == nil {
		return errors.New("the client's socket did not arrive")
	}
	if err := loan.Socket.SetWriteDeadline(time.Now().Add(jobPatience)); err != nil {
		return err
	}
	file, err := os.Open(j.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	if j.Verbatim {
		return w.sendVerbatim(j, file, loan, res)
	}
	if !j.Compress {
		defer w.unpacker.join()()
	}
	window := spareWindows.Get().(*[windowBytes]byte)
	defer spareWindows.Put(window)
	slicer := newSlicer(&w.unpacker, j.From.Offset, j.End)
	defer slicer.close()

	lane := w.laneOf(j)
	c, read := cursor{at: j.From.At}, j.From.Skip
	next := func() (slice []byte, err error) {
		lane.Lock()
		defer lane.Unlock()
		defer w.yield()
		if len(c.unread) == 0 {
			if c.unread, err = readWindow(file, j.Layout, read, window[:]); err != nil {
				return nil, err
			}
			read += int64(len(c.unread))
		}
		return slicer.next(&c, j.Compress)
	}
	for began := time.Now(); slicer.offset < j.End && res.Wire+sendBytes <= j.Budget && res.Rest == nil; {
		j.keepPace(began, res.Wire)
		slice, err := next()
		if err != nil {
			return err
		}
		if !loan.Take() {
			return errors.New("the node has taken the socket back")
		}
		if res.Rest, err = writeSlice(loan.Socket, slice, j.Chunked); err != nil {
			res.Torn = true
			return err
		} else if res.Rest == nil {
			loan.Put(slicer.offset - j.From.Offset)
		}
		res.Reached = progress{Offset: slicer.offset, At: c.at, Skip: read - int64(len(c.unread))}
		res.Wire, res.Unpacked = res.Wire+int64(len(slice)), res.Unpacked+int64(slicer.unpacked)
	}
	return nil
}

func (w *JobServer) laneOf(j *sendJob) *sync.Mutex {
	return &w.lanes[xxhash.Sum64String(j.Party)%partyLanes]
}

// keepPace sleeps if so many bytes have been sent too soon.
func (j *sendJob) keepPace(began time.Time, sent int64) {
	if early := j.Spread*time.Duration(sent)/time.Duration(j.Budget) - time.Since(began); early > leastSleep {
		time.Sleep(early)
	}
}

// writeSlice returns what is left if the socket's deadline passes.
// It frames a chunk by hand, since net/http's writer would make three packets of it.
func writeSlice(socket net.Conn, slice []byte, chunked bool) (rest []byte, err error) {
	if len(slice) == 0 {
		return nil, nil // an empty chunk would end the response
	}
	parts := net.Buffers{slice}
	if chunked {
		parts = net.Buffers{fmt.Appendf(nil, "%x\r\n", len(slice)), slice, []byte("\r\n")}
	}
	if _, err = parts.WriteTo(socket); errors.Is(err, os.ErrDeadlineExceeded) {
		return slices.Concat(parts...), nil
	}
	return nil, err
}
