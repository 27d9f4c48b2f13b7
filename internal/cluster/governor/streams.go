package governor

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// The parties that are sending share allStreams equally, but each may always have at least minStreams.
	allStreams, minStreams = 64, 2
	// A stream that takes longer than streamTenure is held back by its own client, so it no longer counts against its party's share.
	streamTenure = time.Second
)

// streams shares a link fairly when no pace is set. TCP gives each connection an equal part of a full link,
// so each party may write to only a few connections at a time, however many it has opened.
type streams struct {
	mu      sync.Mutex
	parties map[Party]*partyStreams // that are sending, or waiting to
}

type partyStreams struct {
	sending int
	waiting []chan struct{}
}

// enter waits until the party may use one more stream. The caller must call leave when it has sent.
func (s *streams) enter(ctx context.Context, party Party) (leave func(), err error) {
	admitted := make(chan struct{})
	s.change(party, func(p *partyStreams) { p.waiting = append(p.waiting, admitted) })
	select {
	case <-admitted:
	case <-ctx.Done():
		s.change(party, func(p *partyStreams) {
			if i := slices.Index(p.waiting, admitted); i >= 0 {
				p.waiting = slices.Delete(p.waiting, i, i+1)
			} else {
				p.sending--
			}
		})
		return nil, context.Cause(ctx)
	}
	uncount := func() { s.change(party, func(p *partyStreams) { p.sending-- }) }
	tenure := time.AfterFunc(streamTenure, uncount)
	return func() {
		if tenure.Stop() {
			uncount()
		}
	}, nil
}

// change applies f to a party's streams, and admits as many of those that wait as there is then room for.
func (s *streams) change(party Party, f func(*partyStreams)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.parties[party] == nil {
		s.parties[party] = new(partyStreams)
	}
	p := s.parties[party]
	f(p)
	for len(p.waiting) > 0 && p.sending < max(allStreams/len(s.parties), minStreams) {
		close(p.waiting[0])
		p.waiting, p.sending = p.waiting[1:], p.sending+1
	}
	if p.sending == 0 {
		delete(s.parties, party)
	}
}
