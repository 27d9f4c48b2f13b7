// Package route takes a request for a key to the replica that can answer it.
//
// A node's map of ranges is only a guess. The node that is asked looks the key up among its own
// replicas, and sends back what it knows whenever the guess was out of date.
package route

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:ignore claimAnswer
//msgp:vartuple request response Members pieces remains claim

type action uint8

const (
	actCommand    action = iota // the body is a ranges.Command
	actStructural               // the same, for [replica.Replica.Propose] to treat as structural
	actRead                     // answered with the row's version, then the row
	actPieces                   // the body and the answer are pieces
	actMembers                  // the body is Members
	actPreview                  // a command for [replica.Replica.Preview]
	actUnhurried                // a command for [replica.Replica.ProposeUnhurried]
	actBulk                     // a large command that begins a transaction, and may be refused for lack of room
	actQuery                    // the body is a ranges.Query, and the answer a ranges.QueryResult
	actRemains                  // the body and the answer are remains
)

type request struct {
	Action action
	Key    base.Key // empty for the meta group
	// Generation is that of the sender's entry for the range, or zero if it is unsure of the leader.
	Generation uint32
	Body       []byte `msg:",zerocopy"`
	Weight     int64  // of an actBulk
	// Era is that of the sender's entry. A replica of an earlier one has been replaced, though it may not know.
	Era    base.Era
	Intent *ranges.Intent // of a one-phase write
}

type status uint8

const (
	answered  status = iota
	elsewhere        // nothing was done: ask another replica
	failed           // the body says why
	inDoubt          // the leader cannot serve that row yet
	tooLarge         // nothing was done, and no replica can do it; the body says why
	swamped          // nothing was done, since the leader has no room for another actBulk
)

type response struct {
	Status status
	Body   []byte
	Hint   *meta.Range
}

// Members asks a range's leader for one change. Exactly one field besides Range is set, except that
// Remove may go with Add, to name the member that the newcomer replaces.
type Members struct {
	Range             base.RangeID
	Add, Remove, Lead base.NodeID
	Observer          *base.NodeID // the new first one, or zero for none
	// CopyWithout changes nothing. It asks whether the range can be copied without that node, or without any that is down if it is zero.
	CopyWithout *base.NodeID
	Demote      base.NodeID
	// SecondObserver goes with Observer.
	SecondObserver base.NodeID `since:"6"`
}

// pieces asks for the pieces of an instant from a key up to End,
// and answers with those that start before the End that it gives back.
type pieces struct {
	TS      base.Timestamp
	End     base.Key
	Extents []base.Extent
}

// remains asks for those of a range by its id, and answers with them and its descriptor.
type remains struct {
	Range   base.Descriptor
	Remains ranges.Remains
}

// claim asks a node to reserve room for a transaction. One with no Bytes gives back the room of the same ID.
type claim struct {
	ID    uint64
	From  base.NodeID
	Bytes int64
	Wait  time.Duration // for the room, at most
}

// claimAnswer is the one byte that answers a claim.
type claimAnswer uint8

const (
	granted claimAnswer = iota
	refused
)
