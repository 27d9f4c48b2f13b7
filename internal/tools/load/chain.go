package load

// Changes are right only for the rows that they lead from. So a table's label names the instant of which it is a copy, and a load of changes moves that on.
// While the changes are being applied, it names that very load, which is then the only one that may follow.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

const (
	assumeBaseAdvice = "if you are sure that they lead from the table's rows, pass --assume-base"
	orderAdvice      = "give the files in their order, and leave out none"
	mismatchAdvice   = "apply the changes that lead on from there first, or load a whole copy with --replace"
	underWayPrefix   = "part of the way to "
)

// unknown stands for rows that are not known.
var unknown base.Instant

var errUnknownStep = errors.New("nothing shows which rows these changes lead from, as when they have come through a pipe, " +
	"or without the hidden file that pull keeps beside them: " + assumeBaseAdvice)

// chain is the instants that some files lead through, in order. Each file has whole rows, so together they lead from any of those to the last.
type chain []base.Instant

// chainOf returns the chain of some files, which has a zero instant wherever that is not known.
func chainOf(files []File) (c chain, _ error) {
	for len(files) > 0 {
		first, parts := files[0], map[int]bool{}
		for ; len(files) > 0 && files[0].Step == first.Step; files = files[1:] {
			parts[files[0].Part] = true
		}
		if len(parts) < first.Parts {
			return nil, fmt.Errorf("the changes up to %s have %d parts, and %d are given: give all of them together", first.To, first.Parts, len(parts))
		}
		switch last := c.last(); {
		case c != nil && last == first.From:
		case last == unknown || first.From == unknown:
			c = append(c, first.From)
		default:
			return nil, fmt.Errorf("%s leads from %s, and the file before it to %s: %s", first.Name, first.From, last, orderAdvice)
		}
		c = append(c, first.To)
	}
	return c, c.checkGaps()
}

// checkGaps takes changes whose instants are not known to lead forwards, in one table and slice.
func (c chain) checkGaps() error {
	for i := 1; i < len(c); i++ {
		before, after := c[i-1], c[i:].firstKnown()
		if c[i] == unknown && before != unknown && after != unknown && !after.MayFollow(before.String()) {
			return fmt.Errorf("the files have %s after %s: %s", after, before, orderAdvice)
		}
	}
	return nil
}

func (c chain) firstKnown() base.Instant { return cmp.Or(c...) }

func (c chain) last() base.Instant {
	if len(c) == 0 {
		return unknown
	}
	return c[len(c)-1]
}

// underWay returns the label of a table that has only some of the changes.
func (c chain) underWay() string {
	sum := sha256.Sum256(fmt.Append(nil, []base.Instant(c)))
	return fmt.Sprintf("%s%s (load %x)", underWayPrefix, c.last(), sum[:8])
}

// admits returns why the changes do not lead from the rows of a table with some label, or nil.
func (c chain) admits(label string, assumeBase bool) error {
	mismatch := c.mismatch(label)
	switch {
	case mismatch != nil || assumeBase:
		return mismatch
	case slices.Contains(c, unknown):
		return errUnknownStep
	case label == "":
		return fmt.Errorf("the changes lead from %s, and nothing shows that the table has those rows: load that copy with --replace, or, %s once", c[0], assumeBaseAdvice)
	}
	return nil
}

// mismatch returns an error if what is known of the chain contradicts a label.
func (c chain) mismatch(label string) error {
	switch known := c.firstKnown(); {
	case label == "" || label == c.underWay() || slices.ContainsFunc(c, func(i base.Instant) bool { return i.String() == label }):
		return nil
	case c[0] != unknown:
		return fmt.Errorf("the changes lead from %s, but the table is %s: %s", c[0], label, mismatchAdvice)
	case strings.HasPrefix(label, underWayPrefix):
		return fmt.Errorf("the table is %s: run that load again first, or load a whole copy with --replace", label)
	case known != unknown && !known.MayFollow(label):
		return fmt.Errorf("the changes lead to %s, but the table is %s: %s", known, label, mismatchAdvice)
	}
	return nil
}

// labelling is a load's part in its table's label.
type labelling struct {
	chain  chain // nil if the load gives the table no label
	label  string
	copyOf base.Instant // of a load that is one whole copy
}

// planLabel refuses changes that are out of turn. A whole copy gives its label to a table that is to have no other rows.
func (j *job) planLabel(ctx context.Context, table string, files []File) error {
	c, err := chainOf(files)
	if !j.opts.Changes {
		if len(files) != 1 || c[0] != base.NoRows || j.skipsLines() {
			return nil
		}
		j.labelling.copyOf = c.last()
		if j.makesWhole() || IsEmpty(ctx, j.cluster, table) {
			j.labelling.chain = c
		}
		return nil
	} else if err != nil {
		return err
	}
	label, err := j.cluster.Label(ctx, table)
	if err == nil {
		j.labelling = labelling{chain: c, label: label}
	} else if !hasNoLabels(err) {
		return err
	}
	if c[0] == base.NoRows && IsEmpty(ctx, j.cluster, table) {
		label = base.NoRows.String()
	}
	return c.admits(label, j.opts.AssumeBase)
}

func (j *job) skipsLines() bool { return j.opts.SkipLines+j.opts.SkipFooter > 0 }

// hasNoLabels tells the answers of a cluster before version 7.
func hasNoLabels(err error) bool {
	return client.CodeOf(err) == client.BadRequest || client.CodeOf(err) == client.NotFound
}

// addRows is [job.write] for other rows than changes. The table first loses its label, unless they are the very copy that this names.
func (j *job) addRows(ctx context.Context, table string) error {
	label, err := j.cluster.Label(ctx, table)
	if err != nil && !hasNoLabels(err) {
		return err
	}
	if label != "" && label != j.labelling.copyOf.String() {
		j.labelling.label = label
		err = j.relabel(ctx, table, "")
		if err != nil {
			return err
		}
		j.report.Notes = append(j.report.Notes, fmt.Sprintf("with these rows, the table no longer counts as %s", label))
	}
	return j.write(ctx, table)
}

// applyChanges is [job.write] for changes.
func (j *job) applyChanges(ctx context.Context, table string) error {
	c := j.labelling.chain
	if c == nil {
		return j.write(ctx, table)
	}
	if err := j.relabel(ctx, table, c.underWay()); err != nil {
		return err
	}
	if err := j.write(ctx, table); err != nil {
		return err
	}
	if j.skipsLines() && c.last() != unknown { // the table lacks some of the changes
		return nil
	}
	return j.relabel(ctx, table, c.last().String())
}

func (j *job) relabel(ctx context.Context, table, label string) error {
	err := j.cluster.SetLabel(ctx, table, j.labelling.label, label)
	if err != nil {
		return fmt.Errorf("recording which changes the table has: %w", err)
	}
	j.labelling.label = label
	return nil
}

// labelCopy follows a load that has succeeded, which stands whatever becomes of the label.
func (j *job) labelCopy(ctx context.Context, table string) {
	if j.labelling.chain == nil {
		return
	}
	var err error
	if j.labelling.label, err = j.cluster.Label(ctx, table); err == nil {
		err = j.relabel(ctx, table, j.labelling.chain.last().String())
	}
	if err != nil && !hasNoLabels(err) {
		j.report.Notes = append(j.report.Notes, fmt.Sprintf("could not record which copy the table has, so its first changes need --assume-base: %v", err))
	}
}
