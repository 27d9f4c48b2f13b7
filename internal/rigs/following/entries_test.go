package following

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const (
	leafOfRoot = `CREATE TABLE root (id int PRIMARY KEY, v int, memo text) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF root DEFAULT;
		INSERT INTO leaf VALUES (1, 1, 'a'), (2, 2, 'b');`
	writeLeaf = `INSERT INTO leaf VALUES (3, 3, 'c'), (60, 6, 'd'); UPDATE leaf SET v = 9 WHERE id = 1; DELETE FROM leaf WHERE id = 2`
)

func TestAnEntryThatComesAndGoesUnseen(t *testing.T) {
	const byName, addRoot, dropRoot = `leaf WITH (publish_via_partition_root)`, `ALTER PUBLICATION bank ADD TABLE root`, `ALTER PUBLICATION bank DROP TABLE root`
	for name, c := range map[string]struct {
		published string
		steps     []string
	}{
		"a parent":                  {byName, []string{addRoot, writeLeaf, dropRoot}},
		"a parent and a truncation": {byName, []string{addRoot, `TRUNCATE root`, dropRoot}},
		"a list of columns":         {`root`, []string{`ALTER PUBLICATION bank ADD TABLE leaf (id, v)`, writeLeaf, `ALTER PUBLICATION bank DROP TABLE leaf`}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStage(t, 1, leafOfRoot+`CREATE PUBLICATION bank FOR TABLE `+c.published).follow()
			f.catchUp()
			f.missing(c.steps...).matches("leaf")
		})
	}
}

func TestAFilterThatIsLiftedForAWhile(t *testing.T) {
	s := newStage(t, 1, leafOfRoot+`CREATE TABLE keyless (a int); CREATE SCHEMA open; GRANT USAGE ON SCHEMA open TO follower;
		CREATE PUBLICATION bank FOR TABLE leaf WHERE (id < 50), TABLES IN SCHEMA open`)
	const add, drop = `ALTER PUBLICATION bank ADD TABLES IN SCHEMA public`, `ALTER PUBLICATION bank DROP TABLES IN SCHEMA public`
	f := s.follow()
	keepsItsFilter := func() {
		t.Helper()
		f.catchUp()
		s.mustHave("leaf", s.rowsOf(`(SELECT * FROM leaf WHERE id < 50)`))
	}
	keepsItsFilter()
	s.sql(add)
	f.exits(1, "keyless")
	s.sql(writeLeaf, drop)
	f = s.follow()
	keepsItsFilter()

	f.stop()
	s.sql(add)
	s.follow().exits(1, "keyless")
	s.sql(`INSERT INTO leaf VALUES (61)`, drop)
	f = s.follow()
	keepsItsFilter()

	f = f.missing(`ALTER TABLE leaf SET SCHEMA open`, `INSERT INTO open.leaf VALUES (62)`, `ALTER TABLE open.leaf SET SCHEMA public`)
	keepsItsFilter()
}

func TestAFilterThatComesAndGoesUnseen(t *testing.T) {
	f := newStage(t, 1, leafOfRoot+`CREATE PUBLICATION bank FOR TABLE root`).follow()
	f.catchUp()
	f = f.missing(`ALTER PUBLICATION bank ADD TABLE leaf WHERE (id < 50)`, `INSERT INTO leaf VALUES (60)`, `ALTER PUBLICATION bank DROP TABLE leaf`)
	f.catchUp()
	known.Bug(t, "follow-passing-entries", func() error {
		if rows := len(f.lines("leaf")); rows != 3 {
			return known.Broken("an export has %d rows of 3", rows)
		}
		return nil
	})
	f.verify().exits(1)
	f.sql(`ALTER PUBLICATION bank DROP TABLE root; ALTER PUBLICATION bank ADD TABLE root`)
	f.matches("leaf")
}

// Releases before 17 cannot rewrite such a column, so this only alters it.
func TestAnUnpublishedColumnCountsIfAFilterReadsIt(t *testing.T) {
	s := newStage(t, 1, `CREATE TABLE t (id int PRIMARY KEY, memo text, open bool); CREATE PUBLICATION bank FOR TABLE t (id) WHERE (open)`)
	f := s.follow()
	f.catchUp()
	s.sql(`ALTER TABLE t ALTER memo SET NOT NULL`)
	f.catchUp()
	f.hasNotSaid("afresh")
	s.sql(`ALTER TABLE t ALTER open SET NOT NULL`)
	f.catchUp()
	f.hasSaid("afresh")
	must.Equal(t, "the rows", len(s.lines("t")), 0)
}
