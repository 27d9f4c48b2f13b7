package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

//msgp:vartuple VerdictRequest VerdictReply

// The meta group decides every attempt that takes locks, and gives it its timestamp in the same entry. Two rules follow:
//   - The first verdict on an attempt stands.
//   - Commits are logged in the order of their timestamps. So any replica can tell a range, for each holder of a key,
//     either that it has committed or that it can only commit above all that have. The range waits for no holder.

// VerdictRequest asks for a verdict on an attempt. Only its coordinator may ask for a commit, and only once it is prepared everywhere.
type VerdictRequest struct {
	Txn    ranges.TxnID
	Commit bool
	// It is aborted instead if its timestamp would not exceed Floor, if the cluster's time has passed an Expires
	// that is not zero, or if a right has been taken away since the Catalog against which it was checked.
	Floor   base.Timestamp
	Expires base.Time
	Catalog CatalogVersion
	// Ranges has a mark of each range in which it is prepared; see [AppendMark].
	Ranges []byte `msg:",omitempty" since:"5"`
	// Watched has those of its tables that a load watches, by a catalog no older than Catalog.
	Watched []base.TableID `msg:",omitempty" since:"6"`
	// Source is set if it is a follower's.
	Source *SourceWrite `msg:",omitempty" since:"6"`
}

// VerdictReply answers a request with the verdict that stands.
type VerdictReply struct {
	TS base.Timestamp // zero for an abort
	// TooOld says that the attempt began before the [Verdicts.Horizon]. It will never commit from now on, and may have long ago.
	TooOld bool
	// Refusal is why a follower's attempt has just been aborted, if its next would be too.
	Refusal *base.Error `msg:",omitempty" since:"6"`
}

// VerdictBatch is a batch of requests, as it is logged.
type VerdictBatch struct {
	Term     uint64           // in which the timestamps were issued
	Verdicts []ranges.Verdict `msg:",omitempty"` // those that are asked for
	// Finished has commits that every participant has logged, and for which no second request is on its way.
	Finished []ranges.TxnID `msg:",omitempty"`
	// Ranges has the [VerdictRequest.Ranges] of each verdict, up to the last that has any.
	Ranges [][]byte `msg:",omitempty" since:"5"`
	// Watched likewise has the [VerdictRequest.Watched] of each.
	Watched [][]base.TableID `msg:",omitempty" since:"6"`
	// Sources likewise has the [VerdictRequest.Source] of each.
	Sources []*SourceWrite `msg:",omitempty" since:"6"`
}

// Commits are kept in memory, since nearly all are finished within a second. One that has outlasted inMemory moves to the store.
const inMemory = 15 * time.Second

// NewVerdictBatch gives each request one of the timestamps from first on, which were issued after the requests came. It is safe for concurrent use.
func (m *Machine) NewVerdictBatch(term uint64, first base.Timestamp, requests []VerdictRequest) *VerdictBatch {
	h := &VerdictBatch{Term: term, Verdicts: make([]ranges.Verdict, len(requests))}
	revoked, now := m.Revoked(), m.Logged()
	for i, p := range requests {
		ts := first + base.Timestamp(i)
		h.Verdicts[i].Txn = p.Txn
		if p.Commit && ts > p.Floor && p.Catalog >= revoked && (p.Expires == 0 || now <= p.Expires) {
			h.Verdicts[i].TS = ts
			if len(p.Ranges) > 0 {
				h.Ranges = slices.Grow(h.Ranges, len(requests)-len(h.Ranges))[:i+1]
				h.Ranges[i] = p.Ranges
			}
			if len(p.Watched) > 0 {
				h.Watched = slices.Grow(h.Watched, len(requests)-len(h.Watched))[:i+1]
				h.Watched[i] = p.Watched
			}
			if p.Source != nil {
				h.Sources = slices.Grow(h.Sources, len(requests)-len(h.Sources))[:i+1]
				h.Sources[i] = p.Source
			}
		}
	}
	return h
}

// hear takes a timestamp only from an entry of the term that issued it. That entry's commit shows that no later leader had issued any by then.
func (m *Machine) hear(term uint64, h *VerdictBatch) Result {
	for _, id := range h.Finished {
		m.Verdicts.Forgotten = max(m.Verdicts.Forgotten, m.commits[id])
		delete(m.commits, id)
	}
	replies := make([]VerdictReply, len(h.Verdicts))
	for i, v := range h.Verdicts {
		var marks []byte
		if i < len(h.Ranges) {
			marks = h.Ranges[i]
		}
		var watched []base.TableID
		if i < len(h.Watched) {
			watched = h.Watched[i]
		}
		switch ts, stands := m.verdictOn(v.Txn); {
		case stands:
			replies[i].TS = ts
		case v.Txn.Began < m.Verdicts.Horizon:
			replies[i].TooOld = true
		case term == h.Term && v.TS > m.Verdicts.Highest && !slices.ContainsFunc(watched, m.Catalog.Deleted): // a swap may have come since the batch was made
			commits := true
			if i < len(h.Sources) && h.Sources[i] != nil {
				commits, replies[i].Refusal = m.takeWrite(h.Sources[i], v.TS)
			}
			if !commits {
				m.record(ranges.Verdict{Txn: v.Txn})
				continue
			}
			m.trace(v, marks)
			if len(watched) > 0 {
				m.endWatches(func(id base.TableID) bool { return slices.Contains(watched, id) })
			}
			m.commits[v.Txn], m.Verdicts.Highest, replies[i].TS = v.TS, v.TS, v.TS
		default:
			m.record(ranges.Verdict{Txn: v.Txn})
		}
	}
	return Result{VerdictReplies: replies}
}

// Inquire tells a range what it needs to know of some attempts. The answer is true on any replica, however far behind.
func (m *Machine) Inquire(attempts []ranges.TxnID) ranges.Findings {
	f := ranges.Findings{Verdicts: make([]ranges.Verdict, len(attempts)), Highest: m.Verdicts.Highest, Forgotten: m.Verdicts.Forgotten}
	for i, id := range attempts {
		ts, committed := m.commits[id]
		if !committed && id.Began <= m.Verdicts.NewestCommit { // an abort is answered like no verdict, so it is worth no read of the store
			ts, _ = m.verdictOn(id)
		}
		f.Verdicts[i] = ranges.Verdict{Txn: id, TS: ts}
	}
	return f
}

func (m *Machine) verdictOn(id ranges.TxnID) (ts base.Timestamp, stands bool) {
	ts, stands = m.commits[id]
	if stands || id.Began > m.Verdicts.Newest {
		return ts, stands
	}
	v := Verdict{Coordinator: id.Coordinator, Serial: id.Serial}
	stands = m.load(v.key(), &v)
	return v.TS, stands
}

// record stores a verdict, or forgets it if a sweep has passed its attempt.
func (m *Machine) record(v ranges.Verdict) {
	if m.judge(Verdict{Coordinator: v.Txn.Coordinator, Serial: v.Txn.Serial, TS: v.TS, Began: v.Txn.Began}).Err != nil {
		m.Verdicts.Forgotten = max(m.Verdicts.Forgotten, v.TS)
	}
}

// storeOldCommits moves the commits that were there at its last turn.
func (m *Machine) storeOldCommits(before base.Time) {
	if len(m.commits) == 0 || m.Now/base.Time(inMemory) == before/base.Time(inMemory) {
		return
	}
	for id, ts := range m.commits {
		if ts <= m.Verdicts.Aged {
			m.record(ranges.Verdict{Txn: id, TS: ts})
			delete(m.commits, id)
		}
	}
	m.Verdicts.Aged = m.Verdicts.Highest
}

// Unfinished returns the commits that are in memory, in order.
func (m *Machine) Unfinished() []ranges.Verdict {
	all := slices.Grow([]ranges.Verdict(nil), len(m.commits))
	for id, ts := range m.commits {
		all = append(all, ranges.Verdict{Txn: id, TS: ts})
	}
	slices.SortFunc(all, func(a, b ranges.Verdict) int { return cmp.Compare(a.TS, b.TS) })
	return all
}
