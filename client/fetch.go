package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

const (
	// stallCheck is how long a fetch may gain nothing before its node is probed, and then how
	// long the probe may take.
	stallCheck = 350 * time.Millisecond
	// probeRoundTrips is what a probe takes on a new connection with TLS.
	probeRoundTrips = 3
	// A connection is replaced once it has brought nothing for stallTime and so many round trips, however well its node is.
	stallTime, stallRoundTrips = 2 * time.Second, 4
	watchEvery                 = 50 * time.Millisecond
	// maxBadAnswers is how often a piece may arrive whole but wrong before the download fails.
	maxBadAnswers = 3
	// maxAbsences bounds how often a fetch goes back to a piece's own node, in case that node keeps coming and going.
	maxAbsences = 3
	// maxFruitless is how many compressed answers in a row may bring nothing usable before plain bytes are asked for.
	maxFruitless = 4
	// maxBlockBytes is about the longest zstd block that a node sends.
	maxBlockBytes = 64 << 10
	// maxStackFactor is how many times as long as its piece a stack of patches may be.
	maxStackFactor = 2
	// bufferSlack lets the zstd decoder use its fast path, which writes a little past the end.
	bufferSlack = 64
)

var (
	errMoved   = errors.New("another node has time for the piece")
	errSlow    = errors.New("much slower than other nodes")
	errStalled = errors.New("the connection has stalled")
	errTooLong = errors.New("more bytes than were asked for")
	acceptZstd = []string{"zstd"}

	// decoder and [frameCodec] have channels, which would belong to one test on virtual time if they were made at their first use.
	decoder = func() *zstd.Decoder {
		d, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
		if err != nil {
			panic(err) // the options are constants
		}
		return d
	}()
)

// payload is what differs between fetching a piece and fetching a span of a part.
type payload interface {
	// request asks for the bytes that are still missing.
	request(context.Context, *node) *http.Request
	// isAnswer tells those bytes from a refusal, and from a proxy's own page.
	isAnswer(*http.Response) bool
	// receive keeps as much of them as it can.
	receive(http.Header, *watchedBody) error
	// finish reports whether the bytes, which have all come, are right.
	finish() bool
}

func (f *fetch) payload() payload {
	if f.span != nil {
		return f.span
	}
	return f
}

// fetch gets one piece.
type fetch struct {
	*download
	Piece
	span       *span         // nil unless the piece is some bytes of a part
	second     string        // another node to ask: the home of the next piece
	listing    time.Duration // how long it took to list this piece, which is at least a round trip
	place      *place
	others     int // pieces that share the request, if this stands for a batch
	assignment *assignment
	turn       *baseTurn // nil unless the piece is compared with an earlier copy
	checksum   uint64
	digest     string      // as the last answer gave it; a node of release 0.1 gives none
	textHash   digest.Hash // likewise; zero if there is none
	done       chan error
	took       time.Duration // the last request for it

	data   *[]byte       // the bytes so far; from pieceBuffers, unless it has no room yet
	shape  patch.Shape   // if it is not zero, those are of a stack of patches, not of the piece
	packed packed        // the bytes so far, if they come as columns
	frames *[]byte       // from wireBuffers: f.data as zstd, if that is wanted and came in one answer
	check  *digest.Check // has seen some of the piece while that was decoded, unless it is nil
	// unpatched is set once a stack has been given up, or an answer was bad. The piece is then asked for
	// as its own text, which also makes the node check its cache.
	unpatched bool
	// fruitless counts the compressed answers in a row that were cut within their first zstd block, of which nothing can be kept.
	fruitless int
	detours   int // how often a node was left for being slow
	stalls    int // how many connections in a row were replaced after bringing little
	// patient says that the last connection was replaced before it had brought anything, so the wait is probably for the node.
	patient  bool
	landed   bool // the window and the pace have been told that the piece has come
	absences int  // how often another node has stood in until the piece's own is back
	// crowdedOut says that the last request got no bytes, while its node sent some for other pieces.
	// If the link then dropped, that is no sign of trouble with the node or the piece.
	crowdedOut bool
}

// run fills f.data with the verified piece.
func (f *fetch) run(ctx context.Context) (err error) {
	defer f.packed.drop()
	defer func() { f.land(err == nil) }()
	if f.packed.isWhole() { // from a batch
		f.unpack(ctx)
		if len(*f.data) > 0 && f.finish() {
			return nil
		}
		f.restart()
		f.unpatched = true
	}
	f.client.nodes.awaitFirstProbe(f.assignment.node(), stallCheck+probeRoundTrips*f.listing)
	if f.turn != nil && f.fromBase(ctx) {
		return nil
	}
	f.unpatched = f.unpatched || f.arrived() == 0 && f.takesFrames()
	return f.askUntilWhole(ctx)
}

// land tells the download that the piece needs no more of the network, unless it turns out to be a bad answer.
// A piece that was given up is no progress, or each would renew the others' time for retries.
func (f *fetch) land(came bool) {
	if !f.landed {
		f.landed = true
		f.assignment.end()
		if came {
			f.fetched.Add(1)
		}
		bytes := f.arrived()
		if f.frames != nil {
			bytes += int64(cap(*f.frames))
		}
		f.window.arrive(f.place, f.Piece, bytes, f.took)
	}
}

// makeRoom lets f.data hold the whole piece, or its stack.
func (f *fetch) makeRoom() {
	size := int(f.length()) + bufferSlack
	if cap(*f.data) == 0 {
		f.data = pieceBuffers.get(size)
	}
	*f.data = slices.Grow(*f.data, max(size-len(*f.data), 0))
}

func (f *fetch) askUntilWhole(ctx context.Context) error {
	retry := f.client.newRetrier()
	retry.failed = f.pace.slowNodes()
	for badAnswers, excused := 0, false; ; {
		if f.shape.Patched() && !f.takesPatches() {
			f.restart()
		}
		n, had, fetched, path := f.pick(&retry), f.arrived(), f.fetched.Load(), f.path.Load()
		fail := f.attempt(ctx, n, &retry, f.payload().request, f.payload().receive)
		if fail == nil {
			f.pace.record(n, f.took)
		}
		if f.packed.isWhole() {
			f.unpack(ctx)
			retry.since = time.Now() // the wait for the writer is no outage
		}
		// A dropped link is not the node's fault, and any other node would have to get the piece from that one.
		dropped := linkDropped(ctx, fail)
		switch got := int64(len(*f.data)); {
		case got == f.length() && f.payload().finish():
			return nil
		case got >= f.length() || fail == nil:
			err := fmt.Errorf("%s: the %d bytes at %d of export %s do not match their length, checksum and digest",
				n.url, f.Bytes, f.Offset, f.export.ID)
			badAnswers++
			if badAnswers == maxBadAnswers {
				return err
			}
			f.restart()
			f.unpatched, fail = true, &failure{err: err, transient: true}
		case errors.Is(fail.err, errMoved), errors.Is(fail.err, errStalled) && f.arrived() == had, fail.code == Forbidden && f.renewPath(ctx, path):
			continue
		case f.arrived() > had:
			retry, excused = f.client.newRetrier(), false
			if dropped {
				continue
			}
		case dropped && f.crowdedOut:
			continue
		case dropped && !excused:
			excused = true
			continue
		}
		if fetched != f.fetched.Load() { // the piece may only be waiting its turn on a busy node
			retry.since = time.Now()
		}
		if err := retry.next(ctx, n, fail); err != nil {
			return err
		}
		if fail.code == Busy { // a node's limits on downloads are its own, so another may have room
			retry.failed = append(retry.failed, n)
		}
	}
}

// pick returns the node to ask. If the assigned one has failed, other pieces' homes and the export's senders come next, because the remaining nodes
// may be storage nodes that send slowly. After a whole round of failures, every node has its turn.
func (f *fetch) pick(retry *retrier) *node {
	nodes := f.client.nodes
	// Another call's failure may have put a home in doubt that was sending a moment ago.
	if home := f.assignment.node(); home != nil && !home.up.Load() && !slices.Contains(retry.failed, home) && home.running.Load() && f.arrived() > 0 {
		nodes.answers(home, stallCheck+probeRoundTrips*nodes.leastRoundTrip())
	}
	for i, n := range append(f.assignment.candidates(), f.senders...) {
		if n != nil && (i == 0 || retry.backoff == 0) && nodes.usable(n) && !slices.Contains(retry.failed, n) {
			return n
		}
	}
	return retry.pick(nil)
}

// linkDropped reports whether an attempt's connection broke, though the node had not refused and the client had not given up.
func linkDropped(ctx context.Context, fail *failure) bool {
	if fail == nil || fail.code != "" || fail.foreign || fail.unreachable || !fail.transient {
		return false
	}
	return ctx.Err() == nil && !errors.Is(fail.err, errMoved) && !errors.Is(fail.err, errSlow) && !errors.Is(fail.err, errSilent)
}

// length returns how long f.data is to be.
func (f *fetch) length() int64 { return cmp.Or(f.shape.Total, f.Bytes) }

// arrived returns how many bytes there are so far, as text or as columns.
func (f *fetch) arrived() int64 { return int64(len(*f.data)) + f.packed.progress().Bytes }

// compresses reports whether the next request asks for zstd. Plain bytes are three times as many,
// so they are only for a link that cannot carry one block.
func (f *fetch) compresses() bool { return f.fruitless < maxFruitless }

// takesPatches reports whether the next request may be answered with a stack.
func (f *fetch) takesPatches() bool {
	return !f.unpatched && f.compresses() && (f.shape.Patched() || len(*f.data) == 0)
}

// restart discards what has arrived, so that the piece is fetched from its start.
func (f *fetch) restart() {
	*f.data, f.shape, f.unpatched = (*f.data)[:0], patch.Shape{}, f.unpatched || f.shape.Patched()
	f.frames, f.check, f.textHash = nil, nil, digest.Hash{}
}

// finish applies any patches, and reports whether f.data is then the piece.
func (f *fetch) finish() (ok bool) {
	piece := f.data
	if f.shape.Patched() {
		piece = pieceBuffers.get(int(f.Bytes))
		defer func() { pieceBuffers.put(piece) }()
		var err error
		if *piece, err = patch.Resolve(*piece, *f.data, f.shape.Base); err != nil {
			return false
		}
	}
	if int64(len(*piece)) != f.Bytes || !cmp.Or(f.check, f.newCheck()).Passes(*piece) {
		return false
	}
	f.data, piece = piece, f.data
	return true
}

func (f *fetch) newCheck() *digest.Check {
	return &digest.Check{Rows: digest.Summer{Format: f.format}, Checksum: f.checksum, Digest: f.digest, TextHash: f.textHash}
}
