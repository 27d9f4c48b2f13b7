// Package mend turns a replica's records into a peer's, although either may have bad blocks.
//
// It finds only what differs, which can be committed as one batch. An ordinary snapshot would first erase
// the replica, which may have the only readable copy of some rows, or the only vote.
package mend

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Tries that have failed are repeated after pauses that grow from FirstPause to LongestPause.
const (
	FirstPause   = 50 * time.Millisecond
	LongestPause = 5 * time.Second
	// UnreadablePause follows a try that has met a peer's bad block, since each try reads the range up to there.
	UnreadablePause = time.Minute
)

var (
	errBehind   = errors.New("its replica has not come as far")
	errNoMember = errors.New("its range no longer has this replica")
)

// Stalled is a replica that applies nothing, since a bad block is in its way.
type Stalled struct {
	Range     base.RangeID
	ID        base.ReplicaID
	Span      base.Span
	Intervals []statemachine.Interval
	Records   *store.View
	Index     uint64 // the entry that the records are as of; zero if some of them are lacking
	// Progress returns the last entry that it has applied.
	Progress func() uint64
	// MayChangeUntil returns the keys of an interval whose records the entries up to a committed one could change, if that is known.
	MayChangeUntil func(last raftlog.Position, in statemachine.Interval) (keys []string, known bool)
}

// patch is the work of one call.
type patch struct {
	own     Stalled
	host    peerview.Host
	peer    base.NodeID
	changes *store.Buffer
}

// From adds to a buffer what turns a stalled replica's records into a peer's, and returns the ranges that take its place.
//
// If the range has split since, those are all of its parts. Where the peer has a bad block too,
// the replica's own records stay, except that any which may have changed since is looked up on the peer.
func From(host peerview.Host, peer base.NodeID, own Stalled, changes *store.Buffer) (parts []snapshot.Snapshot, _ error) {
	p, old := &patch{own, host, peer, changes}, own.Intervals
	for key := own.Span.Start; parts == nil || key < own.Span.End; key = parts[len(parts)-1].Descriptor.Span.End {
		part, err := p.takePart(key, parts == nil)
		if err != nil {
			return nil, err
		}
		parts, old = append(parts, part), statemachine.Without(old, part.Intervals)
	}
	for _, in := range old {
		changes.DeleteRange(in.Start, in.End)
	}
	return slices.DeleteFunc(parts, func(part snapshot.Snapshot) bool { return !p.isIn(part.Descriptor) }), nil
}

func (p *patch) isIn(d base.Descriptor) bool {
	member, _ := d.On(p.own.ID.Node())
	return member.ID == p.own.ID
}

// takePart adds the records of the peer's range that starts at a key. It adds none, and returns no intervals, if that has left this node.
func (p *patch) takePart(key base.Key, first bool) (snapshot.Snapshot, error) {
	part, reader, err := peerview.Open(p.host, p.peer, p.own.Range, key, p.own.ID)
	if err != nil {
		return part, err
	}
	d, at := part.Descriptor, part.Record.Applied
	defer reader.Hold(p.peer)()
	switch {
	case d.Span.Start != key || first != (d.ID == p.own.Range) || first && at.Index < p.own.Progress():
		return part, errBehind
	case !p.isIn(d) && first:
		return part, errNoMember
	case !p.isIn(d):
		return snapshot.Snapshot{Descriptor: d}, nil
	}
	for _, in := range part.Intervals {
		for in.Start < in.End {
			if in.Start, err = p.copy(reader, in); errors.Is(err, peerview.ErrUnreadable) {
				in.Start, err = p.keep(reader, in, part)
			}
			if err != nil {
				return part, err
			}
		}
	}
	return part, nil
}

// copy takes the peer's records of an interval until it cannot read on, and returns the key at which it stopped.
func (p *patch) copy(reader *peerview.Reader, in statemachine.Interval) (string, error) {
	// What cannot be read here is covered by one deletion, since a scan would go into the bad block between two.
	var overBadBlock []raftpb.Entry
	badFrom, at := in.Start, in.Start
	cover := func() {
		if badFrom < at {
			p.changes.DeleteRange(badFrom, at)
		}
		p.setAll(overBadBlock)
	}
	defer cover()
	for at < in.End {
		page, err := reader.Page(at, in.End)
		if err != nil {
			return at, err
		}
		if next := string(page.Context); p.compare(page.Entries, at, next, in.End) {
			cover()
			overBadBlock, badFrom, at = nil, next, next
		} else {
			overBadBlock, at = append(overBadBlock, page.Entries...), next
		}
	}
	return at, nil
}

// setAll adds the records of a page.
func (p *patch) setAll(keysAndValues []raftpb.Entry) {
	for pair := range slices.Chunk(keysAndValues, 2) {
		p.changes.Set(string(pair[0].Data), pair[1].Data)
	}
}

// compare adds the differences from the peer's records between start and next. It reports false if it met a bad block, up to the record after those.
func (p *patch) compare(theirs []raftpb.Entry, start, next, end string) bool {
	take := func() {
		p.changes.Set(string(theirs[0].Data), theirs[1].Data)
		theirs = theirs[2:]
	}
	err := p.own.Records.TryScan(start, end, func(key, value []byte) bool {
		if string(key) >= next {
			return false
		}
		for len(theirs) > 0 && bytes.Compare(theirs[0].Data, key) < 0 {
			take()
		}
		switch {
		case len(theirs) == 0 || !bytes.Equal(theirs[0].Data, key):
			p.changes.Delete(string(key))
		case bytes.Equal(theirs[1].Data, value):
			theirs = theirs[2:]
		default:
			take()
		}
		return true
	})
	for err == nil && len(theirs) > 0 {
		take()
	}
	return err == nil
}

// keep passes over the peer's bad block at the start of an interval, by the keys that the replica has there. It returns the key at which to go on.
func (p *patch) keep(reader *peerview.Reader, in statemachine.Interval, theirs snapshot.Snapshot) (string, error) {
	kept := statemachine.Interval{Start: in.Start, End: in.Start}
	// The steps double, since a bad block can hide thousands of keys, and Pebble searches it for a flipped bit at every read.
	for blocked, step := true, 1; blocked && kept.End < in.End; step *= 2 {
		passed := 0
		err := p.own.Records.ScanAsFarAsItCan(kept.End, in.End, func(key, _ []byte) bool {
			kept.End, passed = string(key)+"\x00", passed+1
			return passed < step
		})
		switch {
		case err != nil && passed == 0:
			return "", peerview.ErrUnreadable
		case err == nil && passed < step:
			kept.End = in.End
		}
		_, err = reader.Page(kept.End, in.End)
		if blocked = errors.Is(err, peerview.ErrUnreadable); !blocked && err != nil {
			return "", err
		}
	}
	changed, err := reader.TakeDeletions(p.peer, kept, p.own.Range, p.own.Index, p.changes)
	if known := false; err != nil { // the peer may have started at a later entry, but the log tells of some records
		if theirs.Descriptor.ID == p.own.Range {
			changed, known = p.own.MayChangeUntil(theirs.Record.Applied, kept)
		}
		if !known {
			return "", err
		}
		changed = slices.DeleteFunc(changed, p.hasHistory)
	}
	slices.Sort(changed)
	for _, key := range slices.Compact(changed) {
		value, err := reader.Get(p.peer, key)
		switch {
		case err != nil:
			return "", err
		case len(value) == 0:
			p.changes.Delete(key)
		default:
			p.changes.Set(key, value)
		}
	}
	return kept.End, nil
}

// hasHistory reports whether a key is that of an old version which the replica has, and which therefore cannot have been written since.
func (p *patch) hasHistory(key string) (has bool) {
	if strings.HasPrefix(key, statemachine.HistorySpace) {
		_ = p.own.Records.TryScan(key, key+"\x00", func(_, _ []byte) bool { has = true; return false }) // if it fails, the peer is asked
	}
	return has
}

// Overwrite turns the records of an interval into the peer's, and commits the differences a page at a time.
func Overwrite(db *store.Store, changes *store.Buffer, reader *peerview.Reader, in statemachine.Interval) error {
	p := &patch{changes: changes}
	for in.Start < in.End {
		page, err := reader.Page(in.Start, in.End)
		if err != nil {
			return err
		}
		p.own.Records = db.View()
		readable := p.compare(page.Entries, in.Start, string(page.Context), in.End)
		if p.own.Records.Close(); !readable {
			p.changes.DeleteRange(in.Start, in.End)
			p.setAll(page.Entries)
		}
		if in.Start = string(page.Context); !readable || p.changes.Bytes() > 0 {
			p.changes.Commit()
		}
	}
	return nil
}
