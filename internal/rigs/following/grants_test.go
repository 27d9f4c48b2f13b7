package following

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const people = `CREATE TABLE people (id int PRIMARY KEY, bank int, memo text, secret text, score float8);
	INSERT INTO people VALUES (1, 7, 'open', 'hidden', 1), (2, 8, 'other', 'hidden', 2); CREATE PUBLICATION bank FOR TABLE people`

func (s *stage) grant(name string, columns ...string) string {
	where := []client.Condition{{Column: "bank", Op: "=", Value: json.RawMessage("7")}}
	key := client.Key{Name: name, Role: "partner", Grants: []client.Grant{{Table: "people", Columns: columns, Where: where}}}
	return must.Get(s.client.CreateKey(s.Context(), key)).Key
}

func TestAGrantDoesNotPassToAnotherColumnOfTheSameName(t *testing.T) {
	s := newStage(t, 1, people)
	f := s.follow()
	f.catchUp()
	const exchange = `ALTER TABLE people RENAME memo TO swap; ALTER TABLE people RENAME secret TO memo; ALTER TABLE people RENAME swap TO secret`
	hasOnlyItsKey := func(key string) {
		f.matches("people")
		pull := s.start("pull", "people", "-o", "-", "--key", key)
		pull.exits(0)
		must.Equal(t, "the partner's rows", strings.SplitAfter(pull.output(), "\n")[0], `{"id":1}`+"\n")
	}
	key := s.grant("first", "id", "memo")
	s.sql(exchange)
	hasOnlyItsKey(key)

	key = s.grant("second", "id", "memo")
	f.stop()
	s.sql(exchange, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots`)
	f = s.follow("--recopy")
	hasOnlyItsKey(key)

	s.sql(`ALTER TABLE people RENAME bank TO was; ALTER TABLE people ADD bank int DEFAULT 7`)
	f.exits(1, `column "bank" is in the "where" of key`)
}

// refusesGrants waits until a follower has stopped for the grants on "people", and returns the code that keeps them.
func (p *process) refusesGrants() string {
	p.Helper()
	p.exits(1, `table "people" is granted to the keys`)
	_, rest, _ := strings.Cut(p.output(), "--keep-grants ")
	return strings.Fields(rest)[0]
}

func TestAGrantPassesToAnotherTableOnlyIfAnAdminSaysSo(t *testing.T) {
	const replace = `CREATE TABLE next (LIKE people INCLUDING ALL); INSERT INTO next VALUES (1, 7, '%s'); DROP TABLE people; ALTER TABLE next RENAME TO people;
		ALTER PUBLICATION bank ADD TABLE people`
	s := newStage(t, 1, people)
	f := s.follow()
	f.catchUp()
	s.grant("partner", "id", "memo")
	before := s.rowsOf("people")
	s.sql(fmt.Sprintf(replace, "second"))
	code := f.refusesGrants()
	s.follow("--recopy", "--adopt").refusesGrants()
	s.mustHave("people", before)
	f = s.follow("--keep-grants", code)
	f.matches("people")

	s.sql(`ALTER TABLE people DROP CONSTRAINT next_pkey; ALTER TABLE people RENAME id TO was; ALTER TABLE people ADD id int DEFAULT 5;
		ALTER TABLE people ADD PRIMARY KEY (id)`)
	f.refusesGrants()
	s.ok(s.client.DeleteKey(t.Context(), "partner"))
	f = s.follow()
	f.matches("people")

	must.Get(s.client.CreateKey(t.Context(), client.Key{Name: "reader", Role: "reader", Tables: []string{"people"}}))
	s.sql(fmt.Sprintf(replace, "third"))
	f.refusesGrants()
}

func TestAGrantDoesNotPassToADatabaseOfTheSameTemplate(t *testing.T) {
	s := newStage(t, 1, people)
	s.sql(`CREATE DATABASE first TEMPLATE postgres`, `CREATE DATABASE second TEMPLATE postgres`)
	args := []string{"follow", s.pg.URL("follower:"+password, "first"), "--publication", source, "--recopy"}
	f := s.start(args...)
	f.catchUp()
	s.grant("partner", "id", "memo")
	f.stop()
	s.sql(`ALTER DATABASE first RENAME TO old`, `ALTER DATABASE second RENAME TO first`)
	s.start(args...).refusesGrants()
}

func TestAGrantDoesNotPassToAServerThatWasPutBack(t *testing.T) {
	for name, afterwards := range map[string]string{"with its slot": `SELECT`, "without it": `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots`} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 1, accounts+strings.Replace(people, "CREATE PUBLICATION bank FOR", "ALTER PUBLICATION bank ADD", 1))
			putBack(s, func(f *process) {
				s.sql(`ALTER TABLE people ADD note text`)
				f.catchUp()
				s.grant("partner", "id", "note")
				f.kill()
			}, `ALTER TABLE people ADD ssn text; ALTER TABLE people RENAME ssn TO note`)
			s.sql(afterwards)
			code := s.follow("--recopy").refusesGrants()
			s.follow("--recopy", "--keep-grants", code).matches("people")
		})
	}
}

func TestAnAdoptionPassesNoGrantToAnotherColumn(t *testing.T) {
	s := newStage(t, 1, people+`; CREATE TABLE rates (id int PRIMARY KEY)`)
	s.ok(s.client.CreateTable(t.Context(), client.Table{Name: "rates", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	f := s.follow()
	f.catchUp()
	key := s.grant("partner", "id", "memo")
	s.sql(`ALTER TABLE people RENAME memo TO was; ALTER TABLE people RENAME secret TO memo; ALTER PUBLICATION bank ADD TABLE rates`)
	f.exits(1, "--adopt")
	f = s.follow("--adopt")
	f.matches("people")
	pull := s.start("pull", "people", "-o", "-", "--key", key)
	pull.exits(0, `{"id":1}`)

	// As after a restore, nothing says what the names of an ordinary table stood for.
	s.start("sources", "release", source).exits(0)
	s.follow("--name", "again", "--adopt").refusesGrants()
}

func TestABackupOfASourceFromBeforeAChangeOfColumnsHasItsGrants(t *testing.T) {
	s := newStage(t, 1, people)
	f := s.follow()
	f.catchUp()
	s.grant("early", "id", "score")
	s.sql(`ALTER TABLE people DROP secret; ALTER TABLE people ADD secret text DEFAULT 'open', ADD extra int; UPDATE people SET score = 'NaN'`)
	f.exits(1, "NaN")
	s.grant("late", "id", "memo", "secret", "extra")
	backup := must.Get(s.client.BeginBackup(t.Context(), client.BackupRequest{Snapshot: "b"}))
	granted := map[string][]string{}
	for _, k := range backup.Settings.Keys {
		for _, g := range k.Grants {
			granted[k.Name] = slices.Sorted(slices.Values(g.Columns))
			must.Equal(t, "the conditions", len(g.Where), 1)
		}
	}
	must.Equal(t, "the grants", granted, map[string][]string{"early": {"id", "score"}, "late": {"id", "memo"}})
	must.Equal(t, "the drops", len(backup.Settings.Drops), 0)
}

func TestABackupAndItsRestoreNameTheGrantsThatTheyCannotHave(t *testing.T) {
	s := newStage(t, 1, people+`; CREATE TABLE zones (id int PRIMARY KEY, n int); ALTER PUBLICATION bank ADD TABLE zones`)
	f := s.follow()
	f.catchUp()
	// The follower stops at a row of the stream, when it has changed the tables.
	must.Get(s.client.CreateKey(t.Context(), client.Key{Name: "zoned", Role: "partner", Grants: []client.Grant{{Table: "zones", Where: []client.Condition{{Column: "n", Op: "is null"}}}}}))
	s.sql(`CREATE TABLE joined (id int PRIMARY KEY); ALTER PUBLICATION bank ADD TABLE joined; ALTER TABLE people ADD region int; UPDATE people SET score = 'NaN'`)
	f.exits(1, "cannot be held")
	s.grant("early", "id", "memo")
	s.grant("wider", "id", "region")
	unplaced := client.Grant{Table: "people", Where: []client.Condition{{Column: "region", Op: "is null"}}}
	must.Get(s.client.CreateKey(t.Context(), client.Key{Name: "regional", Role: "partner", Tables: []string{"joined"}, Grants: []client.Grant{unplaced}}))
	said := []string{
		`key "wider" lacks some columns of its grant {"table":"people","columns":["id","region"]`,
		`key "regional" lacks its grant {"table":"people","where":[{"column":"region","op":"is null"}]}`, `key "regional" lacks its grant {"table":"joined"}`,
	}

	dir, identity := t.TempDir(), must.Get(age.GenerateHybridIdentity())
	once, continuous, identityFile := filepath.Join(dir, "once"), filepath.Join(dir, "continuous"), filepath.Join(dir, "identity")
	s.ok(os.WriteFile(identityFile, []byte(identity.String()), 0o600))
	s.start("backup", once, "--encrypt-to", identity.Recipient().String()).exits(0, said...)
	writer := s.start("backup", continuous, "--continuous", "--json", "--encrypt-to", identity.Recipient().String())
	writer.awaitRunning("a round", func() bool { return strings.Contains(writer.output(), "snapshot_ts") })
	writer.kill()
	writer.hasSaid(said...)
	s.ok(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(string(must.Get(os.ReadFile(path))), "regional") {
			err = fmt.Errorf("%s has a key's name in the clear", path)
		}
		return err
	}))

	for _, location := range []string{once, continuous} {
		s.cluster.Kill()
		s.startCluster(1)
		restore := s.start("restore", location, "--identity", identityFile)
		restore.exits(0, said...)
		restore.hasNotSaid(`"early"`)
		granted := map[string]string{}
		for _, k := range must.Get(s.client.Keys(t.Context())) {
			if k.Role == "partner" {
				granted[k.Name] = fmt.Sprint(k.Tables)
			}
			for _, g := range k.Grants {
				granted[k.Name] += fmt.Sprint(g.Columns, len(g.Where))
			}
		}
		must.Equal(t, "the grants", granted, map[string]string{"early": "[][id memo] 1", "wider": "[][id] 1", "regional": "[]", "zoned": "[][] 1"})
	}
}
