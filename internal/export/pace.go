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
	Send(ctx context.Context, party governor.Party, bytes int64, write func(from, to int64) error) error
	// Limited reports whether there is live traffic to make way for.
	Limited() bool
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

// nanosPerByte is about what each kind of work costs a core.
var nanosPerByte = [workKinds]float64{
	rendering: 6, surveying: 2, inspecting: 1, unpacking: 1.5, fromCache: 0.3, toCache: 0.7,
	toPeer: float64(governor.SendCost), toClient: float64(governor.SendCost),
}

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

// send calls write for consecutive parts of so many bytes, for a client or a peer, as fast as there is room.
func (s *Service) send(ctx context.Context, w work, bytes int64, write func(from, to int64) error) error {
	return s.pacer.governor.Send(ctx, w.party(ctx), bytes, func(from, to int64) error {
		s.count(w, to-from)
		return write(from, to)
	})
}

// pace accounts for one slice of work, and waits until there is room for it.
func (s *Service) pace(ctx context.Context, w work, bytes int) error {
	s.count(w, int64(bytes))
	return s.charge(ctx, w, int64(bytes))
}

func (s *Service) count(w work, bytes int64) {
	s.metrics.paced[w].Add(float64(bytes))
	if w == toClient {
		s.pacer.wire.Add(bytes)
	}
}

// charge waits for the governor. No lock may be held.
func (s *Service) charge(ctx context.Context, w work, bytes int64) error {
	if err := context.Cause(ctx); err != nil || bytes == 0 {
		return err
	}
	return s.pacer.governor.Wait(ctx, w.party(ctx), time.Duration(nanosPerByte[w]*float64(bytes)))
}

// party returns whose turns the work takes: the client's, unless it serves all clients.
func (w work) party(ctx context.Context) governor.Party {
	if party, known := ctx.Value(partyKey{}).(governor.Party); known && (w == toClient || w == inspecting || w == unpacking) {
		return party
	}
	return governor.Everyone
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
