package folder

import (
	"path/filepath"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Remains reads what is left of the identity and the marks in a store's directory, and changes nothing.
func (f *Folder) Remains(dir string) identity.Remains {
	text, _ := f.readFile(filepath.Join(dir, identityName))
	id, _ := f.decode(text) // empty if it is missing or damaged
	log := raftlog.ReadRemains(f.fs, filepath.Join(dir, "log"), store.ReadMarks(f.fs, filepath.Join(dir, "store")))
	r := identity.Remains{Names: log.Names, Runs: id.Runs, Whole: log.Whole && log.Seq >= id.Reached}
	r.Report = identity.Report{Cluster: id.Cluster, Lineage: id.Lineage(), Node: id.Node, Token: id.Token, Role: f.role, Roster: id.Roster(), Waivers: id.Waivers}
	r.MarksByRun = map[base.NodeID][]uint64{}
	for _, marks := range [...]map[base.NodeID][]uint64{log.SeqsByRun, id.Marks} {
		for node, seqs := range marks {
			r.MarksByRun[node] = append(r.MarksByRun[node], seqs...)
		}
	}
	return r
}
