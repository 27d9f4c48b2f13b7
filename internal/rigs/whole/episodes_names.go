package whole

import (
	"time"

	"github.com/quarrytide/tidemark/internal/server/node"
)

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
	fresh.Harmed = old.Harmed
	if l.oneIn(2) {
		fresh.TakeName(old.Name())
	}
	l.Retire(old)
	l.Linger(20 * time.Second)
	fresh.Start()
	l.Storm(l.Rand.IntN(3), l.Machines())
}

// moveAll takes every disk to a new machine with a new name. The originals may then run again, as a cluster that no client calls.
func (l *Life) moveAll() {
	originals, join := l.Machines(), l.join()
	for _, old := range originals {
		l.End(old)
	}
	for _, old := range originals {
		fresh := l.successor(old)
		fresh.PutBack(old.Image())
		fresh.Harmed, old.Harmed = old.Harmed, true
		old.Tune = func(cfg *node.Config) { cfg.Join = join }
		l.Retire(old)
		l.net.change(func() { delete(l.net.names, old.host.ip.String()) }) // a client may be halfway through the old URLs
	}
	for _, m := range l.Shuffled(l.Machines()) {
		m.Start()
		l.Linger(3 * time.Second)
	}
	l.Storm(l.Rand.IntN(3), l.Machines())
	l.Mend()
	l.AwaitWhole()
	if l.oneIn(2) {
		for _, old := range originals {
			old.Start()
		}
		l.Storm(1+l.Rand.IntN(3), l.Machines())
		for _, old := range originals {
			old.PowerOff()
		}
	}
}

// twin runs a copy of a node's disk beside the original, while each may reach only some of the peers. Then one of the two goes.
func (l *Life) twin() {
	m := l.Shuffled(l.Storage)
	original, peers, name := m[0], m[1:], m[0].Name()
	twin := l.successor(original)
	twin.PutBack(l.anyImage(original))
	original.Harmed = true
	if !l.oneIn(4) {
		twin.TakeName(name)
	}
	l.Publish()
	half := 1 + l.Rand.IntN(len(peers)-1)
	near, far := append([]*Machine{original}, peers[:half]...), append([]*Machine{twin}, peers[half:]...)
	part := func() {
		for _, m := range near {
			m.Resolve(name, original)
		}
		oneOf(l.Cluster, func() { l.Isolate(near...) }, func() { l.Cut(original, far...); l.Cut(twin, near...) })
	}
	l.stir()
	oneOf(l.Cluster, func() {}, part, original.Pause, func() { l.Isolate(original) })
	twin.Start()
	l.outlastOrNot()
	if !l.oneIn(3) { // each of the two may be confirmed by now, and have a majority on its side
		l.Heal()
		part()
	}
	original.Resume()
	l.Clients.Write(5 * time.Second)
	time.Sleep(l.between(0, 15*time.Second))
	l.Storm(l.Rand.IntN(4), l.Storage)
	l.Clients.Read()
	kept := []*Machine{original, twin}[l.Rand.IntN(2)]
	l.Retire(Without([]*Machine{original, twin}, kept)[0])
	if kept.Name() != twin.Name() { // a folder that its node has moved away from runs only at a new address
		kept.Kill()
	}
	kept.TakeName(twin.Name())
	l.Publish()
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
