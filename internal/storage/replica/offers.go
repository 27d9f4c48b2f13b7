package replica

import (
	"cmp"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// offer is a state of a range that counts this node as a member. It is a peer's, or else the one with which the range was founded here.
type offer struct {
	base.Descriptor
	peer     base.NodeID
	founding *record
}

// appendRoster answers a node that has lost some state, with the descriptors of the replicas here that count it as a member.
func (h *Host) appendRoster(frame []byte, node base.NodeID) []byte {
	var answer raftpb.Message
	for _, r := range h.Replicas() {
		d := r.Descriptor()
		if _, member := d.On(node); member && !r.Observes() {
			answer.Entries = append(answer.Entries, raftpb.Entry{Data: statemachine.Encode(nil, &d)})
		}
	}
	return appendMessage(frame, 0, roster, &answer)
}

// askPeers returns their offers, and an error for each that has not answered.
func (s *salvage) askPeers() (offers []offer, silent []error) {
	rosters, failures := make([][]offer, len(s.Peers)), make([]error, len(s.Peers))
	var asking sync.WaitGroup
	for i, peer := range s.Peers {
		asking.Go(func() { rosters[i], failures[i] = s.offersOf(peer) })
	}
	asking.Wait()
	for i, err := range failures {
		if offers = append(offers, rosters[i]...); err != nil {
			silent = append(silent, fmt.Errorf("node %d: %w", s.Peers[i], err))
		}
	}
	return offers, silent
}

// foundings returns the offers that need no peer.
func (s *salvage) foundings() (offers []offer) {
	for _, id := range s.Log.Groups() {
		if encoded, _ := s.Store.NewBuffer().TryGet(foundingKey(id)); encoded != nil { // it may be in a bad block too
			rec := decodeRecord(encoded)
			offers = append(offers, offer{Descriptor: s.describe(id, rec).descriptor, founding: &rec})
		}
	}
	return offers
}

func (s *salvage) offersOf(peer base.NodeID) (offers []offer, _ error) {
	answers, err := s.ask(peer, appendMessage(s.newFrame(nil), 0, roster, &raftpb.Message{}), tileTime)
	if err != nil || len(answers) != 1 {
		return nil, cmp.Or(err, errShortFrame)
	}
	for _, e := range answers[0].Entries {
		o := offer{peer: peer}
		if _, err := o.UnmarshalMsg(e.Data); err != nil {
			return nil, err
		}
		offers = append(offers, o)
	}
	return offers, nil
}

// wants reports whether to take a state of a range, and which replicas would have to make way for it.
//
// A state from before a split displaces the parts, which the log then brings back. So each must have its log from its origin.
// A replica that has a record goes back to such a state only for a part that has none, and that no other voter could send.
func (s *salvage) wants(d base.Descriptor) (displaced []base.RangeID, wanted bool) {
	member, _ := d.On(s.Node)
	logged := s.Log.Group(d.ID).Replica()
	own, has := s.placed[d.ID]
	if has && (own.descriptor.Voters() > 1 || own.descriptor.Span == d.Span) || logged > member.ID || s.wasRemoved(d.ID, member.ID) {
		return nil, false
	}
	var held []statemachine.Interval
	for id, other := range s.placed {
		span := other.descriptor.Span
		if !span.Overlaps(d.Span) {
			continue
		}
		follows := logged == member.ID && other.record.id == member.ID && other.descriptor.Generation > d.Generation
		if !follows || id != d.ID && !s.logReaches(id, record{id: member.ID, applied: origin}) {
			return nil, false
		}
		displaced, held = append(displaced, id), append(held, statemachine.Interval{Start: string(span.Start), End: string(span.End)})
	}
	return displaced, !has || len(without([]statemachine.Interval{{Start: string(d.Span.Start), End: string(d.Span.End)}}, held)) > 0
}
