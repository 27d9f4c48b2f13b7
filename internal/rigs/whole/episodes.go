package whole

import (
	"slices"
	"time"
)

// failoverTime is how long the loss of one node may hold up a transaction, with the time that a client takes to give up on that node.
const failoverTime = 20 * time.Second

// scrubTime is how long a node may take to read all of its files.
const scrubTime = time.Minute

// Episodes are all that a random life may meet.
var Episodes = []Episode{
	{"storm", (*Life).storm},
	{"comings-and-goings", (*Life).comingsAndGoings},
	{"one-fault", (*Life).oneFault},
	{"power-cut", (*Life).powerCut},
	{"rolling-restart", (*Life).rollingRestart},
	{"restart-in-outage", (*Life).restartInOutage},
	{"can-stop", (*Life).canStop},
	{"power-cut-one-dead", (*Life).powerCutOneDead},
	{"pair-loses-member", (*Life).pairLosesMember},
	{"old-disk", (*Life).oldDisk},
	{"old-disk-unwitnessed", (*Life).oldDiskUnwitnessed},
	{"long-absence", (*Life).longAbsence},
	{"old-disk-in-change", (*Life).oldDiskInChange},
	{"old-disks-shown", (*Life).oldDisksShown},
	{"old-founder", (*Life).oldFounder},
	{"empty-disk", (*Life).emptyDisk},
	{"lost-disk-and-restart", (*Life).lostDiskAndRestart},
	{"bad-file", (*Life).badFile},
	{"replacement", (*Life).replacement},
	{"move", (*Life).move},
	{"move-all", (*Life).moveAll},
	{"twin", (*Life).twin},
	{"drain", (*Life).drain},
}

// successor adds a machine with another's role and zone.
func (l *Life) successor(old *Machine) *Machine {
	m := l.Add(old.Role)
	m.Zone = old.Zone
	return m
}

func (l *Life) storm() { l.Storm(4+l.Rand.IntN(12), l.Machines()) }

// comingsAndGoings has storage nodes leave and return at about the pace at which the cluster changes its groups. One may return on an old disk.
func (l *Life) comingsAndGoings() {
	const steps = 7
	old, putBackAt := l.Pick(l.Storage), l.Rand.IntN(2*steps)
	image, away := old.Image(), []*Machine(nil)
	for step := range steps {
		switch m := l.Pick(l.Storage); {
		case step == putBackAt:
			old.PutBack(image)
			old.Start()
		case l.oneIn(8):
			l.powerCut()
		case slices.Contains(away, m):
			m.Resume()
			m.Start()
			away = Without(away, m)
		case l.oneIn(4):
			l.End(m)
			m.Start()
		default:
			oneOf(l.Cluster, func() { l.End(m) }, func() { l.End(m) }, m.Pause)
			away = append(away, m)
		}
		if step < putBackAt && l.oneIn(3) {
			image = old.Image()
		}
		oneOf(l.Cluster, func() { l.Linger(3 * time.Second) }, func() { time.Sleep(l.between(14*time.Second, 18*time.Second)) }, l.outlastOrNot)
	}
}

// oneFault strikes one node, or one link. The cluster must serve for as long as that lasts.
func (l *Life) oneFault() {
	m := l.Shuffled(l.Machines())
	deafen := func() {
		for _, other := range m[1:] {
			l.CutOneWay(other, m[0])
		}
	}
	oneOf(l.Cluster, func() { l.Silence(m[0]) }, func() { l.Cut(m[0], m[1]) }, func() { l.CutOneWay(m[0], m[1]) },
		func() { l.CutOneWay(m[0], m...) }, deafen, func() { m[0].SetDelay(l.between(0, 400*time.Millisecond)) })
	for range 4 {
		l.MustServe(failoverTime)
		time.Sleep(l.between(0, 15*time.Second))
	}
}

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

// longAbsence keeps a node away until the others have cut their logs, or even their spills, and then strikes while it catches up.
func (l *Life) longAbsence() {
	m := l.Pick(l.Machines())
	l.Silence(m)
	l.MustServe(failoverTime)
	time.Sleep(l.between(0, 20*time.Second))
	for range 1 + 4*(l.Seed%2) {
		l.CutLogs(failoverTime)
	}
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
	for range 6 {
		m := l.Pick(l.Storage)
		switch {
		case !m.Running():
			m.Start()
		case l.CanStop(l.ids[m]):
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
	silent, lost, id := m[0], m[1], l.ids[m[1]]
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

// outlastOrNot waits for a moment, or for about as long as the cluster takes to demote a silent voter, or for longer.
func (l *Life) outlastOrNot() {
	oneOf(l.Cluster, func() { l.Linger(10 * time.Second) }, func() { time.Sleep(l.between(10*time.Second, 20*time.Second)) },
		func() { time.Sleep(l.between(20*time.Second, 50*time.Second)) })
}
