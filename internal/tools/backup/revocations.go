package backup

// A restore must not undo what a backup knows to have been taken from a key after the instant that is restored.
// So each key comes back as the backup last saw it, with only the tables that it had in the same way at both instants.

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

// settleKeys comes once the cluster is known to take the keys.
func (r *restoring) settleKeys(ctx context.Context) error {
	asOf := r.backup.SnapshotTime
	if r.journal != nil && !r.At.IsZero() && !r.ReviveKeys && r.settings.Keys != nil {
		last, seen, err := r.journal.lastSettings(ctx, r.Identities, r.Notify)
		if err != nil {
			return err
		}
		isRestored := func(name string) bool {
			return slices.ContainsFunc(r.backup.Tables, func(t Table) bool { return t.Definition.Name == name })
		}
		var notes []string
		r.settings.Keys, notes = revokeSince(r.settings.Keys, last, isRestored)
		for _, note := range notes {
			r.Notify(note + ": pass --revive-keys to restore the keys as they were")
		}
		asOf = seen
	}
	if len(r.settings.Keys) > 0 {
		r.Notify(fmt.Sprintf("the API keys come back as they were at %s: check 'tidemark keys', and repeat any deletion, narrowing or rotation made since", FormatTime(asOf)))
	}
	return nil
}

// lastSettings returns the last that can be read, and their instant. Damage at the journal's end must not keep an earlier instant from being restored.
func (j journal) lastSettings(ctx context.Context, ids Identities, notify func(string)) (s client.Settings, _ time.Time, _ error) {
	last, _, err := j.end(ctx)
	for number := last; err == nil && number > 0; number-- {
		e, failed := j.read(ctx, number)
		if failed == nil {
			failed = e.Settings.readJSON(ctx, j.store, ids, &s)
		}
		if failed == nil || isUnreachable(failed) {
			return s, e.Time, failed
		} else if number == last {
			notify(fmt.Sprintf("the backup's last keys cannot be read: %v", failed))
		}
	}
	return s, time.Time{}, cmp.Or(err, j.errEmpty())
}

// revokeSince returns some keys without what a later instant's lack, and says what that is.
func revokeSince(keys []client.HashedKey, later client.Settings, isRestored func(table string) bool) (kept []client.HashedKey, notes []string) {
	byName := map[string]client.HashedKey{}
	for _, k := range later.Keys {
		byName[k.Name] = k
	}
	for _, then := range keys {
		k, exists := byName[then.Name]
		if !exists || k.Role != then.Role {
			notes = append(notes, fmt.Sprintf("key %q was deleted later, so it is left out", then.Name))
			continue
		}
		if !slices.Equal(k.Hash, then.Hash) {
			notes = append(notes, fmt.Sprintf("key %q has the secret that it was given later", k.Name))
		}
		for _, w := range later.Withheld { // the cluster still had those
			if w.Key == k.Name {
				k.Grants = append(slices.Clip(k.Grants), w.Grant)
			}
		}
		var lost []string
		k.Tables, k.Grants, lost = commonRights(then.Key, k.Key, isRestored)
		if lost != nil {
			notes = append(notes, fmt.Sprintf("key %q lacks the tables %q, since its rights to them ended or changed later", k.Name, lost))
		}
		kept = append(kept, k)
	}
	return kept, notes
}

// commonRights returns what a key had at both of two instants, and the tables that it has lost by that. Without a list of tables, any but a partner's key has all.
func commonRights(then, later client.Key, isRestored func(table string) bool) (tables []string, grants []client.Grant, lost []string) {
	hasWhole := func(table string) bool {
		return slices.Contains(later.Tables, table) || slices.ContainsFunc(later.Grants, func(g client.Grant) bool { return reflect.DeepEqual(g, client.Grant{Table: table}) })
	}
	isMarked := func(table string) bool { return strings.HasSuffix(table, base.DeletedTable("")) }
	loses := func(table string) bool { // a key may name a table that does not exist yet
		if isMarked(table) || hasWhole(table) {
			return false
		}
		lost = append(lost, table)
		return true
	}
	switch {
	case then.Role == "partner":
		tables = slices.DeleteFunc(slices.Clone(then.Tables), loses)
		grants = slices.DeleteFunc(slices.Clone(then.Grants), func(g client.Grant) bool {
			return !slices.ContainsFunc(later.Grants, func(other client.Grant) bool { return reflect.DeepEqual(g, other) }) && loses(g.Table)
		})
	case len(later.Tables) == 0:
		tables = then.Tables
	case len(then.Tables) == 0:
		tables = base.MarkDeleted(later.Tables, func(table string) bool { return !isRestored(table) && !isMarked(table) })
	default:
		tables = base.MarkDeleted(then.Tables, loses)
	}
	return tables, grants, lost
}
