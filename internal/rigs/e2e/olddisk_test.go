package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// forgetWrites raises the balances on two of three storage nodes, kills those, and rolls the whole disk of one back.
func (r *rig) forgetWrites() (witness, forgetful, absent *localcluster.Node) {
	witness, forgetful, absent = r.Nodes()[0], r.Nodes()[1], r.Nodes()[2]
	image := r.t.TempDir()
	killNodes(forgetful, absent)
	noError(r.t, faults.CopyFolder(image, forgetful.Dir))
	noError(r.t, forgetful.Restart(r.t.Context()))
	r.raiseBalances()
	time.Sleep(3 * time.Second) // for the marks to spread, and be saved
	killNodes(witness, forgetful)
	noError(r.t, faults.RollBack(forgetful.Dir, image))
	return witness, forgetful, absent
}

func TestAWitnessThatStartsAMomentLateIsHeard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent := r.forgetWrites()
	noError(t, forgetful.Start())
	noError(t, absent.Start())
	time.Sleep(time.Second / 2)
	noError(t, witness.Start())
	r.holdsBalances(2)
}

func TestAnExportNodeKeepsARolledBackDiskFromMakingAMajority(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	exporter, err := r.AddExportNode(t.Context())
	noError(t, err)
	r.insist(exporter, http.MethodGet, firstRow, "").is(200)
	time.Sleep(2 * time.Second) // for the storage nodes to save its address
	witness, forgetful, absent := r.forgetWrites()
	exporter.Kill()
	noError(t, exporter.Start())
	time.Sleep(time.Second) // for it to read its log
	noError(t, forgetful.Start())
	noError(t, absent.Start())
	refuses := func() {
		for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if a, _ := r.try(time.Second, absent, http.MethodGet, firstRow, ""); !notYet(a) {
				t.Fatalf("without the only node that has the last write, the answer is %d %s", a.status, a.body)
			}
		}
	}
	refuses()
	killNodes(exporter, forgetful) // it remembers what it was told
	noError(t, forgetful.Start())
	refuses()
	noError(t, witness.Start())
	r.holdsBalances(2)
}

func TestAnExportNodeHoldsUpNoHonestRestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	_, err := r.AddExportNode(t.Context())
	noError(t, err)
	r.Nodes()[2].Kill()
	r.raiseBalances()
	time.Sleep(2 * time.Second) // for the marks to spread
	killNodes(r.Nodes()[:2]...)
	noError(t, r.Nodes()[1].Start())
	noError(t, r.Nodes()[2].Start())
	r.holdsBalances(2)
}
