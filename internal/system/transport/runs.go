package transport

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
)

// Two processes may claim one node: a folder was cloned, or a process that seemed dead wakes. Each member hears only the latest run that it knows of,
// and tells each peer of the runs that it knows before it sends that peer anything else. So whoever has acknowledged, at any remove,
// something that a new run has sent, no longer hears the old one. These are the crash vectors of diskless crash recovery.

var errSuperseded = errors.New("a later run of the peer has begun")

// runTable has the latest known run of each node.
type runTable struct {
	learning sync.Mutex // held until the superseded links are closed
	latest   atomic.Pointer[runVersion]
}

// runVersion is never changed, only replaced.
type runVersion struct {
	version int
	byNode  map[base.NodeID]knownRun
}

type knownRun struct {
	base.Run
	since int // the version that brought it
}

func (r *runTable) load() runVersion {
	if v := r.latest.Load(); v != nil {
		return *v
	}
	return runVersion{}
}

// learn replaces a node's run. The caller holds r.learning.
func (r *runTable) learn(node base.NodeID, run base.Run) {
	old := r.load()
	next := runVersion{old.version + 1, make(map[base.NodeID]knownRun, len(old.byNode)+1)}
	maps.Copy(next.byNode, old.byNode)
	next.byNode[node] = knownRun{run, next.version}
	r.latest.Store(&next)
}

// Run returns the latest run of a node that this one knows of, or the zero value.
func (t *Transport) Run(node base.NodeID) base.Run { return t.runs.load().byNode[node].Run }

// Learn takes in those of some runs that are later than the ones it knows. When it returns, nothing from an earlier run is delivered any more.
func (t *Transport) Learn(runs map[base.NodeID]base.Run) {
	t.runs.learning.Lock()
	defer t.runs.learning.Unlock()
	self, news := t.helloTo("").Node, false
	for node, run := range runs {
		if node != self && run.After(t.Run(node)) {
			if t.learning != nil {
				t.learning(node, run)
			}
			t.runs.learn(node, run)
			news = true
		}
	}
	if !news {
		return
	}
	for _, l := range t.appendLinks(nil) {
		if l.isSuperseded() {
			l.close(errSuperseded)
			l.delivering.Lock()   // which waits for a frame that its reader has begun to deliver
			l.delivering.Unlock() //nolint:staticcheck // see above
		}
	}
	if t.learned != nil {
		t.learned()
	}
}

// HangUp closes the live connections to some members, so that each is judged again before it is heard.
func (t *Transport) HangUp(on func(base.NodeID) bool) {
	for _, l := range t.appendLinks(nil) {
		if c := l.conn.Load(); c != nil && !l.open && !c.inMemory && on(c.node) {
			l.close(errors.New("the peer must be admitted again"))
		}
	}
}

func (l *link) isSuperseded() bool {
	c := l.conn.Load()
	return c != nil && !l.open && !c.inMemory && l.t.Run(c.node).After(c.run)
}

// Twin returns the address of a process that is connected as some node, and is not the given one. It has that connection pinged, in case it is dead.
func (t *Transport) Twin(node base.NodeID, process uint64) (addr string) {
	for _, l := range t.appendLinks(nil) {
		if c := l.conn.Load(); c != nil && !l.open && !c.inMemory && c.node == node && c.run.Process != process {
			l.used.Store(true)
			addr = c.run.Addr
		}
	}
	return addr
}

// objectToRun refuses a run that is over. It also refuses a new one while the last still answers, so that a clone does not push its original out.
func (t *Transport) objectToRun(node base.NodeID, run base.Run) error {
	if latest := t.Run(node); latest.After(run) {
		return fmt.Errorf("a later run of node %d has begun, at %s", node, cmp.Or(latest.Addr, "some address"))
	}
	if addr := t.Twin(node, run.Process); addr != "" {
		return fmt.Errorf("another process may still be running as node %d, at %s", node, addr)
	}
	return nil
}

// appendNews appends a frame with the runs that the link's peer has not been told of, if there are any. The caller holds l.mu.
func (l *link) appendNews(batch []byte) []byte {
	runs := l.t.runs.load()
	if l.open || l.told == runs.version {
		return batch
	}
	var body []byte
	for node, run := range runs.byNode {
		if run.since > l.told {
			body = appendRun(body, node, run.Run)
		}
	}
	l.told = runs.version
	return appendFrame(batch, header{kind: kindRuns}, body)
}

func appendRun(dst []byte, node base.NodeID, run base.Run) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(node))
	dst = binary.LittleEndian.AppendUint64(dst, run.Number)
	return appendText(binary.LittleEndian.AppendUint64(dst, run.Process), run.Addr)
}

// onRuns takes in the body of such a frame.
func (l *link) onRuns(body []byte) error {
	if l.open {
		return errors.New("runs were sent by a node that is not known to be a member")
	}
	runs := map[base.NodeID]base.Run{}
	for r := bytes.NewReader(body); r.Len() > 0; {
		var b [20]byte
		if _, err := io.ReadFull(r, b[:]); err != nil {
			return err
		}
		addr, err := readText(r)
		if err != nil {
			return err
		}
		runs[base.NodeID(binary.LittleEndian.Uint32(b[:]))] = base.Run{Number: binary.LittleEndian.Uint64(b[4:]), Process: binary.LittleEndian.Uint64(b[12:]), Addr: addr}
	}
	l.t.Learn(runs)
	return nil
}
