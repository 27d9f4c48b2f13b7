package following

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// documents has a column whose values are stored apart, and so are not sent while they stay the same.
const documents = `CREATE TABLE docs (id int PRIMARY KEY, n int, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
	INSERT INTO docs SELECT i, 0, repeat(md5(i::text), 200) FROM generate_series(1, 300) i;`

const accounts = `CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, owner text);
	INSERT INTO accounts SELECT i, 100, 'owner ' || i FROM generate_series(1, 100) i; CREATE PUBLICATION bank FOR TABLE accounts;`

func TestEveryTypeIsCopiedAndFollowedExactly(t *testing.T) {
	const values = `-32768, 9223372036854775807, 0.1, 1.0000000000000002e-300, -12.5, 1234500, 1.10, 'NaN', true, E'é"\\\n', '', 'ab', '\x00ff',
		'0001-01-01', '2027-01-05 09:30:00.000001', '2027-01-05 09:30:00+05:30', 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', '{"b": 1.50, "a": [ ]}', '{"b": 1.50, "a": []}',
		'sad', 7.25, '{1,NULL}', '1 day 2 seconds', '10.0.0.1', '09:30'`
	s := newStage(t, 1, `CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN amount AS numeric(9, 3);
		CREATE TABLE "All" (id numeric(10) PRIMARY KEY, "a ""b" smallint, b bigint, c real, d float8, e numeric(12, 2), f numeric(5, -2), g numeric, h numeric, i bool,
			j text, k varchar(3), l char(3), m bytea, n date, o timestamp, p timestamptz, q uuid, r json, s jsonb, t mood, u amount, v int[], w interval, x inet, y time);
		INSERT INTO "All" VALUES (1, `+values+`); CREATE PUBLICATION bank FOR ALL TABLES`)
	f := s.follow()
	f.catchUp()
	s.sql(`INSERT INTO "All" VALUES (2, ` + values + `)`)
	f.matches()
	const want = `{"id":%d,"a \"b":-32768,"b":9223372036854775807,"c":0.1,"d":1.0000000000000002e-300,"e":"-12.50","f":"1234500","g":"1.10","h":"NaN","i":true,` +
		`"j":"é\"\\\n","k":"","l":"ab ","m":"AP8=","n":"0001-01-01","o":"2027-01-05T09:30:00.000001Z","p":"2027-01-05T04:00:00.000000Z",` +
		`"q":"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11","r":{"b":1.50,"a":[]},"s":{"a":[],"b":1.50},"t":"sad","u":"7.250","v":"{1,NULL}","w":"P1DT2S","x":"10.0.0.1","y":"09:30:00"}` + "\n"
	must.Equal(t, "the export", s.lines("All"), []string{fmt.Sprintf(want, 1), fmt.Sprintf(want, 2)})
	f.hasNotSaid("afresh")
	s.sql(`ALTER TYPE mood RENAME VALUE 'sad' TO 'low'`)
	f.matches()
	must.Equal(t, "the renamed labels", strings.Count(strings.Join(s.lines("All"), ""), `"t":"low"`), 2)
}

func TestUnchangedLargeValuesSurvive(t *testing.T) {
	for _, identity := range []string{"DEFAULT", "FULL"} {
		t.Run(identity, func(t *testing.T) {
			s := newStage(t, 1, documents+`ALTER TABLE docs REPLICA IDENTITY `+identity+`; CREATE PUBLICATION bank FOR TABLE docs`)
			f := s.follow()
			f.catchUp()
			for _, statements := range []string{
				`UPDATE docs SET n = 1`,
				`UPDATE docs SET n = NULL WHERE id = 1`,
				`UPDATE docs SET id = 1001 WHERE id = 1`,
				`UPDATE docs SET id = -1 WHERE id = 2; UPDATE docs SET id = 2 WHERE id = 3; UPDATE docs SET id = 3, n = 9 WHERE id = -1`,
				`INSERT INTO docs VALUES (500, 0, repeat('x', 9000)); UPDATE docs SET n = 2 WHERE id = 500; UPDATE docs SET id = 501 WHERE id = 500`,
				`UPDATE docs SET id = id + 2000`,
			} {
				s.sql(statements)
				f.catchUp()
				s.mustHave("docs", s.rowsOf("docs"))
			}
			f.matches("docs")
			f.hasNotSaid("afresh")
		})
	}
}

func TestRowFiltersAndListsOfColumns(t *testing.T) {
	s := newStage(t, 1, documents+`ALTER TABLE docs ADD twice int GENERATED ALWAYS AS (2 * n) STORED, ADD secret text;
		CREATE PUBLICATION bank FOR TABLE docs (id, n, body) WHERE (id <= 100)`)
	f := s.follow()
	f.catchUp()
	s.sql(`UPDATE docs SET id = 0 WHERE id = 200`, `UPDATE docs SET id = 900 WHERE id = 5`, `UPDATE docs SET n = 4, secret = 'x'`)
	f.matches()
	s.mustHave("docs", s.rowsOf(`(SELECT id, n, body FROM docs WHERE id <= 100)`))
	s.sql(`ALTER PUBLICATION bank SET TABLE docs (id, n, secret) WHERE (id > 50)`)
	f.matches()
	s.mustHave("docs", s.rowsOf(`(SELECT id, n, secret FROM docs WHERE id > 50)`))
}

func TestKeysThatPostgresOrdersInAnotherWay(t *testing.T) {
	s := newStage(t, 1, `CREATE TABLE names (name text COLLATE "en-x-icu", net inet, at timestamp, filler text, PRIMARY KEY (name, net, at));
		INSERT INTO names SELECT (ARRAY['', 'a', 'B', 'é', '-z'])[i % 5 + 1] || repeat('''', i % 3), '10.0.0.0'::inet + i, '2027-01-01', repeat('x', 300) FROM generate_series(1, 60000) i;
		CREATE TABLE unique_only (code text NOT NULL, n int); CREATE UNIQUE INDEX code ON unique_only (code) INCLUDE (n); ALTER TABLE unique_only REPLICA IDENTITY USING INDEX code;
		INSERT INTO unique_only VALUES ('a', 1), ('b', 2); CREATE PUBLICATION bank FOR ALL TABLES`)
	f := s.follow()
	f.catchUp()
	s.sql(`UPDATE unique_only SET code = 'c' WHERE n = 1`, `DELETE FROM names WHERE name = 'B'`)
	f.matches("unique_only")
	must.Equal(t, "the rows", len(s.lines("names")), 56000)
}

func TestAValueThatCannotBeHeldStopsItUntilItIsMended(t *testing.T) {
	s := newStage(t, 1, `CREATE TABLE odd (day date PRIMARY KEY, f float8, d numeric(9, 2), at timestamptz, j json, body text);
		INSERT INTO odd (day, f) VALUES ('2027-01-01', 'NaN'); CREATE PUBLICATION bank FOR TABLE odd`)
	s.follow().exits(1, `"odd"`, `"f"`, "2027-01-01", "Change or delete that row")
	for _, assignment := range []string{
		`f = 'Infinity'`, `d = 'NaN'`, `at = 'infinity'`, `j = '{"a":1,"a":2}'`, `j = ' null'`, `body = repeat('x', 2000000)`, `day = '0044-03-15 BC'`,
	} {
		s.sql(`DELETE FROM odd; INSERT INTO odd VALUES ('2027-01-01')`)
		f := s.follow()
		f.matches()
		s.sql(`UPDATE odd SET ` + assignment)
		f.exits(1, `"odd"`, "cannot be held", "Change or delete that row")
		must.Equal(t, "the last whole instant", s.lines("odd"), []string{`{"day":"2027-01-01","f":null,"d":null,"at":null,"j":null,"body":null}` + "\n"})
	}
}

func TestVerifyFindsADifference(t *testing.T) {
	s := newStage(t, 1, accounts)
	f := s.follow()
	f.matches("accounts")
	f.stop()
	s.verify().exits(0)
	s.sql(`ALTER TABLE accounts ADD tier int DEFAULT 1`)
	s.verify().exits(1, "may only be behind")
	f = s.follow()
	f.matches("accounts")
	f.stop()
	s.tamper(client.Update("accounts", []byte(`{"id":1}`), []byte(`{"tier":2}`)))
	s.follow().catchUp()
	s.verify().exits(1, "differs: 100 rows")
}

func TestItBecomesWholeWhileKeysKeepChanging(t *testing.T) {
	s := newStage(t, 1, documents+`INSERT INTO docs SELECT i, 0, repeat(md5(i::text), 100) FROM generate_series(301, 5000) i; CREATE PUBLICATION bank FOR TABLE docs WHERE (id > 1);
		CREATE PROCEDURE renumber() LANGUAGE plpgsql AS $$ BEGIN UPDATE docs SET id = 2000000000 WHERE id = 1; FOR i IN 2..1000000000 LOOP
			UPDATE docs SET id = id + 4999 WHERE id = i; COMMIT; END LOOP; END $$`)
	f := s.follow()
	f.catchUp()
	go func() { _ = s.try(`CALL renumber()`) }()
	f.awaitRunning("the row that enters the filter, and so is read from PostgreSQL", func() bool {
		_, err := s.client.Get(t.Context(), "docs", []byte(`{"id":2000000000}`))
		return err == nil
	})
	reach := s.source().Reach
	f.awaitRunning("a whole position", func() bool { return s.source().LSN >= reach })
	s.sql(`SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = 'CALL renumber()'`)
	f.matches("docs")
}
