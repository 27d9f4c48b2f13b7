package combiner

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// The pace is zero while the mean wait for a core is under freeWait, which an idle machine takes to wake a thread.
	// Beyond that it is pacePerWait times the excess, up to mostPace.
	freeWait    = 250 * time.Microsecond
	pacePerWait = 4
	mostPace    = 5 * time.Millisecond
	// A wait counts for no more than longestWait, so that a few stalls of the host are not taken for full cores.
	longestWait = 3 * time.Millisecond

	// A node with little to send would fill no batch by waiting, whoever has filled its cores.
	// So the pace is zero up to fewFrames a second, and whole from manyFrames.
	fewFrames, manyFrames = 3000, 8000

	// memory is the time constant of both means. It is many times what a pace takes to act, which keeps the loop from oscillating.
	memory = 1500 * time.Millisecond

	// A node that has under fewFrames needs no samples of its wait, and takes only one every quietEvery.
	sampleEvery, quietEvery = 5 * time.Millisecond, 100 * time.Millisecond
)

// sample is what a node has seen since the last.
type sample struct {
	elapsed time.Duration
	frames  uint64        // that it has sent
	wait    time.Duration // of one goroutine that became ready
}

// pacer chooses a node's pace. It is a proportional controller behind a low-pass filter, and has no clock.
type pacer struct {
	wait       time.Duration
	framesRate float64 // a second
}

// note takes a sample. Its wait has the same weight however long it took, since a long one would otherwise count twice.
func (p *pacer) note(s sample) {
	p.wait += (min(s.wait, longestWait) - p.wait) / (memory / sampleEvery)
	p.framesRate = (p.framesRate*memory.Seconds() + float64(s.frames)) / (memory + s.elapsed).Seconds()
}

func (p *pacer) pace() time.Duration {
	whole := min(max(pacePerWait*(p.wait-freeWait), 0), mostPace)
	part := min(max((p.framesRate-fewFrames)/(manyFrames-fewFrames), 0), 1)
	return time.Duration(part * float64(whole))
}

// pause returns the mean time until the next sample.
func (p *pacer) pause() time.Duration {
	if p.framesRate < fewFrames {
		return quietEvery
	}
	return sampleEvery
}

// Steer sets the pace until ctx ends, by how late a sleep returns. frames counts what the node has sent to its peers.
func (c *Combiner) Steer(ctx context.Context, sleep func(time.Duration), frames func() uint64) {
	var p pacer
	for sent := frames(); ctx.Err() == nil; {
		pause := p.pause()/2 + rand.N(p.pause()) // so that the samples do not fall in with the beats
		began, before := time.Now(), sent
		sleep(pause)
		elapsed := time.Since(began)
		sent = frames()
		p.note(sample{elapsed: elapsed, frames: sent - before, wait: max(elapsed-pause, 0)})
		c.SetPace(p.pace())
	}
}
