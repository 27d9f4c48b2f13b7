package whole

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

// pairThatStopsSomeTablesBut adds counters, and returns two machines that some of those need, and that neither the rest nor one other table does.
func (c *Cluster) pairThatStopsSomeTablesBut(spared string) []*Machine {
	var counters []string
	for i := range 30 {
		counters = append(counters, fmt.Sprint("counter", i))
		c.addCounter(counters[i])
		if len(counters)%5 != 0 {
			continue
		}
		c.check(c.WholeWithin(2 * time.Minute))
		time.Sleep(time.Minute) // for replicas to stop moving
		for _, table := range counters {
			two := c.holdersOf(table)[:2]
			outlasts := func(other string) bool { return len(Without(c.holdersOf(other), two...)) >= 2 }
			if outlasts(spared) && slices.ContainsFunc(counters, outlasts) {
				return two
			}
		}
	}
	c.Fatalf("the counters are not spread over the machines")
	return nil
}

func TestABackupSavesTheTablesThatServeBesideASource(t *testing.T) {
	known.Bug(t, "backup-saves-too-little", shownBy(t, Options{Seed: 1, Storage: 5, DeadAfter: neverDead}, func(c *Cluster) error {
		admin := must.Get(client.New(client.Config{URLs: c.urls(), Key: c.key, DialContext: c.outside.dial, RetryFor: time.Minute}))
		defer admin.Close()
		ctx := context.Background()
		(&sourceStory{Cluster: c, ctx: ctx, admin: admin}).copied()
		for _, m := range c.pairThatStopsSomeTablesBut("left") {
			m.Stop()
		}
		time.Sleep(30 * time.Second)
		job := backup.Job{Client: admin, Location: t.TempDir() + "/b", Notify: func(string) {}, Progress: func(_, _ int64) {}}
		_, err := backup.Take(ctx, job, "")
		switch {
		case err == nil:
			c.Fatalf("a backup succeeded while a table was down")
		case strings.Contains(err.Error(), "cannot share an instant"):
			return known.Broken("%v", err)
		case strings.Contains(err.Error(), "the tables that serve are saved"):
			return nil
		}
		return err
	}))
}

func TestADownloadOfChangesGoesOnUnderANewExport(t *testing.T) {
	known.Bug(t, "commands-give-up", shownBy(t, Options{Seed: 1, Storage: 1}, func(c *Cluster) error {
		ctx, admin := context.Background(), c.connect(c.key)
		defer admin.Close()
		for n, name := range []string{"monday", "tuesday"} {
			_, err := admin.Commit(ctx, setRow("counter", n))
			c.check(err)
			_, err = admin.CreateSnapshot(ctx, client.SnapshotRequest{Name: name, Tables: []string{"counter"}})
			c.check(err)
		}
		downloadLate := func(since string) error {
			e, err := admin.CreateExport(ctx, client.ExportRequest{Table: "counter", Snapshot: "tuesday", Since: since, LeaseSeconds: new(10.0)})
			c.check(err)
			time.Sleep(20 * time.Second)
			return admin.Download(ctx, e, io.Discard, client.DownloadOptions{})
		}
		c.check(downloadLate(""))
		err := downloadLate("monday")
		if err != nil && strings.Contains(err.Error(), "no new export can take its place") {
			return known.Broken("%v", err)
		}
		return err
	}))
}
