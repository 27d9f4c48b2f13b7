package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

type sentFrame struct {
	lane        Lane
	body        []byte
	dropped     bool
	pushedAfter int // writes
	arrived     bool
}

func TestLanesKeepTheirOrderAndUrgentFramesWaitForNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q sendQueue
	var parts assembly
	var frames []*sentFrame
	writes := 0
	arrive := func(h header, body []byte) {
		f := frames[h.id]
		if f.arrived || f.dropped || !bytes.Equal(body, f.body) || f.lane == Urgent && writes > f.pushedAfter {
			t.Fatalf("frame %d of lane %d came twice, late, altered or unwanted", h.id, f.lane)
		}
		for id, earlier := range frames[:h.id] {
			if before := f.lane != Urgent && (earlier.lane == f.lane || earlier.lane == Ordinary); before && !earlier.arrived && !earlier.dropped {
				t.Fatalf("frame %d of lane %d overtook frame %d of lane %d", h.id, f.lane, id, earlier.lane)
			}
		}
		f.arrived = true
	}
	for len(frames) < 600 || q.size() > 0 {
		for range random.IntN(5) {
			if len(frames) < 600 {
				lane := Lane(random.IntN(int(lanes)))
				f := &sentFrame{lane: lane, pushedAfter: writes, body: bytes.Repeat([]byte{byte(len(frames))}, random.IntN([lanes]int{2 * shareBytes, 100, 3 * shareBytes}[lane]))}
				q.push(lane, header{kindRequest, 1, callID(len(frames))}, f.body)
				frames = append(frames, f)
			}
		}
		if f := frames[random.IntN(max(len(frames), 1)):]; len(f) > 0 && f[0].lane != Urgent && !f[0].arrived {
			f[0].dropped = true
		}
		batch := q.take(nil, func(id callID) bool { return !frames[id].dropped })
		if len(batch) > 5*shareBytes {
			t.Fatalf("a write of %d bytes", len(batch))
		}
		for len(batch) > 0 {
			h, size := decodeHeader(batch)
			body := batch[headerSize:][:size]
			batch = batch[headerSize+size:]
			switch h.kind {
			case kindStart:
				must.Do(parts.start(h, body))
			case kindPart:
				copy(must.Get(parts.room(size)), body)
				if len(parts.body) == cap(parts.body) {
					arrive(parts.header, parts.body)
				}
			default:
				arrive(h, body)
			}
		}
		writes++
	}
	for id, f := range frames {
		if !f.arrived && !f.dropped {
			t.Errorf("frame %d never came", id)
		}
	}
}

func TestSmallCallsPassLargeOnesAndThoseThatWereGivenUpAreNotSent(t *testing.T) {
	t.Parallel()
	a := start(t)
	b, r := startBehindRelay(t)
	a.mustEcho(t, b.addr, "")
	r.inward.delay.Store(int64(time.Millisecond))
	large, ended := make([]byte, 30<<20), make(chan error, 2) // far more than the kernels hold
	a.Go(b.addr, methodFail, large[:len(large)-1], 0, func(_ []byte, err error) { ended <- err })
	a.Go(b.addr, methodHang, large, time.Nanosecond, func(_ []byte, err error) { ended <- err })
	must.Equal(t, "the second call timed out", errors.Is(await(t, ended), ErrTimeout), true)
	a.mustEcho(t, b.addr, "small")
	must.Equal(t, "large calls that ended before the small one", len(ended), 0)

	r.inward.delay.Store(0)
	a.mustEcho(t, b.addr, string(large[:HeavyBytes]))
	must.Equal(t, "the calls that ran after they were given up", b.hung.Load(), 0)
}

func TestASmallNodeKeepsFewMessagesForASlowPeer(t *testing.T) {
	const mib = 1 << 20
	plan := must.Get(memory.NewPlan(memory.LeastLimit, memory.LeastLimit, 0))
	wire := must.Get(New(Config{Secret: testSecret, Memory: plan.Scale}))
	defer wire.Close()
	l := &link{t: wire, wake: make(chan struct{}, 1)} // nothing writes it
	fill := func(lane Lane, body []byte) (mibs int) {
		before := l.queue.size()
		for l.send(lane, header{kind: kindMessage}, body) == nil {
			continue
		}
		return (l.queue.size() - before) / mib
	}
	for range 2 {
		must.Do(l.send(Heavy, header{kind: kindReply}, make([]byte, 17*mib)))
		must.Equal(t, "the MiB of large messages, beside a large reply", fill(Heavy, make([]byte, mib)), 16)
		must.Equal(t, "the MiB of small messages, beside those", fill(Ordinary, make([]byte, HeavyBytes/2)), 16)
		must.Do(errors.Join(l.send(Urgent, header{kind: kindMessage}, nil), l.send(Heavy, header{kind: kindReply}, make([]byte, mib))))
		for l.queue.size() > 0 {
			l.queue.take(nil, nil)
		}
	}
	must.Do(l.send(Heavy, header{kind: kindMessage}, make([]byte, MaxBody)))
}
