package whole

import (
	"math"
	"time"
)

// logBytes is how much log a node keeps for replicas that fall behind. It cuts the log at twice that.
const logBytes = diskBytes / 32

// Pick returns one of some machines.
func (c *Cluster) Pick(among []*Machine) *Machine { return among[c.Rand.IntN(len(among))] }

// Shuffled returns some machines in a random order.
func (c *Cluster) Shuffled(machines []*Machine) []*Machine {
	machines = Without(machines)
	c.Rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}

// Linger waits for between a millisecond and a limit. Each tenfold step is as likely, since races are short and timeouts are long.
func (c *Cluster) Linger(limit time.Duration) {
	time.Sleep(time.Duration(float64(time.Millisecond) * math.Pow(float64(limit/time.Millisecond), c.Rand.Float64())))
}

func (c *Cluster) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.Rand.Int64N(int64(most-least)))
}

func (c *Cluster) oneIn(n int) bool { return c.Rand.IntN(n) == 0 }

func oneOf(c *Cluster, choices ...func()) { choices[c.Rand.IntN(len(choices))]() }

// stir puts transactions in flight. One takes a few milliseconds.
func (c *Cluster) stir() {
	if seed, pause := c.Rand.Uint64(), c.between(0, 4*time.Millisecond); c.Clients != nil {
		c.Clients.Burst(seed)
		time.Sleep(pause)
	}
}

// End ends a node in any of the ways that keep its disk.
func (c *Cluster) End(m *Machine) {
	c.stir()
	oneOf(c, m.Kill, m.Stop, m.PowerOff, func() { m.PowerOffInSync(1+c.Rand.IntN(12), time.Second) })
}

// Silence keeps the other nodes from hearing of a machine, in any way that [Cluster.Mend] undoes.
func (c *Cluster) Silence(m *Machine) {
	c.stir()
	oneOf(c, func() { c.End(m) }, func() { c.End(m) }, func() { c.Isolate(m) }, m.Pause, m.Suspend)
}

// CutLogs writes so much that the nodes cut their logs, and a replica that is away needs what they have spilled. Five times as much overflows that too. It waits for that for no longer than a limit.
func (c *Cluster) CutLogs(limit time.Duration) {
	c.Note("pad the logs")
	c.Clients.Pad(logBytes*9/4, limit)
}

// Storm strikes some machines with faults that overlap, and harm no disk. It leaves some of them in force.
func (c *Cluster) Storm(faults int, among []*Machine) {
	for range faults {
		m, other := c.Pick(among), c.Pick(c.Machines())
		restart := func() { c.End(m); c.Linger(5 * time.Second); m.Start() }
		c.stir()
		oneOf(c,
			restart, restart, restart,
			func() { c.Silence(m) },
			func() { c.Silence(m) },
			func() { m.Resume(); m.Start() },
			func() { m.Resume(); m.Start() },
			func() { c.End(m); m.Start(); m.PowerOffInSync(1+c.Rand.IntN(20), 5*time.Second); m.Start() },
			func() { c.Cut(m, other) },
			func() { c.CutOneWay(m, c.Machines()...) },
			func() { c.CutOneWay(other, m) },
			func() { c.Isolate(m, c.Pick(among)) },
			func() { m.SetDelay(c.between(time.Millisecond, 300*time.Millisecond)) },
			c.Heal, c.Heal,
			func() { c.CutLogs(time.Second) },
		)
		c.Linger(10 * time.Second)
		if c.oneIn(3) {
			time.Sleep(c.between(0, 8*time.Second))
		} else if c.oneIn(12) { // long enough for the cluster to change its groups
			time.Sleep(c.between(20*time.Second, 40*time.Second))
		}
	}
}
