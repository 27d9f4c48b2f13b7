// Package identity decides who a node is: whether a process may run as a member, in which cluster, and with which peers.
// It has no I/O and no clock. A node asks its peers for their reports, and does what the [Decision] says.
//
// It does not ask whether a folder is current, since a restarted replica counts in no quorum until it has caught up.
// The exception is a node that is its cluster's only voter, which no quorum can correct.
//
// Invariants:
//   - Members admit each other only within one cluster and lineage, and only under the id and token that their rosters list.
//   - A cluster whose storage nodes all start at new addresses takes a new lineage, so a clone never meets its original.
//   - No report stops a serving storage node, unless it shows that a range may have gone on without writes: see [Waiver], [Self.Alone] and [Survivors].
//   - A node that saw writes which the cluster has passed over is never admitted by a node that went on without them.
//   - Only such a finding is saved as an objection, and an operator's vouch ends it. Otherwise a node waits only for as long as the cause answers.
package identity

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

//go:generate go tool msgp -file report.go -o codec_gen.go -io=false -tests=false
//msgp:ignore Self Answers Decision Action

// Report is what a process says of itself to one that asks.
type Report struct {
	Cluster string // empty until it has joined one
	Lineage Lineage
	Node    base.NodeID
	Token   string
	Role    meta.NodeRole
	Roster  Roster
	Empty   []base.NodeID // members that it knows to be down, with no replica

	Process uint64   // random
	Addr    string   // its --advertise
	Join    []string // its --join
	Moves   uint32   // how often its node had changed its address when its folder last ran
	Moving  bool     // its folder last ran at another address
	Reached bool     // a peer has called it at Addr
	Running bool     // it acts as a member
	Serving bool     // it has heard from the meta leader lately

	Waiting []string // the new addresses from which members have asked it. Their --join may name only this node.

	Seq     uint64 // of its log
	Skipped base.Skipped
	Behind  bool // its folder itself shows that its log once reached further

	// These are about the asker's node.
	Seen      uint64   // the highest Seq of its log that the reporter has heard of
	SeenByRun []uint64 // the same for each of its runs that can still matter
	Run       base.Run // the latest that the reporter knows
	Twin      string   // the address of another process of that node, to which the reporter is connected
	Misled    bool     // when the reporter last called the asker back, another process answered

	Waivers Waivers `msg:",omitempty" since:"5"`
	// CountsIn is the meta group as its replica here has it, if that replica is confirmed, or is about to be by a vouch.
	CountsIn *base.Descriptor `msg:",omitempty" since:"5"`
	// MadeUp is the Seq below which its ranges have made up for whatever its log forgot.
	MadeUp uint64 `msg:",omitempty" since:"5"`
	// Grants says that the asker may succeed the run that it named, as far as this process is concerned.
	Grants bool `msg:",omitempty" since:"6"`
	// Clock is for how long the process has run.
	Clock time.Duration `msg:",omitempty" since:"7"`
}

// Waiver records that a node went on, in a way that no quorum would correct, while some members were not heard.
type Waiver struct {
	Node   base.NodeID `json:"node"`
	Number uint64      `json:"number"` // about its log's Seq at the time
	Gaps   base.Gaps   `json:"gaps"`   // whatever it had forgotten lies in these
	// Unheard only shrinks. A member leaves it by finding that none of its marks lies in Gaps.
	Unheard []base.NodeID `json:"unheard,omitempty"`
	// With, unless it is empty, says that a quorum does correct the node, if none of these has gone back too.
	With     []Fellow `json:"with,omitempty"`
	Standing Standing `json:"standing,omitempty"`
	Witness  string   `json:"witness,omitempty"` // the address of a node that has refuted it
	// Token is set if the node voted alone. Its two histories may then have given any other id to two stores.
	Token string `json:"token,omitempty"`
}

// Fellow is a node that votes in one of another's ranges, with the gaps that it had yet to make up for when that other one started.
type Fellow struct {
	Node base.NodeID `json:"node"`
	Gaps base.Gaps   `json:"gaps"`
}

// Standing says on whose word a waiver rests. It only ever falls.
type Standing uint8

// The standings.
const (
	Vouched  Standing = iota // an operator has answered for it
	Refuted                  // a witness has shown that the disks had gone back, so no node serves
	Presumed                 // no node that was heard had anything against it
)

// Waivers are in the order of their numbers, the highest first.
type Waivers []Waiver

// Lineage tells a cluster from its clones. It is part of the cluster's id.
type Lineage struct {
	Name      uint32   // zero in a new cluster, and random after each move
	Ancestors []uint32 // its earlier names
	Movers    []Mover  // the storage nodes that the last move took along
	// Earlier has the same for the moves before it, in order, as far back as they are known.
	Earlier [][]Mover `msg:",omitempty" since:"5"`
}

// Mover is a storage node's folder as it stood when its cluster moved.
type Mover struct {
	Node base.NodeID `json:"node"`
	Seq  uint64      `json:"seq"`
}

// Roster is who belongs to a cluster, as far as one node knows.
type Roster struct {
	Members []meta.Node
	Last    base.NodeID // the highest id that Members has had. Ids are given out in order, so a lower one that it lacks has left.
	Former  []Former    // those of them whose tokens are known
}

// Former is a member that has left.
type Former struct {
	Node  base.NodeID
	Token string
}

// Self is what a process knows of itself.
type Self struct {
	Report

	// Alone says that it is the only voter of the meta group, or of some other range.
	Alone bool
	// Shown says that a witness has shown it to have gone back while it voted alone, and that no operator has vouched since.
	Shown bool
	// Excused is the Seq up to which an operator has answered for whatever it forgot while it voted alone.
	Excused uint64
	// Survivors is the last [Decision.Survivors], unless an operator has vouched since.
	Survivors []string
	// Copied says that its files were copied since it last ran, as they are from a backup.
	Copied bool
	// Rules says that it runs as the meta group's only voter. It has then admitted every member itself.
	Rules bool
	// Unmigrated says that its folder has an earlier release's format.
	Unmigrated bool
	// Marks has the highest Seq that it has heard of, for each other node.
	Marks map[base.NodeID]uint64
	// MarksByRun has the same for each run that can still matter, and also for nodes that have left.
	MarksByRun map[base.NodeID][]uint64

	// Listened says that it has waited long enough for any running member to have called it.
	Listened bool
	// Uncalled says that it votes alone, and that members have answered it several times without calling it back, in this run or an earlier one.
	Uncalled bool
	// Vouched and GivenUp are an operator's word: that no disk was put back from an image, and that some nodes will never run again.
	Vouched bool
	GivenUp []base.NodeID
	// Fresh is a random name, other than zero, in case it has to begin a lineage.
	Fresh uint32
	// Version is that of its folder.
	Version base.Version
}

// Answers has the reports of one round of questions, by the address that was asked.
type Answers map[string]Report

// Action is what a process must do.
type Action uint8

// The actions.
const (
	Run     Action = iota // act as a member, or go on doing so
	Wait                  // serve nobody, and ask again
	Exit                  // end, since another process is this node
	Restart               // end this run, and start again
	Rebuild               // treat the folder as damaged
	Move                  // save the decision's Lineage and Roster, and the process's address, and ask again
)

// Decision is the outcome of a round of questions.
type Decision struct {
	Action Action
	Why    string // for the log. With [Run], it is a warning or empty.

	Lineage Lineage
	Roster  *Roster // the node's own from now on, unless it is nil
	// Floor is the number that a new run, and the log's Seq, must exceed.
	Floor uint64
	// Moves is the most that the node is known to have made. A run at a new address makes one more.
	Moves uint32
	// Served says that a member which serves has answered, so that Floor has the runs that the cluster knows.
	Served bool
	// Leads are further addresses to ask in the next round.
	Leads []string
	// Pardoned are storage nodes that went back and that the cluster has taken back. Their Seqs become the node's marks.
	Pardoned []Report

	// Shown, if it is set, is a Seq that this lone voter has forgotten. The node saves that.
	Shown uint64
	// Survivors is the result of [Survivors]. The node saves that.
	Survivors []string
	// Refuted are waivers that this node's marks show to be wrong. It tells the nodes that have them.
	Refuted Waivers

	// Dismisser, if it is set, is the address of a peer that serves without this node. Its meta leader knows whether the node was given up.
	Dismisser string
	// Successor, if it is set, is the address of a peer whose cluster has outgrown this folder. The node asks that cluster to give it up.
	Successor string
}

// hasForgotten reports whether a log lacks a Seq that it was seen to reach.
func (r Report) hasForgotten(seen uint64) bool { return seen > r.Seq || r.Skipped.Hold(seen) }

func (r Report) isStorage() bool { return r.Role == meta.StorageNode }

// heard is a report with the address that gave it.
type heard struct {
	Report
	at string
}

type group []heard

// others returns the answers of the other processes that have the same cluster's name, in the order of their addresses.
func (s Self) others(answers Answers) (all group) {
	for _, addr := range slices.Sorted(maps.Keys(answers)) {
		if r := answers[addr]; r.Cluster == s.Cluster && r.Process != s.Process {
			all = append(all, heard{r, addr})
		}
	}
	return all
}

// isKin reports whether a peer is another member in the same history, as far as the two rosters show.
func (s Self) isKin(p heard) bool { return s.sharesLineage(p) && s.sharesMembers(p) }

func (s Self) sharesLineage(p heard) bool { return p.Lineage.Name == s.Lineage.Name }

func (s Self) sharesMembers(p heard) bool {
	return p.Node != s.Node && s.Roster.agreesWith(p.Roster) && !s.Roster.Excludes(p.Node, p.Token) && !s.Roster.leavesBehind(p.Report)
}

func (g group) where(holds func(heard) bool) group {
	return slices.DeleteFunc(slices.Clone(g), func(p heard) bool { return !holds(p) })
}

func (g group) any(holds func(heard) bool) bool { return slices.ContainsFunc(g, holds) }

func (g group) has(node base.NodeID) bool {
	return g.any(func(p heard) bool { return p.Node == node })
}

func isStorage(p heard) bool { return p.isStorage() }
func isServing(p heard) bool { return p.Serving }
