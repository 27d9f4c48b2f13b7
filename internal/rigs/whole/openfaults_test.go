package whole

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// These stories show the faults that the cluster does not outlast yet.

// shownBy returns a check that tells a story only up to its verdict, since the cluster may never heal from it.
// The rig's clients are checked and ended before the story begins.
func shownBy(t *testing.T, o Options, story func(*Cluster) error, withClients ...func(*Cluster)) func() error {
	needLongStories(t)
	return func() error {
		var verdict *error
		outcome := Try(t, o, func(c *Cluster) {
			for _, prepare := range withClients {
				prepare(c)
			}
			record, err := c.Clients.Finish()
			c.Clients = nil
			c.check(Outcome{Verdict: record, Err: err}.Failure())
			c.addCounter("counter")
			c.check(c.WholeWithin(2 * time.Minute))
			verdict = new(story(c))
			c.Fatalf("the story has its verdict")
		})
		if verdict == nil {
			return errors.Join(errors.New("the story broke off"), outcome.Err)
		}
		return *verdict
	}
}

// serves is kept if a row can be read within two minutes.
func serves(m *Machine, row string) error {
	var err error
	if !Await(2*time.Minute, func() bool { err = m.Call(http.MethodGet, row, "", nil); return err == nil }) {
		return known.Broken("%v", err)
	}
	return nil
}

func TestARestartJustAfterAnotherNodesDeathNeedsNoOperator(t *testing.T) {
	story := shownBy(t, Options{Storage: 3}, func(c *Cluster) error {
		c.Storage[2].PowerOff()
		time.Sleep(5 * time.Second)
		c.Storage[1].Restart()
		time.Sleep(5 * time.Second)
		return serves(c.Storage[0], counterRow)
	})
	if err := story(); err != nil {
		t.Error(err)
	}
}

func TestARangeWhoseRowsAreIntactOutlastsItsSavedState(t *testing.T) {
	var mark string
	prepare := func(c *Cluster) {
		mark = c.wideTable("wide")
		c.commit(putOp("wide", 1, 1))
		c.AwaitWhole()
		c.CutLogs(outageTime)
	}
	known.Bug(t, "lost-state-needs-recovery", shownBy(t, Options{Storage: 2}, func(c *Cluster) error {
		for _, m := range c.Storage {
			m.Stop()
		}
		for _, m := range c.Storage {
			for _, b := range blocksOf(m) {
				if slices.ContainsFunc(b.records, func(r storedRecord) bool {
					return strings.Contains(r.value, mark) && !strings.HasPrefix(r.key, metaStateKey)
				}) {
					b.spoil()
				}
			}
			m.Start()
		}
		return serves(c.Storage[0], "/v1/tables/wide/row?id=1")
	}, prepare))
}
