package e2e

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
)

func TestNoRequestFailsDuringARollingUpgrade(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	next, err := faults.BuildNext(t.Context(), t.TempDir())
	noError(t, err)
	runSuite(t, faults.Config{Seed: 7, Command: binary(t)}, faults.Local{Binary: binary(t), NextBinary: next, ExportNodes: 2, Kinds: []string{"rolling-upgrade"}})
}

func TestNoRequestFailsDuringAChangeOfTheSecret(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	runSuite(t, faults.Config{Seed: 8, Command: binary(t)}, faults.Local{Binary: binary(t), ExportNodes: 2, Kinds: []string{"secret-change"}})
}
