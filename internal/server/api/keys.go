package api

import (
	"crypto/rand"
	"crypto/sha256"
	"net/http"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

var everyRole = []meta.Role{meta.Admin, meta.Monitor, meta.Writer, meta.Partner}

// setSecret gives a key a secret, of which it keeps only the hash.
// The text has 130 random bits, so a fast hash is enough.
func setSecret(key *meta.Key, text string) string {
	secret := "tm_" + text
	key.Hash = sha256.Sum256([]byte(secret))
	return secret
}

func (s *server) createKey(c *call) error {
	var req client.Key
	if err := s.decode(c, &req); err != nil {
		return err
	}
	key := meta.Key{Name: req.Name, Role: meta.Role(req.Role), Tables: distinct(req.Tables), MaxExports: req.MaxExports}
	if err := input.CheckName("key", key.Name); err != nil {
		return err
	}
	switch {
	case req.Key != "":
		return base.Errorf(base.BadRequest, `"key" cannot be given: the server chooses the secret`)
	case !slices.Contains(everyRole, key.Role):
		return base.Errorf(base.BadRequest, "unknown role %.100q: use admin, monitor, writer or partner", key.Role)
	case key.Role == meta.Partner && len(key.Tables)+len(req.Grants) == 0:
		return base.Errorf(base.BadRequest, `a partner's key needs at least one table in "tables" or "grants"`)
	case key.Role != meta.Partner && len(req.Grants) > 0:
		return base.Errorf(base.BadRequest, `only a partner's key can have "grants"`)
	case key.Role == meta.Admin && len(key.Tables) > 0:
		return base.Errorf(base.BadRequest, `an admin's key cannot be limited to "tables"`)
	case key.MaxExports < 0:
		return base.Errorf(base.BadRequest, "max_exports must not be negative, but is %d", key.MaxExports)
	case key.Role != meta.Partner && req.MaxLeaseSeconds != nil:
		return base.Errorf(base.BadRequest, `only a partner's key can have a "max_lease_s"`)
	}
	var err error
	if key.MaxLease, err = input.Seconds("max_lease_s", req.MaxLeaseSeconds, 0); err != nil {
		return err
	}
	if err := addGrants(&key, req.Grants); err != nil {
		return err
	}
	if key.Role == meta.Partner && key.MaxExports == 0 {
		key.MaxExports = defaultPartnerExports
	}
	origin := c.origin(key.Name, key.Role, key.Tables, key.MaxExports, key.MaxLease, req.Grants)
	secret := setSecret(&key, rand.Text())
	details := []any{"name", key.Name, "role", key.Role, "tables", key.Tables}
	if len(req.Grants) > 0 {
		text, _ := encode(req.Grants) // they were decoded from JSON
		details = append(details, "grants", strings.TrimSpace(string(text)))
	}
	end := s.beginChange(c, "key created", details...)
	if err := end(true, s.Cluster.CreateKey(c.ctx(), origin, key)); err != nil {
		return err
	}
	return c.reply(http.StatusCreated, describeKey(key, secret))
}

// addGrants gives a partner's key its grants. The meta group checks them against their tables.
func addGrants(key *meta.Key, grants []client.Grant) error {
	for _, g := range grants {
		slice, err := sliceOf(g.Columns, g.Where)
		switch {
		case g.Table == "":
			return base.Errorf(base.BadRequest, `a grant needs a "table"`)
		case err != nil:
			return base.Errorf(base.BadRequest, "the grant on %.100q: %v", g.Table, err)
		case key.MayUse(g.Table):
			return base.Errorf(base.BadRequest, `the table %.100q is granted twice: name it once, in either "tables" or "grants"`, g.Table)
		}
		key.Grants = append(key.Grants, meta.Grant{Table: g.Table, Slice: slice})
	}
	return nil
}

func (s *server) listKeys(c *call) error {
	if err := s.refresh(c); err != nil {
		return err
	}
	var list []client.Key
	for _, key := range c.view.Keys {
		described := describeKey(key, "")
		described.ETag = string(key.ETag())
		list = append(list, described)
	}
	return replyList(s, c, "keys", list)
}

func (s *server) deleteKey(c *call) error {
	name := c.r.PathValue("name")
	origin, err := s.deletion(c, name)
	if err != nil {
		return err
	}
	end := s.beginChange(c, "key deleted", "name", name)
	return c.replyDone(end(true, s.Cluster.DeleteKey(c.ctx(), origin, name)))
}

func describeKey(key meta.Key, secret string) client.Key {
	described := client.Key{Name: key.Name, Role: string(key.Role), Tables: key.Tables, MaxExports: key.MaxExports, Key: secret}
	for _, g := range key.Grants {
		described.Grants = append(described.Grants, describeGrant(g))
	}
	if longest := key.LongestLease(); longest > 0 {
		described.MaxLeaseSeconds = new(longest.Seconds())
	}
	return described
}

func describeGrant(g meta.Grant) client.Grant {
	described := client.Grant{Table: g.Table, Where: g.Slice.Where}
	if len(g.Slice.Columns) > 0 {
		described.Columns = g.Slice.Columns
	}
	return described
}
