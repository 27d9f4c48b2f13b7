package history

import "time"

// A transaction that was never settled breaks [Progress], and has no timestamp at which to replay it. It may have
// committed all the same, so once it has been sent, its rows may differ from the replay without being wrong.

// noteUnsettled marks the rows of such a transaction.
func (c *checker) noteUnsettled(t *txn) {
	for _, op := range t.Ops {
		line := c.timeline(op.Key)
		line.exactUntil = min(line.exactUntil, t.span.Start)
	}
}

// excuses reports whether an answer that differs from the replay came late enough to show such a transaction, and counts it if so.
func (c *checker) excuses(exactUntil time.Duration, answer Span) bool {
	if answer.End < exactUntil {
		return false
	}
	c.Unjudged++
	return true
}

// tableExactUntil returns when the first such transaction was sent to any row of a table.
func tableExactUntil(table int, keys []Key, lines []*timeline) time.Duration {
	until := forever
	for i, key := range keys {
		if key.Table == table {
			until = min(until, lines[i].exactUntil)
		}
	}
	return until
}
