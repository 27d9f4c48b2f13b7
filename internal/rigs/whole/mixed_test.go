package whole

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

// mixture does one thing at a time to a table, and the same to a model of it. Row 0 always exists.
type mixture struct {
	*Cluster
	ctx            context.Context
	admin, partner *client.Client
	dir            string
	step           int

	table              modelTable
	hasGrant           bool
	halfRestored       bool
	lastRestored       string // the backup
	granted            []modelColumn
	snapshots, backups []modelInstant
	covered            map[string]time.Time // by the names of the instants of a continuous backup
	commits            []modelCommit
	last               map[*client.Client]lastCopy
}

func newMixture(c *Cluster) *mixture {
	return &mixture{Cluster: c, ctx: context.Background(), admin: c.connect(c.key), last: map[*client.Client]lastCopy{}, covered: map[string]time.Time{}}
}

// lastCopy is the base of a client's next download, whatever has become of the table or the grant since.
type lastCopy struct {
	text string
	ts   client.Timestamp
}

type modelInstant struct {
	name string
	modelTable
}

type modelCommit struct {
	id   string
	ops  []client.Op
	ts   client.Timestamp
	sent time.Time
}

const mixedTable = "mixture"

func TestFeaturesInAnyOrderAgreeWithAModel(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		m := newMixture(c)
		m.dir = t.TempDir()
		defer m.admin.Close()
		defer c.Clients.BackingUp()()
		c.check(m.admin.CreateTable(m.ctx, m.table.definition("beside")))
		key, err := m.admin.CreateKey(m.ctx, client.Key{Name: "mixer", Role: "partner", Tables: []string{"beside"}})
		c.check(err)
		m.partner = c.connect(key.Key)
		defer m.partner.Close()
		m.create()
		deck := []func(){
			m.write, m.write, m.write, m.alter, m.alter, m.alter, m.grant, m.grant, m.snapshot, m.snapshot, m.snapshot,
			m.replace, m.backUp, m.backUpChanges, m.backUpChanges, m.restore, m.restore, m.restoreHalf, m.restart, m.purge,
		}
		for round := range 4 {
			if round == 2 {
				deck = append(deck, m.createAgain)
			}
			for _, i := range c.Rand.Perm(len(deck)) {
				m.step++
				c.Note("a step of the mixture", "step", m.step, "card", i)
				deck[i]()
				m.retry()
				m.compare()
			}
		}
		m.keepSnapshots(0)
		c.check(m.admin.DeleteBackup(m.ctx, must.Get(m.admin.Backups(m.ctx)).Backups[0].ID)) // which holds its last instant
	})
}

func (m *mixture) wantCode(what string, err error, code client.Code) {
	if err == nil || client.CodeOf(err) != code {
		m.Fatalf("step %d: %s gives %v, and should give %s", m.step, what, err, code)
	}
}

// untilSure repeats a call whose refusal followed a try on a connection to a node that has restarted since. The client reports that as unknown.
func (m *mixture) untilSure(call func() error) (err error) {
	Await(HealTime, func() bool { err = call(); return client.CodeOf(err) != client.OutcomeUnknown })
	return err
}

func (m *mixture) commit(ops ...client.Op) {
	made := modelCommit{id: client.NewIdempotencyKey(), ops: ops, sent: time.Now()}
	var err error
	made.ts, err = m.admin.CommitWithKey(m.ctx, made.id, ops...)
	m.check(err)
	m.commits = append(m.commits, made)
}

func (m *mixture) create() {
	m.table = newModelTable(m.step, nil)
	m.check(m.admin.CreateTable(m.ctx, m.table.definition(mixedTable)))
	m.table.put(0, 0)
	m.commit(client.Put(mixedTable, []byte(m.table.row(0))))
}

func (m *mixture) createAgain() {
	m.keepSnapshots(0)
	m.check(m.admin.DeleteTable(m.ctx, mixedTable))
	m.hasGrant, m.commits = false, nil
	m.create()
}

func (m *mixture) write() {
	ids := m.Rand.Perm(modelRows - 1)
	m.table.counts[0]++
	m.table.put(ids[0]+1, m.step)
	m.table.remove(ids[1] + 1)
	ops := []client.Op{
		client.Add(mixedTable, []byte(`{"id":0}`), "n", 1), client.Put(mixedTable, []byte(m.table.row(ids[0]+1))),
		client.Delete(mixedTable, fmt.Appendf(nil, `{"id":%d}`, ids[1]+1)),
	}
	if columns := m.table.columns; len(columns) > 0 { // the counter's row may have been stored before that column was added
		c := columns[m.step%len(columns)]
		value := fmt.Sprintf(`"%s of step %d, updated at %d"`, c.name, c.birth, m.step)
		m.table.cells[modelCell{0, c}] = value
		ops = append(ops, client.Update(mixedTable, []byte(`{"id":0}`), fmt.Appendf(nil, `{%q:%s}`, c.name, value)))
	}
	m.commit(ops...)
}

func (m *mixture) retry() {
	if first := m.commits[m.Rand.IntN(len(m.commits))]; time.Since(first.sent) < 5*time.Minute {
		if ts, err := m.admin.CommitWithKey(m.ctx, first.id, first.ops...); ts != first.ts {
			m.Fatalf("step %d: a transaction committed at %v, and its retry gives %v, %v", m.step, first.ts, ts, err)
		}
	}
}

// alter drops a column, adds one, or does both to one name.
func (m *mixture) alter() {
	var change client.TableChange
	name := []string{"a", "b"}[m.Rand.IntN(2)]
	if i := slices.Index(m.table.columns, m.table.column(name)); i >= 0 {
		change.Drop, m.table.columns = []string{name}, slices.Delete(m.table.columns, i, i+1)
	}
	if change.Drop == nil || m.Rand.IntN(2) == 0 {
		change.Add, m.table.columns = []client.Column{{Name: name, Type: "string", Nullable: true}}, append(m.table.columns, modelColumn{name, m.step})
	}
	_, err := m.admin.AlterTable(m.ctx, mixedTable, change)
	m.check(err)
}

func (m *mixture) grant() {
	had, earlier := m.hasGrant, m.granted
	m.hasGrant, m.granted = true, slices.DeleteFunc(slices.Clone(m.table.columns), func(modelColumn) bool { return m.Rand.IntN(4) == 0 })
	grant := client.Grant{Table: mixedTable, Columns: []string{"id", "n"}}
	grant.Where = []client.Condition{{Column: "n", Op: ">=", Value: []byte("0")}} // which every row meets, and which calls for a standing copy
	for _, c := range m.granted {
		grant.Columns = append(grant.Columns, c.name)
	}
	change := client.KeyChange{Grants: []client.Grant{grant}, Widen: !had}
	send := func() error { _, err := m.admin.ChangeKey(m.ctx, "mixer", change); return err }
	if had && slices.ContainsFunc(m.granted, func(c modelColumn) bool { return !slices.Contains(earlier, c) }) {
		m.wantCode("a wider grant that does not say so", m.untilSure(send), client.BadRequest)
		change.Widen = true
	}
	m.check(send())
}

func (m *mixture) snapshot() {
	m.keepSnapshots(1)
	name := fmt.Sprint("step-", m.step)
	_, err := m.admin.CreateSnapshot(m.ctx, client.SnapshotRequest{Name: name, Tables: []string{mixedTable}})
	m.check(err)
	m.snapshots = append(m.snapshots, modelInstant{name, m.table.clone()})
	if len(m.snapshots) < 2 {
		return
	}
	earlier := m.snapshots[0]
	req := client.ExportRequest{Snapshot: name, Since: earlier.name}
	if earlier.birth != m.table.birth || !slices.Equal(earlier.columns, m.table.columns) {
		_, err := m.export(m.admin, req)
		m.wantCode("asking for changes", err, client.BadRequest)
	}
	if common := m.table.only(earlier.columns); earlier.birth == m.table.birth {
		for _, c := range common.definition(mixedTable).Columns {
			req.Columns = append(req.Columns, c.Name)
		}
		m.wantExport(m.admin, req, common.changesSince(earlier.only(common.columns)))
	}
}

func (m *mixture) keepSnapshots(count int) {
	for ; len(m.snapshots) > count; m.snapshots = m.snapshots[1:] {
		m.check(m.admin.DeleteSnapshot(m.ctx, m.snapshots[0].name))
	}
}

func (m *mixture) replace() {
	load, err := m.admin.BeginLoad(m.ctx, client.LoadRequest{Table: mixedTable, Replace: true, LeaseSeconds: new(3600.0)})
	m.check(err)
	written := m.Rand.IntN(2) == 0
	if written {
		m.write()
	}
	m.table = newModelTable(m.step, m.table.columns)
	m.table.put(0, m.step)
	m.table.put(m.Rand.IntN(modelRows), m.step)
	m.check(m.admin.SendParts(m.ctx, load, []client.LoadPart{partOf("", "", m.table.text())}, nil))
	if m.Rand.IntN(2) == 0 {
		m.alter()
	}
	if written {
		m.wantCode("a swap after a write", m.untilSure(func() error { return m.admin.FinishLoad(m.ctx, load) }), client.TableWritten)
		load.DiscardWrites = true
	}
	m.check(m.admin.FinishLoad(m.ctx, load))
}

func (m *mixture) job(dir string, shard client.Shard) backup.Job {
	return backup.Job{Client: m.admin, Location: dir, Shard: shard, Notify: func(string) {}, Progress: func(_, _ int64) {}}
}

func (m *mixture) backUp() {
	dir := fmt.Sprint(m.dir, "/", m.step)
	_, err := backup.Take(m.ctx, m.job(dir, client.Shard{}), "")
	m.check(err)
	m.backups = append(m.backups, modelInstant{dir, m.table.clone()})
}

// backUpChanges runs a continuous backup for one more round.
func (m *mixture) backUpChanges() {
	ctx, stop := context.WithCancel(m.ctx)
	defer stop()
	name := fmt.Sprint("round-", m.step)
	m.check(backup.Continue(ctx, m.job(m.dir+"/continuous", client.Shard{}), backup.Pace{Every: time.Second, Keep: backup.DefaultKeep, Covered: func(r backup.Round) {
		m.covered[name] = r.SnapshotTime
		stop()
	}}))
	m.backups = append(m.backups, modelInstant{name, m.table.clone()})
}

func (m *mixture) restore() { m.restoreAs(client.Shard{}) }

// restoreHalf leaves loads that a later restore may go on with.
func (m *mixture) restoreHalf() { m.restoreAs(client.Shard{I: 2, N: 2}) }

func (m *mixture) restoreAs(shard client.Shard) {
	if len(m.backups) == 0 {
		m.backUp()
	}
	from, choice := m.backups[m.Rand.IntN(len(m.backups))], backup.Choice{Tables: []string{"beside", mixedTable}, Replace: true}
	isRepeat := from.name == m.lastRestored
	if shard.N == 0 {
		m.lastRestored = from.name
	}
	if at, isRound := m.covered[from.name]; isRound {
		from.name, choice.At = m.dir+"/continuous", at
	}
	next, revives := m.table.restored(m.step, from.modelTable)
	if len(m.table.counts) > 0 && slices.ContainsFunc(m.table.columns, func(c modelColumn) bool { return from.column(c.name).name == "" }) {
		err := m.untilSure(func() error { _, err := backup.Restore(m.ctx, m.job(from.name, shard), choice); return err })
		m.mustFail("a restore that lacks a column", err, "--null-missing")
		choice.NullMissing = true
	}
	if revives {
		err := m.untilSure(func() error { _, err := backup.Restore(m.ctx, m.job(from.name, shard), choice); return err })
		m.wantCode("a restore of another column's values", err, client.ConditionFailed)
	}
	choice.ReviveColumns, choice.DiscardWrites = revives, m.halfRestored || isRepeat // other steps have come since
	m.halfRestored = shard.N > 0
	_, err := backup.Restore(m.ctx, m.job(from.name, shard), choice)
	m.check(err)
	if shard.N == 0 {
		m.table = next
	}
}

func (m *mixture) restart() {
	m.AwaitWhole() // so that only one node at a time is catching up
	victim := m.Pick(append(m.Machines(), m.Oracle()))
	m.End(victim)
	victim.Start()
}

func (m *mixture) export(as *client.Client, req client.ExportRequest) (string, error) {
	req.Table = mixedTable
	var e client.Export
	err := m.untilSure(func() (err error) { e, err = as.CreateExport(m.ctx, req); return err })
	if err != nil {
		return "", err
	}
	var rows strings.Builder
	options := client.DownloadOptions{Base: strings.NewReader(m.last[as].text), BaseTS: m.last[as].ts, Renew: client.NoRenewal}
	err = errors.Join(as.Download(m.ctx, e, &rows, options), as.DeleteExport(m.ctx, e.ID))
	m.last[as] = lastCopy{rows.String(), e.SnapshotTS}
	return rows.String(), err
}

func (m *mixture) wantExport(as *client.Client, req client.ExportRequest, want string) {
	if got, err := m.export(as, req); err != nil || got != want {
		m.Fatalf("step %d: the export %+v gives %v and\n%swhere the model has\n%s", m.step, req, err, got, want)
	}
}

func (m *mixture) compare() {
	for _, at := range append([]modelInstant{{"", m.table}}, m.snapshots...) {
		req := client.ExportRequest{Snapshot: at.name}
		m.wantExport(m.admin, req, at.text())
		if m.hasGrant {
			m.wantExport(m.partner, req, at.only(m.granted).text())
		} else {
			_, err := m.export(m.partner, req)
			m.wantCode("an export without a grant", err, client.Forbidden)
		}
	}
}
