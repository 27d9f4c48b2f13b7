package api

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/input"
)

var everyRole = []meta.Role{meta.Admin, meta.Monitor, meta.Reader, meta.Writer, meta.Partner}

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
	key, err := keyOf(req)
	switch err = cmp.Or(err, checkTableNames(req.Tables)); {
	case err != nil:
		return err
	case key.Role == meta.Partner && len(key.Tables)+len(req.Grants) == 0:
		return base.Errorf(base.BadRequest, `a partner's key needs at least one table in "tables" or "grants"`)
	case (key.Role == meta.Reader || key.Role == meta.Writer) && req.Tables != nil && len(req.Tables) == 0:
		return base.Errorf(base.BadRequest, `"tables" is empty: name some, or leave it out to open every table`)
	}
	if key.Role == meta.Partner && key.MaxExports == 0 {
		key.MaxExports = defaultPartnerExports
	}
	origin := c.origin(key.Name, key.Role, key.Tables, key.MaxExports, key.MaxLease, req.Grants, key.ExpiresAt)
	if err := s.refuseOldRepeat(c, key); err != nil {
		return err
	}
	secret := setSecret(&key, rand.Text())
	details := []any{"name", key.Name, "role", key.Role, "tables", key.Tables}
	if len(req.Grants) > 0 {
		details = append(details, "grants", jsonText(req.Grants))
	}
	if !key.ExpiresAt.IsZero() {
		details = append(details, "expires_at", key.ExpiresAt)
	}
	end := s.beginChange(c, "key created", details...)
	if err := end(true, s.Cluster.CreateKey(c.ctx(), origin, key)); err != nil {
		return err
	}
	return c.reply(http.StatusCreated, describeKey(key, secret))
}

// refuseOldRepeat answers the repeat of a creation that release 0.3 has recorded. Keys had fewer settings then, so the record has another id.
func (s *server) refuseOldRepeat(c *call, key meta.Key) error {
	if c.change.idempotencyKey == "" || len(key.Grants) > 0 || !key.ExpiresAt.IsZero() {
		return nil
	}
	made, err := s.Cluster.WasMade(c.ctx(), c.origin(key.Name, key.Role, key.Tables, key.MaxExports, key.MaxLease))
	if made {
		return meta.ErrSecretShown(key.Name)
	}
	return err
}

// keyOf takes the settings of a key, which has no secret yet.
func keyOf(req client.Key) (meta.Key, error) {
	key := meta.Key{Name: req.Name, Role: meta.Role(req.Role), Tables: distinct(req.Tables), MaxExports: req.MaxExports, ExpiresAt: req.ExpiresAt}
	if err := input.CheckName("key", key.Name); err != nil {
		return key, err
	}
	switch {
	case req.Key != "":
		return key, base.Errorf(base.BadRequest, `"key" cannot be given: the server chooses the secret`)
	case !slices.Contains(everyRole, key.Role):
		return key, base.Errorf(base.BadRequest, "unknown role %.100q: use admin, monitor, reader, writer or partner", key.Role)
	}
	var err error
	if key.MaxLease, err = input.Seconds("max_lease_s", req.MaxLeaseSeconds, 0); err != nil {
		return key, err
	}
	if key.Grants, err = grantsOf(req.Grants, key.Tables); err != nil {
		return key, err
	}
	return key, key.Check()
}

// checkTableNames refuses a list of tables, for a key, in which some name could open no table. A restore takes its keys as they were.
func checkTableNames(names []string) error {
	for i, name := range names {
		if err := schema.CheckTableName(strings.TrimSuffix(name, base.DeletedTable(""))); err != nil {
			return input.At("tables", i, err)
		}
	}
	return nil
}

// grantsOf takes the grants that a request has beside some whole tables. The meta group checks them against their tables.
func grantsOf(given []client.Grant, tables []string) ([]meta.Grant, error) {
	key := meta.Key{Role: meta.Partner, Tables: tables}
	for _, g := range given {
		slice, err := sliceOf(g.Columns, g.Where)
		switch {
		case g.Table == "":
			return nil, base.Errorf(base.BadRequest, `a grant needs a "table"`)
		case err != nil:
			return nil, base.Errorf(base.BadRequest, "the grant on %.100q: %v", g.Table, err)
		case key.MayUse(g.Table):
			return nil, base.Errorf(base.BadRequest, `the table %.100q is granted twice: name it once, in either "tables" or "grants"`, g.Table)
		}
		key.Grants = append(key.Grants, meta.Grant{Table: g.Table, Slice: slice})
	}
	return key.Grants, nil
}

func (s *server) listKeys(c *call) error {
	if err := s.refresh(c); err != nil {
		return err
	}
	var list []client.Key
	for _, key := range c.view.Keys {
		described := describeKey(c.view.InForce(key), "")
		described.ETag = string(key.ETag())
		list = append(list, described)
	}
	return replyList(s, c, "keys", list)
}

func (s *server) deleteKey(c *call) error {
	return s.deleteNamed(c, "key deleted", "name", c.r.PathValue("name"), s.Cluster.DeleteKey)
}

func describeKey(key meta.Key, secret string) client.Key {
	described := client.Key{Name: key.Name, Role: string(key.Role), Tables: key.Tables, MaxExports: key.MaxExports, Key: secret, ExpiresAt: describeExpiry(key.ExpiresAt), Expired: key.Expired}
	for _, g := range key.Grants {
		described.Grants = append(described.Grants, describeGrant(g))
	}
	if longest := key.LongestLease(); longest > 0 {
		described.MaxLeaseSeconds = new(longest.Seconds())
	}
	return described
}

// describeExpiry returns the nearest time that JSON can hold in UTC. A request may have given one just beyond those, in another zone.
func describeExpiry(at time.Time) time.Time {
	at = at.UTC()
	switch {
	case at.Year() > 9999:
		return time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	case at.Year() < 0:
		return time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	return at
}

func describeGrant(g meta.Grant) client.Grant {
	described := client.Grant{Table: g.Table, Where: g.Slice.Where, DroppedColumns: g.DroppedNames()}
	if len(g.Slice.Columns) > 0 {
		described.Columns = g.Slice.Columns
	}
	return described
}
