package following

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// totals are those of a table's lines.
type totals struct {
	rows int
	sum  uint64
}

func (t *totals) add(line string, times int) {
	t.rows, t.sum = t.rows+times, t.sum+uint64(times)*uint64(crc32.ChecksumIEEE([]byte(line)))
}

// sighting is what a partner has downloaded.
type sighting struct {
	table     string
	at        client.SourcePosition
	scheduled bool
	totals    totals
}

func totalsOf(text []byte) (sum totals) {
	for line := range strings.Lines(string(text)) {
		sum.add(line, 1)
	}
	return sum
}

// reference works out each state that PostgreSQL has had. It reads a slot of its own through test_decoding, and shares no code with the follower.
type reference struct {
	*stage
	rows   map[string]map[string]row
	totals map[string]*totals
}

type row struct{ id, balance, body string }

func (r row) line() string {
	return fmt.Sprintf(`{"id":%s,"balance":%s,"body":"%s"}`+"\n", r.id, r.balance, r.body)
}

// newReference must be called while nothing writes.
func newReference(s *stage) *reference {
	r := &reference{s, map[string]map[string]row{}, map[string]*totals{}}
	s.sql(`SELECT pg_create_logical_replication_slot('reference', 'test_decoding')`)
	for _, table := range bankTables {
		r.truncate(table)
		for _, text := range s.texts(`SELECT concat_ws(' ', id, balance, body) FROM ` + table) {
			cells := strings.Fields(text)
			r.put(table, row{cells[0], cells[1], cells[2]})
		}
	}
	return r
}

func (r *reference) truncate(table string) {
	r.rows[table], r.totals[table] = map[string]row{}, new(totals)
}

func (r *reference) put(table string, now row) {
	r.rows[table][now.id] = now
	r.totals[table].add(now.line(), 1)
}

func (r *reference) remove(table, id string) row {
	old, found := r.rows[table][id]
	if !found {
		r.Fatalf("the reference has no row %s in %s", id, table)
	}
	delete(r.rows[table], id)
	r.totals[table].add(old.line(), -1)
	return old
}

// apply takes a line such as: table public.docs: UPDATE: old-key: id[integer]:1 new-tuple: id[integer]:2 balance[bigint]:0 body[text]:'x'.
func (r *reference) apply(change string) {
	words := strings.Fields(change)
	table := strings.TrimSuffix(strings.TrimPrefix(words[1], "public."), ":")
	var values []string
	for _, word := range words {
		if _, value, found := strings.Cut(word, "]:"); found {
			values = append(values, strings.Trim(value, "'"))
		}
	}
	var old row
	switch words[2] {
	case "TRUNCATE:":
		r.truncate(table)
	case "UPDATE:", "DELETE:":
		old = r.remove(table, values[0])
	}
	if len(values) >= 3 {
		now := values[len(values)-3:]
		r.put(table, row{now[0], now[1], strings.Replace(now[2], "unchanged-toast-datum", old.body, 1)})
	}
}

// judge compares each sighting with the state at its position. A scheduled one must also end just before the first commit after its time.
func (r *reference) judge(seen []sighting) { r.judgeBy(r.apply, seen) }

// judgeBy takes what keeps the totals up with each change.
func (r *reference) judgeBy(apply func(change string), seen []sighting) {
	slices.SortStableFunc(seen, func(a, b sighting) int { return cmp.Compare(a.at.LSN, b.at.LSN) })
	count, positions := len(seen), len(slices.CompactFunc(slices.Clone(seen), func(a, b sighting) bool { return a.at.LSN == b.at.LSN }))
	var last time.Time
	judgeBefore := func(end client.LSN, next time.Time) {
		for ; len(seen) > 0 && seen[0].at.LSN < end; seen = seen[1:] {
			s := seen[0]
			if want := *r.totals[s.table]; s.totals != want {
				r.Errorf("an export of %s at %v has %+v, and PostgreSQL had %+v", s.table, s.at.LSN, s.totals, want)
			}
			if s.scheduled && (last.After(s.at.Time) || !next.After(s.at.Time)) {
				r.Errorf("the snapshot for %v lies between commits at %v and %v", s.at.Time, last, next)
			}
		}
	}
	var lsn, data string
	var transaction []string
	r.ok(r.withConn(func(conn *pgx.Conn) error {
		must.Get(conn.Exec(r.Context(), `SET TimeZone = 'UTC'`))
		rows, _ := conn.Query(r.Context(), `SELECT lsn::text, data FROM pg_logical_slot_peek_changes('reference', NULL, NULL, 'include-timestamp', 'on', 'skip-empty-xacts', 'on')`)
		_, err := pgx.ForEachRow(rows, []any{&lsn, &data}, func() error {
			if strings.HasPrefix(data, "table ") {
				transaction = append(transaction, data)
			} else if strings.HasPrefix(data, "COMMIT ") && len(transaction) > 0 { // with the position after it
				_, at, _ := strings.Cut(data, "(at ")
				committed := must.Get(time.Parse("2006-01-02 15:04:05.999999-07)", at))
				judgeBefore(client.LSN(must.Get(pglogrepl.ParseLSN(lsn))), committed)
				for _, change := range transaction {
					apply(change)
				}
				transaction, last = nil, slices.MaxFunc([]time.Time{last, committed}, time.Time.Compare)
			}
			return nil
		})
		return err
	}))
	judgeBefore(^client.LSN(0), time.Now())
	r.Logf("judged %d exports at %d positions", count, positions)
}
