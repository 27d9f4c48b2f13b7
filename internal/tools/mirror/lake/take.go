package lake

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/deltalog"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// An export of over smallBytes has the link and the cores to itself.
const smallBytes = 32 << 20

// draft is the files that a table's next version is to have, from its first key on.
type draft struct {
	Version    int64            `json:"version"`
	SnapshotTS client.Timestamp `json:"snapshot_ts,string"`
	Table      mirror.Table     `json:"table"`
	// Export is the ID of the last one that it was filled from.
	Export string `json:"export,omitempty"`
	Files  []file `json:"files"`
	// From is the start of the piece in which the files end, or the end of the last one.
	From client.Position `json:"from"`
}

func (d draft) totals() (rows, textBytes int64) {
	for _, f := range d.Files {
		rows, textBytes = rows+f.Rows, textBytes+f.TextBytes
	}
	return rows, textBytes
}

// Take implements [mirror.Target].
func (t *Target) Take(ctx context.Context, order *mirror.Order) (mirror.Copy, error) {
	err := t.take(ctx, order)
	return t.state.Copy, explain(err)
}

func (t *Target) take(ctx context.Context, order *mirror.Order) error {
	next, held := order.Copy, t.state.Copy
	tables, err := t.inspectAll(ctx, next)
	if err != nil {
		return err
	}
	lacks := func(i int) bool {
		return !tables[i].holds(next.SnapshotTS, next.Tables[i]) || !next.Tables[i].Is(tables[i].copy.Tables[0])
	}
	drafts := make([]draft, len(tables))
	err = eachTable(ctx, next, func(ctx context.Context, i int) (err error) {
		if lacks(i) {
			drafts[i], err = t.prepare(ctx, tables[i], order.Exports[i], next.Tables[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	var turn sync.Mutex
	err = eachTable(ctx, next, func(ctx context.Context, i int) error {
		if !lacks(i) {
			return nil
		} else if next.Tables[i].Bytes > smallBytes || order.Jobs[i].BytesPerSecond > 0 {
			turn.Lock()
			defer turn.Unlock()
		}
		return t.fill(ctx, tables[i], &drafts[i], order.Jobs[i], order.Exports[i])
	})
	if err != nil {
		return err
	}
	if held.MayStandFor(next) && changeNothing(held, tables, drafts) {
		return t.record(ctx, func(s *state) { s.Drafts = nil })
	}
	if _, err := t.checkClaim(ctx); err != nil {
		return err
	}
	err = eachTable(ctx, next, func(ctx context.Context, i int) error {
		if !lacks(i) {
			return nil
		}
		return t.publish(ctx, tables[i], next, drafts[i])
	})
	if err != nil {
		return err
	}
	for _, left := range held.Tables {
		if !slices.ContainsFunc(next.Tables, func(taken mirror.Table) bool { return taken.Table == left.Table }) {
			t.options.Notify(fmt.Sprintf("table %q is not in this copy, so it stays as it is until you remove it", left.Table))
		}
	}
	return t.record(ctx, func(s *state) { s.Copy, s.Drafts = next, nil })
}

// changeNothing reports whether the drafts have just the tables and the rows of the copy that is held.
func changeNothing(held mirror.Copy, tables []*table, drafts []draft) bool {
	same := len(held.Tables) == len(tables)
	for i := 0; same && i < len(tables); i++ {
		same = held.Tables[i].Resembles(drafts[i].Table) && tables[i].holds(held.SnapshotTS, held.Tables[i]) &&
			slices.EqualFunc(tables[i].sound, drafts[i].Files, func(a, b file) bool { return a.Name == b.Name })
	}
	return same
}

// prepare returns the draft to go on with, unless the table cannot be written.
func (t *Target) prepare(ctx context.Context, tab *table, export client.Export, want mirror.Table) (draft, error) {
	if err := t.checkFit(ctx, tab, want); err != nil {
		return draft{}, err
	}
	t.mu.Lock()
	d, found := t.state.Drafts[want.Table]
	t.mu.Unlock()
	continues := found && (d.Export == export.ID || d.SnapshotTS == export.SnapshotTS && d.Table.Is(want))
	if !continues {
		if tab.altered != nil {
			t.options.Notify(fmt.Sprintf("writing table %q afresh, because someone has altered it: %v", want.Table, tab.altered))
		}
		return draft{Version: tab.Version + 1, SnapshotTS: export.SnapshotTS, Table: want, Export: export.ID}, nil
	} else if d.Version != tab.Version+1 {
		return d, t.discard(ctx, d, errRival)
	}
	for _, f := range d.Files {
		if err := tab.check(ctx, f); errors.Is(err, errDamaged) {
			return d, t.discard(ctx, d, err)
		} else if err != nil {
			return d, err
		}
	}
	d.Table, d.Export = want, export.ID
	return d, nil
}

var errRival = errors.New("someone else has written it meanwhile")

// discard forgets a draft. The cluster may have let go of the rows that it had, so new exports are needed.
func (t *Target) discard(ctx context.Context, d draft, why error) error {
	if err := t.record(ctx, func(s *state) { delete(s.Drafts, d.Table.Table) }); err != nil {
		return err
	}
	return fmt.Errorf("%s, so %w", why.Error(), pull.ErrStartAgain)
}

// checkFit refuses, before anything is fetched, a table that only a person can make way for.
func (t *Target) checkFit(ctx context.Context, tab *table, want mirror.Table) error {
	url := tab.folder.URL("")
	if want.Schema == nil {
		return errors.New("its export does not describe its columns")
	} else if want.Table+"/" == deltalog.Folder {
		return fmt.Errorf("%w: readers would take %s for another table's log, so name the other tables", mirror.ErrUnfit, url)
	} else if _, err := deltalog.SchemaString(want.Schema.Columns, ""); err != nil {
		return fmt.Errorf("%w: %w", mirror.ErrUnfit, err)
	} else if err := tab.CheckWritable(); err != nil {
		return fmt.Errorf("%w: sync cannot write %s, because %w: undo that, or move it away", mirror.ErrUnfit, url, err)
	} else if tab.isOurs() || t.options.Adopt {
		return nil
	}
	foreign := tab.Version >= 0
	if !foreign {
		objects, err := tab.folder.List(ctx, "")
		if err != nil {
			return err
		}
		for _, o := range objects {
			foreign = foreign || !fileName.MatchString(o.Name)
		}
	}
	if foreign {
		return fmt.Errorf("%w: no sync has made %s, so move it away, or pass --adopt", mirror.ErrUnfit, url)
	}
	return nil
}

// publish commits a whole draft.
func (t *Target) publish(ctx context.Context, tab *table, next mirror.Copy, d draft) error {
	if rows, textBytes := d.totals(); rows != d.Table.Rows || textBytes != d.Table.Bytes {
		return t.discard(ctx, d, fmt.Errorf("its files have %d rows and %d bytes, and not %d and %d", rows, textBytes, d.Table.Rows, d.Table.Bytes))
	}
	next.Tables = []mirror.Table{d.Table}
	actions, err := tab.actionsFor(next, d.Files, time.Now())
	if err == nil {
		err = tab.commit(ctx, actions)
	}
	if errors.Is(err, fs.ErrExist) {
		return t.discard(ctx, d, errRival)
	}
	return err
}
