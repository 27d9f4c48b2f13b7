package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Promise names something that the product guarantees.
type Promise string

// The promises that a record is held to.
const (
	KnownAnswers   Promise = "only documented answers"
	Progress       Promise = "a retrying client gets through"
	AtMostOnce     Promise = "a repeat gets the first outcome"
	ChangesOnce    Promise = "an admin's change applies once"
	RealTimeOrder  Promise = "timestamps follow real time"
	Conditions     Promise = "conditions are judged rightly"
	Linearizable   Promise = "point reads are linearizable"
	OneInstant     Promise = "scans and reads of several keys equal the replay"
	ExactInstant   Promise = "an export equals the replay at its timestamp"
	FreshInstant   Promise = "an export has all that was acknowledged before it"
	IdenticalBytes Promise = "resumed bytes are identical"
	RightColumns   Promise = "rows have the columns of their instant"
	FullTerm       Promise = "an export does not end early"
	Expiry         Promise = "an export ends in time, and for ever"
	Unharmed       Promise = "no write or pin waits for an export node"
	ExactPurge     Promise = "a purge deletes just the rows that match, for good"
	WholeSource    Promise = "every instant of a source is a state that it had"
	Healing        Promise = "the cluster heals"
	Cleanup        Promise = "cleanup takes under 60 s"
)

// Verdict is the result of checking a record.
type Verdict struct {
	Broken map[Promise][]string // the evidence, by promise; empty if all were kept

	Committed, Failed, Abandoned  int // transactions
	InDoubt, Repeats              int // attempts: without an outcome; after one
	Reads, Views                  int
	Unjudged                      int // answers that differ from the replay, but may show a transaction that was never settled
	Changes                       int // by admins
	ColumnChanges                 int
	SourceInstants                int
	RegularCopies                 int
	Exports, Fetches, Refusals    int // Refusals are 410s
	FetchedBytes                  int64
	CommandCopies, CommandResumes int // files from the pull command; those of them that it resumed
	CleanupTime                   time.Duration
	Traffic

	Faults     []Fault
	WriteWaits []Span // of transactions, from the first attempt to the outcome
	// Bystanders are the WriteWaits of transactions that were never sent to a fault's target. They
	// leave out the time that a client takes to give up on a silent node.
	Bystanders  []Span
	Pins        []Span // of requests for new instants that were never sent to a fault's target
	StalledPull []Span
}

type checker struct {
	Verdict
	txns    map[int64]*txn
	commits []*txn // in timestamp order
	rows    map[Key]*timeline
	exports map[string]*export
	views   []*View
	columns []*ColumnEvent
	pins    [][]Call
	expired []Call // runs of the pull command
}

func (c *checker) broke(p Promise, format string, args ...any) {
	c.Broken[p] = append(c.Broken[p], fmt.Sprintf(format, args...))
}

// Check holds a record to every promise.
func Check(events []Event) Verdict {
	c := &checker{txns: map[int64]*txn{}, rows: map[Key]*timeline{}, exports: map[string]*export{}}
	c.Broken = map[Promise][]string{}
	for _, e := range events {
		c.file(e)
	}
	for _, t := range c.txns {
		c.settle(t)
	}
	for _, tries := range c.pins {
		if span := (Span{tries[0].Start, tries[len(tries)-1].End}); c.checkBystander("a pin", span, tries) {
			c.Pins = append(c.Pins, span)
		}
	}
	slices.SortFunc(c.commits, func(a, b *txn) int { return cmp.Compare(a.outcome.TS, b.outcome.TS) })
	c.checkOrder()
	c.replay()
	c.checkViews()
	for key, line := range c.rows {
		c.checkReads(key, line)
	}
	for _, t := range c.txns {
		c.checkFailure(t)
	}
	c.checkExports()
	c.checkColumns(c.columns)
	return c.Verdict
}

// file adds an event to the checker's records. A transaction or an export is recorded before whatever refers to it.
func (c *checker) file(e Event) {
	switch {
	case e.Txn != nil:
		c.txns[e.Txn.ID] = &txn{Txn: e.Txn}
	case e.Attempt != nil:
		t := c.txns[e.Attempt.Txn]
		t.attempts = append(t.attempts, e.Attempt)
	case e.Read != nil && (e.Read.OK() || e.Read.Code == "row_not_found"):
		line := c.timeline(e.Read.Key)
		line.reads = append(line.reads, e.Read)
	case e.Read != nil && e.Read.Final():
		c.broke(KnownAnswers, "read of %v: %v", e.Read.Key, e.Read.Call)
	case e.View != nil && e.View.OK():
		c.views = append(c.views, e.View)
	case e.View != nil && e.View.Final():
		c.broke(KnownAnswers, "read of several rows: %v", e.View.Call)
	case e.Pin != nil:
		c.pins = append(c.pins, e.Pin)
	case e.Export != nil:
		c.exports[e.Export.ID] = &export{Export: e.Export}
	case e.Fetch != nil:
		x := c.exports[e.Fetch.Export]
		x.fetches = append(x.fetches, e.Fetch)
	case e.Release != nil:
		x := c.exports[e.Release.Export]
		x.releases = append(x.releases, e.Release)
	case e.Change != nil:
		c.checkChange(e.Change)
	case e.Columns != nil:
		c.columns = append(c.columns, e.Columns)
	case e.Stall != nil:
		c.StalledPull = append(c.StalledPull, *e.Stall)
	case e.Fault != nil:
		c.Faults = append(c.Faults, *e.Fault)
	case e.CommandExpiry != nil:
		c.expired = append(c.expired, *e.CommandExpiry)
	case e.SourceAt != 0:
		c.SourceInstants++
	case e.RegularCopy:
		c.RegularCopies++
	case e.Cleanup != nil:
		c.CleanupTime = e.Cleanup.Length()
	case e.Traffic != nil:
		c.Traffic = *e.Traffic
	case e.Complaint != nil:
		c.broke(e.Complaint.Promise, "at %.3fs: %s", e.Complaint.At.Seconds(), e.Complaint.Detail)
	}
}

// txn is a transaction with all that clients learnt of it.
type txn struct {
	*Txn
	attempts []*Attempt
	outcome  *Attempt // the first answer that settled it; nil if none did
	span     Span     // from the first attempt to that answer
}

func (t *txn) String() string {
	text := fmt.Sprintf("transaction %d", t.ID)
	for _, op := range t.Ops[:min(len(t.Ops), 4)] {
		text += " " + string(op.AppendJSON(nil, fmt.Sprint(op.Table)))
	}
	for _, a := range t.attempts[max(0, len(t.attempts)-6):] {
		text += fmt.Sprintf("\n    %v ts=%d", a.Call, a.TS)
	}
	return text
}

// settle works out a transaction's outcome. A transaction that was only ever refused is assumed
// to have written nothing. If it did write, reads and exports will not match the replay.
func (c *checker) settle(t *txn) {
	slices.SortFunc(t.attempts, func(a, b *Attempt) int { return cmp.Compare(a.End, b.End) })
	t.span.Start = forever
	doubted := false
	var tries []Call // up to the outcome
	for _, a := range t.attempts {
		if t.outcome == nil {
			tries = append(tries, t.asAnswered(a))
		}
		t.span.Start = min(t.span.Start, a.Start)
		switch {
		case a.InDoubt():
			doubted = true
			c.InDoubt++
		case a.Refused():
		case !a.OK() && a.Code != "condition_failed" && a.Code != "overflow":
			c.broke(KnownAnswers, "%v", t)
		case t.outcome == nil:
			t.outcome, t.span.End = a, a.End
		case a.TS != t.outcome.TS:
			c.broke(AtMostOnce, "%v", t)
		default:
			c.Repeats++
		}
	}
	switch {
	case t.outcome == nil && doubted:
		c.broke(Progress, "never settled: %v", t)
		c.noteUnsettled(t)
		return
	case t.outcome == nil:
		c.Abandoned++
		if len(tries) > 0 {
			c.checkBystander(t, tries[0].Span, tries)
		}
		return
	case t.outcome.OK():
		c.Committed++
		c.commits = append(c.commits, t)
	default:
		c.Failed++
	}
	c.WriteWaits = append(c.WriteWaits, t.span)
	if c.checkBystander(t, t.span, tries) {
		c.Bystanders = append(c.Bystanders, t.span)
	}
}

// asAnswered returns an attempt with the status that the node gave. The Go client reports a missing table as an unknown outcome
// while another call for the transaction is under way or in doubt, and that doubt is not the node's.
func (t *txn) asAnswered(a *Attempt) Call {
	call := a.Call
	explains := func(b *Attempt) bool { return b != a && (b.Overlaps(a.Span) || b.InDoubt() && b.End < a.Start) }
	if call.Code == TableMissing && slices.ContainsFunc(t.attempts, explains) {
		call.Status = 404
	}
	return call
}

// checkBystander reports whether a request was never sent to a fault's target.
// If so, it holds the request to the wait limit of the fault in which it began.
func (c *checker) checkBystander(what any, span Span, tries []Call) bool {
	if slices.ContainsFunc(tries, c.metTarget) {
		return false
	}
	failed := slices.ContainsFunc(tries, func(try Call) bool { return try.Status == 429 || try.Status >= 500 })
	for _, f := range c.Faults {
		if f.WaitLimit > 0 && f.Overlaps(Span{span.Start, span.Start}) && (failed || span.Length() > f.WaitLimit) {
			c.broke(Unharmed, "during %s %v: %v\n    was tried as %v", f.Kind, f.Span, what, tries)
		}
	}
	return true
}

func (c *checker) metTarget(try Call) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool {
		return f.Overlaps(try.Span) && (slices.Contains(f.Nodes, try.Node) || try.Node == AnyStorageNode && !f.OfExportNodes)
	})
}

const forever = time.Duration(1<<63 - 1)

// checkOrder finds commits that were sent after one with a higher timestamp was acknowledged.
func (c *checker) checkOrder() {
	var sentLast *txn
	for i, t := range c.commits {
		if i > 0 && c.commits[i-1].outcome.TS == t.outcome.TS {
			c.broke(RealTimeOrder, "one timestamp for %v\n  and %v", c.commits[i-1], t)
		}
		if sentLast == nil || t.span.Start > sentLast.span.Start {
			sentLast = t
		} else if t.span.End < sentLast.span.Start {
			c.broke(RealTimeOrder, "%v\n  was acknowledged before, but is ordered after, %v", t, sentLast)
		}
	}
}
