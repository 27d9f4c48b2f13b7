package week

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Spark opens a path again for each of its splits.
func TestAReaderThatOpensAnAliasTwiceGetsOneNightOrAnError(t *testing.T) {
	b := newBooks(t, 40)
	alias := b.dir + "/books/current/accounts.csv"
	b.sync(0, "books", "accounts", "--format", "csv")
	first, firstErr := os.ReadFile(alias)
	b.trade()
	b.sync(0, "books", "accounts", "--format", "csv")
	second, secondErr := os.ReadFile(alias)
	known.Bug(t, "csv-query-mixes-nights", func() error {
		switch err := errors.Join(firstErr, secondErr); {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err == nil && string(first) != string(second):
			return known.Broken("one path gave the rows of two nights")
		default:
			return err
		}
	})
}

func TestACommandThatOutlivesItsSyncIsNotOvertakenUnnoticedInABucket(t *testing.T) {
	l := newLake(newRig(t, 1, 40))
	first, release := l.startHeld(lakeURL)
	must.Do(first.cmd.Process.Signal(syscall.SIGKILL))
	_ = first.cmd.Wait() // it says that the sync was killed
	l.trade()
	other := l.elsewhere()
	refused := other.start(lakeURL, "--then", "true").cmd.Wait()
	release()
	next := other.sync(0, lakeURL, "--then", "true")
	known.Bug(t, "then-runs-beside-another-sync", func() error {
		if refused == nil && !next.RanThen {
			return known.Broken("the first night's command finished after the second's, and no command is owed")
		}
		return nil
	})
}

func TestAPartnerMayCheckpointTheFirstVersionAndKeepAChangeDataFeed(t *testing.T) {
	l := newLake(newRig(t, 1, 40))
	l.sync(0, lakeURL, "accounts")
	l.py(`table("accounts").create_checkpoint()`)
	known.Bug(t, "libpq-and-delta-gaps", func() error {
		out, err := l.command(binary(), "verify", lakeURL).CombinedOutput()
		if strings.Contains(string(out), "checkpoint is damaged") {
			return known.Broken("%s", out)
		}
		return err
	})

	l.py(`table("accounts").alter.set_table_properties({"delta.enableChangeDataFeed": "true"})`)
	l.trade()
	l.sync(0, lakeURL, "accounts")
	known.Bug(t, "libpq-and-delta-gaps", func() error {
		failure := l.py(`
try:
    accounts = table("accounts")
    accounts.load_cdf(starting_version=accounts.version()).read_all()
except Exception as e:
    print(repr(e))`)
		if strings.Contains(failure, "missing required field") {
			return known.Broken("%s", failure)
		} else if failure != "" {
			return errors.New(failure)
		}
		return nil
	})
}
