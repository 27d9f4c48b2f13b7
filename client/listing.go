package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/contain"
)

const (
	// A list of pieces is not used after listLife, because homes change. A list that was made while an export node was away names
	// storage nodes, which send far more slowly. It is still good for leastListUse pieces, so that lists take little of a slow link.
	listLife, leastListUse = 3 * time.Second, 16
	// The next list is asked for when that share of the life has passed, or when only so many pieces are left.
	renewAt, listAhead = 0.75, 128
	// maxPieceBytes is far above any real piece. It bounds what a wrong list can make us allocate.
	maxPieceBytes = 64 << 20
)

// listed is a piece, with the home of the next one.
type listed struct {
	Piece
	nextNode string
	took     time.Duration // to get its list
	isLast   bool          // that is known, so the next may take a while
}

// listing is one request for a list. Its results may be read once done is closed.
type listing struct {
	offset int64
	asked  time.Time
	done   chan struct{}

	pieces []Piece
	took   time.Duration
	err    error
}

// lister goes through an export's pieces, and asks for each list before it is needed.
type lister struct {
	client *Client
	export Export
	group  sync.WaitGroup

	offset     int64   // of the next piece
	pieces     []Piece // from there on
	home       *node   // of the last piece; it has more time for a list than a storage node has
	last, next *listing
	used       int // pieces, since the last list came
}

// allPieces yields an export's pieces, from the one that holds offset to the end or to the first error.
func (c *Client) allPieces(ctx context.Context, export Export, offset int64) iter.Seq2[listed, error] {
	return func(yield func(listed, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		l := &lister{client: c, export: export, offset: offset}
		defer l.group.Wait()
		defer cancel()
		for l.offset < export.Bytes {
			if p, err := l.take(ctx); !yield(p, err) || err != nil {
				return
			}
		}
	}
}

func (l *lister) take(ctx context.Context) (listed, error) {
	for l.askAhead(ctx); len(l.pieces) == 0 || l.hasLived(1) || l.next != nil && isClosed(l.next.done); l.askAhead(ctx) {
		if err := l.awaitNext(); err != nil {
			return listed{}, err
		}
	}
	p := listed{l.pieces[0], l.pieces[min(1, len(l.pieces)-1)].Node, l.last.took, len(l.pieces) == 1}
	if !p.holds(l.offset, l.export.Bytes) {
		return listed{}, l.errInvalid(l.offset)
	}
	l.offset, l.pieces, l.used, l.home = p.end(), l.pieces[1:], l.used+1, l.client.nodes.learn(p.Node)
	return p, nil
}

func (l *lister) hasLived(share float64) bool {
	return float64(l.used) >= share*leastListUse && time.Since(l.last.asked).Seconds() > share*listLife.Seconds()
}

// askAhead asks for the next list, if it is time to.
func (l *lister) askAhead(ctx context.Context) {
	from := l.offset
	if len(l.pieces) > 0 && !l.hasLived(renewAt) {
		from = l.pieces[len(l.pieces)-1].end()
		if from >= l.export.Bytes || len(l.pieces) > listAhead {
			return
		}
	}
	if l.next != nil {
		return
	}
	next, home := &listing{offset: from, asked: time.Now(), done: make(chan struct{})}, l.home
	l.next = next
	l.group.Go(func() {
		defer close(next.done)
		next.err = contain.Call(func() (err error) {
			next.pieces, err = l.client.piecesFrom(ctx, home, l.export, from)
			return err
		})
		next.took = time.Since(next.asked)
		if next.err == nil && (len(next.pieces) == 0 || !next.pieces[0].holds(from, l.export.Bytes)) {
			next.err = l.errInvalid(from)
		}
	})
}

// awaitNext puts the next list in the place of what is known from its offset on.
func (l *lister) awaitNext() error {
	next := l.next
	<-next.done
	l.next = nil
	if next.err != nil && next.offset < l.offset {
		l.pieces = nil // the bytes at its offset may have been confirmed and let go meanwhile, so only a new request can tell
		return nil
	} else if next.err != nil {
		return next.err
	}
	before := slices.DeleteFunc(l.pieces, func(p Piece) bool { return p.end() > next.offset })
	l.pieces = slices.DeleteFunc(append(before, next.pieces...), func(p Piece) bool { return p.end() <= l.offset })
	l.last, l.used = next, 0
	return nil
}

func (l *lister) errInvalid(offset int64) error {
	return fmt.Errorf("export %s lists no valid piece at byte %d", l.export.ID, offset)
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func (p Piece) end() int64 { return p.Offset + p.Bytes }

// holds reports whether p is a possible piece of a file of some size, and has the byte at an offset.
func (p Piece) holds(offset, size int64) bool {
	return 0 <= p.Offset && p.Offset <= offset && offset-p.Offset < p.Bytes && p.Bytes <= min(maxPieceBytes, size-p.Offset)
}
