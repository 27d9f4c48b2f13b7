package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	maxExports = 6
	maxLease   = 2 * time.Second
)

// metaLeader is one term of the meta group: its oracle and its pinner. Once deposed
// it can propose nothing, but goes on arming and sealing until it notices.
type metaLeader struct {
	*node
	oracle  meta.Oracle
	raising bool
}

func (w *world) lead() {
	g := w.metaGroup()
	l := &metaLeader{node: g.host, oracle: meta.Oracle{Term: g.term}}
	w.metaLeader = l
	l.start(l.run)
}

func (l *metaLeader) leads() bool { return l.metaGroup().term == l.oracle.Term }

func (l *metaLeader) window() meta.Window {
	return l.metaGroup().leader.machine.(*meta.Machine).Window()
}

// issue serves a request for a timestamp.
func (w *world) issue() (base.Timestamp, bool) {
	l := w.metaLeader
	if l == nil || !l.leads() {
		return 0, false
	}
	ts, ok := l.oracle.Issue(l.window(), 1)
	if !ok && !l.raising && l.window().Term == l.oracle.Term {
		w.mark("a window of timestamps runs out")
		l.raising = true
		l.post(meta.Command{RaiseCeiling: true}, func([]byte, error) { l.raising = false })
	}
	return ts, ok
}

// hear serves a request. Its leader may be slow to propose it, and may be another by then.
func (w *world) hear(request meta.VerdictRequest, done answer) {
	ts, ok := w.issue()
	if !ok {
		done(nil, errNotLeader)
		return
	}
	g := w.metaGroup()
	w.history.issued(ts, w.history.askers[request.Txn])
	encoded := statemachine.Encode(nil, &meta.Command{VerdictBatch: g.leader.machine.(*meta.Machine).NewVerdictBatch(g.term, ts, []meta.VerdictRequest{request})})
	if w.chance(w.weather.loss / 10) {
		w.after(w.latency(), func() { g.propose(encoded, done) })
	} else {
		g.propose(encoded, done)
	}
}

// burn uses up nearly all of the window, so that commits come just below the next pin.
func (l *metaLeader) burn() {
	if ts, ok := l.issue(); ok {
		l.oracle.Issue(l.window(), max(1, int(l.window().Ceiling-ts)-2-l.rand.IntN(4)))
	}
}

func (l *metaLeader) post(c meta.Command, done answer) {
	if !l.leads() {
		done(nil, errNotLeader)
		return
	}
	c.Now = l.Now()
	l.metaGroup().propose(statemachine.Encode(nil, &c), done)
}

func (l *metaLeader) propose(c meta.Command) (result meta.Result, err error) {
	var body []byte
	inTime := l.await(func(done func()) {
		l.post(c, func(reply []byte, failure error) { body, err = reply, failure; done() })
	})
	if !inTime || err != nil {
		return result, errors.Join(errNoAnswer, err)
	}
	must.Get(result.UnmarshalMsg(body))
	if result.Err != nil {
		return result, result.Err
	}
	return result, nil
}

func (l *metaLeader) run() {
	for failed := true; l.leads(); l.sleep(l.upTo(l.weather.pinGap)) {
		l.within(answerTime+l.upTo(answerTime), func() {
			switch {
			case failed:
				_, err := l.propose(meta.Command{RaiseCeiling: true})
				failed = err != nil
			case l.pinning:
				failed = l.pin() != nil
			default:
				l.post(meta.Command{}, func([]byte, error) {}) // moves the clock, which ends leases
			}
		})
	}
}

func (l *metaLeader) pin() error {
	tables := l.someTables()
	begun, err := l.propose(meta.Command{OpenPin: &meta.OpenPin{Tables: tables, Lead: l.rand.IntN(4) / 3}})
	if err != nil {
		return err
	}
	ts := begun.TS
	if err := txn.Arm(context.Background(), l.node, base.LatestVersion, ts, tables); err != nil {
		return err
	}
	if l.stormy && l.chance(0.3) {
		l.burn()
	}
	asked := l.moment()
	if _, err := l.propose(meta.Command{Cut: ts}); err != nil {
		return err
	}
	sections, err := txn.Seal(context.Background(), l.node, ts, tables)
	if err != nil {
		return err
	}
	l.checkPin(ts, asked, slices.Concat(sections...))
	finish := &meta.FinishPin{TS: ts}
	for _, s := range sections {
		finish.Sections = append(finish.Sections, s)
	}
	for range 1 + l.rand.IntN(2) {
		finish.Claims = append(finish.Claims, l.someClaim(tables))
	}
	if _, err = l.propose(meta.Command{FinishPin: finish}); err == nil {
		l.mark(pinFinished)
	}
	return err
}

func (w *world) someTables() []base.TableID {
	return pick(w, []base.TableID{1}, []base.TableID{2}, []base.TableID{1, 2})
}

func (w *world) someClaim(tables []base.TableID) meta.Claim {
	name, lease := fmt.Sprint(w.moment()), 1+w.upTo(maxLease)
	claim := meta.Claim{MaxExports: maxExports}
	if w.chance(0.25) {
		claim.Snapshot = &meta.SnapshotSpec{Name: name, Lease: lease}
		for _, id := range tables {
			claim.Snapshot.Tables = append(claim.Snapshot.Tables, tableName(id))
		}
		return claim
	}
	claim.Export = &meta.ExportSpec{
		ID: meta.ExportID(name), Owner: 1, Table: tableName(pick(w, tables...)),
		Format: pick(w, base.NDJSON, base.CSV), Lease: lease,
	}
	return claim
}

// actAsPartner does something to an export or a snapshot.
func (l *metaLeader) actAsPartner() {
	var choices []meta.Command
	for _, e := range l.meta().Catalog.Exports {
		if e.Ended == "" {
			confirm := meta.Command{Confirm: &meta.Confirm{ID: e.ID, Offset: l.rand.Int64N(e.Size.Bytes + 1)}}
			end := meta.Command{EndExport: &meta.EndExport{ID: e.ID, Reason: base.EndReleased}}
			choices = append(choices, confirm, confirm, confirm, pick(l.world, end, end, meta.Command{EvictPin: e.TS}))
		}
	}
	for _, s := range l.meta().Catalog.Snapshots {
		claim := l.someClaim(s.Tables)
		if claim.Export != nil {
			claim.Export.Snapshot = s.Name
			choices = append(choices, meta.Command{Claim: &claim}, meta.Command{DeleteSnapshot: s.Name})
		}
	}
	if len(choices) > 0 {
		l.post(pick(l.world, choices...), func([]byte, error) {})
	}
}
