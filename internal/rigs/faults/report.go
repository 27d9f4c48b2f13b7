package faults

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// The first evidence says when it went wrong, and the last exports say which rows did.
const shownAtEachEnd = 15

// Report writes a verdict for people to read.
func Report(out io.Writer, v history.Verdict) {
	fmt.Fprintf(out, "\ntransactions  %d committed, %d failed a condition, %d refused and abandoned; %d attempts in doubt, %d repeats\n",
		v.Committed, v.Failed, v.Abandoned, v.InDoubt, v.Repeats)
	fmt.Fprintf(out, "point reads   %d\n", v.Reads)
	fmt.Fprintf(out, "several rows  %d pages and reads\n", v.Views)
	fmt.Fprintf(out, "admin changes %d, and %d of columns\n", v.Changes, v.ColumnChanges)
	fmt.Fprintf(out, "exports       %d, in %d parts of %d MB together; %d answers of 410\n", v.Exports, v.Fetches, v.FetchedBytes/1e6, v.Refusals)
	fmt.Fprintf(out, "a source      %d instants\n", v.SourceInstants)
	fmt.Fprintf(out, "Go clients    %d writes to streams, %d requests for a base\n", v.StreamWrites, v.BaseRequests)
	fmt.Fprintf(out, "pull command  %d copies, %d of them resumed after a kill\n", v.CommandCopies, v.CommandResumes)
	if v.RegularCopies > 0 {
		fmt.Fprintf(out, "regular data  %d copies\n", v.RegularCopies)
	}
	if v.Unjudged > 0 {
		fmt.Fprintf(out, "not judged    %d answers that differ from the replay, but may show a transaction that was never settled\n", v.Unjudged)
	}
	if v.CleanupTime > 0 {
		fmt.Fprintf(out, "cleanup       %.1f s\n", v.CleanupTime.Seconds())
	}
	fmt.Fprintln(out)
	if len(v.Faults) > 0 {
		reportFaults(out, v)
	} else {
		reportOutages(out, "write outages", v.WriteWaits)
		reportOutages(out, "download pauses", v.StalledPull)
	}
	reportBreaches(out, v, shownAtEachEnd)
	if len(v.Broken) == 0 {
		fmt.Fprintf(out, "\nEvery promise held: %d faults injected, %d operations checked.\n",
			len(v.Faults), v.Committed+v.Failed+v.Abandoned+v.Repeats+v.Reads+v.Views+v.Changes+v.Exports+v.Fetches+v.Refusals)
	}
}

// reportBreaches lists so many of the first and of the last breaches of each promise.
func reportBreaches(out io.Writer, v history.Verdict, atEachEnd int) {
	for _, promise := range slices.Sorted(maps.Keys(v.Broken)) {
		evidence := v.Broken[promise]
		fmt.Fprintf(out, "\nBROKEN: %s (%d times)\n", promise, len(evidence))
		for i, e := range evidence {
			if i < atEachEnd || i >= len(evidence)-atEachEnd {
				fmt.Fprintf(out, "- %s\n", e)
			} else if i == atEachEnd {
				fmt.Fprintf(out, "- %d more, which are in %s beside the record\n", len(evidence)-2*atEachEnd, breachesFile)
			}
		}
	}
}

func reportFaults(out io.Writer, v history.Verdict) {
	type tally struct {
		count                                  int
		write, bystander, pin, download, whole time.Duration
	}
	byKind := map[string]tally{}
	writes, bystanders, downloads := longestByFault(v.Faults, v.WriteWaits), longestByFault(v.Faults, v.Bystanders), longestByFault(v.Faults, v.StalledPull)
	pins := longestByFault(v.Faults, v.Pins)
	for i, f := range v.Faults {
		t := byKind[f.Kind]
		byKind[f.Kind] = tally{t.count + 1, max(t.write, writes[i]), max(t.bystander, bystanders[i]), max(t.pin, pins[i]), max(t.download, downloads[i]), max(t.whole, f.Repair)}
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "fault\ttimes\tlongest write\tthrough other nodes\tpin through other nodes\tlongest download pause\tlongest to full replication")
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		t := byKind[kind]
		fmt.Fprintf(table, "%s\t%d\t%.2f s\t%.2f s\t%.2f s\t%.2f s\t%.1f s\n", kind, t.count, t.write.Seconds(), t.bystander.Seconds(), t.pin.Seconds(), t.download.Seconds(), t.whole.Seconds())
	}
}

// longestByFault blames each wait on the fault with which it shares most time.
func longestByFault(faults []history.Fault, waits []history.Span) []time.Duration {
	lengths := make([]time.Duration, len(faults))
	for _, w := range waits {
		culprit, most := 0, time.Duration(0)
		for i, f := range faults {
			if shared := min(w.End, f.End) - max(w.Start, f.Start); shared > most {
				culprit, most = i, shared
			}
		}
		if most > 0 {
			lengths[culprit] = max(lengths[culprit], w.Length())
		}
	}
	return lengths
}

func longest(waits []history.Span, during history.Span) (length time.Duration) {
	for _, w := range waits {
		if w.Overlaps(during) {
			length = max(length, w.Length())
		}
	}
	return length
}

// reportOutages lists when clients waited long, to be matched with faults that came from outside.
func reportOutages(out io.Writer, what string, waits []history.Span) {
	const long = 500 * time.Millisecond
	var outages []history.Span
	for _, w := range slices.SortedFunc(slices.Values(waits), func(a, b history.Span) int { return cmp.Compare(a.Start, b.Start) }) {
		switch last := len(outages) - 1; {
		case w.Length() < long:
		case last >= 0 && outages[last].Overlaps(w):
			outages[last].End = max(outages[last].End, w.End)
		default:
			outages = append(outages, w)
		}
	}
	fmt.Fprintf(out, "%s of %v or more: %d\n", what, long, len(outages))
	for _, o := range outages {
		fmt.Fprintf(out, "  %v  longest wait %.2f s\n", o, longest(waits, o).Seconds())
	}
}
