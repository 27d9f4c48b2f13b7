package governor

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// The consumers that are sending share allStreams equally, but each may always have at least minStreams.
	allStreams, minStreams = 64, 2
	// A stream that takes longer than streamTenure is held back by its own client, so it no longer counts against its consumer's share.
	streamTenure = time.Second
)

// streams shares a link fairly when no pace is set. TCP gives each connection an equal part of a full link,
// so each consumer may write to only a few connections at a time, however many it has opened.
type streams struct {
	mu        sync.Mutex
	consumers map[Consumer]*consumerStreams // that are sending, or waiting to
}

type consumerStreams struct {
	sending int
	waiting []chan struct{}
}

// enter waits until the consumer may use one more stream. The caller must call leave when it has sent.
func (s *streams) enter(ctx context.Context, consumer Consumer) (leave func(), err error) {
	admitted := make(chan struct{})
	s.change(consumer, func(p *consumerStreams) { p.waiting = append(p.waiting, admitted) })
	select {
	case <-admitted:
	case <-ctx.Done():
		s.change(consumer, func(p *consumerStreams) {
			if i := slices.Index(p.waiting, admitted); i >= 0 {
				p.waiting = slices.Delete(p.waiting, i, i+1)
			} else {
				p.sending--
			}
		})
		return nil, context.Cause(ctx)
	}
	uncount := func() { s.change(consumer, func(p *consumerStreams) { p.sending-- }) }
	tenure := time.AfterFunc(streamTenure, uncount)
	return func() {
		if tenure.Stop() {
			uncount()
		}
	}, nil
}

// change applies f to a consumer's streams, and admits as many of those that wait as there is then room for.
func (s *streams) change(consumer Consumer, f func(*consumerStreams)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.consumers[consumer] == nil {
		s.consumers[consumer] = new(consumerStreams)
	}
	p := s.consumers[consumer]
	f(p)
	for len(p.waiting) > 0 && p.sending < max(allStreams/len(s.consumers), minStreams) {
		close(p.waiting[0])
		p.waiting, p.sending = p.waiting[1:], p.sending+1
	}
	if p.sending == 0 {
		delete(s.consumers, consumer)
	}
}
