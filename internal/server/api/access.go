package api

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// lookupTimeout bounds a question to the meta group that the real work has to wait for.
const lookupTimeout = 4 * time.Second

// revokedEvery is how often long work checks its caller's key.
const revokedEvery = 100 * time.Millisecond

var errNoKey = base.Errorf(base.Unauthorized, "the key is unknown, or has been deleted or rotated, or has expired")

func bearer(r *http.Request) string {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimLeft(secret, " ")
}

// authorize finds the caller's key, and checks its role.
func (s *server) authorize(c *call, roles []meta.Role) (err error) {
	secret := bearer(c.r)
	if secret == "" {
		return base.Errorf(base.Unauthorized, "this call needs the header Authorization: Bearer KEY")
	}
	if c.view, err = s.Cluster.View(); err != nil {
		return err
	}
	var scratch [64]byte
	hash := sha256.Sum256(append(scratch[:0], secret...))
	key, err := s.liveKey(c, func(v *meta.View) *meta.Key { return v.Key(hash) })
	if err != nil {
		return err
	}
	if key == nil {
		return errNoKey
	}
	if !slices.Contains(roles, key.Role) {
		return base.Errorf(base.Forbidden, "the key %q has the role %s, which may not make this call", key.Name, key.Role)
	}
	c.key = key
	return nil
}

// liveKey finds a key by one of its secrets, or returns nil if that has ended. It refreshes the call's view before it believes so.
func (s *server) liveKey(c *call, find func(*meta.View) *meta.Key) (*meta.Key, error) {
	key := find(c.view)
	if key != nil && !s.Cluster.MayHaveExpired(key) {
		return key, nil
	}
	if err := s.refresh(c); err != nil {
		return nil, err
	}
	key = find(c.view)
	if key != nil && s.Cluster.MayHaveExpired(key) {
		return nil, base.Errorf(base.Unavailable, "the secret of key %q may have ended, and the cluster has yet to settle that: ask again", key.Name)
	}
	return key, nil
}

// standing returns an error unless a key that was authorized earlier is known to exist still. A nil key passes.
func (s *server) standing(key *meta.Key) error {
	if key == nil {
		return nil
	}
	view, err := s.Cluster.View()
	if err == nil && view.Key(key.Hash) == nil {
		return errNoKey
	}
	return err
}

// stillHas returns an error if a table that a call looked up, or the call's key, has been deleted since, or if the key has lost the table, or the table's columns or owner have changed.
func (s *server) stillHas(c *call, table base.TableID) error {
	view, err := s.Cluster.View()
	switch {
	case err != nil || view == c.view:
		return err
	case view.Key(c.key.Hash) == nil:
		return errNoKey
	case !view.Serves(table):
		return base.Errorf(base.TableNotFound, "table %q has been deleted or replaced", c.view.TableByID(table).Schema.Definition().Name)
	case !view.Key(c.key.Hash).MayUse(view.TableByID(table).Schema.Definition().Name):
		return mayNotUse(c.key, view.TableByID(table).Schema.Definition().Name)
	case view.TableByID(table).Schema.Revision() != c.view.TableByID(table).Schema.Revision(), view.TableByID(table).Source != c.view.TableByID(table).Source:
		return base.ErrColumnsChanged
	}
	return nil
}

// revoked reports whether a key that was authorized earlier is known to have been deleted.
func (s *server) revoked(key *meta.Key) bool { return errors.Is(s.standing(key), errNoKey) }

// untilRevoked returns a context for a request's long work. It ends with the request, or soon after the secret by which a key was found.
func (s *server) untilRevoked(request context.Context, key *meta.Key) context.Context {
	ctx, cancel := context.WithCancelCause(request)
	go func() {
		defer cancel(errNoKey)
		for wait.For(ctx, revokedEvery) == nil && !s.revoked(key) {
			continue
		}
	}()
	return ctx
}

// refresh gives the call a view that shows every change made before now. If it fails, the call keeps the view that it had.
// It fails if that view has lost the caller's key, which a node that was frozen with its clocks may only now find out.
func (s *server) refresh(c *call) error {
	if c.ahead.forbidsWaiting() {
		return errWouldWait
	}
	ctx, cancel := context.WithTimeout(c.ctx(), lookupTimeout)
	defer cancel()
	return c.adopt(s.Cluster.Refresh(ctx))
}

// adopt gives the call a later view, and the caller's key as it is there, unless that view has lost the key.
func (c *call) adopt(view *meta.View, err error) error {
	if err != nil {
		return err
	}
	if c.key != nil {
		key := view.Key(c.key.Hash)
		if key == nil {
			return errNoKey
		}
		c.key = key
	}
	c.view = view
	return nil
}

// refreshed has a handler wait for a fresh view, although it needs one only to be sure of its caller's key.
func (s *server) refreshed(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		if err := s.refresh(c); err != nil {
			return err
		}
		return handle(c)
	}
}

// maySee reports whether a key may know of an export.
func maySee(key *meta.Key, e *meta.Export) bool { return key.Role == meta.Admin || e.Owner == key.ID }

// table returns a table that the caller may use.
func (s *server) table(c *call, name string) (*meta.OpenTable, error) {
	if c.key.MayUse(name) && c.view.Table(name) == nil && !c.retries {
		if err := s.refresh(c); err != nil {
			return nil, err
		}
	}
	if !c.key.MayUse(name) {
		return nil, mayNotUse(c.key, name)
	}
	if c.named != nil {
		c.named[name] = true
	}
	if t := c.view.Table(name); t != nil {
		return t, nil
	}
	return nil, base.Errorf(base.TableNotFound, "there is no table %.100q", name)
}

func mayNotUse(key *meta.Key, table string) error {
	if slices.Contains(key.Tables, base.DeletedTable(table)) {
		return base.Errorf(base.Forbidden, "the key %q was for a table %q that has been deleted: an admin can give it a later one with 'tidemark keys update'", key.Name, table)
	}
	return base.Errorf(base.Forbidden, "the key %q may not use the table %.100q", key.Name, table)
}

// mostTries bounds how many changes, deletions or swaps of its own tables one request outlasts.
const mostTries = 32

// onCurrentTables runs work. If the error is one that a table which was altered, replaced, or deleted and created
// again, would cause, it runs work again on a fresh view. Such a failure has written nothing.
func (s *server) onCurrentTables(c *call, work func() error) error {
	c.retries = true
	for try := 1; ; try++ {
		seen := c.view
		err := work()
		if code := base.CodeOf(err); code != base.TableNotFound && code != base.BadRequest && code != base.SourceOwned && code != base.Deposed && !errors.Is(err, base.ErrColumnsChanged) {
			return err
		}
		if err := s.refresh(c); err != nil {
			return err // the refusal may be that of a table which has gone
		}
		switch {
		case !c.tablesChangedSince(seen):
			return err
		case try == mostTries:
			return base.Errorf(base.Unavailable, "the request's tables keep changing: send it again")
		}
		c.named = map[string]bool{}
	}
}

// tablesChangedSince reports whether a try on an earlier view may have found other tables than the call's view has.
func (c *call) tablesChangedSince(seen *meta.View) bool {
	if c.named == nil {
		return c.view.Edition != seen.Edition
	}
	for name := range c.named {
		if !sameTable(seen.Table(name), c.view.Table(name)) {
			return true
		}
	}
	return false
}

func sameTable(a, b *meta.OpenTable) bool {
	return a == b || a != nil && b != nil && a.ETag == b.ETag && a.Source == b.Source
}

// findExport returns any export that ever existed. If it is active, this node's view has it.
// It asks the meta leader, since a node that was frozen with its clocks cannot tell how old its view is.
func (s *server) findExport(c *call, id meta.ExportID) (meta.Export, error) {
	known := c.view.Export(id)
	if known != nil && known.Ended != "" && c.key == nil {
		return *known, nil // an end is final, and there is no key that could have been deleted
	}
	ctx, cancel := context.WithTimeout(c.ctx(), lookupTimeout)
	defer cancel()
	purpose := meta.ToPoll
	if c.usesExport && (c.key == nil || known == nil || maySee(c.key, known)) {
		purpose = meta.ToUse
	}
	e, err := s.Cluster.LookupExport(ctx, id, purpose)
	switch owner := c.view.KeyByID(e.Owner); {
	case err != nil:
		return e, err
	case e.Ended == "" && c.key == nil && owner != nil && s.Cluster.MayHaveExpired(owner):
		return e, base.Errorf(base.Unavailable, "the key that made export %s may have expired, and the cluster has yet to settle that: ask again", id)
	case e.Ended == "" && (known == nil || known.Sized() != e.Sized() || known.Unmeasured() != e.Unmeasured()):
		return e, s.refresh(c)
	}
	return e, c.adopt(s.Cluster.View())
}

// ownExport returns the export that the path names. Another key's export gets the same error as a missing one.
func (s *server) ownExport(c *call) (meta.Export, error) {
	id := meta.ExportID(c.r.PathValue("id"))
	e, err := s.findExport(c, id)
	if base.CodeOf(err) == base.ExportNotFound || err == nil && !maySee(c.key, &e) {
		return meta.Export{}, base.Errorf(base.ExportNotFound, "there is no export %.100q", id)
	}
	return e, err
}
