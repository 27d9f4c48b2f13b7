package salvage

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// offer is a state of a range that counts this node as a member. It is a peer's, or else the one with which the range was founded here.
type offer struct {
	base.Descriptor
	peer     base.NodeID
	founding *record.Record
}

// sortOffers puts the newest first.
func sortOffers(offers []offer) {
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.Generation, a.Generation) })
}

// askPeers returns their offers, how many have not answered, and whether some will soon have more to offer.
func (s *attempt) askPeers() (offers []offer, silent int, catchingUp bool) {
	var q raftpb.Message
	for _, id := range s.Log.Groups() {
		first, _ := s.Log.Group(id).FirstIndex()
		term, _ := s.Log.Group(id).Term(first - 1)
		q.Entries = append(q.Entries, raftpb.Entry{Index: first - 1, Term: term, Data: binary.BigEndian.AppendUint64(nil, uint64(id))})
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, peer := range s.Peers {
		asking.Go(func() {
			theirs, behind, err := s.offersOf(peer, &q)
			mu.Lock()
			defer mu.Unlock()
			offers, catchingUp = append(offers, theirs...), catchingUp || behind
			if err != nil {
				silent++
			}
		})
	}
	asking.Wait()
	return offers, silent, catchingUp
}

// foundings returns the offers that need no peer.
func (s *attempt) foundings() (offers []offer) {
	for _, id := range s.Log.Groups() {
		if encoded, _ := s.Store.NewBuffer().TryGet(record.FoundingKey(id)); encoded != nil { // it may be in a bad block too
			rec := record.Decode(encoded)
			offers = append(offers, offer{Descriptor: s.Host.Describe(id, rec).Descriptor, founding: &rec})
		}
	}
	return offers
}

func (s *attempt) offersOf(peer base.NodeID, q *raftpb.Message) (offers []offer, catchingUp bool, _ error) {
	answer, err := s.Host.Query(peer, 0, wire.Memberships, q)
	if err != nil {
		return nil, false, err
	}
	for _, e := range answer.Entries {
		o := offer{peer: peer}
		if _, err := o.UnmarshalMsg(e.Data); err != nil {
			return nil, false, err
		}
		offers = append(offers, o)
	}
	return offers, answer.Reject, nil
}

// wants reports whether to take a state of a range, and which replicas would have to make way for it.
//
// A state from before a split displaces the parts, which the log then brings back. So each must have its log from its origin.
// A replica that has a record goes back to such a state only for a part that has none, and that no other voter could send.
func (s *attempt) wants(d base.Descriptor) (displaced []base.RangeID, wanted bool) {
	member, _ := d.On(s.Node)
	logged := s.Log.Group(d.ID).Replica()
	own, has := s.placed[d.ID]
	if has && (own.Descriptor.Voters() > 1 || own.Descriptor.Span == d.Span) || logged > member.ID || s.WasRemoved(d.ID, member.ID) {
		return nil, false
	}
	var held []statemachine.Interval
	for id, other := range s.placed {
		span := other.Descriptor.Span
		if !span.Overlaps(d.Span) {
			continue
		}
		follows := logged == member.ID && other.Record.ID == member.ID && other.Descriptor.Generation > d.Generation
		if !follows || id != d.ID && !s.LogReaches(id, record.Record{ID: member.ID, Applied: record.Origin}) {
			return nil, false
		}
		displaced, held = append(displaced, id), append(held, statemachine.Interval{Start: string(span.Start), End: string(span.End)})
	}
	return displaced, !has || len(statemachine.Without([]statemachine.Interval{{Start: string(d.Span.Start), End: string(d.Span.End)}}, held)) > 0
}
