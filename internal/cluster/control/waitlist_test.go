package control

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAPartnerCannotMakeRecordsOfExportsWithoutLimit(t *testing.T) {
	r := newLeaderRig(t)
	r.startPinning()
	r.addTable("t", 1)
	for i, name := range []string{"busy", "calm"} {
		r.apply(meta.Command{CreateKey: &meta.Key{Name: name, Hash: [32]byte{byte(i + 1)}, Role: meta.Partner, Tables: []string{"t"}}})
	}
	const admin, busy, calm = 1, 2, 3
	ask := func(id meta.ExportID, owner meta.KeyID) base.Code {
		c := exportOf(id, "t", "")
		c.Export.Owner = owner
		return codeOf(r.ask(c))
	}
	must.Equal(t, "the first export", ask("a", busy), "")
	granted := 1
	for r.waitlist.ration(&meta.Key{ID: busy}, 1) == nil {
		granted++
	}
	must.Equal(t, "the whole share was granted", granted >= exportsPerDay, true)
	r.waitlist.rations[busy].SetLimit(0) // however slowly this test runs
	must.Equal(t, "one more", ask("b", busy), base.Busy)
	must.Equal(t, "a repeat, and other keys", []base.Code{ask("a", busy), ask("c", calm), ask("d", admin)}, []base.Code{"", "", ""})
}
