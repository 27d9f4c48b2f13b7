package sim

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// weather is how badly the world behaves. Each seed has its own,
// since some bugs need a storm and others need most things to work.
type weather struct {
	breaks     float64 // connections that fail at once, with a request perhaps on its way
	loss       float64 // of what is sent in the background
	stalls     float64 // messages and disks that take hundreds of times longer
	duplicates float64
	suspicion  float64 // that a coordinator does not answer for its attempt in time
	coups      float64 // that a leader falls just after a preview
	skew       time.Duration
	pinGap     time.Duration
	timeout    time.Duration // after which a sender gives a message up for lost
}

const longestStall = time.Second

// Nothing goes silent in fair weather, so no timeout may be needed to make progress.
var fair = weather{pinGap: 100 * time.Millisecond, timeout: time.Hour}

func (w *world) someWeather() weather {
	return weather{
		timeout:    answerTime,
		breaks:     pick(w, 0, 0.005, 0.05),
		loss:       pick(w, 0, 0.005, 0.05),
		stalls:     pick(w, 0, 0.002, 0.01, 0.03),
		duplicates: pick(w, 0, 0.05, 0.3),
		suspicion:  pick(w, 0, 0.3, 1),
		coups:      pick(w, 0, 0.01, 0.2),
		skew:       pick(w, 0, 10*time.Millisecond, 500*time.Millisecond),
		pinGap:     pick(w, 20*time.Millisecond, 150*time.Millisecond, 600*time.Millisecond),
	}
}

func (w *world) latency() time.Duration {
	if w.chance(w.weather.stalls) {
		return w.upTo(pick(w, 30*time.Millisecond, 300*time.Millisecond, longestStall))
	}
	return w.upTo(2 * time.Millisecond)
}

// every does something at random times, about one mean apart, while the storm lasts.
func (w *world) every(mean time.Duration, do func()) {
	w.after(w.upTo(2*mean), func() {
		if w.stormy {
			do()
			w.every(mean, do)
		}
	})
}

func (w *world) startFaults() {
	for _, fault := range []func(){
		w.split, w.split, w.restartNode, w.partition,
		func() { pick(w, w.groups...).elect() },
		func() { w.metaGroup().elect() },
		func() { pick(w, w.groups...).move(w.rand.IntN(3)) },
		func() { w.crash(pick(w, pick(w, w.groups...).replicas[:]...).buffer.disk) },
		w.asLeader((*metaLeader).burn),
	} {
		w.every(pick(w, stormTime/12, stormTime/3, 2*stormTime), fault)
	}
	w.every(pick(w, 20*time.Millisecond, 200*time.Millisecond), w.asLeader((*metaLeader).actAsPartner))
	// A repeat is good for ten minutes, so one leap of less than that must change no outcome.
	w.after(w.upTo(4*stormTime), func() {
		if w.stormy {
			w.origin = w.origin.Add(9 * time.Minute)
		}
	})
}

func (w *world) asLeader(do func(*metaLeader)) func() {
	return func() {
		if w.metaLeader != nil {
			do(w.metaLeader)
		}
	}
}

func (w *world) split() {
	w.lastRange++
	at := pick(w, w.keys...).encoded
	parent := w.owner(at).witness.asRange()
	if middle := parent.Report().Middle; middle != "" && w.chance(0.3) {
		at = middle
	}
	command := ranges.NewSplitOf(parent.Descriptor(), base.LatestVersion, at, w.lastRange)
	pick(w, w.nodes...).deliver(command, w.now+answerTime, func(txn.Reply) {})
}

func (w *world) partition() { pick(w, w.nodes...).cutUntil = w.now + w.upTo(time.Second) }

func (w *world) restartNode() {
	old := pick(w, w.nodes...)
	old.die()
	w.nodes[old.id-1] = w.newNode(old.id)
	if g := w.group(base.MetaRange); g.host == old {
		g.elect()
	}
}
