package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// SecondNight describes a night on which every partner has the copy of the night before.
type SecondNight struct {
	Table     ledger.Customers `json:"table"`
	Partners  int              `json:"partners"`
	Megabits  float64          `json:"link_mbit"` // each way; 0 for no limit
	RoundTrip time.Duration    `json:"round_trip_ns"`
	Drops     int              `json:"drops"` // of each link, in each copy
	// Held keeps the first night's snapshot, so that the nodes can tell the changes from their history.
	Held bool `json:"held"`
	// IfQuicker has partners use their copy as pull does when nobody has named one.
	IfQuicker bool `json:"if_quicker"`
}

// SecondReport has the same partners' copies of one instant, made in two ways.
type SecondReport struct {
	SecondNight
	Bytes    int64 `json:"bytes"`
	WithBase Rush  `json:"with_base"`
	Whole    Rush  `json:"whole"`
}

// Rush is one copy for each partner, all asked for at once. Its bytes are the mean for a copy, counted at the sockets.
type Rush struct {
	LongestWait Number `json:"longest_wait_s"`
	Down        int64  `json:"down_bytes"`
	Up          int64  `json:"up_bytes"`
}

// secondRun is a second night under way.
type secondRun struct {
	SecondNight
	env      Env
	admin    *client.Client
	name     string // of its table, and the start of its other names
	keys     []client.Key
	earlier  []byte // the first night's copy, which stands for a file that each partner has
	heldTS   client.Timestamp
	wantHash xxh3.Uint128
}

// Validate reports what is wrong with the night.
func (n SecondNight) Validate() error {
	if n.Table.Rows < 1 || n.Partners < 1 || n.Megabits < 0 || n.RoundTrip < 0 || n.Drops < 0 || !(0 <= n.Table.Touched && n.Table.Touched <= 1) {
		return errors.New("a night needs rows and partners, a share of touched rows from 0 to 1, and no negative number")
	}
	return nil
}

// Run loads a table of its own, and deletes that again. It fails unless every copy is the text that it has made itself.
//
// The partners with a base go first, so it is they who wait for the pieces to be rendered.
func (n SecondNight) Run(ctx context.Context, env Env) (report SecondReport, err error) {
	r := &secondRun{SecondNight: n, env: env, name: "second-" + rand.Text()[:12]}
	if r.admin, err = client.New(env.Cluster); err != nil {
		return report, err
	}
	defer r.admin.Close()
	if err := r.admin.CreateTable(ctx, n.Table.Definition(r.name)); err != nil {
		return report, err
	}
	defer r.cleanUp(ctx)
	report.SecondNight = n
	if report.Bytes, err = r.prepare(ctx); err != nil {
		return report, err
	}
	env.Logf("the partners pull with their earlier copies")
	if report.WithBase, err = r.rush(ctx, true); err != nil {
		return report, err
	}
	env.Logf("the partners pull whole copies")
	report.Whole, err = r.rush(ctx, false)
	return report, err
}

// prepare goes through the first night and the day, and returns the length of the second night's text.
func (r *secondRun) prepare(ctx context.Context) (textBytes int64, err error) {
	var first, day []client.Op
	hasher := xxh3.New()
	for id := range r.Table.IDs() {
		was, is := r.Table.Lines(id)
		r.earlier, textBytes = append(r.earlier, was...), textBytes+int64(len(is))
		_, _ = hasher.Write(is) // which never fails
		if was != nil {
			first = append(first, client.Put(r.name, was))
		}
		if is == nil {
			day = append(day, client.Delete(r.name, fmt.Appendf(nil, `{"id":%d}`, id)))
		} else if !bytes.Equal(was, is) {
			day = append(day, client.Put(r.name, is))
		}
	}
	r.wantHash = hasher.Sum128()
	for i := range r.Partners {
		key, err := r.admin.CreateKey(ctx, client.Key{Name: fmt.Sprint(r.name, "-", i), Role: "partner", Tables: []string{r.name}})
		if err != nil {
			return 0, err
		}
		r.keys = append(r.keys, key)
	}
	r.env.Logf("loading %d rows", len(first))
	if err := r.commit(ctx, first); err != nil {
		return 0, err
	}
	if r.Held {
		held, err := r.admin.CreateSnapshot(ctx, client.SnapshotRequest{Name: r.name + "-held", Tables: []string{r.name}})
		if err != nil {
			return 0, err
		}
		r.heldTS = held.SnapshotTS
	}
	r.env.Logf("writing %d rows", len(day))
	if err := r.commit(ctx, day); err != nil {
		return 0, err
	}
	if err := AwaitSettled(ctx, r.admin, r.env.Cluster, r.env.Logf); err != nil {
		return 0, err
	}
	_, err = r.admin.CreateSnapshot(ctx, client.SnapshotRequest{Name: r.name, Tables: []string{r.name}})
	return textBytes, err
}

func (r *secondRun) commit(ctx context.Context, ops []client.Op) error {
	const writers, rowsAtOnce = 8, 500
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	for some := range slices.Chunk(ops, rowsAtOnce) {
		group.Go(func() error {
			_, err := r.admin.Commit(ctx, some...)
			return err
		})
	}
	return group.Wait()
}

// cleanUp only reports what it cannot delete, since the figures stand.
func (r *secondRun) cleanUp(ctx context.Context) {
	if ctx.Err() != nil { // the signal may have stopped the nodes too
		var cancel context.CancelFunc
		ctx, cancel = tidyContext(ctx)
		defer cancel()
	}
	var err error
	for _, key := range r.keys {
		err = cmp.Or(err, r.admin.DeleteKey(ctx, key.Name))
	}
	for _, name := range []string{r.name, r.name + "-held"} {
		_ = r.admin.DeleteSnapshot(ctx, name) // the run may not have made it
	}
	if err = cmp.Or(err, r.admin.DeleteTable(ctx, r.name)); err != nil {
		r.env.Logf("%s was not cleaned up: %v", r.name, err)
	}
}

func (r *secondRun) rush(ctx context.Context, withBase bool) (Rush, error) {
	var down, up atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for _, key := range r.keys {
		group.Go(func() error {
			class := linkClass{rate: r.Megabits * megabit, roundTrip: r.RoundTrip}
			link, upward := newLink(r.env.Cluster.DialContext, class, func(bytes int) { down.Add(int64(bytes)) }), newLimiter(class.rate)
			cfg := r.env.Cluster
			cfg.Key, cfg.RetryFor = key.Key, partnerPatience
			cfg.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := link.dial(ctx, network, addr)
				if err != nil {
					return nil, err
				}
				return &uplinkConn{conn, upward, &up}, nil
			}
			return r.pull(ctx, cfg, link, withBase)
		})
	}
	err := group.Wait()
	return Rush{seconds(time.Since(began)), down.Load() / int64(r.Partners), up.Load() / int64(r.Partners)}, err
}

func (r *secondRun) pull(ctx context.Context, cfg client.Config, link *link, withBase bool) error {
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	export, err := c.CreateExport(ctx, client.ExportRequest{Table: r.name, Snapshot: r.name})
	if err != nil {
		return err
	}
	options, expected := client.DownloadOptions{Idle: partnerPatience, Renew: client.NoRenewal, BaseIfQuicker: r.IfQuicker}, float64(export.Bytes)/ledgerRatio
	if withBase {
		const saving = 6 // which is used only to decide where the link drops
		options.Base, options.BaseTS, expected = bytes.NewReader(r.earlier), r.heldTS, expected/saving
	}
	var cuts []int64
	for i := range r.Drops {
		cuts = append(cuts, int64(expected*float64(i+1)/float64(r.Drops+1)))
	}
	link.dropAfter(cuts)
	hasher := xxh3.New()
	if err := c.Download(ctx, export, hasher, options); err != nil {
		return err
	} else if hasher.Sum128() != r.wantHash {
		return fmt.Errorf("the copy of export %s is not the table that was written", export.ID)
	}
	return c.DeleteExport(ctx, export.ID)
}

// uplinkConn counts what a partner sends, and limits its speed.
type uplinkConn struct {
	net.Conn
	limiter *rate.Limiter
	sent    *atomic.Int64
}

func (c *uplinkConn) Write(p []byte) (written int, _ error) {
	for some := range slices.Chunk(p, c.limiter.Burst()) {
		time.Sleep(c.limiter.ReserveN(time.Now(), len(some)).Delay())
		n, err := c.Conn.Write(some)
		c.sent.Add(int64(n))
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Print writes the report for people.
func (r SecondReport) Print(w io.Writer) error {
	text := fmt.Sprintf("%d partners took %s each, and every copy was right.\n", r.Partners, inBytes(r.Bytes))
	line := func(name string, rush Rush) {
		text += fmt.Sprintf("%-12s longest wait %.2f s, %.2f MB down and %.2f MB up: %.1f%% of the bytes and %.1f%% of the wait\n",
			name, rush.LongestWait, float64(rush.Down)/1e6, float64(rush.Up)/1e6,
			100*float64(rush.Down+rush.Up)/float64(r.Whole.Down+r.Whole.Up), 100*rush.LongestWait/r.Whole.LongestWait)
	}
	line("Whole copy", r.Whole)
	line("With a base", r.WithBase)
	_, err := io.WriteString(w, text)
	return err
}
