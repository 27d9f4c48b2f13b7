package backups

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

const (
	archiveRows, purgedRows = 5000, 1000
	patient                 = "--retry-for=3m"
)

// copying keeps a continuous backup, Delta tables and a table of applied changes of a cluster under load.
// Its table archive loses rows and columns, and takes no other writes.
type copying struct {
	*history
	rng     *rand.Rand
	archive string // its text
	claims  []claim
}

// claim is the checksum that some copy of a table had. It can be judged once every transfer has been answered.
type claim struct {
	by, table string
	ts        client.Timestamp
	checksum  string
}

func checksumOf(text string) string { return client.FormatChecksum(schema.Checksum([]byte(text))) }

// crash falls somewhere in a command that has just begun. It restarts the node at once, so that no order of crashes leaves a range waiting.
func (c *copying) crash(node *localcluster.Node) {
	time.Sleep(time.Duration(c.rng.IntN(200)) * time.Millisecond)
	must.Do(node.Restart(c.t.Context()))
}

// purge deletes the first rows that are left.
func (c *copying) purge(step int, victim *localcluster.Node) {
	purge := c.start("rows", "delete", "archive", "--where", fmt.Sprintf("id<%s-%08d", secret, (step+1)*purgedRows), "--yes", patient)
	c.crash(victim)
	purge.ends(0, "")
	c.archive = strings.SplitAfterN(c.archive, "\n", purgedRows+1)[purgedRows]
}

var lastColumn = regexp.MustCompile(`,"pad":.*`)

// renewColumn drops a column, and adds one of the same name.
func (c *copying) renewColumn() {
	must.Get(c.admin.AlterTable(c.t.Context(), "archive", client.TableChange{Drop: []string{"pad"}, Add: []client.Column{{Name: "pad", Type: "string", Nullable: true}}}))
	c.archive = lastColumn.ReplaceAllString(c.archive, `,"pad":null}`)
}

// syncToDelta kills a sync as it stores a file, and a node before the next goes on.
func (c *copying) syncToDelta(victim *localcluster.Node) {
	args := []string{"sync", c.location("lake"), "accounts", "entries", "archive", "--file-size=1MB", "--json"}
	first, isUpload := c.start(args...), writes("/tidemark-")
	kill := sync.OnceFunc(first.kill)
	c.server.Inject(func(r *http.Request) bucketserver.Fault {
		if isUpload(r) {
			kill()
		}
		return bucketserver.Pass
	})
	await(c.t, "the end of the first sync", first.hasEnded)
	c.server.Inject(nil)
	second := c.start(args...)
	c.crash(victim)
	result := decode[mirror.Result](second.ends(0, ""))
	c.start("verify", c.location("lake")).ends(0, "") // so the files have the rows of those checksums
	for _, table := range result.Tables {
		if table.Table == "archive" {
			must.Equal(c.t, "the checksum of the archive in the bucket", table.Checksum, checksumOf(c.archive))
		} else {
			c.claims = append(c.claims, claim{"sync", table.Table, result.SnapshotTS, table.Checksum})
		}
	}
}

// applyChanges brings a table's twin up to date, and returns its instant and its text.
func (c *copying) applyChanges(table string, victim *localcluster.Node) (client.Timestamp, string) {
	file, changes := filepath.Join(c.dir, table+".ndjson"), filepath.Join(c.dir, table+"-changes.ndjson")
	pulled := decode[client.Export](c.start("pull", table, "--base", file, "-o", file, "--changes", changes, "--json", patient).ends(0, ""))
	load := []string{"load", table + "_twin", changes, "--changes", patient}
	first := c.start(load...)
	c.crash(victim)
	first.ends(0, "")
	text := c.text(table + "_twin")
	c.start(load...).ends(0, "") // it is safe to run again
	c.wantText(table+"_twin", text)
	must.Do(os.Remove(changes))
	return pulled.SnapshotTS, text
}

func everyKindOfCopyEqualsTheReplay(t *testing.T, v *vault) {
	c := &copying{history: newHistory(v.newRig(t, 3, 1)), rng: rand.New(rand.NewPCG(1, 1))}
	c.fill("archive", archiveRows, 1)
	c.archive = c.text("archive")
	for _, table := range []string{"entries", "archive"} {
		twin := definition(table + "_twin")
		twin.Columns[2].Nullable = true
		must.Do(c.admin.CreateTable(t.Context(), twin), os.WriteFile(filepath.Join(c.dir, table+".ndjson"), nil, 0o600))
	}
	loaded, stop := context.WithCancel(t.Context())
	defer stop()
	var load errgroup.Group
	load.Go(func() error { return c.transact(loaded, 0, rand.New(rand.NewPCG(1, 0))) })
	writer, nodes := c.continuously("copies"), c.cluster.AllNodes()

	for step := range nodes {
		victim := func(turn int) *localcluster.Node { return nodes[(step+turn)%len(nodes)] }
		before, was := writer.covers(), c.archive
		writer.covers() // the dates of instants are only as good as the clocks
		c.purge(step, victim(0))
		if step == 1 {
			c.renewColumn()
		}
		c.syncToDelta(victim(1))
		ts, text := c.applyChanges("entries", victim(2))
		c.claims = append(c.claims, claim{"load --changes", "entries", ts, checksumOf(text)})
		_, text = c.applyChanges("archive", victim(3))
		must.Equal(t, "the checksum of the archive's twin", checksumOf(text), checksumOf(c.archive))

		name := fmt.Sprint("archive_", step)
		restore := c.reading("restore", "copies", at(before.SnapshotTime), "--tables=archive", "--as="+name)
		c.crash(victim(0))
		restore.ends(0, "")
		c.wantText(name, was)
	}
	stop()
	must.Do(load.Wait())
	for _, claim := range c.claims {
		must.Equal(t, fmt.Sprintf("the checksum of %+v", claim), claim.checksum, checksumOf(c.replay(claim.ts)[claim.table]))
	}
}
