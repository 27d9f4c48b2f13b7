package load

// Loading a table's own backup is meant to give that table back. But a load only puts rows, so the rows that were
// added since would stay, and with them halves of later transactions.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// comparisonIdle is how long the export of a load that was killed keeps its table from being deleted.
	comparisonIdle = 20 * time.Second
	// comparisonPieces is how many pieces of that export are fetched at once.
	comparisonPieces = 4
	// releaseTimeout is how long an interrupted load waits to learn of that export, and then to end it.
	releaseTimeout = 5 * time.Second
)

var errMixture = errors.New("to restore the table, delete it and create it again first; to keep its other rows, pass --merge")

// checkRestore refuses a backup of the table itself if the table has a key that the backup lacks.
// It reports whether the table has rows, and so may be in use.
func (j *job) checkRestore(ctx context.Context) (hasRows bool, err error) {
	if j.opts.Merge || j.report.Proposed || len(j.parts) > 1 {
		return false, nil
	}
	table := j.parts[0].reading.def.Name
	if j.parts[0].input.fileHead().Table != table {
		isBackup, err := j.isListed(ctx, j.parts[0].input, func(e client.Export) bool { return e.Table == table && e.Rows == j.report.Checked })
		if !isBackup {
			return false, err
		}
	}
	if hasRows, err = j.compareKeys(ctx); err != nil && !errors.Is(err, errMixture) {
		err = fmt.Errorf("comparing table %q with this backup of it (--merge skips that): %w", table, err)
	}
	return hasRows, err
}

func (j *job) compareKeys(ctx context.Context) (hasRows bool, _ error) {
	table := j.parts[0].reading.def.Name
	// An export whose answer is not heard cannot be ended, and the restore's next try could not delete its table.
	patient, cancel := wait.Outlasting(ctx, releaseTimeout)
	defer cancel()
	// A count needs no place among the exports, so a restore into an empty table does not wait for partners.
	rows, err := j.cluster.CountRows(patient, table)
	if err = cmp.Or(ctx.Err(), err, j.refuseMoreRows(rows)); err != nil || rows == 0 {
		return rows > 0, err
	}
	export, err := j.cluster.CreateExport(patient, client.ExportRequest{Table: table, IdleSeconds: new(comparisonIdle.Seconds())})
	if client.CodeOf(err) == client.Forbidden {
		err = fmt.Errorf("table %q is not empty, and it takes an admin's key to see whether this backup of it has all of its keys. "+
			"If it has only rows of an interrupted try, pass --merge to finish that; otherwise, %w", table, errMixture)
	}
	if err != nil {
		return true, err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = j.cluster.DeleteExport(ctx, export.ID) // otherwise it ends when idle
	}()
	return true, j.refuseOtherKeys(ctx, export)
}

func (j *job) refuseMoreRows(rows int64) error {
	if rows <= j.report.Checked {
		return nil
	}
	return fmt.Errorf("table %q has %d rows, and this backup of it only %d, so loading the backup gives a mixture of the two: %w",
		j.parts[0].reading.def.Name, rows, j.report.Checked, errMixture)
}

// refuseOtherKeys reads the table's export beside the backup. Both are in the order of their keys.
func (j *job) refuseOtherKeys(ctx context.Context, export client.Export) error {
	next, stop := iter.Pull2(j.parts[0].inOrder(ctx))
	defer stop()
	var ahead []row // of the backup
	// skipTo passes over the backup's rows up to the one with a key.
	skipTo := func(key []byte) (found bool, _ error) {
		for {
			for i, r := range ahead {
				if bytes.Equal(r.key, key) {
					ahead = ahead[i+1:]
					return true, nil
				}
			}
			b, err, more := next()
			if ahead = b.rows; err != nil || !more {
				return false, err
			}
		}
	}
	table := j.parts[0].reading.table
	var fault error
	err := j.cluster.Download(ctx, export, base.WriterFunc(func(piece []byte) (int, error) {
		for line := range bytes.Lines(piece) {
			stored, err := table.ParseRow(nil, line)
			if err != nil {
				return 0, err
			}
			key := table.AppendKey(nil, stored)
			if found, err := skipTo(key); err != nil {
				return 0, err
			} else if !found {
				fault = j.lacksKey(key)
				return 0, fault
			}
		}
		return len(piece), nil
	}), client.DownloadOptions{Parallel: comparisonPieces, Idle: comparisonIdle})
	return cmp.Or(fault, err)
}

func (j *job) lacksKey(encoded []byte) error {
	key, err := j.parts[0].reading.table.AppendKeyJSON(nil, encoded)
	if err != nil {
		return err
	}
	return fmt.Errorf("table %q has the key %.200s, which is not in its place in this backup of it, so loading the backup gives a mixture of the two: %w",
		j.parts[0].reading.def.Name, key, errMixture)
}

// recount fails if rows were added to the table while its backup was being loaded.
func (j *job) recount(ctx context.Context) error {
	rows, err := j.cluster.CountRows(ctx, j.parts[0].reading.def.Name)
	if err != nil {
		return fmt.Errorf("counting the table's rows, to see that none were added meanwhile: %w", err)
	}
	return j.refuseMoreRows(rows)
}
