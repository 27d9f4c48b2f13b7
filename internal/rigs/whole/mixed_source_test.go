package whole

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

// followedMixture is a mixture whose table is a source's. The mixture's model has what the follower has written, and whole what others may see.
type followedMixture struct {
	*mixture
	follower *client.Follower
	writing  context.Context // nil until the present follower has split the table
	isSplit  bool
	whole    modelTable
	position client.LSN // of whole
}

func TestASourceAndTheOtherFeaturesAgreeWithAModel(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		m := &followedMixture{mixture: newMixture(c)}
		m.dir = t.TempDir()
		defer m.admin.Close()
		defer c.Clients.BackingUp()()
		c.check(m.admin.CreateTable(m.ctx, m.table.definition("beside")))
		m.partner = c.connect(must.Get(m.admin.CreateKey(m.ctx, client.Key{Name: "mixer", Role: "partner", Tables: []string{"beside"}})).Key)
		defer m.partner.Close()
		m.takeOver()
		m.asFollower(m.create)()
		m.commitPosition()
		deck := []func(){
			m.asFollower(m.write), m.asFollower(m.write), m.asFollower(m.alter), m.asFollower(m.alter), m.asFollower(m.replace),
			m.commitPosition, m.commitPosition, m.commitRow, m.takeOver, m.releaseAndAdopt, m.grant, m.restart,
			m.seen(m.snapshot), m.seen(m.snapshot), m.seen(m.backUp), m.seen(m.backUpChanges), m.seen(m.backUpChanges), m.restoreBeside,
		}
		for range 3 {
			for _, i := range c.Rand.Perm(len(deck)) {
				m.step++
				c.Note("a step of the mixture", "step", m.step, "card", i)
				deck[i]()
				m.seen(m.compare)()
				m.comparePosition()
			}
		}
		m.commitPosition()
		m.keepSnapshots(0)
		c.check(m.admin.DeleteBackup(m.ctx, must.Get(m.admin.Backups(m.ctx)).Backups[0].ID))
	})
}

func (m *followedMixture) now() client.LogPosition {
	return client.LogPosition{LSN: client.LSN(m.step + 1), Time: time.Now()}
}

// asFollower returns a step that changes the table within a split.
func (m *followedMixture) asFollower(change func()) func() {
	return func() {
		ctx := m.ctx
		defer func() { m.ctx = ctx }()
		var err error
		m.writing, err = m.follower.Split(ctx, m.now())
		m.check(err)
		m.ctx, m.isSplit = m.writing, true
		change()
	}
}

// seen returns a step that expects the table as it was last whole.
func (m *followedMixture) seen(use func()) func() {
	return func() {
		written := m.table
		defer func() { m.table = written }()
		m.table = m.whole
		use()
	}
}

func (m *followedMixture) commitPosition() { m.commitWhole() }

func (m *followedMixture) commitRow() {
	id := 1 + m.Rand.IntN(modelRows-1)
	m.table.put(id, m.step)
	m.commitWhole(client.Put(mixedTable, []byte(m.table.row(id))))
}

func (m *followedMixture) commitWhole(ops ...client.Op) {
	m.check(m.follower.Commit(m.ctx, m.now(), ops...))
	m.whole, m.position, m.isSplit = m.table.clone(), m.now().LSN, false
	m.wantFenced(client.OutOfTurn)
}

// wantFenced sends what the last split might still have had on its way.
func (m *followedMixture) wantFenced(code client.Code) {
	if m.writing == nil {
		return
	}
	m.wantCode("a late write", m.untilSure(func() error {
		_, err := m.admin.Commit(m.writing, client.Delete(mixedTable, []byte(`{"id":0}`)))
		return err
	}), code)
	late := client.TableChange{Add: []client.Column{{Name: "late", Type: "string", Nullable: true}}}
	m.wantCode("a late change of columns", m.untilSure(func() error { _, err := m.admin.AlterTable(m.writing, mixedTable, late); return err }), code)
	m.writing = nil
}

func (m *followedMixture) takeOver() {
	var err error
	m.follower, err = m.admin.Follow(m.ctx, client.SourceRequest{Name: "pg", Tables: []string{mixedTable}, Adopt: true})
	m.check(err)
	m.wantFenced(client.Deposed)
}

func (m *followedMixture) releaseAndAdopt() {
	m.commitPosition()
	_, err := m.admin.ReleaseSource(m.ctx, "pg", client.ReleaseRequest{Force: true})
	m.check(err)
	m.write()
	m.compare()
	m.check(m.admin.DeleteSource(m.ctx, "pg"))
	m.takeOver()
	m.commitPosition()
}

// restoreBeside restores a backup's table under another name, as an ordinary one.
func (m *followedMixture) restoreBeside() {
	if len(m.backups) == 0 {
		return
	}
	from, name := m.backups[m.Rand.IntN(len(m.backups))], fmt.Sprint("restored_", m.step)
	choice := backup.Choice{Tables: []string{mixedTable}, Replace: true, NullMissing: true, ReviveColumns: true}
	if at, isRound := m.covered[from.name]; isRound {
		from.name, choice.At = m.dir+"/continuous", at
	}
	restore := func() error { _, err := backup.Restore(m.ctx, m.job(from.name, client.Shard{}), choice); return err }
	m.wantCode("a restore over a source's table", m.untilSure(restore), client.SourceOwned)
	choice.As, choice.Replace, choice.NullMissing, choice.ReviveColumns = name, false, false, false
	m.check(restore())
	page, err := m.admin.Scan(m.ctx, client.ScanRequest{Table: name})
	m.check(err)
	var rows string
	for _, row := range page.Rows {
		rows += string(row.Row) + "\n"
	}
	if rows != from.text() {
		m.Fatalf("step %d: the restore of %s has\n%swhere the model has\n%s", m.step, from.name, rows, from.text())
	}
}

func (m *followedMixture) comparePosition() {
	e, err := m.admin.CreateExport(m.ctx, client.ExportRequest{Table: mixedTable})
	m.check(err)
	m.check(m.admin.DeleteExport(m.ctx, e.ID))
	sources, err := m.admin.Sources(m.ctx)
	m.check(err)
	if e.Source == nil || e.Source.LSN != m.position || !slices.ContainsFunc(sources, func(s client.Source) bool { return s.LSN == m.position && s.Split == m.isSplit }) {
		m.Fatalf("step %d: an export is at %+v and the sources are %+v, where the model is at %s", m.step, e.Source, sources, m.position)
	}
}
