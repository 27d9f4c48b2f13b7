package whole

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// Dir is the node's folder on every machine.
	Dir = "/tidemark"
	// restartAfter is how soon a node that has failed is started again, as by deploy/tidemark.service.
	restartAfter = 3 * time.Second
	// lingerTime is how long the requests of a process that has ended have to run out, before its store is closed.
	lingerTime = 45 * time.Second
)

// Machine is a computer that runs one node. A method that does not apply to its present state does nothing.
type Machine struct {
	Role meta.NodeRole
	Zone string
	// Harmed lets the node fail, report damage or set its data aside, which otherwise fails the story.
	// It is set when the disk is put back or edited, and when another machine takes the name.
	Harmed bool
	// Tune, if it is set, changes the node's settings at each start, after [Options.Tune].
	Tune func(*node.Config)

	cluster  *Cluster
	label    string
	host     *host
	clocks   clocks
	noRoom   atomic.Pointer[regexp.Regexp]
	capacity atomic.Pointer[capacity]

	mu      sync.Mutex
	rng     *rand.Rand
	name    string // that its node advertises
	stored  Image  // while no process runs
	memory  *bootFiles
	process *process // nil if none runs
	orders  int      // counts starts and stops, of which a later one calls a planned restart off
	off     bool
}

// process is one run of a node.
type process struct {
	sockets *sockets
	disk    *disk
	signal  context.CancelFunc
	ended   atomic.Bool
	gone    chan struct{} // closed when it ends
}

func (m *Machine) String() string { return m.label }

// Name returns the host name that the machine's node advertises. It may lead to another machine.
func (m *Machine) Name() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.name
}

// URL leads to this machine, whatever has become of its name.
func (m *Machine) URL() string { return "http://" + addrOf(m.host.ip.String()) }

func addrOf(name string) string { return net.JoinHostPort(name, fmt.Sprint(port)) }

// Running reports whether the node's process runs.
func (m *Machine) Running() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process != nil
}

// do logs an order, and carries it out under the mutex.
func (m *Machine) do(order string, f func(), details ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cluster.log.add(m.label, "* "+order, fmt.Sprint(details...))
	f()
}

// Start starts the node, and first the machine if that is off. From then on a node that fails is started again.
func (m *Machine) Start() {
	if !m.Running() {
		m.do("start", m.start)
	}
}

func (m *Machine) start() { m.startWith("") }

func (m *Machine) startWith(carryover string) {
	if m.process != nil {
		return
	}
	m.orders++
	if m.off {
		m.off = false
		m.clocks.boot()
	}
	c := m.cluster
	ctx, signal := context.WithCancel(context.Background())
	p := &process{sockets: c.net.open(m.host), disk: newDisk(m.stored), signal: signal, gone: make(chan struct{})}
	m.process, p.disk.noRoom, p.disk.capacity = p, &m.noRoom, &m.capacity
	p.disk.blow = func() { m.exit(p, "power cut in a sync", func() { m.end(true) }) }

	var leftOpen struct {
		sync.Mutex
		closers []io.Closer
	}
	cfg := node.Config{
		Machine: node.Machine{
			FS: p.disk, Dial: p.sockets.dial, Cores: idleCores{}, CacheDir: must.Get(os.MkdirTemp(c.dir, "cache")), OpenBootFile: m.memory.open,
			Clock: boottime.Clock{Source: m.clocks.forProcess()},
			AtExit: func(c io.Closer) {
				leftOpen.Lock()
				defer leftOpen.Unlock()
				leftOpen.closers = append(leftOpen.closers, c)
			},
		},
		Dir: Dir, Listener: p.sockets, Addr: addrOf(m.name), URL: "http://" + addrOf(m.name), Join: c.join(), Role: new(m.Role), Zone: m.Zone, Secret: []byte(Secret),
		Logger:     slog.New(processLog{book: c.log, who: m.label, level: c.LogLevel, ended: &p.ended}),
		SplitBytes: 1 << 20, MaxExports: 256, DeadAfter: c.DeadAfter, Memory: must.Get(memory.NewPlan(memory.LeastLimit, memory.LeastLimit, 16<<20)),
		Carryover: carryover, Die: func(restart bool, carryover string) {
			if restart {
				what := "the node starts itself again"
				if carryover != "" {
					what += ", with a carryover"
				}
				m.exit(p, what, func() { m.end(false); m.startWith(carryover) })
			} else {
				m.exited(p, errors.New("a fatal fault"))
			}
			abandon()
		},
	}
	for _, tune := range []func(*node.Config){c.Tune, m.Tune} {
		if tune != nil {
			tune(&cfg)
		}
	}
	go func() { m.exited(p, node.Run(ctx, cfg)) }()
	c.processes.Go(func() {
		<-p.gone
		time.Sleep(lingerTime)
		c.settle()
		leftOpen.Lock()
		defer leftOpen.Unlock()
		for _, open := range slices.Backward(leftOpen.closers) {
			go contain.Call(open.Close) //nolint:errcheck // a store may block or panic here, if a fatal fault has ended one of its goroutines
		}
		_ = os.RemoveAll(cfg.CacheDir) // so is the whole folder, in the end
	})
}

// abandon stops a goroutine that has met a fatal fault. It should unwind, to let go of its mutexes.
// But a compaction that is reading a bad block holds none, and its deferred calls would panic.
func abandon() {
	if stack := string(debug.Stack()); strings.Contains(stack, "reportCorruption") && strings.Contains(stack, "created by github.com/cockroachdb/pebble") {
		select {}
	}
	runtime.Goexit()
}

// exit is do for something that a process does itself. It counts only while the process runs.
func (m *Machine) exit(p *process, what string, f func(), details ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process == p {
		m.cluster.log.add(m.label, "* "+what, fmt.Sprint(details...))
		f()
	}
}

func (m *Machine) exited(p *process, err error) {
	if err == nil {
		m.exit(p, "the node has exited", func() { m.end(false) })
		return
	}
	m.exit(p, "the node has failed", func() {
		m.end(false)
		orders := m.orders
		time.AfterFunc(restartAfter, func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.orders == orders {
				m.start()
			}
		})
	}, ": ", err)
}

// end ends the process, if one runs. Its sockets go first, so that the disk has whatever it has acknowledged.
func (m *Machine) end(powerCut bool) {
	m.orders++
	m.off = m.off || powerCut
	if powerCut {
		m.memory = newBootFiles()
	}
	if m.process == nil {
		m.cluster.net.change(func() { m.host.on = !m.off })
		return
	}
	p := m.process
	m.process = nil
	p.ended.Store(true)
	p.sockets.end(powerCut)
	m.memory = m.memory.clone()
	if powerCut {
		m.stored = p.disk.afterPowerCut(m.rng)
	} else {
		m.stored = p.disk.afterKill()
	}
	m.clocks.resume()
	p.signal()
	close(p.gone)
}

// Kill ends the node's process at once. What it has written stays, synced or not, and its peers see its connections close.
func (m *Machine) Kill() { m.do("kill", func() { m.end(false) }) }

// PowerOff cuts the machine's power. Its disk may lose what was not synced, and its peers hear only silence.
func (m *Machine) PowerOff() { m.do("power cut", func() { m.end(true) }) }

// PowerOffInSync cuts the power as the node begins its nth sync from now, or after a limit if that comes first.
// A disk takes no time here, so a cut at any other moment finds little that is not synced.
func (m *Machine) PowerOffInSync(nth int, limit time.Duration) {
	m.endAfter("power cut, soon", limit, func(p *process) { p.disk.fuse.Store(int64(nth)) })
	m.PowerOff()
}

// StallLog holds up the syncs of the running process's Raft log for some time, and returns at once.
// A replica that starts meanwhile holds its mutex, which can stop virtual time. So rest the clients, unless the meta group is down and no table can be made.
func (m *Machine) StallLog(length time.Duration) {
	m.do("stall the log", func() { m.process.disk.stalledTo.Store(new(time.Now().Add(length))) })
}

// LeaveNoRoomFor fails the creation of some files as a full disk does, until it is given nil.
func (m *Machine) LeaveNoRoomFor(paths *regexp.Regexp) {
	m.do("leave no room", func() { m.noRoom.Store(paths) }, ": ", paths)
}

// Stop asks the node to stop, as SIGTERM does, and waits until it has.
func (m *Machine) Stop() {
	const limit = 30 * time.Second
	if !m.endAfter("stop", limit, func(p *process) { p.signal() }) {
		m.cluster.Fatalf("%v has not stopped after %v", m, limit)
	}
	m.do("stopped", func() { m.end(false) })
}

// endAfter does something to the process, and reports whether that has ended within a limit.
func (m *Machine) endAfter(order string, limit time.Duration, cause func(*process)) bool {
	var p *process
	m.do(order, func() { p = m.process })
	if p == nil {
		return true
	}
	cause(p)
	select {
	case <-p.gone:
		return true
	case <-time.After(limit):
		return false
	}
}

// Restart kills the node and starts it.
func (m *Machine) Restart() {
	m.Kill()
	m.Start()
}

// Pause holds up all that the machine sends and is sent, by clients too, until [Machine.Resume].
// Goroutines cannot be frozen, so the node's timers go on firing meanwhile.
func (m *Machine) Pause() {
	m.do("pause", func() { m.cluster.net.change(func() { m.host.held = m.process != nil }) })
}

// Suspend is [Machine.Pause], but the machine's uptime and time of day stand still too, as when a hypervisor hides a pause.
func (m *Machine) Suspend() {
	m.Pause()
	m.do("its clocks stand still", func() {
		if m.process != nil {
			m.clocks.stop()
		}
	})
}

// Resume ends a pause.
func (m *Machine) Resume() {
	m.clocks.resume()
	m.do("resume", func() { m.cluster.net.change(func() { m.host.held = false }) })
}

// SetSkew makes the machine's time of day wrong by so much.
func (m *Machine) SetSkew(skew time.Duration) {
	m.do("set the clock", func() { m.clocks.change(func() { m.clocks.skew = skew }) }, " to ", skew)
}

// SetDelay holds each packet to or from the machine up, by a random time of up to so much.
func (m *Machine) SetDelay(delay time.Duration) {
	m.do("delay packets", func() { m.cluster.net.change(func() { m.host.delay = delay }) }, " by up to ", delay)
}

// Image returns the disk as a snapshot of the volume would have it. The node may be running.
func (m *Machine) Image() (image Image) {
	m.do("take an image", func() {
		image = m.stored
		if m.process != nil {
			image = m.process.disk.afterPowerCut(m.rng)
		}
	})
	return image
}

// PutBack cuts the power, and gives the disk the contents of an image.
func (m *Machine) PutBack(image Image) {
	m.do("put an image back", func() { m.end(true); m.stored, m.Harmed = image, true })
}

// Wipe cuts the power, and empties the disk.
func (m *Machine) Wipe() {
	m.do("wipe the disk", func() { m.end(true); m.stored = Image{vfs.NewCrashableMem()} })
}

// EditDisk kills the node, and lets a function change its files, which are under [Dir].
func (m *Machine) EditDisk(edit func(vfs.FS)) {
	m.do("edit the disk", func() {
		m.end(false)
		d := newDisk(m.stored)
		edit(d)
		m.stored, m.Harmed = d.afterKill(), true
	})
}

// TakeName points a host name at this machine, whose node advertises it from its next start. Open connections stay as they are.
func (m *Machine) TakeName(name string) {
	for _, other := range Without(m.cluster.all, m) {
		other.Harmed = other.Harmed || other.Name() == name
	}
	m.do("take a name", func() {
		m.name = name
		m.cluster.net.change(func() { m.cluster.net.names[name] = m.host })
	}, ": ", name)
}

// Resolve makes this machine alone take a name to lead to another, until [Cluster.Heal].
func (m *Machine) Resolve(name string, to *Machine) {
	m.do("keep a stale name", func() {
		m.cluster.net.change(func() { m.host.stale = map[string]*host{name: to.host} })
	}, ": ", name, " is ", to)
}

// Await waits until a condition holds, and reports whether it did within a limit.
func Await(limit time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	for !holds() {
		if wait.For(ctx, 250*time.Millisecond) != nil {
			return false
		}
	}
	return true
}
