package supply

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A measured export's rows come from the homes of the table's sections. This file asks those, and derive.go answers.

// gatherWindow is how many sections are asked at once for one piece, or for one list of pieces.
func gatherWindow() int { return 8 }

// Measure returns the runs that a recipe's rows make in one section. The request is one of [Supplier.Sources].
func (s *Supplier) Measure(ctx context.Context, req piece.Request) (all piece.Result, _ error) {
	for req.Measure = true; req.From < req.Span.End; {
		got, err := s.askSection(ctx, req)
		if err != nil {
			return piece.Result{}, err
		}
		all.Measured, req.From = append(all.Measured, got.Measured...), got.End
	}
	return all, nil
}

// measuredPieces lists the pieces of one section of a measured export.
func (s *Supplier) measuredPieces(ctx context.Context, at layout.Instant, section base.Extent) ([]base.Extent, error) {
	if section.Totals.In[base.NDJSON].Bytes <= piece.MaxBytes {
		return []base.Extent{section}, nil
	}
	ctx, end := s.outlast(ctx, piece.Request{TS: at.TS, Recipe: at.Recipe, Span: section.Span})
	defer end()
	_, sources, err := s.Sources(ctx, at.TS, at.Recipe, section.Span)
	if err != nil {
		return nil, err
	}
	pieces := layout.JoinPieces(section.Span)
	err = pace.InOrder(ctx, sources, gatherWindow, s.Measure, func(got piece.Result) error {
		pieces.Add(got.Measured)
		return nil
	})
	return pieces.Extents(), err
}

// renderGathered appends a whole piece of a measured export to b.
func (s *Supplier) renderGathered(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, base.NodeID, error) {
	recipe, _, err := s.recipeAt(ctx, req.TS, req.Span.Start.Table(), req.Recipe)
	if err != nil {
		return piece.Result{}, 0, err
	}
	rows := piece.SpareFrames.Grow(nil, 0)
	defer func() { piece.SpareFrames.Put(rows) }()
	err = s.gather(ctx, req, func(more []byte) error {
		rows = append(rows, more...)
		return nil
	})
	if err != nil {
		return piece.Result{}, 0, err
	}
	res, err := s.renderer.RenderRows(ctx, recipe.Table(), req, req.Span.End, rows, b)
	return res, s.source.Self(), err
}

// gather hands take the stored rows that a recipe makes of a request's span, in key order.
func (s *Supplier) gather(ctx context.Context, req piece.Request, take func(rows []byte) error) error {
	_, sources, err := s.Sources(ctx, req.TS, req.Recipe, req.Span)
	if err != nil {
		return err
	}
	ask := func(ctx context.Context, part piece.Request) (derived, error) {
		part.Span = overlap(part.Span, req.Span)
		part.From, part.Want, part.Round = part.Span.Start, req.Want, req.Round
		return s.askSection(ctx, part)
	}
	room := req.MaxRowBytes()
	return pace.InOrder(ctx, sources, gatherWindow, ask, func(got derived) error {
		if room -= int64(len(got.rows)); room < 0 {
			return errSurplus
		}
		defer giveBack(got.rows)
		return take(got.rows)
	})
}

// derived is the answer of a section's home.
type derived struct {
	piece.Result
	rows []byte
}

// fewRowBytes is the most that an answer's rows take without the spare memory for whole pieces. Most answers are far shorter.
const fewRowBytes = 256 << 10

// withRoom returns some rows with room for so many more bytes.
func withRoom(rows []byte, bytes int) []byte {
	if len(rows)+bytes > fewRowBytes && cap(rows) <= fewRowBytes {
		return append(piece.SpareFrames.Grow(nil, int64(len(rows)+bytes)), rows...)
	}
	return slices.Grow(rows, bytes)
}

func giveBack(rows []byte) {
	if cap(rows) > fewRowBytes {
		piece.SpareFrames.Put(rows)
	}
}

// askSection puts a request to the home of its section, or to other nodes if that fails.
func (s *Supplier) askSection(ctx context.Context, req piece.Request) (derived, error) {
	section, err := s.sectionOf(ctx, req)
	if err != nil {
		return derived{}, err
	}
	return s.askInTurn(ctx, func() meta.Node { return s.sectionHome(section.Span) }, func(node meta.Node) (derived, error) {
		if node.ID == s.source.Self() {
			return s.answerHere(ctx, s.derive, req)
		}
		return s.deriveAt(ctx, node, req)
	})
}

// askInTurn asks the best node. If that fails it asks the one that is best by then, and at last this one.
func (s *Supplier) askInTurn(ctx context.Context, best func() meta.Node, ask func(meta.Node) (derived, error)) (_ derived, failures error) {
	var asked []base.NodeID
	for _, choose := range []func() meta.Node{best, best, s.itself} {
		node := choose()
		if slices.Contains(asked, node.ID) {
			continue
		}
		asked = append(asked, node.ID)
		got, err := ask(node)
		if err == nil || ctx.Err() != nil {
			return got, errors.Join(err, context.Cause(ctx))
		}
		failures = errors.Join(failures, fmt.Errorf("node %d: %w", node.ID, err))
	}
	return derived{}, failures
}

func (s *Supplier) itself() meta.Node { return meta.Node{ID: s.source.Self()} }

// sectionHome returns the node that keeps a section's sorted copies. That is the one with its observer if that works, so that no row crosses the network to be sorted.
func (s *Supplier) sectionHome(section base.Span) meta.Node {
	located, _ := s.source.Locate(section.Start)
	for _, node := range s.source.LiveNodes() {
		if node.ID == located.Descriptor.Observer && node.Role == meta.ExportNode && !s.peers.suspects(node) {
			return node
		}
	}
	return s.Home(piece.ID{Span: section})
}

// gatheringCalls bounds the requests for rows that a node has at one peer. More would not get the rows sooner, and each would need a new connection.
const gatheringCalls = 32

func (s *Supplier) deriveAt(ctx context.Context, node meta.Node, req piece.Request) (derived, error) {
	if !req.Measure {
		calls, _ := s.gathering.LoadOrStore(node.ID, wait.NewLine(gatheringCalls))
		var slot place
		if err := slot.enter(ctx, calls.(*wait.Line)); err != nil {
			return derived{}, err
		}
		defer slot.leave()
		if s.peers.suspected(node.ID) {
			return derived{}, errSilent // an earlier caller found the home silent, so the others do not each wait for it
		}
	}
	b := new(piece.Buffer)
	res, err := s.peers.call(ctx, node, derivePath, req, b)
	return derived{res, b.Rows}, err
}

// answerHere answers a request on this node. It gives up, as a peer would, if the node's disk is stuck.
func (s *Supplier) answerHere(ctx context.Context, produce producer, req piece.Request) (derived, error) {
	ctx, cancel := context.WithCancel(pace.Apart(ctx))
	defer cancel()
	var got derived
	done := make(chan error, 1)
	contain.Go(func() (err error) {
		ctx, unfollow := s.pacer.Follow(ctx)
		defer unfollow()
		b := new(piece.Buffer)
		got.Result, err = produce(ctx, req, b)
		got.rows = b.Rows
		return err
	}, func(err error) { done <- err })
	for tick := time.Tick(firstPatience); ; {
		select {
		case err := <-done:
			s.logPanic(err)
			return got, err
		case <-ctx.Done():
			return derived{}, context.Cause(ctx)
		case <-tick:
			if s.pacer.Stuck(stuckAfter) && len(s.source.LiveNodes()) > 1 {
				s.peers.slowAt.Store(s.source.Self(), time.Now())
				return derived{}, errSilent
			}
		}
	}
}
