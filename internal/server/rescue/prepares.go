package rescue

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// clockSpread is more than the nodes' copies of the cluster's clock differ by.
const clockSpread = time.Second

// withPrepares adds, to some undecoded lines, the prepares that their verdicts commit, as far as a log still has those.
// A verdict has no rows, and a cluster that has lost it aborts the prepares.
func withPrepares(lines []line, log *raftlog.Log) []line {
	wanted := map[ranges.TxnID]bool{}
	var oldest base.Time
	for _, l := range lines {
		for _, v := range l.verdicts() {
			if v.TS == 0 || v.Txn.Began == 0 {
				continue
			}
			if len(wanted) == 0 || v.Txn.Began < oldest {
				oldest = v.Txn.Began
			}
			wanted[v.Txn] = true
		}
	}
	if len(wanted) == 0 {
		return lines
	}
	var prepares []line
	for _, id := range slices.DeleteFunc(log.Groups(), func(id base.RangeID) bool { return id == base.MetaRange }) {
		prepares = append(prepares, preparesIn(log, id, wanted, oldest.Add(-clockSpread))...)
	}
	return append(prepares, lines...)
}

// preparesIn reads a range's log backwards, until a command was sent before some time.
func preparesIn(log *raftlog.Log, id base.RangeID, wanted map[ranges.TxnID]bool, since base.Time) (found []line) {
	defer func() { slices.Reverse(found) }()
	group := log.Group(id)
	for index, _ := group.LastIndex(); ; index-- {
		entries, err := group.Entries(index, index+1, 0)
		if err != nil { // the log begins here, or has just been cut
			return found
		}
		for _, l := range undecodedLines([]raftlog.Discard{{Range: id, Entry: entries[0]}}) {
			switch c := l.rangeCommand(); {
			case c == nil:
			case c.Prepare != nil && wanted[c.Prepare.Txn]:
				found = append(found, l)
			case c.Now != 0 && c.Now < since:
				return found
			}
		}
	}
}
