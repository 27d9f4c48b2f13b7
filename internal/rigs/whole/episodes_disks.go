package whole

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
	oneOf(l.Cluster, func() { m.PutBack(image) }, func() { m.PutFolderBack(image) })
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
	l.outlastOrNot()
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
	l.outlastOrNot()
}

// oldDiskInChange puts a disk back while the groups lose and gain voters.
func (l *Life) oldDiskInChange() {
	m := l.Shuffled(l.Storage)
	old, away, image := m[0], m[1], l.anyImage(m[0])
	retake := func() {
		if l.oneIn(2) {
			image = old.Image()
		}
	}
	l.Silence(away)
	l.outlastOrNot()
	retake()
	if len(m) < 6 && l.oneIn(2) {
		l.successor(away).Start()
	} else {
		l.Mend()
	}
	l.Linger(5 * time.Second)
	retake()
	l.Storm(l.Rand.IntN(2), l.Storage)
	l.stir()
	old.PutBack(image)
	l.Silence(l.Pick(Without(l.Storage, old)))
	old.Start()
	away.Resume()
	away.Start()
	l.Clients.Write(l.between(time.Second, failoverTime))
	l.outlastOrNot()
	l.Storm(l.Rand.IntN(3), l.Storage)
}

// imagesOf returns a function that puts some machines back to now, and leaves them off.
func imagesOf(machines ...*Machine) (putBack func()) {
	images := map[*Machine]Image{}
	for _, m := range machines {
		images[m] = m.Image()
	}
	return func() {
		for m, image := range images {
			m.PutBack(image)
		}
	}
}

// oldDisksShown puts several disks back while an export node runs, and then gives them their latest contents again. No range may have gone on from two meanwhile.
func (l *Life) oldDisksShown() {
	if len(l.Export) == 0 {
		l.oldDisk()
		return
	}
	old := l.Shuffled(l.Storage)[:2+l.Rand.IntN(len(l.Storage)-1)]
	putBack := imagesOf(old...)
	l.Clients.Write(failoverTime)
	time.Sleep(3 * time.Second) // for the marks to spread
	for _, m := range old {
		m.PowerOff()
	}
	restore := imagesOf(old...)
	putBack()
	for _, m := range old {
		l.Linger(2 * time.Second)
		m.Start()
	}
	l.Clients.Write(failoverTime)
	l.Clients.Read()
	restore()
	l.Mend()
	if l.WholeWithin(failoverTime) != nil {
		l.Export[0].Harmed = true // it may have heard of the runs that are now undone
		l.Vouch()
	}
}

// oldFounder puts the first node's disk back to when it was the only voter. Its peers are running, since nothing else could tell.
func (l *Life) oldFounder() {
	if !slices.Contains(l.Storage, l.founder) {
		l.oldDisk()
		return
	}
	l.stir()
	l.founder.PutBack(l.early[l.Rand.IntN(len(l.early))])
	l.founder.Start()
	l.MustServe(failoverTime)
	l.Storm(l.Rand.IntN(3), []*Machine{l.founder})
}

func (l *Life) emptyDisk() {
	m := l.Pick(l.Machines())
	m.Wipe()
	l.Linger(20 * time.Second)
	m.Start()
	l.MustServe(failoverTime)
	l.Storm(l.Rand.IntN(4), []*Machine{m})
}

// lostDiskAndRestart loses one disk, and restarts other nodes before the cluster has made up for that. It may need an operator's word.
// In place of the lost disk comes an empty one, or one of a member that the machine had before.
func (l *Life) lostDiskAndRestart() {
	m := l.Shuffled(l.Storage)
	lost, earlier := m[0], m[0].Image()
	if l.oneIn(2) {
		lost.Wipe()
		lost.Start()
		l.AwaitWhole()
		l.stir()
		lost.PutBack(earlier)
	} else {
		l.stir()
		lost.Wipe()
	}
	for _, other := range m[1 : 2+l.Rand.IntN(len(m)-1)] {
		l.End(other)
	}
	for _, m := range l.Shuffled(m) {
		l.Linger(3 * time.Second)
		m.Start()
	}
	if l.WholeWithin(failoverTime) != nil {
		l.Vouch()
	}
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
