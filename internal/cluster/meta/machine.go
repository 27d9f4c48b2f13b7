// Package meta is the state machine of the meta group: the ceiling of the timestamp
// oracle, the verdicts on transactions, the catalog, the range map, and the pins with the exports that use them.
//
// Invariants:
//   - A pin's timestamp is a ceiling, which the oracle never issues.
//   - A ready pin lives exactly as long as an active export or a live snapshot uses it.
//   - An export or a snapshot that has ended stays ended. Its reason is kept for ever, unless it is a continuous backup's, or a schedule took it and no request ended it.
//   - A schedule takes at most one snapshot for each of its times.
package meta

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:ignore Machine sectionsKey

// The kinds of record that the meta group keeps in the store.
const (
	endedExportSpace   = statemachine.MetaSpace + "e"
	endedSnapshotSpace = statemachine.MetaSpace + "n"
	doneSpace          = statemachine.MetaSpace + "d"
	historySpace       = statemachine.MetaSpace + "h"
	verdictSpace       = statemachine.MetaSpace + "j"
	finishedLoadSpace  = statemachine.MetaSpace + "l"
	exportCountSpace   = statemachine.MetaSpace + "c"
	measurementSpace   = statemachine.MetaSpace + "m"
	partsSpace         = statemachine.MetaSpace + "p"
	evictionSpace      = statemachine.MetaSpace + "v"
	deliverySpace      = statemachine.MetaSpace + "x"
	deliveryIndexSpace = statemachine.MetaSpace + "y"
	pastScheduleSpace  = statemachine.MetaSpace + "q"
	sectionsSpace      = statemachine.MetaSpace + "s"
	spentSpace         = statemachine.MetaSpace + "u"
	trailSpace         = statemachine.MetaSpace + "t"
	accountSpace       = statemachine.MetaSpace + "a"
	noteSpace          = statemachine.MetaSpace + "f"
)

// State is the part of the meta group that is kept in memory and saved whole.
type State struct {
	Descriptor base.Descriptor
	Now        base.Time
	Catalog    Catalog
	Ranges     RangeMap
	MapVersion MapVersion
	LastNode   base.NodeID
	Removed    []base.NodeID `msg:",omitempty"` // by an operator, and forgotten since
	Former     []string      `msg:",omitempty"` // the tokens of all members that have been forgotten
	LastKey    KeyID
	GapTerm    uint64       `msg:",omitempty"` // of the last [Gap]
	DoubtTerm  uint64       `msg:",omitempty"` // of the last [ClockUncertainty]
	Epoch      time.Time    `msg:",omitempty"` // the last [Command.Epoch] from before any uncertainty that stands
	Sent       []Sent       `msg:",omitempty"` // the last leader's counts, for the next
	KeepTables bool         `msg:",omitempty"` // see [Command]
	Format     base.Version `msg:",omitempty"` // the highest that a command has had
	Verdicts   Verdicts
	Commits    []ranges.Verdict `msg:",omitempty"` // only in the encoding: see [Machine.Unfinished]
	Evictions  uint64           `msg:",omitempty"` // see [Machine.noteEviction]
	Sum        [][]byte         `msg:",omitempty"` // a [recordsum.Sum] of the records in the store

	FailedLoads int `msg:",omitempty"` // how many have ended without finishing

	Trail *Trail `msg:",omitempty" since:"5"`

	// Following has one entry for each of the catalog's sources.
	Following []Following `msg:",omitempty" since:"6"`
}

// Machine is the state machine. Only [Machine.Window], [Machine.Revoked] and [Machine.Logged] are safe for concurrent use.
type Machine struct {
	State
	store    statemachine.Store
	window   atomic.Pointer[Window]
	revoked  atomic.Uint64            // a [CatalogVersion]
	logged   atomic.Int64             // a copy of Now
	sections map[sectionsKey]Sections // decoded from the store

	commits       map[ranges.TxnID]base.Timestamp
	confirmations confirmations
	passed        time.Time  // of the command that is being applied
	walls         WallClocks // likewise
}

// Genesis returns the state of a new cluster with one node and one key.
func Genesis(cluster string, first Node, admin Key, replicas int, segmentBytes int64) State {
	first.ID, admin.ID = 1, 1
	return State{
		Descriptor: base.Descriptor{
			ID: base.MetaRange, Generation: base.FirstGeneration,
			Replicas: []base.Replica{{ID: base.NewReplicaID(base.FirstGeneration, first.ID)}},
		},
		Catalog: Catalog{
			Version: 1, Cluster: cluster, Replicas: replicas, SegmentBytes: segmentBytes,
			Nodes: []Node{first}, Keys: []Key{admin},
		},
		LastNode: first.ID,
		LastKey:  admin.ID,
	}
}

// Open restores the machine from what [Machine.AppendState] wrote.
func Open(encoded []byte, store statemachine.Store) (*Machine, error) {
	m := &Machine{sections: map[sectionsKey]Sections{}, commits: map[ranges.TxnID]base.Timestamp{}}
	m.store = recordsum.Store{Store: store, Machine: m}
	if _, err := m.UnmarshalMsg(encoded); err != nil {
		return nil, fmt.Errorf("decode the meta group's state: %w", err)
	}
	for _, v := range m.Commits {
		m.commits[v.Txn] = v.TS
	}
	m.Commits = nil
	m.window.Store(&Window{})
	m.noteRevocation()
	m.forgetConfirmations()
	return m, nil
}

// Revoked returns a version of the catalog that lacks every key and table that has been deleted.
func (m *Machine) Revoked() CatalogVersion { return CatalogVersion(m.revoked.Load()) }

// Logged returns the last time that a command has carried since the machine was opened.
func (m *Machine) Logged() base.Time { return base.Time(m.logged.Load()) }

func (m *Machine) noteRevocation() { m.revoked.Store(uint64(m.Catalog.Version)) }

// Descriptor implements [statemachine.Machine].
func (m *Machine) Descriptor() base.Descriptor { return m.State.Descriptor }

// SetMembers implements [statemachine.Machine].
func (m *Machine) SetMembers(replicas []base.Replica, observers base.Observers) {
	m.State.Descriptor.SetMembers(replicas, observers)
	m.State.Descriptor.Generation++
}

// AppendState implements [statemachine.Machine].
func (m *Machine) AppendState(dst []byte) []byte {
	s := m.State
	s.Commits = m.Unfinished()
	return statemachine.Encode(dst, &s)
}

// Intervals implements [statemachine.Machine].
func (m *Machine) Intervals() []statemachine.Interval {
	return []statemachine.Interval{{Start: statemachine.MetaSpace, End: statemachine.MetaSpace + "\xff"}}
}

var commandDecoder = statemachine.NewDecoder[*Command]()

// Apply implements [statemachine.Machine].
func (m *Machine) Apply(term uint64, encoded []byte) statemachine.Outcome {
	var c Command
	if err := commandDecoder.Decode(encoded, &c); err != nil {
		return statemachine.Outcome{Unknown: err}
	}
	if c.VerdictBatch != nil {
		return statemachine.Outcome{Reply: new(m.hear(term, c.VerdictBatch))}
	}
	if d := &m.State.Descriptor; c.Tie != 0 {
		d.Tied = d.Tied || d.Generation == c.Tie && d.IsJoint()
		return statemachine.Outcome{Reply: &Result{}, Redescribed: true}
	}
	before := m.Now
	m.Now, m.passed, m.KeepTables = max(m.Now, c.Now), c.Passed, m.KeepTables || c.KeepTables
	m.walls = *cmp.Or(c.Walls, &WallClocks{})
	m.logged.Store(int64(m.Now))
	m.sweepDeliveries(before)
	m.sweepOutcomes(before)
	m.storeOldCommits(before)
	m.upgrade(c.Format)
	m.expireLeases()
	m.expireCordons()
	m.crossGap(term, c.Gap)
	m.expireByWall(c.Passed)
	m.expireSecrets()
	m.hearTimers(c.Timers)
	if c.Now != 0 { // a leader that has yet to set its clock cannot say whether there has been a gap
		m.settleExpiries()
	}
	m.addUncertainty(term, c.Doubt)
	m.noteEpoch(c.Epoch)
	c.DeleteSnapshot = m.ownName(c.DeleteSnapshot)
	apply := m.dispatch
	if c.Origin != nil {
		apply = m.administer
	}
	result := apply(term, &c)
	return statemachine.Outcome{Reply: &result}
}

func (m *Machine) dispatch(term uint64, c *Command) Result {
	switch {
	case c.RaiseCeiling:
		m.abandonPins()
		m.Catalog.Ceiling += c.Skip
		m.raiseCeiling(term)
	case c.BeginPin != nil:
		return m.beginPin(term, c.BeginPin)
	case c.OpenPin != nil:
		return m.openPin(*c.OpenPin)
	case c.AbandonPin != 0:
		m.abandonPin(term, c.AbandonPin)
	case c.Cut != 0:
		return m.cut(term, c.Cut, c.KeepSettings)
	case c.Sections != nil:
		return m.addSections(c.Sections)
	case c.FinishPin != nil:
		return m.finishPin(c.FinishPin)
	case c.EvictPin != 0:
		m.evictPin(c.EvictPin)
	case c.Witness != nil:
		m.hearWitness(c.Witness)
	case c.Claim != nil:
		return m.claim(*c.Claim, 0)
	case c.Measurement != nil:
		m.measure(c.Measurement)
	case c.Parts != nil:
		return m.addParts(c.Parts)
	case c.EndExport != nil:
		m.endExport(c.EndExport)
	case c.Sent != nil:
		m.countSent(c.Sent)
	case c.Confirm != nil:
		return m.confirm(c.Confirm)
	case c.DeleteSnapshot != "":
		return m.deleteSnapshot(c.DeleteSnapshot)
	case c.SetLabel != nil:
		return m.setLabel(c.SetLabel)
	case c.AdvanceBackup != nil:
		return m.advanceBackup(c.AdvanceBackup)
	case c.DeleteBackup != "":
		return m.deleteBackup(c.DeleteBackup)
	case c.OpenSource != nil:
		return m.openSource(term, c.OpenSource)
	case c.Step != nil:
		return m.step(term, c.Step)
	case c.Aim != nil:
		m.aim(c.Aim)
	case c.ReleaseSource != nil:
		return m.askRelease(term, c.ReleaseSource)
	case c.DeleteSource != "":
		return m.deleteSource(term, c.DeleteSource)
	case c.CreateSchedule != nil:
		return m.createSchedule(*c.CreateSchedule)
	case c.DeleteSchedule != "":
		return m.deleteSchedule(c.DeleteSchedule)
	case c.CreateTable != nil:
		return m.createTable(c.CreateTable)
	case c.AlterTable != nil:
		return m.alterTable(c.AlterTable, c.Origin)
	case c.DeleteTable != "":
		return m.deleteTable(c.DeleteTable, c.CloseFirst)
	case c.PurgeTable != 0:
		m.purgeTable(c.PurgeTable)
	case c.BeginLoad != nil:
		return m.beginLoad(c.BeginLoad)
	case c.AddPart != nil:
		return m.addPart(c.AddPart)
	case c.RenewLoad != "":
		return m.renewLoad(c.RenewLoad)
	case c.FinishLoad != "":
		return m.swapIn(c.FinishLoad, c.DiscardWrites)
	case c.AbandonLoad != "":
		return m.abandonLoad(c.AbandonLoad)
	case c.BeginRestore != nil:
		return m.beginRestore(c.BeginRestore)
	case c.FinishRestore != nil:
		return m.finishRestore(c.FinishRestore)
	case c.CreateKey != nil:
		return m.createKey(*c.CreateKey, c.Origin)
	case c.DeleteKey != "":
		return m.deleteKey(c.DeleteKey)
	case c.ChangeKey != nil:
		return m.changeKey(c.ChangeKey, c.Origin)
	case c.RotateKey != nil:
		return m.rotateKey(c.RotateKey, c.Origin)
	case c.Answering != nil:
		m.answering(c.Answering)
	case c.Recover != nil:
		return m.beginRecoveries(term, c.Recover)
	case c.FinishRecovery != nil:
		m.finishRecovery(c.FinishRecovery)
	case c.Retiring != nil:
		m.retireRanges(c.Retiring)
	case c.FileAccount != nil:
		m.fileAccount(c.FileAccount)
	case c.SiftTrail != nil:
		m.siftTrail(c.SiftTrail)
	case c.Complete != nil:
		m.completeRevocations(c.Complete)
	case c.Verdict != nil:
		return m.judge(*c.Verdict)
	case c.ForgetVerdicts != 0:
		m.forgetVerdicts(c.ForgetVerdicts)
	case c.RaiseVersion != 0:
		return m.raiseVersion(c.RaiseVersion)
	case len(c.SigningKey) > 0:
		m.adoptSigningKey(c.SigningKey)
	case c.Cordon != nil:
		return m.cordon(c.Cordon)
	case c.Slowness != nil:
		m.noteSlowness(c.Slowness)
	case c.Join != nil:
		return m.join(*c.Join)
	case c.Drain != 0:
		return m.drain(c.Drain, c.IsDown)
	case c.Forget != 0:
		m.forget(c.Forget, c.KeepOut)
	case c.Lose != 0:
		m.lose(c.Lose)
	case c.GiveUp != 0:
		return m.giveUp(c.GiveUp)
	case c.Expel != nil:
		m.expel(c.Expel)
	case c.ForgetExpulsions != nil:
		m.forgetExpulsions(c.ForgetExpulsions)
	case c.Ranges != nil:
		m.updateRanges(c.Ranges...)
	}
	return Result{}
}

func (m *Machine) updateRanges(news ...Range) {
	m.MapVersion++
	for _, r := range news {
		if !m.Catalog.Purged(r.Descriptor.Span.Start.Table()) {
			r.Version = m.MapVersion
			m.Ranges.Update(r)
		}
	}
}

// find returns the first item that matches, or nil.
func find[T any](items []T, match func(T) bool) *T {
	for i := range items {
		if match(items[i]) {
			return &items[i]
		}
	}
	return nil
}
