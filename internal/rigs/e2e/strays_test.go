package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// Strays are nodes that joined the first node while it ran on an old copy. Its two histories are then two clusters, and the one that lacks the other's writes stops until an operator vouches.

// strayFromFounder grows a lone node to three, stops those, and has some nodes join the founder's old copy, which it leaves running with them.
func strayFromFounder(t *testing.T, count int) (r *rig, sound, strays []*localcluster.Node) {
	r = newRig(t, 1)
	founder := r.Nodes()[0]
	backup := r.backUp(founder)
	r.addNodes(2)
	r.awaitWhole()
	r.raiseBalances()
	time.Sleep(2 * time.Second) // for the members and the marks to be saved
	sound = r.Nodes()
	killNodes(sound...)
	noError(t, errors.Join(os.Rename(founder.Dir, founder.Dir+".other"), faults.CopyFolder(founder.Dir, backup)))
	startNodes(t, founder)
	r.addNodes(count)
	r.awaitWhole()
	time.Sleep(2 * time.Second)
	return r, sound, r.Nodes()[len(sound):]
}

// swapFolders stops the founder, and exchanges its real folder and its copy.
func swapFolders(t *testing.T, founder *localcluster.Node) {
	founder.Kill()
	dir := founder.Dir
	noError(t, errors.Join(os.Rename(dir, dir+".swap"), os.Rename(dir+".other", dir), os.Rename(dir+".swap", dir+".other")))
}

func TestNodesThatJoinedAForkSpareTheRealCluster(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 2} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			if count != 2 {
				needLongTests(t)
			}
			t.Parallel()
			r, sound, strays := strayFromFounder(t, count)
			killNodes(strays...)
			swapFolders(t, sound[0])
			startNodes(t, sound...)
			r.keepTheirData(sound...)
			startNodes(t, strays...)
			for _, n := range strays {
				r.refusesFor(3*time.Second, n)
				r.awaitLogged(n, "data stays in place")
			}
			r.raiseLastBalance(sound...)
		})
	}
}

// raiseLastBalance checks that some nodes still take writes, and have kept their data.
func (r *rig) raiseLastBalance(nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		r.insist(n, http.MethodPost, "/v1/txn", txnBody(addOp("t", accountRows-1, 1))).is(200)
	}
	r.keepTheirData(nodes...)
}

// The strays have a quorum of their own, and are at least as many as the real nodes.
func TestRunningStraysSpareTheRealCluster(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	for _, count := range []int{2, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			r, sound, strays := strayFromFounder(t, count)
			for _, n := range strays {
				setJoin(n, r.Nodes()...)
				noError(t, n.Restart(t.Context()))
				r.awaitWhole()
			}
			swapFolders(t, sound[0])
			startNodes(t, sound...)
			r.keepTheirData(sound...)
			time.Sleep(5 * time.Second) // in which each side calls the other
			r.raiseLastBalance(sound...)
			killNodes(sound...)
			startNodes(t, sound...)
			r.raiseLastBalance(sound...)
		})
	}
}

func TestAForkThatComesBackAfterTheRealFolderSparesTheRealCluster(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r, sound, strays := strayFromFounder(t, 2)
	founder := sound[0]
	killNodes(strays...)
	swapFolders(t, founder)
	startNodes(t, sound...)
	r.keepTheirData(sound...)
	r.awaitWhole()
	swapFolders(t, founder)
	startNodes(t, append(strays, founder)...)
	r.insist(founder, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
	time.Sleep(3 * time.Second) // in which each side calls the other
	r.raiseLastBalance(sound[1:]...)
	swapFolders(t, founder)
	startNodes(t, founder)
	r.raiseLastBalance(sound...)
}

// Here the growth of the copy was meant, and the mistake is to restore the founder from a backup of the cluster that was given up.
func TestABackupFromBeforeARollbackDoesNotStopTheClusterThatGrewSince(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r, former, added := strayFromFounder(t, 2)
	founder := former[0]
	r.vouchAt(founder)
	founder.Kill()
	noError(t, faults.Restore(founder.Dir, founder.Dir+".other"))
	startNodes(t, founder)
	r.refusesFor(5*time.Second, founder)
	for _, n := range added {
		r.insist(n, http.MethodPost, "/v1/txn", addToAll()).is(200)
	}
}

func TestAForkThatHasGrownIsStoppedAsAWholeByOneSoundNode(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	for name, c := range map[string]struct{ strays, witness int }{"as large": {2, 1}, "larger": {3, 1}, "by the founder's real folder": {2, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, sound, strays := strayFromFounder(t, c.strays)
			if c.witness == 0 {
				swapFolders(t, sound[0])
			} else {
				strays = append(strays, sound[0])
			}
			startNodes(t, sound[c.witness])
			for _, n := range strays {
				r.awaitObjection(n, wentBack)
			}
			startNodes(t, sound[2])
			r.vouchAt(sound[2])
			r.keepTheirData(sound[c.witness], sound[2])
		})
	}
}

func TestStraysStopWhileTheFounderIsDownIfTheirJoinNamesASoundNode(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r, sound, strays := strayFromFounder(t, 2)
	for _, n := range strays {
		setJoin(n, sound...)
		noError(t, n.Restart(t.Context()))
	}
	sound[0].Kill()
	startNodes(t, sound[1:]...)
	for _, n := range strays {
		r.awaitObjection(n, wentBack)
	}
	r.vouchAt(sound[1])
	r.keepTheirData(sound[1:]...)
}

// The two tests around this one vouch for the sound nodes, which restart without their third. Release 0.3 needed no operator for that.
func TestSoundNodesServeUnattendedWhileTheFounderOfStraysIsDown(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	for _, named := range []bool{true, false} {
		t.Run(fmt.Sprint("the strays name them: ", named), func(t *testing.T) {
			t.Parallel()
			r, sound, strays := strayFromFounder(t, 2)
			if named {
				for _, n := range strays {
					setJoin(n, sound...)
					noError(t, n.Restart(t.Context()))
				}
			}
			sound[0].Kill()
			startNodes(t, sound[1:]...)
			known.Bug(t, "waits-for-operator", func() error {
				for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if a, _ := r.try(time.Second, sound[1], http.MethodGet, firstRow, ""); a.status == 200 {
						r.keepTheirData(sound[1:]...)
						return nil
					}
				}
				return known.Broken("two of three nodes run on their own folders, and do not serve")
			})
		})
	}
}

// No node of either side has an address of the other, except the founder's. So the strays cannot know of the real cluster until that answers there.
func TestStraysStopOnceTheRealClusterAnswersAtTheFoundersAddress(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r, sound, strays := strayFromFounder(t, 2)
	sound[0].Kill()
	startNodes(t, sound[1:]...)
	r.vouchAt(sound[1])
	r.keepTheirData(sound[1:]...)
	time.Sleep(3 * time.Second) // in which each node calls the founder's address three times
	r.keepTheirData(sound[1:]...)
	noError(t, faults.EmptyFolder(sound[0].Dir))
	setJoin(sound[0], sound[1:]...)
	startNodes(t, sound[0])
	for _, n := range strays {
		r.awaitObjection(n, wentBack)
		r.refusesFor(time.Second, n)
	}
	r.keepTheirData(sound...)
}
