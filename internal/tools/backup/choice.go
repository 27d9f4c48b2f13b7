package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// open reads what has been chosen of the backup, but for its rows.
func (r *restoring) open(ctx context.Context) (err error) {
	if r.store, err = openStore(ctx, r.Location); err != nil {
		return err
	}
	if r.backup, err = readManifest(ctx, r.store); err != nil {
		return err
	}
	if r.Identities, err = r.Identities.opening(r.backup.Recipients, r.store.URL("")); err != nil {
		return err
	}
	if r.backup.Continuous != nil {
		err = r.openJournal(ctx)
	} else {
		err = r.openInstant(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.narrow(); err != nil {
		return err
	}
	for _, t := range r.backup.Tables {
		if err := each(ctx, t.Parts, r.unsealFirstKey); err != nil {
			return err
		}
	}
	return r.rename()
}

func (r *restoring) openInstant(ctx context.Context) (err error) {
	if !r.At.IsZero() {
		err = moment{r.backup.SnapshotTime, DefaultInterval}.checkCovers(r.At, nil)
	}
	if err == nil && !r.NoKeys {
		r.settings, err = r.backup.readKeys(ctx, r.store, r.Identities)
	}
	r.settings.Schedules = r.backup.Schedules
	return err
}

func (r *restoring) openJournal(ctx context.Context) error {
	if r.Shard.N > 1 && r.At.IsZero() {
		return errors.New("shards need --at, or each could take another instant of a backup that goes on")
	}
	j := journal{r.store, r.backup.Continuous.ID}
	r.journal = &j
	if r.At.IsZero() { // another run may find a later instant
		r.request = "latest-" + j.id
	}
	e, err := j.find(ctx, r.At, r.Notify)
	if err == nil {
		err = r.Identities.unsealChecksums(&e)
	}
	if err != nil {
		return err
	}
	if r.Tables == nil && e.MissingSources != nil && !e.Whole.IsZero() {
		return fmt.Errorf("the instant %s lacks the sources %q: name the tables that you want of it with --tables, or take the last that lacks none, --at %s",
			FormatTime(e.Time), e.MissingSources, FormatTime(e.Whole))
	}
	if r.backup, err = j.manifestAt(ctx, e, func(table string) bool { return r.Tables == nil || slices.Contains(r.Tables, table) }); err != nil {
		return err
	}
	if err := e.Settings.readJSON(ctx, r.store, r.Identities, &r.settings); err != nil {
		return err
	}
	r.backup.Drops = r.settings.Drops
	if r.NoKeys {
		r.settings.Keys, r.settings.SigningKey, r.settings.Withheld = nil, nil, nil
	}
	return nil
}

// narrow leaves out the tables that were not chosen.
func (r *restoring) narrow() error {
	if r.Tables == nil {
		return nil
	}
	left := map[string]bool{}
	for _, t := range r.backup.Tables {
		left[t.Definition.Name] = true
	}
	for _, name := range r.Tables {
		if _, has := left[name]; !has {
			return fmt.Errorf("the backup has no table %q", name)
		}
		left[name] = false
	}
	r.backup.Tables = slices.DeleteFunc(r.backup.Tables, func(t Table) bool { return left[t.Definition.Name] })
	r.settings, r.partial = r.settings.Without(func(table string) bool { return left[table] }), len(r.backup.Tables) < len(left)
	return nil
}

func (r *restoring) unsealFirstKey(_ context.Context, p *TablePart) (err error) {
	if p.SealedKey != nil {
		p.FirstKey, err = r.Identities.unseal(p.SealedKey)
	}
	return err
}

// rename gives the chosen table its new name. It keeps the history of its columns, and none of its grants or schedules.
func (r *restoring) rename() error {
	if r.As == "" {
		return nil
	} else if len(r.backup.Tables) != 1 {
		return fmt.Errorf("only one table can be named %q", r.As)
	}
	def := &r.backup.Tables[0].Definition
	was := def.Name
	if was == r.As {
		return nil
	}
	def.Name = r.As
	if _, err := schema.Compile(*def); err != nil {
		return err
	}
	r.settings, r.partial = r.settings.Without(func(table string) bool { return table == was || table == r.As }), true
	r.backup.Drops = slices.DeleteFunc(r.backup.Drops, func(d client.Drop) bool { return d.Table != was })
	for i := range r.backup.Drops {
		r.backup.Drops[i].Table = r.As
	}
	r.backup.sha256 = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %q as %q", r.backup.sha256, was, r.As))) // or another table's parts could pass for these
	return nil
}
