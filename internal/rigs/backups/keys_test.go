package backups

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (r *rig) newReader(name string) client.Key {
	return must.Get(r.admin.CreateKey(r.t.Context(), client.Key{Name: name, Role: "reader"}))
}

func (r *rig) takes(key client.Key) bool {
	c := must.Get(client.New(client.Config{URLs: r.cluster.URLs(), Key: key.Key}))
	defer c.Close()
	_, err := c.Tables(r.t.Context())
	if client.CodeOf(err) == client.Unauthorized {
		return false
	}
	must.Do(err)
	return true
}

func TestARestoreOfAnEarlierInstantRevivesNoKeyUnlessItIsTold(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 1, 1)
	kept, deleted, leaked := r.newReader("kept"), r.newReader("deleted"), r.newReader("replaced")
	b := r.continuously("b")
	before := b.covers()
	must.Do(r.admin.DeleteKey(t.Context(), deleted.Name), r.admin.DeleteKey(t.Context(), leaked.Name))
	successor := r.newReader(leaked.Name)
	b.covers()
	b.stop()
	for flag, want := range map[string][]bool{"--json": {true, false, false, true}, "--revive-keys": {true, true, true, false}} {
		fresh := r.newRig(t, 1, 0)
		fresh.restore("b", at(before.SnapshotTime), flag)
		must.Equal(t, "the keys that work with "+flag, []bool{fresh.takes(kept), fresh.takes(deleted), fresh.takes(leaked), fresh.takes(successor)}, want)
	}
}

func TestARestoreRevivesNoKeyThatWasDeletedAfterTheBackup(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 1, 1)
	leaked := r.newReader("leaked")
	r.start("backup", r.location("b")).ends(0, "")
	must.Do(r.admin.DeleteKey(t.Context(), leaked.Name))
	fresh := r.newRig(t, 1, 0)
	fresh.start("restore", r.location("b")).ends(0, "repeat any deletion")
	known.Bug(t, "restore-revives-keys", func() error {
		if fresh.takes(leaked) {
			return known.Broken("the deleted key works in the restored cluster")
		}
		return nil
	})
}
