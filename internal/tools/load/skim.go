package load

// The nodes parse every row of a hidden table, and refuse a part whose keys do not rise. So NDJSON that looks like a sorted export need
// not be parsed here too. It is only skimmed, and if the nodes refuse it, the load begins again with a check, which finds out why.

import (
	"bytes"
	"context"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// skim stands in for [job.check], and reports whether it could. It reads only the first and the last row of each chunk.
func (j *job) skim(ctx context.Context) bool {
	o, rows := new(ordered), int64(0)
	for _, p := range j.parts {
		if !p.mayBeExport() {
			return false
		}
		for s, err := range inParallel(ctx, p.input.chunks(p.reading.layout), p.skim) {
			o.order.add(s.key)
			if s.rows > 1 {
				o.order.add(s.lastKey)
			}
			if err != nil || o.order.broken { // as it is by a missing key
				return false
			}
			o.stretches, rows = append(o.stretches, s.stretch), rows+s.rows
			p.rows += s.rows
			j.opts.OnProgress(Progress{Checking: true, Rows: rows})
		}
		if p.input.unchanged() != nil {
			return false
		}
	}
	if want := j.opts.ExpectRows; want != nil && rows != *want {
		return false
	}
	j.ordered, j.report.Checked = o, rows
	return true
}

// skimmed is what is known of a chunk that has only been skimmed.
type skimmed struct {
	stretch
	rows    int64
	lastKey []byte
}

func (p *inputFile) skim(c chunk) (skimmed, error) {
	if p.reading.hasDoubtfulTime(c.text) {
		return skimmed{}, errUnknownZone // the check then finds the line, if there is one
	}
	rows, first, last := objectsIn(c.text)
	return skimmed{stretch{mark{p.reading.keyOf(first), int64(len(c.text))}, c.extent(), p, true}, rows, p.reading.keyOf(last)}, nil
}

// mayBeExport reports whether a file is worth skimming, and any of its lines that a node takes would be read here in the same way.
// A node takes a row that leaves out a column.
func (p *inputFile) mayBeExport() bool {
	return !p.reading.opts.everyColumn && p.input.plain && !p.input.whole && p.input.opts.SkipFooter == 0 && p.input.ends == schema.LF && p.reading.newConverter().exactJSON
}

// objectsIn counts some lines, and returns the first and the last. It returns none unless each begins as an object does, and has a line feed.
func objectsIn(text []byte) (count int64, first, last []byte) {
	for last = range bytes.Lines(text) {
		if last[0] != '{' || last[len(last)-1] != '\n' {
			return 0, nil, nil
		}
		count++
		if count == 1 {
			first = last
		}
	}
	return count, first, last
}

// keyOf returns the key of a row that a node would take, or nil.
func (r *reading) keyOf(object []byte) []byte {
	row, err := r.table.ParseRow(nil, object)
	if err != nil {
		return nil
	}
	return r.table.AppendKey(nil, row)
}
