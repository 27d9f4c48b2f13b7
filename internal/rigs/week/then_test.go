package week

import (
	"slices"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// heldCommand does its work in a process of its own, as a script that calls a loader does. It also ends with the test's folder.
const heldCommand = `exec >/dev/null 2>&1; sh -c 'touch began; until test -e go -o ! -e began; do sleep 0.05; done; touch ended'; true`

// startHeld returns once the sync's command has begun, which lasts until release.
func (r *rig) startHeld(args ...string) (_ *running, release func()) {
	r.shell("rm -f began go ended")
	s := r.start(append(args, "--then", heldCommand)...)
	r.shell("timeout 60 sh -c 'until test -e began; do sleep 0.05; done'")
	return s, func() { r.shell("touch go; until test -e ended; do sleep 0.05; done") }
}

// elsewhere returns the rig of a machine that shares no local lock with this one.
func (r *rig) elsewhere() *rig {
	other := *r
	other.env = append(slices.Clone(r.env), "XDG_CACHE_HOME="+r.t.TempDir())
	return &other
}

// eachTarget runs a test on each kind.
func eachTarget(t *testing.T, test func(t *testing.T, r *rig, location string)) {
	t.Parallel()
	for name, open := range map[string]func(*rig) string{
		"folder":   func(*rig) string { return "books" },
		"postgres": func(r *rig) string { return newDatabase(r, "").url },
		"bucket":   func(r *rig) string { return newLake(r).args()[0] },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 40)
			test(t, r, open(r))
		})
	}
}

func TestACommandThatOutlivesItsSyncKeepsOthersOut(t *testing.T) {
	eachTarget(t, func(t *testing.T, r *rig, location string) {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
			first, release := r.startHeld(location)
			must.Do(first.cmd.Process.Signal(signal))
			_ = first.cmd.Wait() // it says how the sync was stopped
			r.trade()
			must.Equal(t, "a second sync", r.sync(1, location).Error.Code, "target_in_use")
			if location != lakeURL {
				must.Equal(t, "one on another machine", r.elsewhere().sync(1, location).Error.Code, "target_in_use")
			}
			release()
			must.Equal(t, "the next runs its command", r.sync(0, location, "--deadline", "1m", "--then", "true").RanThen, true)
			r.trade()
		}
	})
}

func TestWhatACommandLeavesRunningOnSuccessKeepsNobodyOut(t *testing.T) {
	eachTarget(t, func(_ *testing.T, r *rig, location string) {
		first := r.start(location, "--then", "sleep 600 >/dev/null 2>&1 &")
		defer first.signal(syscall.SIGKILL)
		first.ends(0)
		r.sync(0, location)
	})
}

const (
	cutSyncs = "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'tidemark sync'"
	locks    = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"
)

func TestACommandOutlastsItsConnectionToPostgreSQL(t *testing.T) {
	d := newDatabase(newRig(t, 1, 40), "")
	want := d.view()
	first, release := d.startHeld(d.url)
	d.trade()
	d.sql(cutSyncs)
	must.Equal(t, "a second sync", d.sync(1, d.url).Error.Code, "target_in_use")
	await(t, "the lock to be taken again", func() bool { return d.sql(locks) == "1" })
	must.Equal(t, "one on another machine", d.elsewhere().sync(1, d.url).Error.Code, "target_in_use")
	d.holds(want)

	d.server.Crash()
	release()
	d.server.Restart()
	must.Equal(t, "it ran", first.ends(0).RanThen, true)

}

func TestACommandThatAnotherMachineOvertookIsOwedAgain(t *testing.T) {
	overtake := func(r *rig, location string, loseLock func()) {
		first, release := r.startHeld(location)
		must.Do(first.cmd.Process.Signal(syscall.SIGSTOP))
		loseLock()
		r.trade()
		r.elsewhere().sync(0, location, "--then", "true")
		must.Do(first.cmd.Process.Signal(syscall.SIGCONT))
		release()
		must.Equal(r.t, "the first", first.ends(1).Error.Code, "then_failed")
		for _, owed := range []bool{true, false} {
			must.Equal(r.t, "the next runs its command", r.sync(0, location, "--then", "true").RanThen, owed)
		}
	}
	t.Parallel()
	t.Run("postgres", func(t *testing.T) {
		d := newDatabase(newRig(t, 1, 40), "")
		overtake(d.rig, d.url, func() { d.sql(cutSyncs) })
	})
	t.Run("bucket", func(t *testing.T) { overtake(newLake(newRig(t, 1, 40)).rig, lakeURL, func() {}) })
}
