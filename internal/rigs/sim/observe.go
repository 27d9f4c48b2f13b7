package sim

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const pinFinished = "a pin is finished"

var statusNames = map[ranges.Status]string{
	ranges.OK: "ok", ranges.Moved: "moved", ranges.Wait: "wait", ranges.Die: "die", ranges.Stale: "stale",
	ranges.Failed: "failed", ranges.Aborted: "aborted", ranges.Repeated: "repeated", ranges.Refused: "refused",
}

// observe notes what an entry did when it committed. reply is nil if the answer has to wait.
func (w *world) observe(g *group, encoded []byte, reply statemachine.Reply) {
	if g.id == base.MetaRange {
		w.observeMeta(encoded, reply.(*meta.Result))
		return
	}
	var c ranges.Command
	must.Get(c.UnmarshalMsg(encoded))
	name, detail := describe(&c)
	result, _ := reply.(*ranges.Result)
	status := "waits"
	if result != nil {
		status = statusNames[result.Status]
	}
	w.mark(name + ": " + status)
	w.tracef("range %d: %s %x %+v: %s", g.id, name, c.Key, detail, status)

	switch {
	case status != "ok":
	case c.OnePhase != nil:
		w.history.sawCommit(result.TS, w.moment())
	case c.Split != nil:
		report := g.witness.asRange().Report()
		if report.InFlight {
			w.mark("a split carries a transaction")
		}
		if report.HistoryBytes > 0 {
			w.mark("a split carries history")
		}
	}
}

func describe(c *ranges.Command) (name string, detail any) {
	switch {
	case c.OnePhase != nil:
		return "one phase", c.OnePhase.TS
	case c.Prepare != nil:
		return "prepare", c.Prepare.Txn
	case c.Decide != nil:
		return "decide", ranges.Commit{Txn: c.Decide.Txn, TS: c.Decide.TS}
	case c.Findings != nil:
		return "findings", *c.Findings
	case c.Commit != nil:
		return "commit", *c.Commit
	case c.Abort != nil:
		return "abort", *c.Abort
	case c.Arm != 0:
		return "arm", c.Arm
	case c.Seal != 0:
		return "seal", c.Seal
	case c.Unpin != nil:
		return "unpin", c.Unpin
	case c.Split != nil:
		return "split", c.Split.Right
	case c.Freeze != nil:
		return "freeze", *c.Freeze
	}
	return "tick", c.Now
}

func (w *world) observeMeta(encoded []byte, result *meta.Result) {
	var c meta.Command
	must.Get(c.UnmarshalMsg(encoded))
	w.tracef("meta: %+v: %+v", c, *result)
	switch {
	case c.VerdictBatch != nil:
		for i, verdict := range result.VerdictReplies {
			w.observeVerdictReply(c.VerdictBatch.Verdicts[i].TS, verdict.TS)
		}
	case c.Retiring != nil:
		w.foundSuccessors()
	case c.Cut != 0 && result.Err != nil:
		w.mark("a pin is abandoned before its cut")
	case c.FinishPin != nil && result.Err != nil:
		w.mark("a pin is abandoned after its seal")
	case c.Claim != nil && result.Created:
		w.mark("an export of a named snapshot")
	}
}

func (w *world) observeVerdictReply(asked, stands base.Timestamp) {
	if stands != 0 {
		w.history.sawCommit(stands, w.moment())
	}
	switch {
	case asked == stands:
	case stands == 0:
		w.mark("a request for a commit is overruled")
	case asked == 0:
		w.mark("an orphan turns out to have committed")
	default:
		w.mark("a request is heard twice")
	}
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%12v %s\n", w.now, fmt.Sprintf(format, args...))
	}
}
