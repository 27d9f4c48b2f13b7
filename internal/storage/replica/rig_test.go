package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/logwriter"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

const (
	firstRange  = base.MetaRange + 1
	secondRange = base.MetaRange + 2
	lastTable   = 1 << 31 // the keys that are letters belong to earlier ones
)

// notebook is a machine with eight commands. "KEY TEXT" adds to a key's value, so that a command
// which is lost, or applied twice, shows. "split KEY" gives the keys from there on to secondRange, or to the range after that if it is the second split.
// "keep TEXT" replaces a text that is part of its state. "hold KEY TEXT" sets a record of history, and "release KEY" deletes it.
// "count KEY" sets a key to the number of rows, and "erase KEY" deletes a row. After "keep row KEY" it reads that row whenever it is opened.
// "wait DURATION" takes that long, as a read of the disk would.
type notebook struct {
	kept            []byte
	descriptor      base.Descriptor
	store           statemachine.Store
	previews, terms atomic.Int32 // calls that it has had
	listings        atomic.Int32 // likewise, of the rows to read ahead
}

func openNotebook(_ base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
	n := &notebook{store: s}
	var err error
	n.kept, err = n.descriptor.UnmarshalMsg(state)
	if key, found := strings.CutPrefix(string(n.kept), "row "); found {
		s.Get(statemachine.RowSpace + key)
	}
	if strings.HasPrefix(string(n.kept), summedMark) {
		return openRegister(n), err
	}
	return n, err
}

func (n *notebook) Descriptor() base.Descriptor { return n.descriptor }
func (n *notebook) AppendState(dst []byte) []byte {
	return append(statemachine.Encode(dst, &n.descriptor), n.kept...)
}

func (n *notebook) SetMembers(replicas []base.Replica, observers base.Observers) {
	n.descriptor.SetMembers(replicas, observers)
	n.descriptor.Generation++
}

func (n *notebook) NewTerm() { n.terms.Add(1) }

func (n *notebook) RowsOf([]byte) []string {
	n.listings.Add(1)
	return nil
}

func (n *notebook) Preview([]byte) (statemachine.Outcome, bool) {
	n.previews.Add(1)
	return statemachine.Outcome{Reply: &n.descriptor}, true
}

func (n *notebook) Intervals() []statemachine.Interval {
	span := n.descriptor.Span
	return []statemachine.Interval{{Start: statemachine.RowSpace + string(span.Start), End: statemachine.RowSpace + string(span.End)}}
}

// lookedUpFirst has a damaged leader try the row of a command that adds "first" to it.
func lookedUpFirst(command []byte) []string {
	if key, found := strings.CutSuffix(string(command), " first"); found {
		return []string{statemachine.RowSpace + key}
	}
	return nil
}

// notebookTrace taints the rows that a command counts into, or adds to without knowing them.
type notebookTrace struct {
	*notebook
	follow  base.Key
	stored  statemachine.Lookup
	tainted []string
}

func (n *notebook) Trace(follow base.Key, stored statemachine.Lookup) statemachine.Trace {
	return &notebookTrace{notebook: n, follow: follow, stored: stored}
}

func (t *notebookTrace) Range() base.RangeID                           { return t.descriptor.ID }
func (t *notebookTrace) End(statemachine.Machine, statemachine.Lookup) {}
func (t *notebookTrace) IsTainted(key string) bool                     { return slices.Contains(t.tainted, key) }

func (t *notebookTrace) TaintedIn(in statemachine.Interval) ([]string, bool) {
	return slices.DeleteFunc(slices.Clone(t.tainted), func(key string) bool { return !in.Contains(key) }), true
}

func (t *notebookTrace) Apply(term uint64, command []byte) bool {
	word, rest, _ := strings.Cut(string(command), " ")
	if word == "count" {
		t.tainted = append(t.tainted, statemachine.RowSpace+rest)
	} else if _, known := t.stored(statemachine.RowSpace + word); !known {
		t.tainted = append(t.tainted, statemachine.RowSpace+word)
	}
	if child := t.notebook.Apply(term, command).Child; child != nil && child.Descriptor.Span.Contains(t.follow) {
		t.descriptor = child.Descriptor
	}
	return true
}

func (n *notebook) Apply(_ uint64, command []byte) statemachine.Outcome {
	out := statemachine.Outcome{Reply: &n.descriptor}
	if word, rest, _ := strings.Cut(string(command), " "); word == "split" {
		n.descriptor.Generation++
		right := n.descriptor
		right.ID = secondRange
		if right.Span.End != "z" {
			right.ID++
		}
		right.Span.Start, n.descriptor.Span.End = base.Key(rest), base.Key(rest)
		out.Child = &statemachine.Child{Descriptor: right, State: statemachine.Encode(nil, &right)}
	} else if word == "count" {
		rows := 0
		n.store.Scan(n.Intervals()[0].Start, n.Intervals()[0].End, func(_, _ []byte) bool { rows++; return true })
		n.store.Set(statemachine.RowSpace+rest, []byte(strconv.Itoa(rows)))
	} else if word == "erase" {
		n.store.Delete(statemachine.RowSpace + rest)
	} else if word == "wait" {
		time.Sleep(must.Get(time.ParseDuration(rest)))
	} else if word == "keep" {
		n.kept = []byte(rest)
	} else if key, text, _ := strings.Cut(statemachine.HistorySpace+rest, " "); word == "hold" {
		n.store.Set(key, []byte(text))
	} else if word == "release" {
		n.store.DeleteRange(key, key+"\x00")
		out.Save = true
	} else {
		n.store.Set(statemachine.RowSpace+word, slices.Concat(n.store.Get(statemachine.RowSpace+word), []byte(rest)))
	}
	return out
}

// rig is some hosts on disks that can crash, joined by a network that can lose chosen messages.
// It runs on synctest's clock, so time passes only when nothing is left to do, however busy the machine.
type rig struct {
	t              *testing.T
	disks          map[base.NodeID]*vfs.MemFS
	began          time.Time
	logBytes       int64
	spillBytes     int64         // the budget of the nodes that start from now on
	damaged        []base.NodeID // which start as such
	version        base.Version  // of the stores, which keep no spares before 5
	clusterVersion atomic.Uint32 // zero is the latest
	// Unless noCatalog is set, a node hears at its start who is expelled.
	expelled       []base.Expulsion
	noCatalog      bool
	inheritedTrust DiskTrust // for the nodes that start from now on
	trusted        bool      // the disks, by the nodes that start from now on

	restartsAsked atomic.Int32

	mu    sync.Mutex
	hosts map[base.NodeID]*Host // those that are running
	// starting has the sends of each host that is not yet in hosts. Its replicas begin to speak before [Start] returns.
	starting map[base.NodeID][]func() bool
	loses    func(from, to base.NodeID, m *wire.Message) bool
	lane     transport.Lane // of the message that loses is looking at
	// shipping, if set, is called while a snapshot is on its way.
	shipping  func()
	installed int // snapshots
}

// withRig starts nodes 1 to n. The first few hold firstRange, and node 1 leads it.
func withRig(t *testing.T, nodes, members base.NodeID, test func(*testing.T, *rig)) {
	withLogOf(t, 32<<10, nodes, members, test)
}

// withLogOf is withRig for nodes that keep so many bytes of log.
func withLogOf(t *testing.T, logBytes int64, nodes, members base.NodeID, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, began: time.Now(), logBytes: logBytes, disks: map[base.NodeID]*vfs.MemFS{}, hosts: map[base.NodeID]*Host{}, starting: map[base.NodeID][]func() bool{}}
		r.heal()
		defer func() {
			for id := range r.disks {
				r.crash(id)
			}
		}()
		d := base.Descriptor{ID: firstRange, Span: base.Span{Start: "a", End: "z"}, Generation: base.FirstGeneration}
		for id := range members {
			d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(base.FirstGeneration, id+1)})
		}
		for id := nodes; id > 0; id-- {
			r.disks[id] = vfs.NewCrashableMem()
			r.start(id)
			r.host(id).Bootstrap(d, statemachine.Encode(nil, &d))
		}
		r.await("the first leader", r.host(1).Replica(firstRange).Leads)
		time.Sleep(promiseTime) // so that no promise made at the start is still in force
		test(t, r)
	})
}

func (r *rig) clock() time.Duration { return time.Since(r.began) }

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) start(id base.NodeID) {
	r.t.Helper()
	r.startOn(id, r.disks[id])
}

func panicWith(err error) { panic(err) }

func (r *rig) open(id base.NodeID, disk vfs.FS) (*store.Store, *raftlog.Log) {
	r.t.Helper()
	version := r.version
	log, err := raftlog.Open(disk, "/log", 16<<10)
	r.check(err)
	db, err := store.Open(store.Config{FS: disk, Dir: "/store", CacheBytes: 1 << 20, Version: func() base.Version { return version }, Damaged: slices.Contains(r.damaged, id), Logger: slog.New(slog.DiscardHandler), Fail: panicWith})
	r.check(err)
	return db, log
}

func (r *rig) startOn(id base.NodeID, disk vfs.FS) {
	r.t.Helper()
	db, log := r.open(id, disk)
	r.mu.Lock()
	r.starting[id] = nil
	r.mu.Unlock()
	h, err := Start(Config{
		Node: id, Log: log, Store: db, Network: port{r, id}, Logger: slog.New(slog.DiscardHandler), Clock: r.clock, Peers: r.peersOf(id),
		LogBytes: r.logBytes, TrustDisks: r.trusted, InheritedTrust: r.inheritedTrust, Damaged: slices.Contains(r.damaged, id), Open: openNotebook, Changed: func() {}, Fail: panicWith,
		LooksUp: lookedUpFirst, Version: func() base.Version { return cmp.Or(base.Version(r.clusterVersion.Load()), base.LatestVersion) }, Restart: func() { r.restartsAsked.Add(1) },
	})
	r.check(err)
	h.SetSpillBudget(r.spillBytes)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hosts[id] = h
	if !r.noCatalog {
		h.SetExpulsions(lastTable, r.expelled)
	}
	for _, send := range r.starting[id] {
		send()
	}
	delete(r.starting, id)
}

func (r *rig) peersOf(id base.NodeID) []base.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.disks)), func(other base.NodeID) bool { return other == id })
}

// checkpoint also waits for the compactions that follow, so that a crash leaves only the tables in use for a test to damage.
func (r *rig) checkpoint(id base.NodeID) {
	r.host(id).Checkpoint()
	synctest.Wait()
	folder := must.Get(r.disks[id].OpenDir("/store"))
	must.Do(folder.Sync(), folder.Close())
}

// crash cuts the power of some nodes at one moment. Their disks keep only what was synced.
func (r *rig) crash(ids ...base.NodeID) {
	var dying []*Host
	r.mu.Lock()
	for _, id := range ids {
		if h := r.hosts[id]; h != nil {
			dying, r.disks[id] = append(dying, h), r.disks[id].CrashClone(vfs.CrashCloneCfg{})
			delete(r.hosts, id)
		}
	}
	r.mu.Unlock()
	for _, h := range dying {
		h.Close()
	}
	synctest.Wait() // for snapshots on their way in
	for _, h := range dying {
		r.check(errors.Join(h.Store.Close(), h.Log.Close()))
	}
}

func (r *rig) host(id base.NodeID) *Host {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hosts[id]
}

// lose has the network drop the messages that f picks. It may change the others. Calls of f take turns.
func (r *rig) lose(f func(from, to base.NodeID, m *wire.Message) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loses = f
}

func (r *rig) heal() { r.lose(func(_, _ base.NodeID, _ *wire.Message) bool { return false }) }

func (r *rig) isolate(id base.NodeID) {
	r.lose(func(from, to base.NodeID, _ *wire.Message) bool { return from == id || to == id })
}

// await looks only once the hosts have done all that they can at an instant, so a test never goes on from the middle of an exchange.
func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(time.Millisecond) {
		synctest.Wait()
		if done() {
			return
		}
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// vouch requires that the ranges of some nodes serve nothing and commit nothing until those nodes are vouched for, and then vouches.
func (r *rig) vouch(ids ...base.NodeID) {
	r.t.Helper()
	r.servesNothing(ids...)
	for _, id := range ids {
		r.host(id).Vouch()
	}
}

// leader waits until one of some nodes leads the range that holds a key.
func (r *rig) leader(key base.Key, among ...base.NodeID) (leader *Replica) {
	r.t.Helper()
	r.await("a leader of "+string(key), func() bool {
		return slices.ContainsFunc(among, func(id base.NodeID) bool {
			leader = r.host(id).Holding(key)
			return leader != nil && leader.Leads()
		})
	})
	return leader
}

// awaitValue waits until a node's own replica has applied a value.
func (r *rig) awaitValue(id base.NodeID, key base.Key, want string) {
	r.t.Helper()
	r.await("the value of "+string(key), func() bool {
		rep := r.host(id).Holding(key)
		return rep != nil && value(rep, key) == want
	})
}

// reads requires that a replica can confirm its leadership, and then has a value.
func (r *rig) reads(rep *Replica, key base.Key, want string) {
	r.t.Helper()
	r.check(confirm(rep))
	if got := value(rep, key); got != want {
		r.t.Fatalf("%s is %q, want %q", key, got, want)
	}
}

func value(rep *Replica, key base.Key) string {
	return string(must.Get(rep.Get(statemachine.RowSpace + string(key))))
}

func confirm(rep *Replica) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_, err := confirmerOf(rep).Confirm(ctx, rep)
	return err
}

func confirmerOf(rep *Replica) *Confirmer {
	return NewConfirmer(rep.host.Network.(port))
}

func submit(rep *Replica, command string) <-chan error {
	answer := make(chan error, 1)
	rep.Propose([]byte(command), strings.HasPrefix(command, "split"), func(_ []byte, err error) { answer <- err })
	return answer
}

func propose(rep *Replica, command string) error {
	select {
	case err := <-submit(rep, command):
		return err
	case <-time.After(5 * time.Second):
		return context.DeadlineExceeded
	}
}

// port is one node's [Network].
type port struct {
	*rig
	from base.NodeID
}

func (p port) Alive(id base.NodeID) bool       { return p.host(id) != nil }
func (p port) Pace(context.Context, int) error { return nil }

func (p port) Send(to base.NodeID, lane transport.Lane, frame []byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if sends, found := p.starting[p.from]; found {
		frame = bytes.Clone(frame)
		p.starting[p.from] = append(sends, func() bool { return p.deliver(to, lane, frame) })
		return true
	}
	return p.deliver(to, lane, frame)
}

// deliver passes on the messages that are not lost. The caller holds p.mu.
func (p port) deliver(to base.NodeID, lane transport.Lane, frame []byte) bool {
	from, seq, messages, err := wire.Decode(nil, frame)
	if err != nil {
		panic(err)
	}
	if p.hosts[p.from] == nil || p.hosts[to] == nil {
		return false
	}
	p.lane = lane
	var kept []wire.Message
	for _, m := range messages {
		if !p.loses(p.from, to, &m) {
			kept = append(kept, m)
		}
	}
	p.hosts[to].Receive(frameOf(from, seq, kept...))
	return true
}

func frameOf(from base.NodeID, seq uint64, messages ...wire.Message) []byte {
	frame := wire.Sender{Node: from, Seq: func() uint64 { return seq }}.NewFrame(nil)
	for _, m := range messages {
		frame = wire.Append(frame, m.Range, m.Kind, &m.Message)
	}
	return frame
}

// Revoked tells the nodes apart.
func (p port) Revoked() uint64 { return uint64(p.from) }

// Question shows a question to loses as a MsgReadIndex, and its answer as a MsgReadIndexResp.
func (p port) Question(to base.NodeID, question []byte, timeout time.Duration, done func([]byte, error)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	loses := func(from, to base.NodeID, kind raftpb.MessageType) bool {
		return p.loses(from, to, &wire.Message{Range: base.RangeID(binary.BigEndian.Uint64(question)), Message: raftpb.Message{Type: kind}})
	}
	if h := p.hosts[to]; h == nil || p.hosts[p.from] == nil || loses(p.from, to, raftpb.MsgReadIndex) || loses(to, p.from, raftpb.MsgReadIndexResp) {
		time.AfterFunc(timeout, func() { done(nil, transport.ErrTimeout) })
	} else {
		go func() { done(NewConfirmer(port{p.rig, to}).Answer(h, question), nil) }()
	}
}

func (p port) Ask(ctx context.Context, to base.NodeID, frame []byte) ([]byte, error) {
	_, _, questions, err := wire.Decode(nil, frame)
	p.mu.Lock()
	h, lost := p.hosts[to], slices.ContainsFunc(questions, func(m wire.Message) bool { return p.loses(p.from, to, &m) })
	p.mu.Unlock()
	if lost {
		<-ctx.Done()
	}
	if err != nil || h == nil || lost {
		return nil, errors.Join(err, io.ErrClosedPipe)
	}
	return h.Answer(frame)
}

func (p port) Post(_ context.Context, to base.NodeID, body io.Reader) error {
	whole, err := io.ReadAll(body)
	p.mu.Lock()
	shipping := p.shipping
	p.mu.Unlock()
	if shipping != nil {
		shipping()
	}
	h := p.host(to)
	if err != nil || h == nil {
		return errors.Join(err, io.ErrClosedPipe)
	}
	before := h.Replicas()
	if err := h.receiveSnapshot(bytes.NewReader(whole)); err != nil || slices.Equal(before, h.Replicas()) {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.installed++
	return nil
}

// stallLog keeps a log from any further write until a channel is closed.
func stallLog(writer *logwriter.Writer[*group], until <-chan struct{}) {
	stalled := make(chan struct{})
	go func() { _ = writer.Exclusively(func() { close(stalled); <-until }) }() // fails only when the host stops
	<-stalled
}
