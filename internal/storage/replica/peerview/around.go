package peerview

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Excerpt is what can be read of an interval. A key that it does not name has no record, unless it lies in a hole.
type Excerpt struct {
	Known   map[string][]byte // nil for a key that has no record
	Unknown map[string]bool
	Holes   []statemachine.Interval // where bad blocks may hide further keys
	// Beneath has the last versions that can be read of some unknown keys.
	Beneath map[string][]byte
	// Patches is [store.Page.Patches].
	Patches map[string][][]byte
}

// NewExcerpt returns one that names no key.
func NewExcerpt(holes ...statemachine.Interval) Excerpt {
	return Excerpt{map[string][]byte{}, map[string]bool{}, holes, map[string][]byte{}, map[string][][]byte{}}
}

// IsWhole reports whether all of the interval's records are known.
func (e Excerpt) IsWhole() bool { return len(e.Unknown)+len(e.Holes) == 0 }

// The first of each two entries in an answer has one of these as its index.
const (
	keyAndValue = iota
	unknownKey
	endsOfHole
	keyAndPatch // which earlier releases pass over
)

// PageAround returns the first records of an interval on one node, which goes on past its bad blocks, and the key at which to go on.
func (r *Reader) PageAround(node base.NodeID, in statemachine.Interval) (_ Excerpt, next string, _ error) {
	answer, err := r.ask(node, wire.Page, raftpb.Message{Reject: true, Entries: []raftpb.Entry{{Data: []byte(in.Start)}, {Data: []byte(in.End)}}})
	next = string(answer.Context)
	if err != nil || next <= in.Start {
		return NewExcerpt(in), in.End, err
	}
	e := NewExcerpt()
	for pair := range slices.Chunk(answer.Entries, 2) {
		switch key := string(pair[0].Data); pair[0].Index {
		case keyAndValue:
			e.Known[key] = pair[1].Data
		case unknownKey:
			e.Unknown[key] = true
			if len(pair[1].Data) > 0 {
				e.Beneath[key] = pair[1].Data
			}
		case keyAndPatch:
			e.Patches[key] = append(e.Patches[key], pair[1].Data)
		case endsOfHole:
			e.Holes = append(e.Holes, statemachine.Interval{Start: key, End: string(pair[1].Data)})
		}
	}
	return e, next, nil
}

func (v *View) pageAround(start, end []byte) raftpb.Message {
	answer := v.page(start, end)
	if v.contents.Frozen == nil || !bytes.Equal(answer.Context, start) {
		return answer
	}
	add := func(kind uint64, key string, second []byte) {
		answer.Entries = append(answer.Entries, raftpb.Entry{Index: kind, Data: []byte(key)}, raftpb.Entry{Data: second})
	}
	page, uncertain := v.contents.Frozen.Page(statemachine.Interval{Start: string(start), End: string(end)}, wire.PageBytes)
	for i, key := range page.Keys {
		add(keyAndValue, key, page.Values[i])
	}
	for _, key := range page.Deleted { // a lookup may step past a deletion, into the bad block
		add(keyAndValue, key, nil)
	}
	for key, value := range uncertain {
		add(unknownKey, key, value)
	}
	for key, patches := range page.Patches {
		for _, patch := range patches {
			add(keyAndPatch, key, patch)
		}
	}
	for _, hole := range statemachine.Union(page.Tainted) {
		add(endsOfHole, hole.Start, []byte(hole.End))
	}
	answer.Context = []byte(page.Next)
	return answer
}

// Get looks one key up on a node. That may work in a hole, since a file's filter can tell that its bad block lacks the key.
func (r *Reader) Get(node base.NodeID, key string) (value []byte, known bool, _ error) {
	answer, err := r.ask(node, wire.Page, raftpb.Message{Reject: true, Entries: []raftpb.Entry{{Data: []byte(key)}}})
	if len(answer.Context) > 0 {
		value = answer.Context
	}
	return value, err == nil && !answer.Reject, err
}

func (v *View) lookUp(key string, mayReject bool) (answer raftpb.Message, err error) {
	if v.contents.Frozen != nil {
		answer.Context, err = v.contents.Frozen.Get(key)
	} else {
		err = v.contents.Scan(key, statemachine.Only(key).End, func(_, value []byte) bool { answer.Context = bytes.Clone(value); return false })
	}
	answer.Reject = err != nil
	if mayReject {
		return answer, nil
	}
	return answer, err
}
