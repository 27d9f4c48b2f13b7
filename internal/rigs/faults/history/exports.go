package history

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// endsWithin is how long a node may go on serving an export that has ended.
const endsWithin = 5 * time.Second

// export is an export with all that clients did to it.
type export struct {
	*Export
	fetches  []*Fetch
	releases []*Release
	// overBudget is the first moment at which it can have held more than its budget.
	overBudget time.Duration
}

func (x *export) String() string {
	return fmt.Sprintf("export %s (table %d, %s, ts %d, lease %v, created %v)", x.ID, x.Table, x.Format, x.TS, x.Lease, x.Span)
}

// file is the model's rendering of an export.
type file struct {
	bytes   []byte
	rowEnds []int64 // a CSV header counts
	rows    int64
}

func (c *checker) checkExports() {
	keys := slices.SortedFunc(maps.Keys(c.rows), Key.compare)
	lines := make([]*timeline, len(keys))
	for i, key := range keys {
		lines[i] = c.rows[key]
	}
	// firstAck[i] is the commit, from the ith on, that was acknowledged first.
	firstAck := slices.Clone(c.commits)
	for i := len(firstAck) - 2; i >= 0; i-- {
		if firstAck[i+1].span.End < firstAck[i].span.End {
			firstAck[i] = firstAck[i+1]
		}
	}
	var f file
	for _, x := range slices.SortedFunc(maps.Values(c.exports), func(a, b *export) int { return cmp.Compare(a.Start, b.Start) }) {
		c.Exports++
		f.render(x, keys, lines)
		c.checkInstant(x, firstAck)
		exactUntil := tableExactUntil(x.Table, keys, lines)
		if difference := x.differenceFrom(&f); difference == "" {
			for _, fetch := range x.fetches {
				c.checkBytes(x, fetch, &f)
			}
		} else if !c.excuses(exactUntil, x.Span) {
			c.broke(ExactInstant, "%v%s", x, difference)
		}
		x.overBudget = forever
		if x.Budget > 0 {
			x.overBudget = min(x.passesBudget(keys, lines), exactUntil)
		}
		c.checkEnd(x)
	}
	for _, run := range c.expired {
		if !endedForBudget(run.Message) || !c.diskWasFull(run.Span) {
			c.broke(FullTerm, "no cause for the end of the pull command's export: %v", run)
		}
	}
}

// endedForBudget reports whether the pull command's messages end with that reason. Earlier lines may tell of an earlier run's export.
func endedForBudget(messages string) bool {
	return strings.HasSuffix(strings.TrimSpace(messages), "snapshot expired: it held more storage than it was allowed")
}

// passesBudget returns when the writes that had been sent first replaced more of the export's rows, as NDJSON, than its budget allows.
func (x *export) passesBudget(keys []Key, lines []*timeline) time.Duration {
	type version struct {
		replaced time.Duration
		bytes    int
	}
	var held []version
	for i, key := range keys {
		states, at := lines[i].states, lines[i].at(x.TS)
		if key.Table == x.Table && states[at].row != nil && at+1 < len(states) {
			held = append(held, version{states[at+1].earliest, len(states[at].row.appendLine(nil, key, "ndjson"))})
		}
	}
	slices.SortFunc(held, func(a, b version) int { return cmp.Compare(a.replaced, b.replaced) })
	var total int64
	for _, v := range held {
		total += int64(v.bytes)
		if total > x.Budget {
			return v.replaced
		}
	}
	return forever
}

func (f *file) render(x *export, keys []Key, lines []*timeline) {
	*f = file{bytes: f.bytes[:0], rowEnds: f.rowEnds[:0]}
	if x.Format == "csv" {
		f.bytes = appendCSVHeader(f.bytes, x.Table)
		f.rowEnds = append(f.rowEnds, int64(len(f.bytes)))
	}
	for i, key := range keys {
		if key.Table != x.Table {
			continue
		}
		if row := lines[i].states[lines[i].at(x.TS)].row; row != nil {
			f.bytes = row.appendLine(f.bytes, key, x.Format)
			f.rowEnds = append(f.rowEnds, int64(len(f.bytes)))
			f.rows++
		}
	}
}

// Checksum returns an export's checksum as the interface defines it.
func Checksum(file []byte) string {
	var sum uint64
	for line := range bytes.Lines(file) {
		sum += uint64(crc32.ChecksumIEEE(line))
	}
	return fmt.Sprintf("%016x", sum)
}

// pinned returns when the export's instant was asked for.
func (x *export) pinned() Span {
	if x.Named != nil {
		return *x.Named
	}
	return x.Span
}

func (c *checker) checkInstant(x *export, firstAck []*txn) {
	if x.Named != nil && x.TS != x.NamedTS {
		c.broke(ExactInstant, "%v is not at its named snapshot's %d", x, x.NamedTS)
	}
	later := sort.Search(len(c.commits), func(i int) bool { return c.commits[i].outcome.TS > x.TS })
	if later < len(firstAck) && firstAck[later].span.End < x.pinned().Start {
		c.broke(FreshInstant, "%v lacks %v", x, firstAck[later])
	}
}

// differenceFrom says how the export's totals or body differ from the replay, if they do.
func (x *export) differenceFrom(f *file) string {
	if x.Body != "" && x.Body != string(f.bytes) {
		return fmt.Sprintf("\n  has, wrongly: %q\n  lacks: %q", linesOnlyIn(x.Body, string(f.bytes)), linesOnlyIn(string(f.bytes), x.Body))
	}
	if sum := Checksum(f.bytes); x.Rows != f.rows || x.Bytes != int64(len(f.bytes)) || x.Checksum != sum {
		return fmt.Sprintf(" has %d rows, %d bytes, checksum %s; the replay has %d, %d, %s", x.Rows, x.Bytes, x.Checksum, f.rows, len(f.bytes), sum)
	}
	return ""
}

// linesOnlyIn returns the first few lines of a that b does not have.
func linesOnlyIn(a, b string) (only []string) {
	inB := map[string]bool{}
	for line := range strings.Lines(b) {
		inB[line] = true
	}
	for line := range strings.Lines(a) {
		if !inB[line] && len(only) < 5 {
			only = append(only, line)
		}
	}
	return only
}

func (c *checker) checkBytes(x *export, fetch *Fetch, f *file) {
	if !fetch.OK() {
		return
	}
	c.Fetches++
	c.FetchedBytes += fetch.Bytes
	switch fetch.How {
	case ByResumedCommand:
		c.CommandResumes++
		fallthrough
	case ByCommand:
		c.CommandCopies++
	}
	end, size := fetch.Offset+fetch.Bytes, int64(len(f.bytes))
	problem := ""
	switch {
	case end > size || crc32.ChecksumIEEE(f.bytes[fetch.Offset:end]) != fetch.CRC:
		problem = "wrong bytes"
	case !fetch.Whole:
	case fetch.PageBytes == 0 && end != min(fetch.Until, size):
		problem = "a proper ending in the wrong place"
	case fetch.PageBytes > 0:
		row, onRowEnd := slices.BinarySearch(f.rowEnds, end)
		oneRow := row == 0 || f.rowEnds[row-1] <= fetch.Offset
		if !onRowEnd && size > 0 || fetch.Bytes > fetch.PageBytes && !oneRow || fetch.LastPage != (end == size) {
			problem = "a page that ends wrongly"
		}
	}
	if problem != "" {
		c.broke(IdenticalBytes, "%v: %s: %+v", x, problem, fetch.describe())
	}
}

func (f *Fetch) describe() string {
	return fmt.Sprintf("%d bytes from %d by %s, %v", f.Bytes, f.Offset, f.How, f.Call)
}

// checkEnd requires that every 410 has a cause, and that every node refuses the export soon after its end.
func (c *checker) checkEnd(x *export) {
	ended := x.End + x.Lease
	for _, r := range x.releases {
		if r.Below == 0 && r.OK() {
			ended = min(ended, r.End)
		}
	}
	for _, f := range x.fetches {
		switch {
		case f.Status == 410 && f.Code == "snapshot_expired":
			c.Refusals++
			if !c.explained(x, f) {
				c.broke(FullTerm, "%v: no cause for the reason %q: %s", x, f.Reason, f.describe())
			}
			if f.Reason != "released" {
				ended = min(ended, f.End)
			}
		case f.Final() && !f.OK():
			c.broke(KnownAnswers, "%v: %s", x, f.describe())
		}
	}
	for _, f := range x.fetches {
		if f.OK() && f.Start > ended+endsWithin {
			c.broke(Expiry, "%v had ended by %v, but served %s", x, ended, f.describe())
		}
	}
}

func (c *checker) explained(x *export, gone *Fetch) bool {
	switch gone.Reason {
	case "lease":
		return gone.End >= x.pinned().Start+x.Lease
	case "idle":
		return x.longestSilence(gone.End) >= x.Idle
	case "budget":
		return gone.End >= x.overBudget || c.diskWasFull(Span{x.pinned().Start, gone.End})
	case "recovered":
		return slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.Recovers && f.Overlaps(Span{x.pinned().Start, gone.End}) })
	case "released":
		return slices.ContainsFunc(x.releases, func(r *Release) bool {
			return r.Start < gone.End && (r.Below == 0 || gone.Offset < r.Below)
		})
	}
	return false
}

func (c *checker) diskWasFull(during Span) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.EvictsPins && f.Overlaps(during) })
}

// longestSilence returns the longest that the server can have gone without a request for bytes.
func (x *export) longestSilence(until time.Duration) (longest time.Duration) {
	last := x.Start
	for _, f := range x.fetches {
		if f.OK() && f.End <= until {
			longest, last = max(longest, f.End-last), f.Start
		}
	}
	return max(longest, until-last)
}
