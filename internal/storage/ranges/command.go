package ranges

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

//msgp:vartuple Command OnePhase Prepare Decide Vote Commit Split Write Update Add TxnID Bounds Result LockConflict

// Command is one entry of a range's log. It goes to the range that holds Key,
// and at most one of the fields from OnePhase to Close, Vote, Sweep, Findings, Alter, Floor and Freeze is set.
type Command struct {
	Key base.Key
	Now base.Time // by the sender's copy of the cluster clock

	OnePhase *OnePhase
	Prepare  *Prepare
	Decide   *Decide
	Commit   *Commit
	Abort    *TxnID
	Forget   []TxnID // see [Decision]

	Arm   base.Timestamp   // start keeping what this instant can see
	Seal  base.Timestamp   // answered once the instant is complete here
	Unpin []base.Timestamp // these instants are over
	Split *Split           // Key becomes the start of a range
	Close bool             // the table has been deleted: take no more transactions

	// Cuts goes with Arm: see [Pin]. Entries of disk formats 1 and 2 lack it.
	Cuts bool

	Vote *Vote

	// KeepUntil is a time before which no outcome is dropped. Only format 3 set it, since its time could leap. Formats 1 and 2 lack it.
	KeepUntil base.Time

	// Sweep is refused if the range may yet need the verdict on an attempt that began before then.
	Sweep base.Time

	Findings *Findings

	// OneShelf goes with Arm: see [State]. Entries of disk formats 1 to 3 lack it.
	OneShelf bool

	// Alter has every change that has been made to the table's columns. Convert, which may go with it, has about so many bytes of rows converted.
	Alter   []schema.Change
	Convert int64

	// CountsDropped goes with Arm: see [State].
	CountsDropped bool `msg:",omitempty" since:"5"`

	Naming *Naming `msg:",omitempty" since:"5"`

	// Floor bars new writes at or below a timestamp that has been issued. It is answered once every attempt that was prepared before it is over.
	Floor base.Timestamp `msg:",omitempty" since:"6"`

	// Undo goes with Arm: see [State].
	Undo bool `msg:",omitempty" since:"6"`

	Freeze *Freeze `msg:",omitempty" since:"6"`

	// Unhurried lets the leader hold the command back, to share a Raft round with the next. It is not logged.
	Unhurried bool `msg:"-"`
}

// MayPreview reports whether a leader may answer the command without logging it; see [Range.Preview].
func (c *Command) MayPreview() bool { return c.Commit != nil && c.Commit.Await || c.Findings != nil }

// TxnID names one attempt at a transaction.
type TxnID struct {
	Coordinator base.NodeID
	Serial      uint64
	Began       base.Time // only compared with a veto, so a wrong clock does no harm
}

// Age ranks transactions that want the same key. The lower age is the older, and goes first. All
// attempts at a transaction share one age, so every transaction becomes the oldest in the end.
type Age uint64

// OnePhase commits a transaction whose keys all lie in one range, if none of them is locked.
type OnePhase struct {
	TS      base.Timestamp
	Age     Age
	Repeat  string    // see Decide; its anchor is the command's Key
	Writes  []Write   // in key order
	Began   base.Time // zero in older logs, whose commands are never overdue
	Undated bool      // see Decide
	// Allowance is as in [Prepare].
	Allowance int64
	Tenure    Tenure        // zero in older logs
	Revision  base.Revision // likewise
}

// Prepare locks some keys and checks their conditions. It must be sent at most once,
// unless it was refused: a copy that came after the commit would be applied again.
type Prepare struct {
	Txn    TxnID
	Age    Age
	Anchor base.Key // the key of the first operation; unless the attempt is Joint, its range decides the outcome
	Writes []Write  // in key order
	// Above promises that the attempt will commit, if at all, with a higher timestamp than this.
	// Sharers at or below it need not wait for its outcome.
	Above base.Timestamp
	// Receipt, if not empty, is the transaction's Repeat. Its outcome is then kept in this table, which may outlast the others:
	// under Anchor if this is the anchor's table, and otherwise under the first write's key.
	Receipt string
	// Linger is how much longer than usual its claims should last, since its coordinator will be slow to come back.
	Linger  time.Duration
	Undated bool // see Decide
	// Allowance bounds the bytes of the stored rows that the writes replace. It is zero in older logs, which have no bound.
	Allowance int64
	// Wary, in logs of disk format 3, says that it does not share a key with a holder that has stalled.
	Wary bool
	// Joint says that its anchor does not decide the attempt. In logs of disk format 3, it is then decided by [Vote].
	Joint bool
	// Judged goes with Joint, and says that the meta group alone decides the attempt. All prepares since format 4 say so.
	Judged bool
	// Revision is that of the table by which the writes were made.
	Revision base.Revision
}

// Decide records a transaction's Failure under the command's Key, or else settles there an attempt
// that is not Joint. Whatever it asks for, the answer is the outcome that stands.
type Decide struct {
	Txn TxnID
	// TS commits the attempt, if it is still prepared here. Zero aborts it. Only logs from before disk format 4 have commits.
	TS           base.Timestamp
	Participants []Bounds
	// Repeat identifies a transaction that the client may send again. The first commit or
	// Failure under it is recorded, and is the answer to all later attempts.
	Repeat string
	// Failure is also sent to the key of each receipt, and must wait while another attempt holds that.
	Failure *base.Error
	// Undated is set only in logs of disk format 3, and has the outcome kept for longer.
	Undated bool
	// Timed says that the attempt is aborted if it is overdue. Older logs do not say so.
	Timed bool
}

// Vote asks a participant of a joint attempt of disk format 3 to vote for a commit at TS, or for an abort if that is zero.
// Its first vote stands, and is the answer. The answer is [Aborted] if the attempt is not prepared there.
//
// A vote decides nothing by itself. The attempt has committed if every participant has voted for that.
// Short of knowing so, anyone may put one vote to the meta group, whose first verdict stands.
type Vote struct {
	Txn TxnID
	TS  base.Timestamp
}

// Bounds are the first and the last key that an attempt prepared in one range.
type Bounds struct{ First, Last base.Key }

// Commit tells a participant that an attempt was decided.
type Commit struct {
	Txn TxnID
	TS  base.Timestamp
	// Await holds the answer until readers see every write here. The answer does not say that the commit
	// is in the log, so the participant must be told without Await as well. Two attempts can each be
	// waiting for the other's commit, so wait long for that only once all participants have been told.
	Await bool
}

// Split cuts a range in two. The left half keeps the range's id.
type Split struct {
	Right base.RangeID
	// DivideHistory leaves each half only the buckets in which it has a version. Entries of disk formats 1 and 2 lack it, and give both halves all.
	DivideHistory bool
	// DivideOutcomes leaves each half only the epochs in which it has an outcome.
	DivideOutcomes bool `msg:",omitempty" since:"6"`
	// OnPurpose says that a user has asked for the right half: see [State].
	OnPurpose bool `msg:",omitempty" since:"6"`
	// Founding must be the range's. Otherwise a late copy could cut a successor, and give the id of a retired range to its half.
	Founding uint64 `msg:",omitempty" since:"6"`
}

// NewSplit returns the command that makes key the start of a new range.
func NewSplit(key base.Key, right base.RangeID) Command {
	return Command{Key: key, Split: &Split{Right: right, DivideHistory: true}}
}

// NewSplitOf is [NewSplit] for a range that may be a successor, in a cluster of some version.
func NewSplitOf(d base.Descriptor, version base.Version, key base.Key, right base.RangeID) Command {
	c := NewSplit(key, right)
	c.Split.Founding, c.Split.DivideOutcomes = uint64(d.Founding), version >= RetiringSince
	return c
}

// CountsDroppedSince is the first version that has [Command.CountsDropped].
const CountsDroppedSince base.Version = 5

// UpdatesSince is the version from which a [Write] may set columns, and names its operations.
const UpdatesSince base.Version = 6

// BlameSince is the version from which a [Write] has a Rival and Updates.
const BlameSince base.Version = 7

// Update is what one of several operations sets in a row. A cell is left empty if it is the one that [Write.Sets] has.
type Update struct {
	Op   base.OpNumber
	Sets []schema.Assignment
}

// Write is all that a transaction does to one row: check its version, add to it, set some of its columns, then replace it.
type Write struct {
	Key       base.Key
	IfVersion *base.Timestamp
	Adds      []Add
	Replace   bool
	Row       []byte `msg:",zerocopy"` // with Replace; empty deletes the row
	// Sets are in the order of their places. With any, the row must exist.
	Sets []schema.Assignment `msg:",omitempty" since:"6"`
	// These are the operations that a failure of IfVersion or of Sets is blamed on.
	VersionOp base.OpNumber `msg:",omitzero" since:"6"`
	SetOp     base.OpNumber `msg:",omitzero" since:"6"`
	// Rival is a later operation that asks for another version than IfVersion. The write then always fails, and only the row tells through which.
	Rival base.OpNumber `msg:",omitzero" since:"7"`
	// Updates are those of which Sets were made, in order, if there were several.
	Updates []Update `msg:",omitempty" since:"7"`
}

// Add adds to one column.
type Add struct {
	Column int // see [schema.Table.Place]
	Delta  schema.Number
	Min    *schema.Number // if not nil, the least that the sum may be
	Op     base.OpNumber  `msg:",omitzero" since:"6"`
}

// Status says how a command went.
type Status uint8

// The statuses. Only OK, Repeated and Failed can have changed anything that a client sees.
const (
	OK       Status = iota
	Moved           // the range does not hold all of the keys
	Wait            // a younger transaction is in the way: keep other locks and try again
	Die             // an older one is in the way: give up all locks and try again
	Stale           // the timestamp is too low, or the attempt is under a veto: take a new one
	Failed          // a condition does not hold, or the table is deleted; see Failure
	Aborted         // the attempt is not prepared here. From its anchor, this says that it will never commit from now on
	Repeated        // the transaction was committed earlier, by the attempt in Txn
	Refused         // the pin or split cannot be made now, or the range cannot freeze
	Heavy           // the rows that it replaces come to more than its allowance
	Outdated        // the table's columns have changed since the writes were made
	Untold          // the range has yet to hear of the columns by which they were made
)

// Result answers a command.
type Result struct {
	Status Status
	Span   base.Span // of the range that answered
	// TS is the commit timestamp or, after Prepare, a floor that the commit must exceed.
	TS  base.Timestamp
	Txn TxnID
	// Waiting says, after Decide or Commit, that some of the writes here are not applied yet.
	// After Close, it says that some participant may yet need to ask for a decision. After Convert, it says that more can be converted.
	Waiting      bool
	Failure      *base.Error
	Section      base.Extent  // after Seal
	Veto         base.Time    // after a stale Prepare: the next attempt must not begin before this
	LockConflict LockConflict // after a Prepare that must wait or die
	// RowBytes counts the stored rows that a Prepare has locked. With Heavy, it counts those that were read until the allowance was passed.
	// After Convert, it counts the NDJSON that was converted.
	RowBytes int64
}

// LockConflict names a key that could not be locked, and the mode that was needed.
type LockConflict struct {
	Key  base.Key
	Mode Mode
}
