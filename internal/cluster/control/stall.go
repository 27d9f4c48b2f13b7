package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A range can be slow or stuck although its nodes send heartbeats, and the two look alike.
// So pins take turns, but one that waits for such a table does that aside, while others go on.
// A cut passes every lower instant, so those that are aside get theirs in the order in which their tables are expected to answer.
// They wait for each other only where a table has shown that it answers in the end, and no longer than leastStall.

const (
	// leastStall is how long a pin may go without an answer from any range before its tables count as slow. It outlasts an election.
	leastStall = 1500 * time.Millisecond
	// While a pin is armed aside, leadPerSecond others may be cut for each second that it is expected to need, and at least leastLead.
	leadPerSecond, leastLead = 32, 32
	// passedAllowance is added to that time for a request whose instant has been passed. If its table is stuck, the pin is then given up before it is passed again.
	passedAllowance = pinTime + leastStall/2
)

// progress is the [txn.Cluster] of one broadcast. It notes when a range last did its part, and which tables have yet to.
type progress struct {
	txn.Cluster

	mu     sync.Mutex
	moved  time.Time
	undone map[base.Key]bool // of the commands that have been sent
}

// Send sends each table's commands apart, so that a table's answers do not wait for another's.
func (p *progress) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	replies := make([]txn.Reply, len(commands))
	var sending sync.WaitGroup
	for first, end := 0, 0; first < len(commands); first = end {
		for end < len(commands) && commands[end].Key.Table() == commands[first].Key.Table() {
			end++
		}
		part, answers := commands[first:end], replies[first:end]
		sending.Go(func() {
			p.note(part, nil)
			copy(answers, p.Cluster.Send(ctx, patience, part...))
			p.note(part, answers)
		})
	}
	sending.Wait()
	return replies
}

// note takes commands, with their replies if those have come.
func (p *progress) note(commands []ranges.Command, replies []txn.Reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, c := range commands {
		p.undone[c.Key] = true
		if replies != nil && replies[i].Err == nil && replies[i].Status == ranges.OK {
			p.moved = time.Now()
			delete(p.undone, c.Key)
		}
	}
}

// stall returns for how long no range has answered, and the tables that are being waited for.
func (p *progress) stall() (_ time.Duration, tables []base.TableID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key := range p.undone {
		if !slices.Contains(tables, key.Table()) {
			tables = append(tables, key.Table())
		}
	}
	return time.Since(p.moved), tables
}

// plan says which of an attempt's tables are slow. If any is, the attempt goes aside, with a lead that puts it among the others there.
func (p *pinner) plan(a *attempt, catalog *meta.Catalog) (lead int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a.slow = among(p.slow, a.tables)
	if len(a.slow) == 0 {
		return 0
	}
	a.arming = p.expect(a)
	others := slices.DeleteFunc(slices.Clone(p.aside), func(other *attempt) bool { return other.arming.ts < catalog.Ceiling })
	if len(others) == 0 {
		lead = leadFor(time.Until(a.arming.expected))
	}
	for _, other := range others {
		lead = max(lead, catalog.LeadOf(other.arming.ts)+leadFor(a.arming.expected.Sub(other.arming.expected)))
	}
	p.aside = append(p.aside, a)
	return max(lead, leastLead)
}

func leadFor(d time.Duration) int { return int(d * leadPerSecond / time.Second) }

// expect says when an attempt's slow tables should have answered. The caller holds p.mu.
func (p *pinner) expect(a *attempt) arming {
	need, known, passes := time.Duration(0), true, 0
	for _, table := range a.slow {
		needed, answered := p.needed[table]
		need, known = max(need, needed), known && answered
	}
	for _, w := range p.waiting {
		if covers(a.tables, w.tables) {
			passes = max(passes, w.passed)
		}
	}
	if known && passes > 0 {
		passes-- // another pin may only have been early
	}
	return arming{expected: time.Now().Add(need + passedAllowance*time.Duration(min(passes, 2))), known: known}
}

// holdsUp reports whether a request that needs none of some tables is waiting, in the queue or among those taken from it.
func (p *pinner) holdsUp(stalled []base.TableID, taken []*pinRequest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	innocent := func(w *pinRequest) bool { return len(among(stalled, w.tables)) == 0 }
	return len(p.aside) > 0 || slices.ContainsFunc(p.waiting, innocent) || slices.ContainsFunc(taken, innocent)
}

// stepAside records that an attempt waits for some tables. No other attempt on those begins until it ends.
func (p *pinner) stepAside(a *attempt, stalled []base.TableID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a.slow, p.slow = append(without(a.slow, stalled), stalled...), append(without(p.slow, stalled), stalled...)
	if !slices.Contains(p.aside, a) {
		p.aside = append(p.aside, a)
	}
	wait.Signal(p.wake)
}

// noteAnswered records whether an attempt's tables were pinned in spite of a stall.
func (p *pinner) noteAnswered(a *attempt, answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.needed == nil {
		p.needed = map[base.TableID]time.Duration{}
	}
	for _, table := range a.tables {
		delete(p.needed, table)
		if answered {
			p.needed[table] = a.needed
		}
	}
}

// arming is what the other pins know of one that is armed aside.
type arming struct {
	ts       base.Timestamp
	expected time.Time // when its slow tables should have answered
	known    bool      // they did the last time
	done     bool
}

func (s arming) isOverdue() bool { return !s.done && (!s.known || time.Since(s.expected) > leastStall) }

func (p *pinner) noteOpened(a *attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a.arming.ts = a.ts
}

func (p *pinner) noteArmed(a *attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a.arming.done = true
}

// isWorthWaitingFor reports whether a pin that has waited for some time should go on waiting for a lower one.
// The lower one may have just become stuck, so it gets only leastStall. That is enough if it has not, since it was expected first.
func (p *pinner) isWorthWaitingFor(lower base.Timestamp, waited time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.aside, func(a *attempt) bool {
		s := a.arming
		return s.ts == lower && (s.done || !s.isOverdue() && waited < leastStall)
	})
}

// finish ends an attempt. quick are the tables that it has shown not to be slow.
func (p *pinner) finish(a *attempt, quick []base.TableID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	same := func(other *attempt) bool { return other == a }
	p.slow, p.aside, p.sealing = without(p.slow, quick), slices.DeleteFunc(p.aside, same), slices.DeleteFunc(p.sealing, same)
	wait.Signal(p.wake)
}

func covers(all, some []base.TableID) bool {
	return !slices.ContainsFunc(some, func(t base.TableID) bool { return !slices.Contains(all, t) })
}

func without(tables, others []base.TableID) []base.TableID {
	return slices.DeleteFunc(slices.Clone(tables), func(t base.TableID) bool { return slices.Contains(others, t) })
}

func among(tables, others []base.TableID) []base.TableID {
	return without(tables, without(tables, others))
}
