package week

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPostgreSQLKeepsWhatIsThePartnersWhenAllRowsAreReplaced(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4), "")
	replace := func(key, columns string, rows ...string) {
		must.Do(d.admin.DeleteTable(t.Context(), "accounts"))
		d.load("accounts", key, columns, rows...)
	}
	replace("id", "id:int64 name:string", `{"id":1,"name":"a"}`, `{"id":2,"name":"b"}`, `{"id":3,"name":"c"}`)
	d.says(0, "")
	d.sql(`CREATE UNIQUE INDEX ON accounts (name);
		ALTER TABLE accounts ADD mine text DEFAULT 'new', ADD number int GENERATED ALWAYS AS IDENTITY, ADD loud text GENERATED ALWAYS AS (upper(name)) STORED;
		UPDATE accounts SET mine = 'was ' || name`)
	const all, want = "TABLE accounts ORDER BY id", "1|b|was a|1|B 2|a|was b|2|A 4|d|new|4|D"

	// No order of updates gets these past the index.
	replace("id", "id:int64 name:string", `{"id":1,"name":"b"}`, `{"id":2,"name":"a"}`, `{"id":4,"name":"d"}`)
	d.says(0, "afresh")
	must.Equal(t, "the rows", d.sql(all), want)

	d.sql("CREATE TABLE archive () INHERITS (accounts); INSERT INTO archive (id, name, number) VALUES (9, 'z', 9)")
	d.says(7, "inherits")
	must.Equal(t, "the rows of a table that inherits", d.sql("SELECT id FROM archive"), "9")
	d.sql("DROP TABLE archive")

	d.sql(`CREATE SCHEMA parted; CREATE TABLE parted.accounts (id bigint PRIMARY KEY, name text) PARTITION BY HASH (id);
		CREATE TABLE part PARTITION OF parted.accounts FOR VALUES WITH (MODULUS 1, REMAINDER 0); CREATE UNIQUE INDEX ON part (name);
		INSERT INTO part VALUES (1, 'a'), (2, 'b'); CREATE TABLE notes (id bigint REFERENCES part ON DELETE CASCADE); INSERT INTO notes VALUES (1)`)
	d.sync(7, d.url+"&search_path=parted", "accounts", "--adopt")
	must.Equal(t, "the rows that refer to a partition", d.sql("TABLE notes"), "1")

	replace("name", "id:int64 name:string", `{"id":1,"name":"a"}`)
	d.says(7, `"mine"`)
	must.Equal(t, "the rows", d.sql(all), want)
	d.says(0, "", "--adopt")
	must.Equal(t, "the rows under another key", d.sql("SELECT id, mine FROM accounts"), "1|new")
}

func TestPostgreSQLsTriggersAndRulesNeverTakeARowThatStaysForDeletedOrNew(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4), "")
	must.Do(d.admin.DeleteTable(t.Context(), "accounts"))
	d.load("accounts", "id", "id:int64 name:string", `{"id":1,"name":"a"}`, `{"id":2,"name":"b"}`)
	d.says(0, "")
	d.sql(`ALTER TABLE accounts ADD CONSTRAINT once UNIQUE (name); CREATE TABLE notes AS SELECT id FROM accounts;
		CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM notes; RETURN NULL; END'`)
	d.write("accounts", `{"id":1,"name":"b"}`, `{"id":2,"name":"a"}`)
	const onDelete = "CREATE TRIGGER f AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION forget()"
	for do, undo := range map[string]string{
		onDelete: "DROP TRIGGER f ON accounts",
		"CREATE TRIGGER f AFTER INSERT ON accounts EXECUTE FUNCTION forget()":                "DROP TRIGGER f ON accounts",
		"CREATE RULE f AS ON DELETE TO accounts DO ALSO DELETE FROM notes WHERE id = OLD.id": "DROP RULE f ON accounts",
	} {
		d.sql(do)
		d.says(7, `unique constraint "once"`)
		must.Equal(t, "the notes after "+do, d.sql("TABLE notes"), "1 2")
		d.sql(undo)
	}

	d.sql(onDelete + "; ALTER TABLE accounts DROP CONSTRAINT once, ADD UNIQUE (name) DEFERRABLE")
	d.says(0, "")
	must.Equal(t, "the rows that have notes", d.sql("SELECT * FROM accounts JOIN notes USING (id) ORDER BY id"), "1|b 2|a")

	// A row that is altered during the download is mended alone.
	d.write("accounts", `{"id":1,"name":"c"}`)
	editor := d.connect()
	d.sqlOn(editor, "BEGIN; UPDATE accounts SET name = 'mine' WHERE id = 2")
	s := d.start(d.url)
	await(t, "the sync to wait for the editor", func() bool { return d.sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" })
	d.sqlOn(editor, "COMMIT")
	s.ends(0)
	must.Equal(t, "the rows that have notes in the end", d.sql("SELECT * FROM accounts JOIN notes USING (id) ORDER BY id"), "1|c 2|a")
}
