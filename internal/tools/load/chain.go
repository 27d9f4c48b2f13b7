package load

// Changes are right only for the rows that they lead from. So a table's label names the instant of which it is a copy, and a load of changes moves that on.
// While the changes are being applied, it names that very load, which is then the only one that may follow.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

const assumeBaseAdvice = "if you are sure that they lead from the table's rows, pass --assume-base"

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
		if c == nil {
			c = chain{first.From}
		} else if first.From == (base.Instant{}) {
			c = append(c, first.From)
		} else if last := c.last(); last != first.From && last != (base.Instant{}) {
			return nil, fmt.Errorf("%s leads from %s, and the file before it to %s: give the files in their order, and leave out none", first.Name, first.From, last)
		}
		c = append(c, first.To)
	}
	return c, nil
}

func (c chain) last() base.Instant { return c[len(c)-1] }

// underWay returns the label of a table that has only some of the changes.
func (c chain) underWay() string {
	sum := sha256.Sum256(fmt.Append(nil, []base.Instant(c)))
	return fmt.Sprintf("part of the way to %s (load %x)", c.last(), sum[:8])
}

// admits returns why the changes do not lead from the rows of a table with some label, or nil.
func (c chain) admits(label string, assumeBase bool) error {
	isKnown := !slices.Contains(c, base.Instant{})
	switch {
	case assumeBase && (!isKnown || label == ""):
		return nil
	case !isKnown:
		return errUnknownStep
	case label == "":
		return fmt.Errorf("the changes lead from %s, and nothing shows that the table has those rows: load that copy with --replace, or, %s once", c[0], assumeBaseAdvice)
	case label == c.underWay() || slices.ContainsFunc(c, func(i base.Instant) bool { return i.String() == label }):
		return nil
	}
	return fmt.Errorf("the changes lead from %s, but the table is %s: apply the changes that lead on from there first, or load a whole copy with --replace", c[0], label)
}

// labelling is a load's part in its table's label.
type labelling struct {
	chain chain // nil if the load leaves the label alone
	label string
}

// planLabel refuses changes that are out of turn. A whole copy gives its label to a table that is to have no other rows.
func (j *job) planLabel(ctx context.Context, table string, files []File) error {
	c, err := chainOf(files)
	if !j.opts.Changes {
		isCopy := len(files) == 1 && c[0] == base.NoRows && j.opts.SkipLines+j.opts.SkipFooter == 0
		if isCopy && (j.makesWhole() || IsEmpty(ctx, j.cluster, table)) {
			j.labelling.chain = c
		}
		return nil
	} else if err != nil {
		return err
	}
	label, err := j.cluster.Label(ctx, table)
	if err == nil {
		j.labelling = labelling{c, label}
	} else if !hasNoLabels(err) {
		return err
	}
	if c[0] == base.NoRows && IsEmpty(ctx, j.cluster, table) {
		label = base.NoRows.String()
	}
	return c.admits(label, j.opts.AssumeBase)
}

// hasNoLabels tells the answers of a cluster before version 7.
func hasNoLabels(err error) bool {
	return client.CodeOf(err) == client.BadRequest || client.CodeOf(err) == client.NotFound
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
