// Package history holds a record of what HTTP clients sent and got, and checks it against
// Tidemark's promises.
//
// The check is an outsider's: it imports nothing of the product, keeps its own model of the
// tables and renders its own files. It needs no search, because the workload repeats every
// transaction until its outcome is settled, and commit timestamps then give the order of writes.
// All times are offsets on one process's monotonic clock.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Span is a stretch of time, counted from the start of the run.
type Span struct{ Start, End time.Duration }

// Length returns how long the span lasts.
func (s Span) Length() time.Duration { return s.End - s.Start }

// Overlaps reports whether two spans share a moment.
func (s Span) Overlaps(o Span) bool { return s.Start <= o.End && o.Start <= s.End }

func (s Span) String() string {
	return fmt.Sprintf("[%.3fs, %.3fs]", s.Start.Seconds(), s.End.Seconds())
}

// AnyStorageNode is the node of a call of the Go client, which knows only storage nodes and may try several.
const AnyStorageNode = "any storage node"

// Call is one HTTP request and the head of its answer, or one call of the Go client.
type Call struct {
	Span
	Node    string
	Status  int    // 0 if no answer came
	Code    string `json:",omitempty"`
	Reason  string `json:",omitempty"`
	Message string `json:",omitempty"`
}

// OK reports whether the answer was a 2xx.
func (c Call) OK() bool { return c.Status/100 == 2 }

// NotSent is the code of a call that was cut short without an answer, if the Go client says that it changed nothing.
const NotSent = "not_sent"

// TableMissing is the code of a transaction that found the [PassingTable] deleted.
// Its status is 404, or 504 if the Go client knew of another copy that may have committed.
const TableMissing = "passing_table_missing"

// Pending is the code of a deletion that got 202.
const Pending = "pending"

// Refused reports whether the answer says that nothing was done, and that a later try may succeed.
func (c Call) Refused() bool {
	return c.Status == 429 || c.Status == 503 || c.Code == "conflict" || c.Code == NotSent || c.Code == TableMissing && !c.InDoubt()
}

// InDoubt reports whether the request may or may not have had its effect.
func (c Call) InDoubt() bool { return c.Status == 0 && c.Code != NotSent || c.Status == 504 }

// Final reports whether repeating the request would be pointless.
func (c Call) Final() bool { return !c.Refused() && !c.InDoubt() && c.Code != Pending }

func (c Call) String() string {
	return fmt.Sprintf("%s %s: %d %s %s", c.Span, c.Node, c.Status, c.Code, c.Message)
}

// Txn is a transaction. Its operations name different rows.
type Txn struct {
	ID  int64
	Ops []Op
}

// Attempt is one sending of a transaction, always with the same body and Idempotency-Key.
type Attempt struct {
	Call
	Txn int64
	TS  uint64 `json:",omitempty"`
}

// Read is a point read.
type Read struct {
	Call
	Key     Key
	Version uint64 `json:",omitempty"`
	Row     string `json:",omitempty"`
}

// Export is a created export. Its span runs from the first POST to the answer to the last.
type Export struct {
	Span
	ID     string
	Table  int
	Format string
	Lease  time.Duration
	Idle   time.Duration
	Budget int64 `json:",omitempty"`
	// Named is set if it took a named snapshot's instant: the span of creating that snapshot.
	Named   *Span  `json:",omitempty"`
	NamedTS uint64 `json:",omitempty"`

	TS          uint64
	Rows, Bytes int64
	Checksum    string
	Body        string `json:",omitempty"` // kept of the last exports, to name the rows that differ
}

// These ways of fetching stand for a whole file from the pull command. The second kept bytes of a run that was killed.
const (
	ByCommand        = "pull"
	ByResumedCommand = "pull+resume"
)

// Fetch is one request to a download URL.
type Fetch struct {
	Call
	Export string
	How    string // the way of resuming
	Offset int64
	Bytes  int64  // that arrived, after decompression
	CRC    uint32 // of those
	// Whole says that the body ended properly, in which case it must reach Until, or the end of
	// the file if that comes first. A page must only end on a row.
	Whole     bool  `json:",omitempty"`
	Until     int64 `json:",omitempty"`
	PageBytes int64 `json:",omitempty"`
	LastPage  bool  `json:",omitempty"`
}

// Release is a DELETE of an export, or its progress. Its span covers all tries.
type Release struct {
	Call
	Export string
	Below  int64 `json:",omitempty"` // zero for a DELETE
}

// Fault is one injected fault. It lasts until the cluster is whole again.
type Fault struct {
	Span
	Kind, Target  string
	Nodes         []string      // the targets' URLs
	Repair        time.Duration // from the end of the injection to full replication
	EvictsPins    bool          `json:",omitempty"`
	Recovers      bool          `json:",omitempty"` // an operator recovers lost ranges
	OfExportNodes bool          `json:",omitempty"`
	// WaitLimit, if set, is how long a write or a pin that is sent to other nodes may take meanwhile. None may be refused.
	WaitLimit time.Duration `json:",omitempty"`
}

// Complaint is a broken promise that showed at once, such as a cluster that never healed.
type Complaint struct {
	At      time.Duration
	Promise Promise
	Detail  string
}

// Traffic counts what Go clients sent. They can do without streams and bases, and their results would not show it.
type Traffic struct {
	StreamWrites int64 // each has one or more frames
	BaseRequests int64 // for a piece's outline, or for the rows that a base lacks
}

// Event is one line of a record. One field is set.
type Event struct {
	Txn       *Txn         `json:",omitempty"`
	Attempt   *Attempt     `json:",omitempty"`
	Read      *Read        `json:",omitempty"`
	View      *View        `json:",omitempty"`
	Pin       []Call       `json:",omitempty"` // every try of one request for a new instant
	Export    *Export      `json:",omitempty"`
	Fetch     *Fetch       `json:",omitempty"`
	Release   *Release     `json:",omitempty"`
	Change    *Change      `json:",omitempty"`
	Columns   *ColumnEvent `json:",omitempty"`
	Stall     *Span        `json:",omitempty"` // a download wanted bytes and got none
	Fault     *Fault       `json:",omitempty"`
	Cleanup   *Span        `json:",omitempty"` // from the last export's end until the cluster held nothing for exports
	Traffic   *Traffic     `json:",omitempty"`
	Complaint *Complaint   `json:",omitempty"`

	CommandExpiry *Call  `json:",omitempty"` // the pull command said that its export had ended; Message has all that it wrote
	SourceAt      uint64 `json:",omitempty"` // exports of a source at this position have been checked
	RegularCopy   bool   `json:",omitempty"` // a copy of a regular table was equal to its model
}

// Recorder writes events to a file, as JSON lines. Its methods may be called concurrently.
type Recorder struct {
	began time.Time
	file  *os.File

	mu  sync.Mutex
	out *bufio.Writer
	err error
}

// Create starts a record, and its clock.
func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Recorder{began: time.Now(), file: file, out: bufio.NewWriterSize(file, 1<<20)}, nil
}

// Now reads the record's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Add appends an event. Close reports a failure to write it.
func (r *Recorder) Add(e Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.out).Encode(e)
	}
}

// Complain records a broken promise.
func (r *Recorder) Complain(p Promise, format string, args ...any) {
	r.Add(Event{Complaint: &Complaint{r.Now(), p, fmt.Sprintf(format, args...)}})
}

// Close completes the file.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.out.Flush(), r.file.Close())
}

// Load reads a record.
func Load(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []Event
	for in := json.NewDecoder(file); ; {
		var e Event
		if err := in.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, event %d: %w", path, len(events)+1, err)
		}
		events = append(events, e)
	}
}
