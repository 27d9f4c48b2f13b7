package load

// A load that creates its table, or replaces its rows, fills a hidden table, which takes the name only once it is whole.
// So nobody ever reads or exports a part of the input, and a load that fails leaves nothing.

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// settleTime is how long a load that has failed waits to hear that its hidden table is gone.
const settleTime = 10 * time.Second

var (
	errUnsettled    = errors.New("it is not known whether the loaded rows have become the table")
	errMayBePending = errors.New("the loaded rows have become the table, but nodes that are out of reach may still serve the old ones")
	errLoadEnded    = errors.New("the cluster has ended this load, because it was not heard from for a minute, or the table was deleted")
)

// hiddenTable is a load that has begun, and whose lease is being kept.
type hiddenTable struct {
	client.Load
	letGo context.CancelFunc
	used  bool // it may have some parts
}

// settleColumns returns the definition by which the input is to be read, as [job.lookUp] does. For a replacement it begins the load,
// which takes any change of columns from then on. One that came just before that shows in a second look.
func (j *job) settleColumns(ctx context.Context, table string) (client.Table, error) {
	var seen client.Table
	for {
		def, err := j.lookUp(ctx, table)
		if err != nil || j.hidden != nil && !j.missing && reflect.DeepEqual(def, seen) {
			return def, err
		}
		if err := j.abandon(ctx); err != nil || !j.destroys() || j.opts.DryRun {
			return def, err
		}
		if err := j.begin(ctx, table); err != nil {
			return def, err
		}
		seen = def
	}
}

// begin creates a hidden table, in place of any that the job has.
func (j *job) begin(ctx context.Context, table string) error {
	// Nothing has watched a table that was created while the input was read.
	replace := j.opts.Replace && !j.doubted && (!j.missing || j.opts.DiscardWrites)
	req := client.LoadRequest{Table: table, Replace: replace, DiscardWrites: j.opts.DiscardWrites}
	if j.missing {
		req.Definition = &j.report.Table
	}
	if j.hidden != nil {
		req.InsteadOf = j.hidden.ID
		defer j.hidden.letGo()
	}
	patient, cancel := wait.Outlasting(ctx, settleTime) // a load whose id is not heard cannot be abandoned
	defer cancel()
	load, err := j.cluster.BeginLoad(patient, req)
	if err != nil {
		return fmt.Errorf("creating a hidden table: %w", err)
	}
	kept, letGo := context.WithCancel(ctx)
	j.hidden = &hiddenTable{Load: load, letGo: letGo}
	go j.cluster.KeepLoad(kept, load)
	return nil
}

// writeWhole puts all rows into a table, or none.
func (j *job) writeWhole(ctx context.Context, table string) error {
	err := j.writeHidden(ctx, table)
	if code := client.CodeOf(err); j.skimmed && (code == client.BadRequest || code == client.TooLarge) {
		if err = j.check(ctx); err == nil {
			err = j.writeHidden(ctx, table)
		}
	}
	if hasSwapped(err) {
		j.report.Created, j.report.Replaced = j.missing, !j.missing
		return err
	}
	written := j.report.Rows
	j.report.Tally = (Tally{})
	if errors.Is(err, errUnsettled) {
		j.report.Uncertain = written
	}
	if client.CodeOf(err) == client.AlreadyExists && j.opts.Replace && j.missing {
		return fmt.Errorf("table %q has been created meanwhile, so load again to replace it: %w", table, err)
	}
	if client.CodeOf(err) != client.AlreadyExists || j.opts.Replace || j.piped() {
		return err
	}
	// Another load has created the table meanwhile, so this one adds to it, as if it had begun later.
	if def, failed := j.cluster.Table(ctx, table); failed != nil || !reflect.DeepEqual(def, j.parts[0].reading.table.Definition()) {
		return fmt.Errorf("table %q has been created meanwhile, and not as this input would have it: load it again, to add to that table", table)
	}
	j.missing, j.labelling.chain = false, nil
	j.opts.everyColumn = j.mayErase(ctx, j.report.Table)
	if j.skimmed || j.opts.everyColumn {
		if err := j.prepare(ctx, table, j.report.Table); err != nil {
			return err
		}
	}
	return j.addRows(ctx, table)
}

func (j *job) writeHidden(ctx context.Context, table string) error {
	parts, err := j.ordered.parts(j.parts[0].reading.table)
	if err != nil {
		return err
	}
	if j.hidden == nil || j.hidden.used {
		if err := j.begin(ctx, table); err != nil {
			return err
		}
	}
	j.hidden.used = true
	if err := j.fill(ctx, j.hidden.Load, parts); err != nil {
		return err
	}
	return j.finish(ctx)
}

// hasSwapped reports whether an outcome of [job.finish] means that the hidden table has its name.
func hasSwapped(err error) bool {
	return err == nil || client.CodeOf(err) == client.Pending || errors.Is(err, errMayBePending)
}

// finish gives the hidden table its name. It succeeds only once no node can serve the old rows.
func (j *job) finish(ctx context.Context) error {
	load := j.hidden.Load
	err := j.cluster.FinishLoad(ctx, load)
	if hasSwapped(err) {
		j.hidden = nil
		return err
	}
	if client.CodeOf(err) == client.TableWritten {
		j.hidden = nil
		return fmt.Errorf("%w. The new rows are kept aside for an hour: 'tidemark loads finish %s --discard-writes' swaps them in, and 'tidemark loads delete %[2]s' frees their room. "+
			"Next time, stop the writers or pass --discard-writes", err, load.ID)
	}
	// The answer may have been lost. An abandoned load can never finish, so this settles it either way.
	switch settled := j.abandon(ctx); {
	case client.CodeOf(settled) == client.AlreadyExists:
		// Only the answer to a finish says whether that is still pending.
		patient, cancel := wait.Outlasting(ctx, settleTime)
		defer cancel()
		if err = j.cluster.FinishLoad(patient, load); !hasSwapped(err) {
			return fmt.Errorf("%v: %w", err, errMayBePending) //nolint:errorlint // as below
		}
	case settled != nil:
		return fmt.Errorf("%v: %w: 'tidemark loads finish %s' settles that once the cluster answers, and loses no write", err, errUnsettled, load.ID) //nolint:errorlint // its code says nothing any more
	}
	return err
}

// fill sends all the parts of a hidden table.
func (j *job) fill(ctx context.Context, load client.Load, parts []client.LoadPart) error {
	all, stored := j.report.Checked, int64(0)
	j.opts.OnProgress(Progress{Total: all})
	err := j.cluster.SendParts(ctx, load, parts, func(int) {
		stored++
		j.report.Rows = all * stored / int64(len(parts))
		j.opts.OnProgress(Progress{Rows: j.report.Rows, Total: all})
	})
	if client.CodeOf(err) == client.NotFound {
		return errLoadEnded
	}
	return err
}

// abandon deletes the hidden table, if there is one.
func (j *job) abandon(ctx context.Context) error {
	h := j.hidden
	j.hidden = nil
	if h == nil {
		return nil
	}
	h.letGo()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleTime)
	defer cancel()
	return j.cluster.AbandonLoad(ctx, h.ID)
}
