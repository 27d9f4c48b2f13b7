package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

const (
	// replicaStall is how long a node waits for more of a part's files.
	replicaStall = 15 * time.Second
	// electionTime is how long a new range gets to commit its first command.
	electionTime = 5 * time.Second
)

// store makes a range of a part that has been built. It may be repeated, on any node, until it succeeds.
func (s *Service) store(ctx context.Context, load meta.LoadID, part *builder) error {
	entered, err := s.Propose(ctx, &meta.Command{AddPart: &meta.AddPart{Load: load, Range: base.Descriptor{ID: part.rangeID(), Span: part.Span}}})
	if err != nil || entered.Range.HasBegun() {
		return err
	}
	s.Ranges.Update(*entered.Range)
	// A node that misses the files is sent a snapshot later, like any other that lacks a replica.
	missed := s.sendReplicas(ctx, entered.Range.Descriptor, part)
	if errors.Is(missed, store.ErrSpoiltDraft) {
		return missed
	}
	first, cancel := context.WithTimeout(ctx, electionTime)
	defer cancel()
	// It carries no time, since a recovery of the meta group takes a range that has been told one to have had a name.
	if err := s.Router.Send(first, 0, electionTime, []ranges.Command{{Key: part.Span.Start}})[0].Err; err != nil {
		return base.Errorf(base.Unavailable, "too few of the part's nodes have taken it: %v", cmp.Or(missed, err))
	}
	led, _ := s.Ranges.Find(part.Span.Start)
	return s.report(ctx, led)
}

// report makes sure that the meta group knows that a range has begun.
func (s *Service) report(ctx context.Context, r meta.Range) error {
	if !r.HasBegun() {
		return base.Errorf(base.Unavailable, "the part's range has no leader")
	}
	_, err := s.Propose(ctx, &meta.Command{Ranges: []meta.Range{r}})
	return err
}

// sendReplicas returns once each of a range's nodes has the part, has refused it, or is down.
func (s *Service) sendReplicas(ctx context.Context, d base.Descriptor, part *builder) error {
	head := statemachine.Encode(nil, &replicaHead{Range: d, State: part.state.StateAs(d), Sizes: part.sizes})
	head = append(binary.BigEndian.AppendUint32(nil, uint32(len(head))), head...)
	var senders sync.WaitGroup
	for _, observer := range d.Observers().Nodes() {
		senders.Go(func() { _ = s.sendReplica(ctx, observer, head, part) }) // or it is seeded later
	}
	failures := make([]error, len(d.Replicas))
	for i, member := range d.Replicas {
		senders.Go(func() { failures[i] = s.sendReplica(ctx, member.ID.Node(), head, part) })
	}
	senders.Wait()
	if i := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, store.ErrSpoiltDraft) }); i >= 0 {
		return failures[i]
	}
	return cmp.Or(failures...)
}

func (s *Service) sendReplica(ctx context.Context, to base.NodeID, head []byte, part *builder) (err error) {
	body, sink := io.Pipe()
	written := make(chan error, 1)
	go func() {
		_, err := sink.Write(head)
		err = errors.Join(err, part.files.Copy(base.WriterFunc(func(p []byte) (int, error) {
			return len(p), s.Governor.Send(ctx, consumer, int64(len(p)), func(from, to int64) error {
				_, err := sink.Write(p[from:to])
				return err
			})
		})))
		sink.CloseWithError(err)
		written <- err
	}()
	var a answer
	if to == s.Host.Node {
		err = s.takeReplica(ctx, body)
	} else if a, err = s.post(ctx, to, replicaPath, body, int64(len(head))+sum(part.sizes)); a.Err != nil {
		err = a.Err
	}
	body.Close()
	if cause := <-written; errors.Is(cause, store.ErrSpoiltDraft) {
		s.Logger.Warn("a part of a load must be built again", "error", cause)
		return cause
	}
	if err != nil {
		s.Logger.Debug("could not copy a part of a load", "node", to, "error", err)
	}
	return err
}

func (s *Service) serveReplica(w http.ResponseWriter, req *http.Request) {
	control := http.NewResponseController(w)
	reply(w, false, s.takeReplica(req.Context(), base.ReaderFunc(func(p []byte) (int, error) {
		if err := control.SetReadDeadline(time.Now().Add(replicaStall)); err != nil {
			return 0, err
		}
		return req.Body.Read(p)
	})))
}

func (s *Service) takeReplica(ctx context.Context, body io.Reader) error {
	head, err := readHead(body)
	if err != nil {
		return err
	}
	bytes := sum(head.Sizes)
	s.arriving.Add(bytes)
	defer s.arriving.Add(-bytes)
	if err := s.checkRoom(0); err != nil {
		return err
	}
	// Whole steps take fewer turns from the governor, and fewer writes, than the packets do.
	paced := base.ReaderFunc(func(p []byte) (int, error) {
		n, err := io.ReadFull(body, p)
		return n, cmp.Or(err, s.Governor.Wait(ctx, consumer, time.Duration(n)*governor.SendCost))
	})
	return s.Host.Adopt(head.Range, head.State, func(files *store.Import) error {
		for _, size := range head.Sizes {
			if err := files.AddRows(paced, size, ranges.RowsOf(head.Range.Span)); err != nil {
				return err
			}
		}
		return nil
	})
}

func readHead(body io.Reader) (head replicaHead, _ error) {
	var size uint32
	if err := binary.Read(body, binary.BigEndian, &size); err != nil {
		return head, err
	}
	encoded := make([]byte, size)
	_, err := io.ReadFull(body, encoded)
	if err == nil {
		_, err = head.UnmarshalMsg(encoded)
	}
	return head, err
}

func sum(sizes []int64) (bytes int64) {
	for _, size := range sizes {
		bytes += size
	}
	return bytes
}
