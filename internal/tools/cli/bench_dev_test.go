package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestTheBenchLimitsEachRolesThreadsApart(t *testing.T) {
	for flags, want := range map[string]struct{ storage, export []string }{
		"--node-procs 2":                  {storage: []string{"GOMAXPROCS=2"}},
		"--export-procs 3":                {export: []string{"GOMAXPROCS=3"}},
		"--node-procs 2 --export-procs 3": {[]string{"GOMAXPROCS=2"}, []string{"GOMAXPROCS=3"}},
	} {
		d := newBenchCluster()
		if err := d.flags.Parse(strings.Fields(flags)); err != nil {
			t.Fatal(err)
		}
		storage, export := new(localcluster.Node), &localcluster.Node{Export: true}
		for _, n := range []*localcluster.Node{storage, export} {
			if err := d.prepare(n); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(storage.Env, want.storage) || !slices.Equal(export.Env, want.export) {
			t.Errorf("%s gives a storage node %q and an export node %q, want %q", flags, storage.Env, export.Env, want)
		}
	}
}
