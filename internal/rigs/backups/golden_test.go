package backups

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

// A golden folder has the backups that one release wrote, what each must restore, and an age key that guards nothing else.

var writeGolden = flag.String("write-golden", "", "first write this `name`d folder of golden backups, with this release")

const (
	debtsFile    = "debts.json"
	identityFile = "test-key.txt"
	goldenKey    = secret + "-partner"
)

// debt is an instant that a backup must restore.
type debt struct {
	Backup    string            `json:"backup"`
	Encrypted bool              `json:"encrypted"`
	At        time.Time         `json:"at"`
	Tables    map[string]string `json:"tables"`
}

func TestGoldenBackups(t *testing.T) {
	t.Parallel()
	if *writeGolden != "" {
		writeGoldenBackups(t, filepath.Join("testdata", *writeGolden))
	}
	lists := must.Get(filepath.Glob(filepath.Join("testdata", "*", debtsFile)))
	if len(lists) == 0 {
		t.Fatal("there are no golden backups")
	}
	for _, list := range lists {
		dir := filepath.Dir(list)
		for _, d := range decode[[]debt](must.Get(os.ReadFile(list))) {
			t.Run(filepath.Base(dir)+" "+d.Backup, func(t *testing.T) { d.collect(newVault(t, nil).newRig(t, 1, 0), dir) })
		}
	}
}

// collect takes a new cluster.
func (d debt) collect(r *rig, dir string) {
	source := []string{filepath.Join(dir, d.Backup)}
	if d.Encrypted {
		source = append(source, "--identity", filepath.Join(dir, identityFile))
	}
	r.start(slices.Concat([]string{"verify"}, source)...).ends(0, "")
	r.start(slices.Concat([]string{"restore", at(d.At)}, source)...).ends(0, "")
	tables := map[string]string{}
	for _, table := range must.Get(r.admin.Tables(r.t.Context())) {
		tables[table.Name] = r.text(table.Name)
	}
	must.Equal(r.t, "the tables", tables, d.Tables)
	var grants []string
	for _, k := range must.Get(r.admin.Keys(r.t.Context())) {
		if k.Name == goldenKey {
			grants = append(grants, describeGrants(k))
		}
	}
	must.Equal(r.t, "the partner's grants", grants, []string{"t [id n] 1"})
}

func writeGoldenBackups(t *testing.T, dir string) {
	must.Do(os.MkdirAll(filepath.Dir(dir), 0o750), os.Mkdir(dir, 0o750)) // a release's folder is never replaced
	r, ctx, identity := newVault(t, nil).newRig(t, 1, 0), t.Context(), must.Get(age.GenerateHybridIdentity())
	encrypting := []string{"--encrypt-to", identity.Recipient().String()}
	r.fill("t", 3, 1)
	r.fill("empty", 0, 0)
	grant := client.Grant{Table: "t", Columns: []string{"id", "n"}, Where: []client.Condition{{Column: "n", Op: ">=", Value: []byte("1")}}}
	must.Get(r.admin.CreateKey(ctx, client.Key{Name: goldenKey, Role: "partner", Grants: []client.Grant{grant}}))

	// Each run takes the backup over, and stores one instant.
	var debts []debt
	cover := func(tables map[string]string) {
		for name, flags := range map[string][]string{"continuous": nil, "continuous-encrypted": encrypting} {
			b := r.start(slices.Concat([]string{"backup", filepath.Join(dir, name), "--continuous", "--every=1h", "--json"}, flags)...)
			await(t, "an instant", func() bool { return len(b.rounds()) > 0 })
			b.stop()
			debts = append(debts, debt{name, flags != nil, b.rounds()[0].SnapshotTime, tables})
		}
	}
	first := map[string]string{"t": textOf(map[int]int{0: 1, 1: 1, 2: 1}), "empty": ""}
	once := decode[backup.Summary](r.start(slices.Concat([]string{"backup", filepath.Join(dir, "encrypted"), "--json"}, encrypting)...).ends(0, ""))
	debts = append(debts, debt{"encrypted", true, once.SnapshotTime, first})
	cover(first)

	must.Get(r.admin.Commit(ctx, client.Delete("t", key(0)), client.Put("t", row(1, 2)), client.Put("t", row(7, 3))))
	r.fill("late", 1, 4)
	must.Do(r.admin.DeleteTable(ctx, "empty"))
	cover(map[string]string{"t": textOf(map[int]int{1: 2, 2: 1, 7: 3}), "late": textOf(map[int]int{0: 4})})

	must.Do(os.WriteFile(filepath.Join(dir, identityFile), []byte(identity.String()+"\n"), 0o600))
	must.Do(os.WriteFile(filepath.Join(dir, debtsFile), must.Get(json.MarshalIndent(debts, "", " ")), 0o600))
}
