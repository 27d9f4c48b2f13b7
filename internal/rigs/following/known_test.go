package following

import (
	"net/url"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

// goesOn is kept if the follower catches up, and broken if it exits with some complaint.
func (p *process) goesOn(complaint string) error {
	position := p.position()
	p.await("it to catch up or end", func() bool { found := p.source(); return p.hasEnded() || found.LSN >= position && !found.Split })
	if !p.hasEnded() {
		return nil
	}
	p.hasSaid(complaint)
	return known.Broken("the follower has exited with %q", complaint)
}

// The follower describes the publication again until the fingerprint stands still, so a job that keeps changing it stalls the follower.
func TestAnUnpublishedTableDoesNotChangeTheFingerprint(t *testing.T) {
	s := newStage(t, 1, accounts+`CREATE UNLOGGED TABLE scratch (id int)`)
	conn := must.Get(must.Get(upstream.NewServer(s.url())).Connect(t.Context()))
	defer conn.Close()
	before := must.Get(conn.Describe(t.Context(), source))
	s.sql(`TRUNCATE scratch`)
	known.Bug(t, "follower-stalls", func() error {
		after, err := conn.Probe(t.Context(), before.Relations)
		if err == nil && after.Fingerprint != before.Probe.Fingerprint {
			return known.Broken("truncating an unpublished table has the publication described again")
		}
		return err
	})
}

func TestATableThatBecomesAPartitionDoesNotStopIt(t *testing.T) {
	s := newStage(t, 1, `CREATE TABLE entries (month int, id int, PRIMARY KEY (month, id)) PARTITION BY LIST (month);
		CREATE TABLE january PARTITION OF entries FOR VALUES IN (1); CREATE TABLE february (LIKE entries INCLUDING ALL);
		INSERT INTO february VALUES (2, 2); CREATE PUBLICATION bank FOR ALL TABLES WITH (publish_via_partition_root)`)
	f := s.follow()
	f.catchUp()
	f.stop()
	s.sql(`ALTER TABLE entries ATTACH PARTITION february FOR VALUES IN (2)`)
	known.Bug(t, "follower-stalls", func() error { return s.follow().goesOn("no longer in the publication") })
}

func TestAnAdoptedTableTakesANull(t *testing.T) {
	s := newStage(t, 1, `CREATE TABLE notes (id bigint PRIMARY KEY, memo text); INSERT INTO notes VALUES (1, 'a'); CREATE PUBLICATION bank FOR TABLE notes`)
	columns := []client.Column{{Name: "id", Type: "int64"}, {Name: "memo", Type: "string"}}
	s.ok(s.client.CreateTable(t.Context(), client.Table{Name: "notes", PrimaryKey: []string{"id"}, Columns: columns}))
	f := s.follow("--adopt")
	f.catchUp()
	s.sql(`INSERT INTO notes VALUES (2, NULL)`)
	known.Bug(t, "follower-stalls", func() error { return f.goesOn(`"memo"`) })
}

func TestAnAdoptionLeavesNoSlotBehindUnsaid(t *testing.T) {
	s := newStage(t, 1, accounts+`CREATE TABLE rates (id bigint PRIMARY KEY)`)
	s.ok(s.client.CreateTable(t.Context(), client.Table{Name: "rates", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	f := s.follow()
	f.catchUp()
	f.stop()
	s.sql(`ALTER PUBLICATION bank ADD TABLE rates`)
	f = s.follow("--adopt")
	f.catchUp()
	f.catchUp()
	known.Bug(t, "follower-stalls", func() error {
		for _, slot := range s.texts(`SELECT slot_name::text FROM pg_replication_slots WHERE NOT active AND NOT temporary`) {
			if !strings.Contains(f.output(), slot) {
				return known.Broken("the slot %s is left idle", slot)
			}
		}
		return nil
	})
}

func TestAServerThatIsReadOnlyForNowNeedsNoPerson(t *testing.T) {
	s := newStage(t, 1, accounts+`ALTER ROLE follower SET default_transaction_read_only = on`)
	location := must.Get(url.Parse(s.url()))
	location.RawQuery = strings.TrimPrefix(location.RawQuery+"&target_session_attrs=read-write", "&")
	_, err := must.Get(upstream.NewServer(location.String())).Connect(t.Context())
	if err == nil || !strings.Contains(err.Error(), "read only") {
		t.Fatalf("connecting gives %v", err)
	}
	known.Bug(t, "commands-give-up", func() error {
		if upstream.NeedsPerson(err) {
			return known.Broken("a follower exits at this, as in a switchover: %v", err)
		}
		return nil
	})
}
