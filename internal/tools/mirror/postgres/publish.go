package postgres

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/system/pgdial"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

const (
	// New readers queue behind a lock that waits for an old one. So it waits only briefly at first, for less than it takes to be seen as a deadlock.
	firstLockWait, longestLockWait = 500 * time.Millisecond, 30 * time.Second
	commitTimeout                  = 5 * time.Minute
	constraintCodes                = "23"
)

// publish changes all tables in one transaction.
func (t *Target) publish(ctx context.Context, c mirror.Copy, works []*work) error {
	var written, reshaped []string
	for _, w := range works {
		if w.found != nil {
			written = append(written, w.relation)
		}
		if w.found != nil && w.reshapes() {
			reshaped = append(reshaped, w.relation)
		}
	}
	err := t.begin(ctx, written, reshaped)
	if err == nil {
		err = t.change(ctx, c, works)
	}
	return t.end(ctx, err)
}

// end commits the open transaction, unless its work has failed.
func (t *Target) end(ctx context.Context, err error) error {
	if err != nil {
		_ = t.exec(ctx, "ROLLBACK") // it fails only if the connection has ended, which does the same
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commitTimeout) // a deadline now would leave the outcome unknown
	defer cancel()
	return t.exec(ctx, "COMMIT")
}

// begin opens a transaction that keeps other writers out of some tables, and readers out of those whose columns change.
func (t *Target) begin(ctx context.Context, written, reshaped []string) error {
	for patience := firstLockWait; ; patience = min(2*patience, longestLockWait) {
		err := t.exec(ctx, "BEGIN; SET CONSTRAINTS ALL DEFERRED;"+lock(written, "SHARE ROW EXCLUSIVE"))
		if err != nil || len(reshaped) == 0 {
			return err
		}
		err = t.exec(ctx, fmt.Sprint("SET LOCAL statement_timeout = ", patience.Milliseconds()))
		if err == nil {
			err = t.exec(ctx, lock(reshaped, "ACCESS EXCLUSIVE")+"; SET LOCAL statement_timeout = 0")
		}
		if !pgdial.HasCode(err, queryCanceled) {
			return err
		}
		if err := t.exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
		if patience == firstLockWait {
			t.options.Notify("waiting for the readers of " + strings.Join(reshaped, ", ") + " to finish, since the columns must change")
		}
		if wait.For(ctx, patience) != nil {
			return context.Cause(ctx)
		}
	}
}

func lock(relations []string, mode string) string {
	if len(relations) == 0 {
		return ""
	}
	return fmt.Sprintf("LOCK %s IN %s MODE", strings.Join(relations, ", "), mode)
}

// change goes through its steps for all tables together, since a partner's constraint or trigger may tie one to another.
func (t *Target) change(ctx context.Context, c mirror.Copy, works []*work) error {
	plans, err := t.plan(ctx, c.Tables)
	if err != nil {
		return err
	}
	for i, w := range works {
		if !reflect.DeepEqual(plans[i], w.plan) {
			return errMoved
		}
	}
	for _, step := range []func(context.Context, *work) error{t.makeRoom, t.write, t.finish, t.proveWork} {
		for _, w := range works {
			err := step(ctx, w)
			switch misfits := w.changes != nil && (errors.Is(err, errOtherRows) || pgdial.HasCode(err, constraintCodes)); {
			case misfits && !w.misfitted:
				return misfit{w.plan, err}
			case errors.Is(err, errOtherRows):
				return unfit("table %q does not keep what it is given, as when a trigger or a column's type changes values: %v", w.want.Table, err)
			case err != nil:
				return inTable(w.plan, err)
			}
		}
	}
	if err := t.record(ctx, c, works); err != nil {
		return err
	}
	return t.hideNew(ctx, plans)
}

func (t *Target) makeRoom(ctx context.Context, w *work) error {
	statements := w.before()
	if w.found != nil && w.changes == nil {
		if w.found.reacts {
			return unfit("all of its rows must be replaced, and a foreign key, a trigger or a rule would take each for deleted or new")
		}
		if w.own != nil {
			key := w.list(w.keyColumns(), "%s", ", ") // an adopted table may have a key twice
			statements = append(statements, fmt.Sprintf("CREATE TEMPORARY TABLE %s ON COMMIT DROP AS SELECT DISTINCT ON (%s) %[2]s, %s FROM %s", w.ownTable(), key, strings.Join(w.own, ", "), w.relation))
		}
		statements = append(statements, "DELETE FROM "+w.relation)
	}
	return t.execAll(ctx, statements)
}

// finish first has deferred triggers run, so that none can change a row after the proof.
func (t *Target) finish(ctx context.Context, w *work) error {
	statements := append([]string{"SET CONSTRAINTS ALL IMMEDIATE"}, w.after()...)
	if w.changes == nil {
		statements = append(statements, "ANALYZE "+w.relation)
	}
	return t.execAll(ctx, statements)
}

func (t *Target) proveWork(ctx context.Context, w *work) error {
	return t.check(ctx, w.layout, w.contents())
}

func (t *Target) execAll(ctx context.Context, statements []string) error {
	return t.exec(ctx, strings.Join(statements, ";\n"))
}
