package replica

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/iofunc"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/store"
)

// A snapshot is a replica's whole state, for one that the log cannot bring up to date.
// It is a stream of fields, each preceded by its length as a uvarint:
//
//	the descriptor, the addressee's record, (key, value)*, an empty field
const (
	snapshotSlice = 64 << 10
	// snapshotStall is how long either end waits for the other to make any progress.
	snapshotStall = 15 * time.Second
	// splitGrace is how long a missing voter gets to create itself by applying a split.
	splitGrace    = time.Second
	snapshotRetry = 300 * time.Millisecond
)

// shipment tracks a member that needs a snapshot.
type shipment struct {
	sending      bool
	notBefore    time.Duration
	lastNoticeAt time.Duration // when its node last said that it has no such replica
}

func (g *group) shipmentTo(to base.ReplicaID) *shipment {
	if g.snapshots[to] == nil {
		g.snapshots[to] = &shipment{}
	}
	return g.snapshots[to]
}

func (g *group) isMissing(id base.ReplicaID) bool {
	s := g.snapshots[id]
	return s != nil && s.lastNoticeAt != 0 && g.stepper.now-s.lastNoticeAt < 3*tick
}

// missing handles the news that a member's node does not have it.
func (g *group) missing(id base.ReplicaID) {
	member, ok := g.Descriptor().On(id.Node())
	if !g.leading || !ok || member.ID != id {
		return
	}
	g.wake()
	s := g.shipmentTo(id)
	if !member.Learner && !g.isMissing(id) {
		s.notBefore = g.stepper.now + splitGrace
	}
	s.lastNoticeAt = g.stepper.now
	if g.stepper.now >= s.notBefore {
		g.sendSnapshot(id)
	}
}

func (g *group) sendSnapshot(to base.ReplicaID) {
	s := g.shipmentTo(to)
	if s.sending {
		return
	}
	s.sending = true
	h := g.host
	h.running.Go(func() {
		status := raft.SnapshotFinish
		if err := g.ship(to); err != nil {
			h.Logger.Debug("could not send a snapshot", "range", g.rangeID, "node", to.Node(), "error", err)
			status = raft.SnapshotFailure
			time.Sleep(snapshotRetry)
		}
		h.steps.push(func() {
			*s = shipment{notBefore: h.raft.now + snapshotRetry}
			g.raft.ReportSnapshot(uint64(to), status)
			g.touch()
		})
	})
}

// ship sends the replica's present state.
func (r *Replica) ship(to base.ReplicaID) error {
	h := r.host
	select {
	case h.sendSlots <- struct{}{}:
		defer func() { <-h.sendSlots }()
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
	var s snapshot
	r.Inspect(func(m machine.Machine) {
		if member, ok := m.Descriptor().On(to.Node()); ok && member.ID == to {
			r.save()
			s = snapshot{m.Descriptor(), record{to, r.applied, m.AppendState(nil)}, m.Intervals(), h.Store.View()}
		}
	})
	if s.view == nil {
		return errChanged
	}
	defer s.view.Close()

	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	watchdog := time.AfterFunc(snapshotStall, cancel)
	defer watchdog.Stop()

	body, sink := io.Pipe()
	posted := make(chan error, 1)
	go func() {
		posted <- h.Network.Post(ctx, to.Node(), body)
		body.Close()
	}()
	sink.CloseWithError(s.writeTo(iofunc.Writer(func(p []byte) (int, error) {
		watchdog.Stop()
		err := h.Network.Pace(ctx, len(p))
		if watchdog.Reset(snapshotStall); err != nil {
			return 0, err
		}
		return sink.Write(p)
	})))
	return <-posted
}

type snapshot struct {
	descriptor base.Descriptor
	record     record
	intervals  []machine.Interval
	view       *store.View
}

func (s snapshot) writeTo(sink io.Writer) error {
	w := bufio.NewWriterSize(sink, snapshotSlice)
	field := func(b []byte) error { // the writer's errors are sticky, so the last tells all
		_, _ = w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(b))))
		_, err := w.Write(b)
		return err
	}
	if err := errors.Join(field(machine.Encode(nil, &s.descriptor)), field(s.record.encode()), w.Flush()); err != nil {
		return err
	}
	slices.SortFunc(s.intervals, func(a, b machine.Interval) int { return strings.Compare(a.Start, b.Start) })
	for _, in := range s.intervals {
		s.view.Scan(in.Start, in.End, func(key, value []byte) bool { return field(key) == nil && field(value) == nil })
	}
	return errors.Join(field(nil), w.Flush())
}
