package transport

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestALinkWaitsOnlyIfAnotherFrameIsLikely(t *testing.T) {
	const gap, last = 3 * time.Millisecond, time.Second
	for _, c := range []struct {
		kind    frameKind
		perTick int
		want    time.Duration
	}{
		{kindRequest, 15, 0},
		{kindRequest, 50, last + gap},
		{kindMessage, 50, 0},
		{kindMessage, 200, last + gap/messageHaste},
	} {
		var s spacing
		for range 10 {
			for range c.perTick {
				s.admit(c.kind, gap)
			}
			s.wrote(last)
			s.tick()
		}
		if got := s.admit(c.kind, gap); got != c.want {
			t.Errorf("%+v: the frame leaves at %v", c, got)
		}
	}
}

func TestFramesOfEveryPaceArriveByThemselves(t *testing.T) {
	for _, pace := range []Pace{Shared, AtOnce, Unhurried} {
		a, b := start(t), start(t)
		a.SetPace(methodEcho, pace)
		b.SetPace(methodEcho, pace)
		a.mustEcho(t, b.addr, "before there is a connection")
		a.mustEcho(t, b.addr, "once there is one")
		a.mustEcho(t, a.addr, "to itself")
	}
}

func TestACallAtOnceWaitsForNoHolderOfTheCombiner(t *testing.T) {
	a, b := start(t), start(t)
	a.SetPace(methodEcho, AtOnce)
	b.SetPace(methodEcho, AtOnce)
	a.Combiner().Hold()
	b.Combiner().Hold()
	for range 1000 { // with the pings alone, this would take minutes
		a.mustEcho(t, b.addr, "")
	}
}

func TestSendersThatWriteForThemselvesNeverWaitForAFullSocket(t *testing.T) {
	const senders, each = 4, 5000 // 20 MB, which is far more than the kernels hold
	a, b := start(t), start(t)
	var next [senders]uint32
	var inOrder atomic.Int64
	// The socket fills because its reader is held up. If the path stalled instead, b would hang up after a second of silence.
	stalled, resume := context.WithCancel(t.Context())
	b.Handle(methodNote, func(body []byte, _ func([]byte, error)) {
		<-stalled.Done()
		if sender := body[0]; binary.BigEndian.Uint32(body[1:]) == next[sender] {
			next[sender]++
			inOrder.Add(1)
		}
	})
	a.SetPace(methodNote, AtOnce)
	a.mustEcho(t, b.addr, "")
	var all sync.WaitGroup
	for sender := range byte(senders) {
		all.Go(func() {
			body := make([]byte, 1000)
			for i := range uint32(each) {
				binary.BigEndian.AppendUint32(append(body[:0], sender), i)
				a.Send(b.addr, methodNote, body)
				b.Send(a.addr, methodNote, nil) // so that it is not given up as silent
			}
		})
	}
	all.Wait()
	resume()
	eventually(t, "all has arrived, once and in order", func() bool { return inOrder.Load() == senders*each })
}

func TestPacedFramesLeaveTogetherAtABeat(t *testing.T) {
	const frames = 100
	for _, gap := range []time.Duration{0, 50 * time.Millisecond} {
		a, b := start(t), start(t)
		var arrived atomic.Int64
		b.Handle(methodNote, func([]byte, func([]byte, error)) { arrived.Add(1) })
		a.mustEcho(t, b.addr, "")
		a.Combiner().SetPace(time.Millisecond)
		a.spaceLinks(gap)
		for range frames {
			a.Send(b.addr, methodNote, nil)
		}
		if a.departures.isEmpty() {
			t.Error("the frames did not wait for a beat")
		}
		go a.Combiner().Beat(t.Context(), time.Sleep)
		eventually(t, "a beat has found the link due", func() bool { return a.departures.isEmpty() && arrived.Load() == frames })
	}
}

// spaceLinks has the next shared frame of each link wait for about a gap.
func (n *node) spaceLinks(gap time.Duration) {
	n.writeGap.Store(int64(gap))
	for _, l := range n.appendLinks(nil) {
		l.mu.Lock()
		l.spacing.perSecond = 1e6
		l.mu.Unlock()
	}
}
