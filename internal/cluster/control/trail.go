package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	// While all is well, a page of the trail is kept for trailRounds, and the last leastTrail pages for good.
	// Otherwise the last mostTrail are, which is 64 MiB. A range that cannot serve keeps its commits beyond that.
	trailEvery, trailRounds = time.Second, 30
	leastTrail, mostTrail   = 16, 4096
	// siftedAtOnce bounds the pages that one command reads, since verdicts wait meanwhile.
	siftedAtOnce = 16
)

// trailLoop bounds the trail of commits.
func (l *Leader) trailLoop() {
	var lengths [trailRounds]uint64
	round := 0
	every(l.ctx, trailEvery, func() {
		var t meta.Trail
		l.inspect(func(m *meta.Machine) {
			if m.Trail != nil {
				t = *m.Trail
			}
		})
		aged := min(lengths[round], t.Next-min(t.Next, leastTrail))
		lengths[round], round = t.Next, (round+1)%trailRounds
		end := t.Next - min(t.Next, mostTrail)
		if max(aged, end) <= t.Sifted {
			return
		}
		down, well := l.troubledRanges()
		if well {
			end = max(end, aged)
		}
		for sift := (meta.SiftTrail{Before: t.Sifted, Keep: down}); sift.Before < end; {
			sift.Before = min(sift.Before+siftedAtOnce, end)
			if _, err := l.propose(l.ctx, &meta.Command{SiftTrail: &sift}); err != nil {
				return
			}
		}
	})
}

// troubledRanges returns the ranges that cannot serve, and whether there is no reason to think that any replica is far behind.
func (l *Leader) troubledRanges() (down []base.RangeID, well bool) {
	nodes := l.storageNodes()
	l.mu.Lock()
	down = slices.Clone(l.outages.Ranges)
	well = len(down) == 0 && !slices.ContainsFunc(nodes, func(n meta.Node) bool {
		report := l.nodes[n.ID]
		return report == nil || !l.up(n) || report.load.Damaged || len(report.load.Stateless) > 0 || PressureOf(report.load) == NoWrites
	})
	l.mu.Unlock()
	return down, well && !l.recoveryNeeds(0)
}

// account says what becomes of the transactions up to a timestamp, if a range is recovered from some replicas.
func (l *Leader) account(r meta.Recovery, replicas []recovery.Replica, through base.Timestamp) meta.Account {
	bounds, record := meta.BoundsOf(recovery.Spans(r, replicas)...), recovery.Record{Stands: l.commitStands}
	for page, more := uint64(0), true; more; {
		more, record.Lacks = false, through // as it stays if the page is in a bad block
		l.inspect(func(m *meta.Machine) {
			commits, next := m.ReadTrail(bounds, page)
			record.Commits = append(record.Commits, slices.DeleteFunc(commits, func(c meta.Traced) bool { return c.TS > through })...)
			page, more = next, next != 0
			if !more {
				record.Lacks = m.TrailLacks(bounds)
			}
		})
	}
	return recovery.AccountOf(recovery.Stretches(r.Range.Span, replicas), record)
}

// finalAccount is [Leader.account] for the replicas that the founder took, which may have gone on since the plan. It was told of some commits.
func (l *Leader) finalAccount(r meta.Recovery, replicas []recovery.Replica, told []ranges.Verdict) meta.Account {
	a := l.account(r, replicas, l.lastCommit())
	for _, v := range a.Owed {
		if !slices.Contains(told, v) && !l.commitStands(v.Txn) {
			a.Torn = append(a.Torn, v.TS)
		}
	}
	a.Torn, a.Owed = slices.Compact(slices.Sorted(slices.Values(a.Torn))), told
	return a
}

func (l *Leader) commitStands(id ranges.TxnID) (stands bool) {
	l.inspect(func(m *meta.Machine) { stands = m.Inquire([]ranges.TxnID{id}).Verdicts[0].TS != 0 })
	return stands
}

func (l *Leader) filedAccount(r meta.Recovery) meta.Account {
	a := meta.Account{Partial: true} // as it stays if the record is in a bad block
	l.inspect(func(m *meta.Machine) { a = m.AccountOf(r) })
	return a
}

func (l *Leader) lastCommit() (ts base.Timestamp) {
	l.inspect(func(m *meta.Machine) { ts = m.Verdicts.Highest })
	return ts
}

// fileAccount records one, unless the cluster's version has no place for it.
func (l *Leader) fileAccount(d base.Descriptor, a meta.Account) error {
	if l.Book.Transport.Version() < meta.TrailSince {
		return nil
	}
	_, err := l.propose(l.ctx, &meta.Command{FileAccount: &meta.FileAccount{Range: d, Account: a}})
	return err
}
