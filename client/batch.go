package client

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// batch is one request for several pieces of one home, which costs that node far less than a request for each.
// It is only a head start: each fetch then goes on by itself, with all of its piece's frames, some of them, or none.
type batch struct {
	waiting []*fetch // in order
	release func(*fetch)
}

// start starts some fetches, of which up to perRequest may share a request.
func (d *download) start(ctx context.Context, group *sync.WaitGroup, fetches []*fetch, perRequest int) {
	release := func(f *fetch) {
		group.Go(func() { f.done <- contain.Call(func() error { return f.run(ctx) }) })
	}
	byHome := map[*node][]*fetch{}
	for _, f := range fetches {
		home := d.client.nodes.learn(f.Node)
		f.assignment = d.pace.choose(home, d.client.nodes.learn(f.second))
		if f.turn == nil && d.batchesWith(home) && f.assignment.node() == home {
			byHome[home] = append(byHome[home], f)
		} else {
			release(f)
		}
	}
	for home, all := range byHome {
		for some := range slices.Chunk(all, min(perRequest, piece.MaxBatch)) {
			group.Go(func() { (&batch{some, release}).run(ctx, home) })
		}
	}
}

func (d *download) batchesWith(home *node) bool {
	return d.gotColumns.Load() && !d.batchRefused.Load() && !d.takesFrames() &&
		home != nil && d.client.nodes.usable(home) && !slices.Contains(d.pace.slowNodes(), home)
}

func (b *batch) run(ctx context.Context, home *node) {
	err := contain.Call(func() error {
		if len(b.waiting) > 1 {
			b.ask(ctx, home)
		}
		return nil
	})
	for _, f := range b.waiting {
		if err != nil {
			f.done <- err
		} else {
			b.release(f)
		}
	}
}

func (b *batch) ask(ctx context.Context, home *node) {
	last := b.waiting[len(b.waiting)-1]
	all := &fetch{download: last.download, assignment: last.assignment, others: len(b.waiting) - 1}
	var offsets []string
	for _, f := range b.waiting {
		offsets = append(offsets, strconv.FormatInt(f.Offset, 10))
	}
	request := func(ctx context.Context, n *node) *http.Request {
		return all.requestColumns(ctx, n, piece.BatchParameter+"="+strings.Join(offsets, ","), piece.Progress{})
	}
	fail := all.attempt(ctx, home, new(all.client.newRetrier()), request, b.receive)
	if fail != nil && !fail.transient && fail.code != Forbidden { // as by a proxy
		all.batchRefused.Store(true)
	}
}

func (b *batch) receive(_ http.Header, body *watchedBody) error {
	buffered := bufio.NewReader(body)
	entries, err := piece.ReadTable(buffered)
	if err != nil {
		return err
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(f *fetch) bool {
		cold := !slices.ContainsFunc(entries, func(e piece.Entry) bool { return e.Offset == f.Offset })
		if cold {
			b.release(f)
		}
		return cold
	})
	if len(b.waiting) != len(entries) {
		return fmt.Errorf("a batch has %d pieces that were not asked for", len(entries)-len(b.waiting))
	}
	for i, e := range entries {
		f := b.waiting[0]
		if !f.mayHave(e.Tag) || !f.mayBe(e.Shape) {
			return fmt.Errorf("a piece of %d bytes came with the unexpected columns %s, or shape %s", f.Bytes, e.Tag, e.Shape)
		}
		f.textHash, f.packed.shape = e.TextHash, e.Shape
		if e.TextHash == (digest.Hash{}) {
			f.digest = e.Digest.String()
		}
		if err := f.packed.receive(e.Tag, io.LimitReader(buffered, e.Tag.Bytes)); !f.packed.isWhole() {
			return err
		}
		f.took = time.Since(body.asked)
		f.pace.record(body.node, f.took/time.Duration(i+1))
		b.waiting = b.waiting[1:]
		b.release(f)
	}
	return nil
}
