package backup

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// copying is the making of fresh copies at one entry's instant. It may take hours, while the rounds go on.
type copying struct {
	of      entry
	instant client.Backup
	due     []string // nil once it has begun
	done    chan struct{}
	tables  []Table // those that were copied, once it is done
}

func copiesOf(number uint64) string { return filesOf(number) + "copies/" }

// planCopies gives an entry the copies that are done, and returns the tables to copy at its own instant.
func (w *writer) planCopies(e *entry) []string {
	if w.copying != nil {
		select {
		case <-w.copying.done:
		default:
			return nil
		}
		for _, whole := range w.copying.tables {
			e.adopt(whole, &w.copying.of)
		}
	}
	due := e.dueForCopies(w.terms.keepForCopies())
	e.Copying = 0
	if due != nil {
		e.Copying = e.Number
	}
	return due
}

// noteCopies follows the writing of an entry.
func (w *writer) noteCopies(instant client.Backup, due []string) {
	if due != nil {
		w.copying = &copying{of: w.last, instant: instant, due: due, done: make(chan struct{})}
	} else if w.last.Copying == 0 {
		w.copying = nil
	}
}

// beginCopies comes once the cluster is in a later round. The copies then wait for room as partners' exports do, which a round's never need.
func (w *writer) beginCopies(ctx context.Context) {
	c := w.copying
	if c == nil || c.due == nil {
		return
	}
	due := c.due
	c.due = nil
	w.beside.Go(func() {
		defer close(c.done)
		room, copies := semaphore.NewWeighted(bytesAtOnce), make([]Table, len(due))
		var group errgroup.Group
		for i, name := range due {
			table := c.instant.Tables[slices.IndexFunc(c.instant.Tables, func(t client.BackupTable) bool { return t.Definition.Name == name })]
			group.Go(func() error {
				s := saving{w.Job, w.store, c.instant, table, copiesOf(c.of.Number) + name + "/", room}
				whole, err := s.whole(ctx)
				if err != nil {
					_ = w.Remove(ctx, s.folder) // otherwise pruning does
					return err
				}
				copies[i] = whole
				return nil
			})
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			w.Notify(fmt.Sprintf("a fresh copy has failed, and will be tried again: %v", err))
			_ = wait.For(ctx, min(longestPause, w.terms.keepForCopies()/copiesPerKeep)) // so that it does not take all of the cluster's time
		}
		c.tables = slices.DeleteFunc(copies, func(t Table) bool { return t.Parts == nil })
	})
}
