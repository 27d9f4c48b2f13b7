package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

const shortestIdle = time.Second

// Position is a place between two pieces of an export. The zero value is the start.
type Position struct {
	Offset   int64  `json:"offset"`
	Checksum uint64 `json:"checksum,string"` // of the bytes below Offset
}

// Stretch is the bytes of an export from one offset up to another.
type Stretch struct{ From, To int64 }

// DownloadOptions adjust [Client.Download]. The zero value gives the defaults.
type DownloadOptions struct {
	// From is where to go on: a position that OnPiece was given for an export with the same bytes.
	From Position
	// Stretch, if set, takes the place of From, and confines the download to the pieces that begin in it. So several
	// clients can share an export. Checksums then count only those pieces, and those of all stretches add up to the export's.
	Stretch *Stretch
	// OnPiece is called after each write, with the position reached. An error stops the download.
	OnPiece func(Position) error
	// Parallel, if positive, is how many pieces are fetched or held at once. Memory use is up to twice that many pieces, of a few
	// megabytes each. By default the number follows the link, the cluster and the writer, and the pieces take up to 512 MiB.
	Parallel int
	// BytesPerSecond, if positive, limits what is read from the network.
	BytesPerSecond int64
	// Idle is the export's idle limit, if known. It only saves requests while the writer is slow.
	Idle time.Duration
	// Base, if set, is the text of an earlier export of the table, in the same format, from its first byte. It may have other columns.
	// Cells that it has are then not fetched. It is read once, in order, and not after Download returns. The result is the same, and is
	// checked the same, whatever Base holds and however it fails. It needs the export's Schema.
	Base io.Reader
	// BaseTS, if known, is the SnapshotTS of the export that Base came from. If a named snapshot still holds that instant, and
	// the export is of a whole table, the nodes then tell the changes without any comparing. A wrong one costs only time.
	BaseTS Timestamp
	// BaseIfQuicker has whole pieces fetched in spite of Base, while the link would bring them clearly sooner than they can be compared.
	// That is taken to be so for any export of under 8 MiB.
	BaseIfQuicker bool
	// WireBytes, if set, has the bytes of the answers for pieces added to it as they arrive, repeats included.
	WireBytes *atomic.Int64
	// Zstd says that the caller of [Client.Receive] would compress the text. While the link is quicker than that would be, pieces
	// then come with the nodes' own zstd frames. Those are about twice as long as the columns that come otherwise.
	Zstd bool
	// Renew, if set, makes the export that takes the place of one that is [Export.Renewable]. See [Client.RenewalOf] and [NoRenewal].
	// By default the download makes one with the default limits, and deletes it when it returns.
	Renew Renewal
}

// Download writes an export's bytes to w, in order. Each write is one piece, which is a run of whole rows that
// has been checked against its length, its checksum and a 128-bit hash. A nil error means that the whole export was checked too.
//
// Pieces come from the nodes that hold them, several at once, as compressed columns if the export has its Schema.
// Dropped links and dead or slow nodes cost only time. However slow w is, the export does not go idle.
// Download waits for an export that is preparing. It neither confirms progress nor deletes the export.
// If an export of a named snapshot ends before the snapshot does, Download goes on from its last byte under a new one.
func (c *Client) Download(ctx context.Context, export Export, w io.Writer, opts DownloadOptions) error {
	opts.Zstd = false
	return c.Receive(ctx, export, opts, func(p *Received) error {
		defer p.Release()
		n, err := w.Write(p.Text)
		if err == nil && n < len(p.Text) {
			return io.ErrShortWrite
		}
		return err
	})
}

// Receive is [Client.Download] for a caller that works on several pieces at once. It hands each piece to take, in order.
// The piece is then the caller's, who should release it when done with it.
func (c *Client) Receive(ctx context.Context, export Export, opts DownloadOptions, take func(*Received) error) error {
	export, err := c.AwaitExport(ctx, export, nil)
	if err != nil {
		return err
	}
	at := opts.From
	if opts.Stretch != nil {
		at = Position{Offset: opts.Stretch.From}
	}
	earlier := newEarlierCopy(export, opts)
	return c.renewing(ctx, export, opts.Renew, func(export Export) leg {
		from := at
		err := c.receiveFrom(ctx, export, &at, earlier, opts, take)
		return leg{export, at != from, err}
	})
}

// receiveFrom takes an active export's pieces from a position on, which it advances.
func (c *Client) receiveFrom(ctx context.Context, export Export, at *Position, earlier *earlierCopy, opts DownloadOptions, take func(*Received) error) error {
	want, err := ParseChecksum(export.Checksum)
	if err != nil {
		return err
	}
	_, path := splitDownloadURL(export.URL)
	if path == "" {
		return fmt.Errorf("export %s has no valid download URL", export.ID) // the error leaves the URL out, since it holds the signature
	}
	d, from := c.newDownload(export, path, opts), at.Offset
	if earlier != nil {
		d.base = earlier
		earlier.restartTurns()
	}
	list := func(ctx context.Context, group *sync.WaitGroup, queue chan<- *fetch) {
		d.list(ctx, group, from, opts.Stretch, queue)
	}
	err = d.run(ctx, opts, list, func(f *fetch) error {
		p := f.received(*at)
		*at = p.End
		err := take(p)
		if err == nil && opts.OnPiece != nil {
			err = opts.OnPiece(*at)
		}
		if err != nil {
			return takeError{err}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if opts.Stretch == nil && *at != (Position{Offset: export.Bytes, Checksum: want}) {
		return fmt.Errorf("export %s should have %d bytes with checksum %s, but its pieces make %d with %s",
			export.ID, export.Bytes, export.Checksum, at.Offset, FormatChecksum(at.Checksum))
	}
	return nil
}

// run has list queue and start the fetches, and hands each to take, in order, once it is whole.
func (d *download) run(
	ctx context.Context, opts DownloadOptions, list func(context.Context, *sync.WaitGroup, chan<- *fetch), take func(*fetch) error,
) (err error) {
	downloads.Add(1)
	defer downloads.Add(-1)
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel(nil)
	queue, listed := make(chan *fetch, max(opts.Parallel, maxWindowPieces)+1), false // room for the window, and a failure
	group.Go(func() { orCancel(cancel, func() { d.keepAlive(ctx, max(opts.Idle, shortestIdle)/3) }) })
	group.Go(func() { orCancel(cancel, func() { d.fitToLink(ctx) }) })
	group.Go(func() {
		defer close(queue)
		orCancel(cancel, func() { list(ctx, &group, queue); listed = true })
	})

	for f := range queue {
		select {
		case err = <-f.done:
		case <-ctx.Done():
		}
		// A wide window holds many pieces that have arrived, and a caller that has given up wants none of them.
		if ctx.Err() != nil {
			return ended(ctx)
		} else if err != nil {
			return err
		}
		if err := take(f); err != nil {
			return err
		}
		d.window.leave(time.Now())
	}
	if !listed {
		return ended(ctx)
	}
	return nil
}

// orCancel does work that helps a call. A panic in it ends that call, and not the caller's program.
func orCancel(cancel context.CancelCauseFunc, work func()) {
	if err := contain.Call(func() error { work(); return nil }); err != nil {
		cancel(err)
	}
}

// download is what the fetches of one [Client.Download] share.
type download struct {
	client   *Client
	export   Export
	format   base.Format
	columns  *columns.Decoder       // nil if pieces have to come as text
	base     *earlierCopy           // nil if there is none
	path     atomic.Pointer[string] // signed: it must stay out of errors
	limiter  *rate.Limiter          // nil for no limit
	senders  []*node                // that the export lists, but for its last resort; any may be nil
	pace     *pace
	window   *window
	link     link
	wire     *atomic.Int64
	zstd     bool         // the nodes' frames are of use
	fetched  atomic.Int64 // pieces
	compared atomic.Int64 // the bytes of the last piece that was listed, unless that is fetched whole
	asked    atomic.Bool  // a request for bytes has started since keepAlive last looked

	gotColumns, batchRefused atomic.Bool
}

func (c *Client) newDownload(export Export, path string, opts DownloadOptions) *download {
	d := &download{client: c, export: export, format: formatOf(export), pace: newPace(), window: newWindow(opts), wire: cmp.Or(opts.WireBytes, new(atomic.Int64))}
	if table := tableOf(export); table != nil {
		d.columns = columns.NewDecoder(table, d.format)
	}
	d.path.Store(&path)
	if opts.BytesPerSecond > 0 {
		burst := min(max(opts.BytesPerSecond/50, 1), 1<<20)
		d.limiter = rate.NewLimiter(rate.Limit(opts.BytesPerSecond), int(burst))
	}
	d.zstd = opts.Zstd && (opts.Base == nil || opts.BaseIfQuicker) && d.limiter == nil
	for _, u := range export.URLs {
		root, _ := splitDownloadURL(u)
		d.senders = append(d.senders, c.nodes.learn(root))
	}
	d.senders = d.senders[:max(len(d.senders)-1, 0)]
	rand.Shuffle(len(d.senders), func(i, j int) { d.senders[i], d.senders[j] = d.senders[j], d.senders[i] })
	return d
}

// takesFrames reports whether pieces are now best asked for as the nodes' zstd frames.
func (d *download) takesFrames() bool {
	return d.zstd && d.link.isFast(d.client.nodes.leastRoundTrip())
}

// list queues a fetch for each piece from offset on, and starts them as the window has room.
// Its own failure is queued too, so that the pieces before it are still written.
func (d *download) list(ctx context.Context, group *sync.WaitGroup, offset int64, within *Stretch, queue chan<- *fetch) {
	var entered []*fetch
	var room, perRequest int
	defer func() { d.start(ctx, group, entered, perRequest) }()
	for p, err := range d.client.allPieces(ctx, d.export, offset) {
		switch {
		case err != nil || within == nil:
		case p.Offset >= within.To:
			return
		case p.Offset < within.From:
			offset = p.end()
			continue
		}
		f := &fetch{download: d, Piece: p.Piece, second: p.nextNode, listing: p.took, data: new([]byte), done: make(chan error, 1)}
		if err == nil && p.Offset != offset {
			err = fmt.Errorf("export %s has no piece that starts at byte %d", d.export.ID, offset)
		}
		if err == nil {
			f.checksum, err = ParseChecksum(p.Checksum)
		}
		if err == nil && len(entered) == 0 {
			room, perRequest, err = d.window.awaitRoom(ctx)
		}
		queue <- f
		if err != nil {
			f.done <- err
			return
		}
		f.place = d.window.enter(f.Piece)
		if d.comparesNext(f.Piece) {
			f.turn = d.base.nextTurn()
		}
		entered = append(entered, f)
		if len(entered) == room || p.isLast {
			d.start(ctx, group, entered, perRequest)
			entered = nil
		}
		offset += f.Bytes
	}
}

// renewPath asks for the export's URL again after a path was refused, and reports whether there is now another.
// The signature changes with the cluster's secret.
func (d *download) renewPath(ctx context.Context, refused *string) bool {
	if d.path.Load() != refused {
		return true
	}
	export, err := d.client.Export(ctx, d.export.ID)
	_, path := splitDownloadURL(export.URL)
	if err != nil || path == "" || path == *refused {
		return false
	}
	d.path.CompareAndSwap(refused, &path)
	return true
}

// formatOf takes an export for NDJSON unless it says otherwise, as the cluster does with a request.
func formatOf(export Export) base.Format {
	format, _ := base.ParseFormat(export.Format)
	return format
}

// KeepExport counts as a use of an export, so that its idle limit begins again. Downloads see to that by themselves.
func (c *Client) KeepExport(ctx context.Context, export Export) (err error) {
	if _, encoder, _ := base.ParseExportFormat(export.Format); encoder != "" {
		_, err = c.partsPage(ctx, export, "")
	} else {
		_, err = c.piecesFrom(ctx, nil, export, export.Bytes)
	}
	return err
}

// keepAlive shows the server that the client is still there while it asks for no bytes.
func (d *download) keepAlive(ctx context.Context, interval time.Duration) {
	for tick := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if d.asked.Swap(false) {
			continue
		}
		// Errors are not reported here. If another fetch is needed, it will get the same error and report it.
		if err := d.client.KeepExport(ctx, d.export); CodeOf(err) == SnapshotExpired {
			return
		}
	}
}

// ParseChecksum reads a checksum as exports and pieces state it.
func ParseChecksum(text string) (uint64, error) {
	sum, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, fmt.Errorf("%q is not a checksum of 16 hexadecimal digits", text)
	}
	return sum, nil
}

// FormatChecksum is the inverse of [ParseChecksum].
func FormatChecksum(sum uint64) string { return fmt.Sprintf("%016x", sum) }
