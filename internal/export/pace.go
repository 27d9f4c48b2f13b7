package export

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/governor"
	"github.com/quarrytide/tidemark/internal/meta"
)

// Governor says when background work may go on.
type Governor interface {
	Wait(ctx context.Context, party governor.Party, cost time.Duration) error
	WaitToSend(ctx context.Context, party governor.Party, bytes int64) error
	// Share returns the cores' worth of cost that WaitToSend lets through, or a negative number if there is no limit.
	Share() float64
	// WriteBytes returns the longest write that live requests would not notice ahead of them on the network.
	WriteBytes() int
	SlowDisk() bool
	WaitForDisk(ctx context.Context, bytes int64) error
}

// paceFunc is told of each slice of work, and returns when there is room for the next.
type paceFunc func(ctx context.Context, w work, bytes int) error

// sliceBytes is the most that is rendered between two calls of
// [Service.pace]. It is also the most that a frame holds.
const sliceBytes = 64 << 10

// work is something that exports spend a node's CPU, disk or network on.
type work uint8

const (
	rendering work = iota
	surveying
	inspecting
	unpacking
	fromCache
	toCache
	toPeer
	toClient
	workKinds
)

// nanosPerByte is about what each kind of work costs a core, but for sending. Only the ratios matter much,
// since the governor finds its rate by watching latency.
var nanosPerByte = [workKinds]float64{rendering: 6, surveying: 2, inspecting: 1, unpacking: 1.5, fromCache: 0.3, toCache: 0.7}

type pacer struct {
	governor Governor
	wire     atomic.Int64 // bytes sent to clients

	mu       sync.Mutex
	lastWire int64
	lastAt   time.Time
	rate     int64
}

type partyKey struct{}

// PartyOf returns whose turns work for a key takes.
func PartyOf(key *meta.Key) governor.Party {
	if key.Role != meta.Partner {
		return governor.Everyone
	}
	return governor.Party("key " + key.Name)
}

// withParty charges what is done under ctx to the export's partner.
// Other keys stand for no one partner, so each of their exports counts as one.
func (f *File) withParty(ctx context.Context) context.Context {
	party := governor.Party(f.export.ID)
	if v, err := f.service.source.View(); err == nil {
		for _, key := range v.Keys {
			if key.ID == f.export.Owner && key.Role == meta.Partner {
				party = PartyOf(&key)
			}
		}
	}
	return context.WithValue(ctx, partyKey{}, party)
}

// writeBytes returns the most to put on the network at once.
func (s *Service) writeBytes() int {
	if s.pacer.governor == nil {
		return sendBytes
	}
	return min(s.pacer.governor.WriteBytes(), sendBytes)
}

// send writes p to a client or a peer, as fast as there is room.
func (s *Service) send(ctx context.Context, to work, p []byte, write func([]byte) error) error {
	for len(p) > 0 {
		n := min(len(p), s.writeBytes())
		if err := s.pace(ctx, to, n); err != nil {
			return err
		}
		if err := write(p[:n]); err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

// pace accounts for one slice of work, and waits until there is room for it.
func (s *Service) pace(ctx context.Context, w work, bytes int) error {
	s.count(w, int64(bytes))
	if w == rendering || w == surveying {
		if err := s.disk.payForReading(ctx, int64(bytes)); err != nil {
			return err
		}
	}
	return s.charge(ctx, w, int64(bytes))
}

func (s *Service) count(w work, bytes int64) {
	s.metrics.paced[w].Add(float64(bytes))
	if w == toClient {
		s.pacer.wire.Add(bytes)
	}
}

// charge waits for the governor. All of an export's work passes through here, with no lock held.
func (s *Service) charge(ctx context.Context, w work, bytes int64) error {
	if err := context.Cause(ctx); err != nil || s.pacer.governor == nil || bytes == 0 {
		return err
	}
	party := governor.Everyone
	if w == toClient || w == inspecting || w == unpacking {
		party = partyOf(ctx)
	}
	if w == toClient || w == toPeer {
		return s.pacer.governor.WaitToSend(ctx, party, bytes)
	}
	return s.pacer.governor.Wait(ctx, party, time.Duration(nanosPerByte[w]*float64(bytes)))
}

func partyOf(ctx context.Context) governor.Party {
	party, _ := ctx.Value(partyKey{}).(governor.Party)
	return party
}

// WireRate returns the bytes a second that this node has lately sent to clients.
func (s *Service) WireRate() int64 {
	p := &s.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	if since := time.Since(p.lastAt); since >= time.Second {
		wire := p.wire.Load()
		p.rate, p.lastWire, p.lastAt = int64(float64(wire-p.lastWire)/since.Seconds()), wire, time.Now()
	}
	return p.rate
}
