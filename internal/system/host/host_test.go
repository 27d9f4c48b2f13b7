package host

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestEachFileCountsOnce(t *testing.T) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	must.Do(os.Mkdir(in("store"), 0o700))
	must.Do(os.WriteFile(in("store/table"), make([]byte, 100), 0o600))
	must.Do(os.WriteFile(in("piece"), make([]byte, 7), 0o600))
	must.Do(os.Link(in("store/table"), in("checkpoint")))
	must.Do(os.Symlink(in("store"), in("link")))
	for _, store := range []string{"store", "link"} {
		if got := FileBytes(in(store), in("missing"), dir); !slices.Equal(got, []int64{100, 0, 7}) {
			t.Errorf("through %s: %v", store, got)
		}
	}
}

func TestSharesAreOfAllTime(t *testing.T) {
	busy, stolen := CPU{Busy: 15, Idle: 22, Stolen: 4}.SharesSince(CPU{Busy: 10, Idle: 20, Stolen: 1})
	must.Equal(t, "busy", busy, 0.5)
	must.Equal(t, "stolen", stolen, 0.3)
}

func TestBadCoresAreRefused(t *testing.T) {
	if _, err := exec.LookPath("taskset"); err != nil {
		t.Skip("taskset is not installed")
	}
	for _, cores := range []Cores{"one", "99999"} {
		if err := cores.Check(t.Context()); err == nil || !strings.Contains(err.Error(), string(cores)) {
			t.Errorf("%q gave %v", cores, err)
		}
	}
}

func TestHogLastsUntilItIsStopped(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := Cores("").Hog(ctx, 1); err != nil || ctx.Err() == nil {
		t.Errorf("the hog ended with %v, and its context with %v", err, ctx.Err())
	}
}
