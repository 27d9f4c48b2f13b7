package whole

import (
	"fmt"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	system "github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// clocks are a machine's.
type clocks struct {
	mu        sync.Mutex
	name      string
	boots     int
	booted    time.Duration // by counted
	made      time.Time     // moved on by the time that the clocks have stood still
	stoppedAt time.Time     // zero while they run
	skew      time.Duration // of the time of day
}

func (c *clocks) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// bootTime is for how long a machine has run when it starts its node.
const bootTime = 10 * time.Second

func (c *clocks) boot() {
	c.change(func() { c.boots, c.booted = c.boots+1, c.counted()-bootTime })
}

func (c *clocks) stop() { c.change(func() { c.stoppedAt = c.now() }) }

func (c *clocks) resume() {
	c.change(func() { c.made, c.stoppedAt = c.made.Add(time.Since(c.now())), time.Time{} })
}

// Leap moves the machine's uptime and time of day on at once, though no time has passed.
func (m *Machine) Leap(by time.Duration) {
	c := &m.clocks
	m.do("its clocks leap", func() { c.change(func() { c.made, c.skew = c.made.Add(-by), c.skew+by }) }, " by ", by)
}

// now returns the true time, or that at which the clocks stopped. The caller holds c.mu.
func (c *clocks) now() time.Time {
	if c.stoppedAt.IsZero() {
		return time.Now()
	}
	return c.stoppedAt
}

// counted returns for how long the clocks have run. The caller holds c.mu.
func (c *clocks) counted() time.Duration { return c.now().Sub(c.made) }

func (c *clocks) Uptime() (d time.Duration) {
	c.change(func() { d = c.counted() - c.booted })
	return d
}

func (c *clocks) Boot() (id string) {
	c.change(func() { id = fmt.Sprint(c.name, "/", c.boots) })
	return id
}

func (c *clocks) Wall() (t time.Time) {
	c.change(func() { t = c.now().Add(c.skew) })
	return t
}

// processClocks are the clocks as one process sees them.
type processClocks struct {
	*clocks
	began time.Duration
}

func (c *clocks) forProcess() (p processClocks) {
	c.change(func() { p = processClocks{c, c.counted() - time.Millisecond} })
	return p
}

func (c processClocks) Now() (d time.Duration) {
	c.change(func() { d = c.counted() - c.began })
	return d
}

// idleCores is a [governor.Machine] on which work takes no time.
type idleCores struct{}

func (idleCores) ProcessCPU() time.Duration           { return 0 }
func (idleCores) DiskReads() int64                    { return 0 }
func (idleCores) CPU() system.CPU                     { return system.CPU{} }
func (idleCores) IdleTime() (time.Duration, bool)     { return 0, false }
func (idleCores) Footprint(string) governor.Footprint { return governor.Footprint{} }
func (idleCores) GiveWay(bool)                        {}
func (idleCores) NewAlarm() wait.Alarm                { return wait.Alarm{} }
