package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
)

// widen gives every row a long memo, so that a transfer changes little of it.
func (u *upgrade) widen() {
	var ops []client.Op
	for id := range u.memos {
		u.memos[id] = strings.Repeat(u.memos[id], 12)
		ops = append(ops, client.Put("ledger", u.row(id, 0)))
	}
	for some := range slices.Chunk(ops, 1000) {
		_, err := u.admin.Commit(u.t.Context(), some...)
		noError(u.t, err)
	}
}

// roll stops each node in turn, which flushes its store, and starts it with an executable.
func (u *upgrade) roll(executable string) {
	for _, n := range u.Nodes() {
		noError(u.t, n.Stop())
		n.Command[0] = executable
		noError(u.t, n.Start())
		u.awaitOwnData()
		u.awaitTransfers()
	}
}

// The old release would take the cells that a write has changed for more of the row, so it must never find any.
func TestWideRowsOutlastARollingUpgradeThatIsFirstTakenBack(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	u := startRelease(t, newRelease("027a84c0", ""))
	u.widen()
	finish := u.startTransfers()
	u.awaitTransfers()
	snapshot := func(name string) client.Timestamp {
		made, err := u.admin.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: name, Tables: []string{"ledger"}})
		noError(t, err)
		return made.SnapshotTS
	}
	instants := map[string]client.Timestamp{"before": snapshot("before")}
	u.roll(u.today)
	u.roll(u.old)
	instants["back"] = snapshot("back")
	u.roll(u.today)
	_, err := u.admin.FinishUpgrade(t.Context())
	noError(t, err)
	u.awaitTransfers()
	u.roll(u.today)
	u.install(u.today, u.Nodes()...)
	u.awaitOwnData()
	u.awaitTransfers()
	instants["after"] = snapshot("after")
	u.awaitTransfers()
	finish()
	for name, instant := range instants {
		u.pulls(u.today, instant, "--snapshot", name)
	}
}
