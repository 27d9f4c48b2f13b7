package whole

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/faults"
)

// Secret is every cluster's.
const Secret = "the secret of a simulated cluster"

// Cluster is some machines, the network between them, and clients. Only the story's own goroutine may call its methods.
type Cluster struct {
	Options
	// Storage and Export are the machines of each role, in the order in which they were added.
	Storage, Export []*Machine
	// Clients keep writing, reading and exporting. No cut parts them from any machine.
	Clients *faults.Small
	// Rand is for the story's choices.
	Rand *rand.Rand

	dir       string
	log       *logbook
	net       *network
	outside   *sockets // of the clients and the operator
	key       string
	added     uint64
	processes sync.WaitGroup
	settling  chan struct{} // held in settle
	all       []*Machine    // with those that are retired

	mu    sync.Mutex
	names []string // that nodes are given to join
}

// Machines returns the machines of both roles.
func (c *Cluster) Machines() []*Machine { return slices.Concat(c.Storage, c.Export) }

// Add returns a new machine with an empty disk, and a name of its own. Its node is not started.
func (c *Cluster) Add(role meta.NodeRole) *Machine {
	c.added++
	label := fmt.Sprint("m", c.added)
	m := &Machine{
		Role: role, cluster: c, label: label, name: label, host: c.net.addHost(), clocks: clocks{name: label, made: time.Now()},
		rng: rand.New(rand.NewPCG(c.Seed, c.added)), stored: Image{vfs.NewCrashableMem()}, memory: newBootFiles(),
	}
	m.clocks.boot()
	c.net.change(func() { c.net.names[label] = m.host })
	fellows := &c.Storage
	if role == meta.ExportNode {
		fellows = &c.Export
	}
	if c.Zones > 0 {
		m.Zone = fmt.Sprint("zone-", len(*fellows)%c.Zones)
	}
	c.all, *fellows = append(c.all, m), append(*fellows, m)
	c.Publish()
	return m
}

// Retire cuts a machine's power, and drops it from the cluster's lists, so that nothing starts it or waits for it.
func (c *Cluster) Retire(m *Machine) {
	m.PowerOff()
	c.Storage, c.Export = Without(c.Storage, m), Without(c.Export, m)
	c.Publish()
}

// Publish gives the machines' present names to the nodes that start from now on, as --join, and their URLs to the clients.
// Add and Retire call it.
func (c *Cluster) Publish() {
	var names []string
	for _, m := range c.Storage {
		if addr := addrOf(m.Name()); !slices.Contains(names, addr) {
			names = append(names, addr)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.names = names
	if c.Clients != nil {
		c.Clients.SetNodes(c.urls())
	}
}

func (c *Cluster) join() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.names)
}

func (c *Cluster) urls() (urls []string) {
	for _, m := range c.Machines() {
		urls = append(urls, m.URL())
	}
	return urls
}

// Without returns a new list that lacks some machines.
func Without(list []*Machine, gone ...*Machine) []*Machine {
	return slices.DeleteFunc(slices.Clone(list), func(m *Machine) bool { return slices.Contains(gone, m) })
}

// CutOneWay holds up what one machine sends to some others, until [Cluster.Heal]. No new connection can be made between them.
func (c *Cluster) CutOneWay(from *Machine, to ...*Machine) {
	c.log.add(from.label, "* cut", fmt.Sprint(" what it sends to ", to))
	c.net.change(func() {
		for _, m := range Without(to, from) {
			c.net.cuts[[2]*host{from.host, m.host}] = true
		}
	})
}

// Cut parts one machine from some others, both ways.
func (c *Cluster) Cut(a *Machine, others ...*Machine) {
	c.CutOneWay(a, others...)
	for _, m := range others {
		c.CutOneWay(m, a)
	}
}

// Isolate parts some machines from all the others that there are now.
func (c *Cluster) Isolate(side ...*Machine) {
	for _, m := range side {
		c.Cut(m, Without(c.Machines(), side...)...)
	}
}

// Heal ends all cuts, delays and stale names.
func (c *Cluster) Heal() {
	c.Note("heal the network")
	c.net.change(func() {
		clear(c.net.cuts)
		for _, h := range c.net.hosts {
			h.delay, h.stale = 0, nil
		}
	})
}

// Mend heals the network, ends all pauses, and starts every node that is not running.
func (c *Cluster) Mend() {
	c.Heal()
	for _, m := range c.Machines() {
		m.Resume()
		m.Start()
	}
}

// Note writes a line in the log, where [Cluster.Logged] counts it.
func (c *Cluster) Note(message string, details ...any) {
	c.log.add("", "* "+message, fmt.Sprint(details...))
}

// Logged counts the messages so far that contain a text.
func (c *Cluster) Logged(text string) int { return c.log.tally().Of(text) }

func (c *Cluster) servesWithin(limit time.Duration) bool {
	off := c.urls()
	for _, m := range c.Machines() {
		if m.Running() {
			off = slices.DeleteFunc(off, func(url string) bool { return url == m.URL() })
		}
	}
	return c.Clients.Write(limit, off...)
}

// MustServe ends the story unless a transaction across the tables commits within a limit.
func (c *Cluster) MustServe(limit time.Duration) {
	if !c.servesWithin(limit) {
		c.Fatalf("no transaction across the tables has committed in %v", limit)
	}
	c.Note("a transaction across the tables has committed")
}

// settle returns once every other goroutine is blocked. Unlike a sleep, that tells the race detector that what they did came first.
func (c *Cluster) settle() {
	c.settling <- struct{}{}
	synctest.Wait()
	<-c.settling
}

// setback ends a story.
type setback struct{ error }

// Fatalf ends the story as a failure. The clients' record is still checked.
func (c *Cluster) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	at := time.Since(c.log.began)
	c.Note("FAILED", ": ", err)
	var status json.RawMessage
	unknown := c.Any(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/status", "", &status) })
	c.Note("status", ": ", string(status), " ", unknown)
	panic(setback{fmt.Errorf("at %.3fs: %w", at.Seconds(), err)})
}
