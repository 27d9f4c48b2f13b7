package follow

// PostgreSQL cannot be read at a given position, and the follower does not pause. So a verification takes a snapshot of PostgreSQL, then one
// of the cluster as soon as that has passed it, and corrects PostgreSQL's totals by the few transactions in between, from a slot of its own.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const (
	verifyTries = 5
	// mostBetweenBytes bounds the memory for the transactions between the two snapshots.
	mostBetweenBytes = 512 << 20
	positionPoll     = 20 * time.Millisecond
)

var errNoInstant = errors.New("the two sides could not be read at one instant")

// Totals are those of a table as NDJSON.
type Totals struct {
	Rows     int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`
	Checksum string `json:"checksum"`
	// Hashes is their [digest.Sum]. Only that shows two tables to be equal, since changes can cancel in a checksum.
	Hashes string `json:"row_hashes"`
}

// Comparison is of one table.
type Comparison struct {
	Table    string `json:"table"`
	Equal    bool   `json:"equal"`
	Cluster  Totals `json:"cluster"`
	Postgres Totals `json:"postgres"`
}

// Verdict is what a verification has found.
type Verdict struct {
	Source string     `json:"source"`
	LSN    client.LSN `json:"lsn"`
	Time   time.Time  `json:"time"`
	// Behind says that no follower has brought the source up to PostgreSQL's snapshot, so that tables may differ just for that.
	Behind bool         `json:"behind,omitempty"`
	Equal  bool         `json:"equal"`
	Tables []Comparison `json:"tables"`
}

// verifier makes one try.
type verifier struct {
	client      *client.Client
	notify      func(string)
	name        string
	publication *upstream.Publication
	snapshot    string          // the cluster's, once it has been taken
	exports     []client.Export // in the publication's order
	verdict     Verdict
}

// Verify compares a source's tables with PostgreSQL's at one instant. It waits for a follower that is behind.
func Verify(ctx context.Context, c *client.Client, server *upstream.Server, name string, notify func(string)) (Verdict, error) {
	source, err := c.Source(ctx, name)
	if err != nil {
		return Verdict{}, err
	}
	n, err := decodeNote(source.Note)
	if err != nil {
		return Verdict{}, err
	} else if source.LSN == 0 || n.Slot == "" {
		return Verdict{}, fmt.Errorf("the source %s has no whole copy yet, or this is not an admin's key", name)
	}
	if _, differs, err := server.Identify(ctx, n.Origin, changes.LSN(source.LSN)); err != nil {
		return Verdict{}, err
	} else if differs != "" {
		return Verdict{}, errors.New(differs)
	}
	for try := 1; ; try++ {
		v := &verifier{client: c, notify: notify, name: name}
		err = v.run(ctx, server, n.Publication)
		if !errors.Is(err, errNoInstant) || try == verifyTries {
			return v.verdict, err
		}
		notify("trying again, as " + err.Error())
	}
}

func (v *verifier) run(ctx context.Context, server *upstream.Server, publication string) error {
	conn, err := server.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if v.publication, err = conn.Describe(ctx, publication); err != nil {
		return err
	}
	err = v.compare(ctx, server)
	after, failure := conn.Describe(ctx, publication)
	if failure != nil {
		return errors.Join(err, failure)
	}
	// Tables that are equal are so whatever has happened since.
	if !v.verdict.Equal && !after.SameShapes(v.publication) {
		return fmt.Errorf("%w: a table was altered or truncated meanwhile", errNoInstant)
	}
	return err
}

func (v *verifier) compare(ctx context.Context, server *upstream.Server) error {
	snapshot, err := server.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	pool := make(chan *upstream.Conn, readers())
	for range cap(pool) {
		conn, err := snapshot.Connect(ctx)
		if err != nil {
			return err
		}
		defer conn.Close()
		pool <- conn
	}
	defer v.deleteSnapshot(context.WithoutCancel(ctx))
	if err = v.measureCluster(ctx, snapshot.Position); err != nil {
		return err
	}
	var sums []*tableSum
	for i, t := range v.publication.Tables {
		sums = append(sums, newTableSum(t, *v.exports[i].Schema))
	}
	if err = v.readBetween(ctx, snapshot, sums); err != nil {
		return err
	}
	snapshot.Close() // its slot would keep the log
	group, reading := errgroup.WithContext(ctx)
	for _, sum := range sums {
		group.Go(func() error { return sum.read(reading, pool) })
	}
	hashes := make([]digest.Sum, len(v.exports))
	group.Go(func() (err error) {
		for i := 0; err == nil && i < len(hashes); i++ {
			hashes[i], err = v.hashesOf(reading, v.exports[i].Table)
		}
		return err
	})
	if err = group.Wait(); err != nil {
		return err
	}
	for i, e := range v.exports {
		c := Comparison{Table: e.Table, Cluster: Totals{e.Rows, e.Bytes, e.Checksum, hashes[i].String()}, Postgres: sums[i].totals()}
		c.Equal = c.Cluster == c.Postgres && sums[i].sameColumns
		v.verdict.Tables = append(v.verdict.Tables, c)
	}
	v.verdict.Equal = !slices.ContainsFunc(v.verdict.Tables, func(c Comparison) bool { return !c.Equal })
	return nil
}

// measureCluster gets the totals of the source's tables, at a position soon after one.
func (v *verifier) measureCluster(ctx context.Context, from changes.LSN) error {
	source, err := v.awaitPosition(ctx, from)
	if err != nil {
		return err
	}
	var published []string
	for _, t := range v.publication.Tables {
		published = append(published, t.Definition.Name)
	}
	if owned := slices.Sorted(slices.Values(source.Tables)); !slices.Equal(owned, published) {
		return fmt.Errorf("the source has the tables %q, and its publication has %q", owned, published)
	}
	snapshot, err := v.client.CreateSnapshot(ctx, client.SnapshotRequest{Name: "verify-" + rand.Text(), Tables: published})
	if err != nil {
		return err
	}
	v.snapshot = snapshot.Name
	if snapshot.Source == nil {
		return fmt.Errorf("the source %s has been released", v.name)
	}
	v.verdict = Verdict{Source: v.name, LSN: snapshot.Source.LSN, Time: snapshot.Source.Time, Behind: changes.LSN(snapshot.Source.LSN) < from}
	for _, table := range published {
		export, err := v.client.CreateExport(ctx, client.ExportRequest{Table: table, Snapshot: snapshot.Name})
		if err != nil {
			return err
		}
		v.exports = append(v.exports, export)
		if err = v.client.DeleteExport(ctx, export.ID); err != nil {
			return err
		}
	}
	return nil
}

func (v *verifier) deleteSnapshot(ctx context.Context) {
	if v.snapshot != "" {
		_ = v.client.DeleteSnapshot(ctx, v.snapshot) // otherwise its lease runs out
	}
}

// hashesOf downloads a table of the cluster's snapshot.
func (v *verifier) hashesOf(ctx context.Context, table string) (sum digest.Sum, _ error) {
	export, err := v.client.CreateExport(ctx, client.ExportRequest{Table: table, Snapshot: v.snapshot})
	if err != nil {
		return sum, err
	}
	defer func() { _ = v.client.DeleteExport(context.WithoutCancel(ctx), export.ID) }() // otherwise it goes idle
	err = v.client.Receive(ctx, export, client.DownloadOptions{}, func(p *client.Received) error {
		defer p.Release()
		for line := range bytes.Lines(p.Text) {
			sum.AddRow(line)
		}
		return nil
	})
	return sum, err
}

func (v *verifier) awaitPosition(ctx context.Context, position changes.LSN) (client.Source, error) {
	timer := time.AfterFunc(3*time.Second, func() { v.notify(fmt.Sprintf("waiting for the follower to reach %v", position)) })
	defer timer.Stop()
	for began := time.Now(); ; {
		source, err := v.client.Source(ctx, v.name)
		if err != nil || changes.LSN(source.LSN) >= position || source.State == "stopped" {
			return source, err
		}
		if err = wait.For(ctx, min(positionPoll+time.Since(began)/20, time.Second)); err != nil {
			return source, err
		}
	}
}

// readBetween gives the sums the net changes from the snapshot to the cluster's position.
func (v *verifier) readBetween(ctx context.Context, snapshot *upstream.Snapshot, sums []*tableSum) error {
	stream, err := snapshot.Stream(ctx, v.publication.Name)
	if err != nil {
		return err
	}
	byTable := map[*changes.Table]*tableSum{}
	for _, sum := range sums {
		byTable[sum.table] = sum
	}
	var pieces []changes.Piece
	end, size, errDone := changes.LSN(v.verdict.LSN), 0, errors.New("done")
	err = stream.Run(ctx, changes.NewDecoder(slices.Collect(maps.Keys(byTable))), func(_ context.Context, p changes.Piece) error {
		pieces, size = append(pieces, p), size+p.Bytes
		switch {
		case p.Reach > end:
			pieces = pieces[:len(pieces)-1]
			return errDone
		case p.Gap != nil:
			return fmt.Errorf("%w: %s", errNoInstant, p.Gap.Error())
		case size > mostBetweenBytes:
			return fmt.Errorf("%w: a large transaction has committed between them", errNoInstant)
		case p.End >= end:
			return errDone
		}
		return nil
	})
	if !errors.Is(err, errDone) {
		return err
	}
	writes, truncated := changes.Net(pieces)
	for _, t := range truncated {
		byTable[t].truncated = true
	}
	for i := range writes {
		if writes[i].Kind == changes.Unknown {
			return fmt.Errorf("%w: the stream does not have all of a row of table %q", errNoInstant, writes[i].Table.Name)
		}
		byTable[writes[i].Table].correct(&writes[i])
	}
	return nil
}
