package supply

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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

// gatherWindow is how many requests are made at once for one piece, or for one list of pieces.
func gatherWindow() int { return 8 }

// SectionsAtOnce bounds the sections that a home is asked about in one request.
const SectionsAtOnce = 128

// Measure returns the runs that a recipe's rows make in each of the first few of some [Supplier.Sources], which have one home. It answers for at least one.
func (s *Supplier) Measure(ctx context.Context, round int, sources ...piece.Request) ([][]piece.Run, error) {
	req, runs := sources[0], make([][]piece.Run, 1)
	for _, further := range sources[1:] {
		req.Further = append(req.Further, further.Span)
	}
	for req.Measure, req.Round = true, round; req.From < req.Span.End; {
		got, err := s.askSection(ctx, req)
		if err != nil {
			return nil, err
		}
		runs[0], req.From = append(runs[0], got.Measured...), got.End
		for _, further := range got.Further {
			runs = append(runs, further.Measured)
		}
	}
	return runs, nil
}

// byHome groups the indexes of some sources by their sections' homes. The groups and their members are in order.
func (s *Supplier) byHome(sources []piece.Request) (groups [][]int) {
	var homes []base.NodeID
	chooser := s.SectionHomes(sources[0].TS)
	for i := range sources {
		home := chooser.Of(sources[i].Span).ID
		if group := slices.Index(homes, home); group >= 0 {
			groups[group] = append(groups[group], i)
		} else {
			homes, groups = append(homes, home), append(groups, []int{i})
		}
	}
	return groups
}

// measuredPieces lists the pieces of one section of a measured export.
func (s *Supplier) measuredPieces(ctx context.Context, at layout.Instant, section base.Extent) ([]base.Extent, error) {
	if section.Totals.In[base.NDJSON].Bytes <= piece.MaxBytes {
		return []base.Extent{section}, nil
	}
	ctx, end := s.detach(ctx, piece.Request{TS: at.TS, Recipe: at.Recipe, Span: section.Span})
	defer end()
	_, sources, err := s.Sources(ctx, at.TS, at.Recipe, section.Span)
	if err != nil {
		return nil, err
	}
	pieces := layout.JoinPieces(section.Span)
	measure := func(ctx context.Context, source piece.Request) ([]piece.Run, error) {
		runs, err := s.Measure(ctx, 0, source)
		return slices.Concat(runs...), err
	}
	err = pace.InOrder(ctx, sources, gatherWindow, measure, func(runs []piece.Run) error {
		pieces.Add(runs)
		return nil
	})
	return pieces.Extents(), err
}

// renderMeasured appends a whole piece of a measured export to b. A piece whose rows lie side by side is made at their section's home, since it is far shorter than they are.
func (s *Supplier) renderMeasured(ctx context.Context, req piece.Request, b *piece.Buffer) (_ piece.Result, maker base.NodeID, _ error) {
	_, sources, err := s.Sources(ctx, req.TS, req.Recipe, req.Span)
	if err != nil {
		return piece.Result{}, 0, err
	}
	best, rewind := s.itself, b.Mark()
	if len(sources) == 1 && req.Round == 0 {
		best = func() meta.Node { return s.SectionHomes(req.TS).Of(sources[0].Span) }
	}
	got, err := s.askInTurn(ctx, best, func(node meta.Node) (got derived, err error) {
		rewind()
		maker = node.ID
		if maker == s.source.Self() {
			got.Result, err = s.renderGathered(ctx, req, b)
		} else {
			got.Result, err = s.peers.call(ctx, node, gatherPath, req, b)
		}
		return got, err
	})
	return got.Result, maker, err
}

// A piece that is being gathered takes three times its buffer. With ample memory every buffer may have one, and with the least only four.
const mostGathering, lostGathering = 272, 35

// renderGathered makes a piece of a measured export on this node.
func (s *Supplier) renderGathered(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	recipe, _, err := s.recipeAt(ctx, req.TS, req.Span.Start.Table(), req.Recipe)
	if err != nil {
		return piece.Result{}, err
	}
	var slot place
	defer slot.leave()
	if req.Want.Size.Bytes > fewRowBytes {
		if err := slot.enter(ctx, s.sorting.gathering.For(ctx)); err != nil {
			return piece.Result{}, err
		}
	}
	rows := piece.SpareFrames.Grow(nil, min(req.Want.Size.Bytes, piece.MaxBytes/2))
	defer func() { piece.SpareFrames.Put(rows) }()
	err = s.gather(ctx, req, func(more []byte) error {
		rows = append(rows, more...)
		return nil
	})
	if err != nil {
		return piece.Result{}, err
	}
	return s.renderer.RenderRows(ctx, recipe.Table(), req, req.Span.End, rows, b)
}

// gather hands take the stored rows that a recipe makes of a request's span, in key order.
func (s *Supplier) gather(ctx context.Context, req piece.Request, take func(rows []byte) error) error {
	_, sources, err := s.Sources(ctx, req.TS, req.Recipe, req.Span)
	if err != nil {
		return err
	}
	var room atomic.Int64
	room.Store(req.MaxRowBytes())
	step := int64(len(sources)) * piece.MaxBytes / max(req.Want.Size.Bytes, 1)
	for some := range slices.Chunk(sources, int(min(max(step, int64(gatherWindow())), SectionsAtOnce))) {
		if err := s.gatherFrom(ctx, req, some, &room, take); err != nil {
			return err
		}
	}
	return nil
}

// gatherFrom is [Supplier.gather] for some of the sources. It takes their rows' length from room.
func (s *Supplier) gatherFrom(ctx context.Context, req piece.Request, sources []piece.Request, room *atomic.Int64, take func(rows []byte) error) error {
	rows := make([][]byte, len(sources))
	ask := func(ctx context.Context, group []int) (answers [][]byte, _ error) {
		var spans []base.Span
		for _, i := range group {
			spans = append(spans, overlap(sources[i].Span, req.Span))
		}
		for len(group) > 0 {
			part := sources[group[0]]
			part.Span, part.From, part.Further, part.Want, part.Round = spans[0], spans[0].Start, spans[1:], req.Want, req.Round
			got, err := s.askSection(ctx, part)
			if err != nil {
				return nil, err
			} else if room.Add(-int64(len(got.rows))) < 0 {
				return nil, errSurplus
			}
			rest := got.rows
			for i, further := range slices.Backward(got.Further) {
				rest, rows[group[1+i]] = rest[:len(rest)-further.RowSize], rest[len(rest)-further.RowSize:]
			}
			rows[group[0]], answers = rest, append(answers, got.rows)
			group, spans = group[1+len(got.Further):], spans[1+len(got.Further):]
		}
		return answers, nil
	}
	var answers [][]byte
	err := pace.InOrder(ctx, s.byHome(sources), gatherWindow, ask, func(more [][]byte) error {
		answers = append(answers, more...)
		return nil
	})
	for i := 0; i < len(rows) && err == nil; i++ {
		err = take(rows[i])
	}
	for _, answer := range answers {
		piece.SpareFrames.Put(answer)
	}
	return err
}

// derived is the answer of a section's home.
type derived struct {
	piece.Result
	rows []byte
}

// fewRowBytes is the longest piece that is gathered without a lane.
const fewRowBytes = 256 << 10

// withRoom returns some rows with room for so many more bytes.
func withRoom(rows []byte, bytes int) []byte {
	if len(rows)+bytes <= cap(rows) {
		return rows
	}
	defer piece.SpareFrames.Put(rows)
	return append(piece.SpareFrames.Grow(nil, int64(len(rows)+max(bytes, len(rows)))), rows...)
}

// askSection puts a request to the home of its section, or to other nodes if that fails.
func (s *Supplier) askSection(ctx context.Context, req piece.Request) (derived, error) {
	recipe, sections, err := s.recipeAt(ctx, req.TS, req.From.Table(), req.Recipe)
	if err != nil {
		return derived{}, err
	}
	section := sections.Extent(sections.Holding(req.From))
	ask := func(ctx context.Context, node meta.Node) (derived, error) {
		leave, err := s.calls.enter(ctx, callKind{node.ID, req.TS, req.From.Table(), recipe.orderName, wait.RankIn(ctx), req.Measure})
		if err != nil {
			return derived{}, err
		}
		defer leave()
		return s.deriveAt(ctx, node, req)
	}
	home := func() meta.Node { return s.SectionHomes(req.TS).Of(section.Span) }
	return s.askInTurn(ctx, home, func(node meta.Node) (derived, error) { return s.askWithHelp(ctx, req.TS, node, section.Span, ask) })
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

func (s *Supplier) deriveAt(ctx context.Context, node meta.Node, req piece.Request) (derived, error) {
	if node.ID == s.source.Self() {
		return s.answerHere(ctx, s.derive, req)
	}
	if s.peers.lost(node.ID) {
		return derived{}, errSilent // an earlier caller found the home silent, so the others do not each wait for it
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
			if s.isStuck() && len(s.source.LiveNodes()) > 1 {
				s.peers.slowAt.Store(s.source.Self(), time.Now())
				return derived{}, errSilent
			}
		}
	}
}
