package whole

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failoverTime is how long the loss of one node may hold up a transaction, with the time that a client takes to give up on that node.
const failoverTime = 20 * time.Second

// scrubTime is how long a node may take to read all of its files.
const scrubTime = time.Minute

// Episodes are all that a random life may meet.
var Episodes = []Episode{
	{"storm", (*Life).storm},
	{"power-cut", (*Life).powerCut},
	{"rolling-restart", (*Life).rollingRestart},
	{"restart-in-outage", (*Life).restartInOutage},
	{"can-stop", (*Life).canStop},
	{"power-cut-one-dead", (*Life).powerCutOneDead},
	{"pair-loses-member", (*Life).pairLosesMember},
	{"old-disk", (*Life).oldDisk},
	{"old-disk-unwitnessed", (*Life).oldDiskUnwitnessed},
	{"long-absence", (*Life).longAbsence},
	{"empty-disk", (*Life).emptyDisk},
	{"bad-file", (*Life).badFile},
	{"replacement", (*Life).replacement},
	{"move", (*Life).move},
	{"drain", (*Life).drain},
}

// successor adds a machine with another's role and zone.
func (l *Life) successor(old *Machine) *Machine {
	m := l.Add(old.Role)
	m.Zone = old.Zone
	return m
}

func (l *Life) storm() { l.Storm(4+l.Rand.IntN(12), l.Machines()) }

// powerCut stops every machine, perhaps again as they start. All return.
func (l *Life) powerCut() {
	for again := true; again; again = l.oneIn(2) {
		l.Pick(l.Storage).PowerOffInSync(1+l.Rand.IntN(10), time.Second)
		for _, m := range l.Machines() {
			m.PowerOff()
		}
		l.Linger(time.Minute)
		for _, m := range l.Shuffled(l.Machines()) {
			m.Start()
			l.Linger(10 * time.Second)
		}
	}
}

// rollingRestart follows the manual. The cluster must serve while each node is down.
func (l *Life) rollingRestart() {
	for _, m := range l.Shuffled(l.Machines()) {
		l.End(m)
		l.MustServe(failoverTime)
		m.Start()
		l.AwaitWhole()
	}
}

// longAbsence keeps a node away until the others have cut their logs, and then strikes while it catches up.
func (l *Life) longAbsence() {
	m := l.Pick(l.Machines())
	l.Silence(m)
	l.MustServe(failoverTime)
	time.Sleep(l.between(0, 20*time.Second))
	l.CutLogs(failoverTime)
	l.Mend()
	l.Linger(3 * time.Second)
	l.Storm(l.Rand.IntN(4), l.Machines())
}

// restartInOutage silences a zone, or one node if there are no zones. The rest must serve, also after a restart half a minute later.
func (l *Life) restartInOutage() {
	first, up := l.Pick(l.Storage), l.Storage
	for _, m := range l.Machines() {
		if m == first || m.Zone != "" && m.Zone == first.Zone {
			l.Silence(m)
			up = Without(up, m)
		}
	}
	time.Sleep(30 * time.Second)
	l.MustServe(failoverTime)
	for range 1 + l.Rand.IntN(2) {
		back := l.Pick(up)
		l.End(back)
		l.Linger(5 * time.Second)
		back.Start()
		l.MustServe(2 * failoverTime)
	}
}

// canStop stops nodes for as long as the cluster says that it can spare them, and holds it to that.
func (l *Life) canStop() {
	ids := map[*Machine]uint32{}
	for _, m := range l.Storage {
		ids[m] = l.ID(m)
	}
	for range 6 {
		m := l.Pick(l.Storage)
		switch {
		case !m.Running():
			m.Start()
		case l.CanStop(ids[m]):
			l.Note("the cluster can spare a node", ": ", m)
			l.End(m)
			l.MustServe(2 * failoverTime)
		default:
			l.Note("the cluster cannot spare a node", ": ", m)
		}
		l.Linger(40 * time.Second)
	}
}

// powerCutOneDead stops every machine, and one does not return until an operator has vouched for the others.
func (l *Life) powerCutOneDead() {
	dead := l.Pick(l.Storage)
	l.stir()
	for _, m := range l.Machines() {
		m.PowerOff()
	}
	for _, m := range l.Shuffled(Without(l.Machines(), dead)) {
		l.Linger(3 * time.Second)
		m.Start()
	}
	l.Clients.Write(l.between(time.Second, 20*time.Second))
	l.Vouch()
	l.MustServe(failoverTime)
}

// pairLosesMember loses one machine for good, when another has been silent for so long that it has stopped voting. Then that one returns.
func (l *Life) pairLosesMember() {
	m := l.Shuffled(l.Storage)
	silent, lost, id := m[0], m[1], l.ID(m[1])
	l.Silence(silent)
	time.Sleep(30 * time.Second)
	l.MustServe(failoverTime)
	l.stir()
	l.Retire(lost)
	l.Linger(20 * time.Second)
	l.Mend()
	if !l.Clients.Write(failoverTime) {
		l.GiveUp(id)
		l.MustServe(2 * failoverTime)
	}
	l.successor(lost).Start()
}

// anyImage returns an image of a machine, from now or from an earlier episode.
func (l *Life) anyImage(m *Machine) Image {
	if images := l.images[m]; l.oneIn(2) {
		return images[l.Rand.IntN(len(images))]
	}
	return m.Image()
}

// oldDisk puts one disk back in the middle of a storm.
func (l *Life) oldDisk() {
	m := l.Pick(l.Machines())
	l.Storm(l.Rand.IntN(3), l.Machines())
	image := l.anyImage(m)
	l.Storm(1+l.Rand.IntN(4), l.Machines())
	m.PutBack(image)
	m.Start()
	l.Storm(l.Rand.IntN(6), l.Machines())
}

// oldDiskUnwitnessed puts a disk back while the nodes that share its latest writes are silent, and those that lack them are not.
func (l *Life) oldDiskUnwitnessed() {
	m := l.Shuffled(l.Storage)
	minority := (len(m) - 1) / 2
	old, laggards, witnesses := m[0], m[1:1+minority], m[1+minority:]
	image := l.anyImage(old)
	for _, laggard := range laggards {
		l.Silence(laggard)
	}
	l.Clients.Write(failoverTime)
	l.Linger(40 * time.Second)
	old.PutBack(image)
	l.Heal()
	for _, witness := range witnesses {
		l.Silence(witness)
	}
	for _, back := range l.Shuffled(m[:1+minority]) {
		back.Resume()
		back.Start()
	}
	l.Clients.Write(failoverTime)
	l.Clients.Read()
	l.Linger(time.Minute)
}

func (l *Life) emptyDisk() {
	m := l.Pick(l.Machines())
	m.Wipe()
	l.Linger(20 * time.Second)
	m.Start()
	l.MustServe(failoverTime)
	l.Storm(l.Rand.IntN(4), []*Machine{m})
}

// badFile spoils one file of a node, which the node must find out or never need.
func (l *Life) badFile() {
	m := l.Pick(l.Machines())
	if l.oneIn(2) {
		l.CutLogs(failoverTime)
	}
	l.End(m)
	m.EditDisk(func(files vfs.FS) { l.Note("spoil a file", ": ", spoil(files, l.Rand)) })
	m.Start()
	l.Storm(l.Rand.IntN(3), []*Machine{m})
	l.Mend()
	time.Sleep(scrubTime)
}

// replacement gives a silent machine's name to an empty one. Then the old process returns, or its disk does.
func (l *Life) replacement() {
	old := l.Pick(l.Machines())
	l.Silence(old)
	l.Linger(20 * time.Second)
	fresh := l.successor(old)
	fresh.TakeName(old.Name())
	l.Publish()
	fresh.Start()
	l.Linger(time.Minute)
	l.Heal()
	old.Resume()
	old.Start()
	time.Sleep(l.between(time.Second, 20*time.Second))
	l.MustServe(2 * failoverTime)
	l.Clients.Read()
	l.Retire(old)
}

// move takes a disk to another machine, which has the same name or a new one.
func (l *Life) move() {
	old := l.Pick(l.Machines())
	l.End(old)
	fresh := l.successor(old)
	fresh.PutBack(old.Image())
	if fresh.Harmed = old.Harmed; l.oneIn(2) {
		fresh.TakeName(old.Name())
	}
	l.Retire(old)
	l.Linger(20 * time.Second)
	fresh.Start()
	l.Storm(l.Rand.IntN(3), l.Machines())
}

// drain adds a storage node and removes another, in a storm.
func (l *Life) drain() {
	old := l.Pick(l.Storage)
	id := l.ID(old)
	l.successor(old).Start()
	l.AwaitWhole()
	exits := l.Logged("drained and removed")
	old.Harmed = true // it refuses to start once it is removed
	l.Remove(id)
	l.Linger(3 * time.Second)
	l.Storm(l.Rand.IntN(5), l.Machines())
	l.Mend()
	if !Await(2*HealTime, func() bool { return l.Logged("drained and removed") > exits }) {
		l.Fatalf("%v has not been drained: %+v", old, l.Status())
	}
	l.Retire(old)
}
