package upstream

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

const statusEvery = 500 * time.Millisecond

// Option changes what a stream has.
type Option string

// WithMarks adds the marks, and so all other messages that programs have put in the log.
const WithMarks Option = "messages 'true'"

// Stream is the changes of a publication from some position on.
type Stream struct {
	conn      *pgconn.PgConn
	start     LSN
	confirmed atomic.Uint64
	// heard is set by each message, and handing while the caller holds the stream up.
	heard, handing atomic.Bool
}

// Stream takes a slot. If that has been confirmed beyond start, the server silently begins there, so check the slot afterwards.
func (s *Server) Stream(ctx context.Context, slot, publication string, start LSN, options ...Option) (*Stream, error) {
	conn, err := s.replicate(ctx)
	if err != nil {
		return nil, err
	}
	return startStream(ctx, conn, slot, publication, start, options...)
}

// Stream returns the changes after the snapshot, to which no more connections can then be made.
func (s *Snapshot) Stream(ctx context.Context, publication string) (*Stream, error) {
	return startStream(ctx, s.conn, s.slot, publication, s.Position)
}

func startStream(ctx context.Context, conn *pgconn.PgConn, slot, publication string, start LSN, options ...Option) (*Stream, error) {
	arguments := []string{"proto_version '1'", "publication_names " + quoteText(pgx.Identifier{publication}.Sanitize())}
	for _, option := range options {
		arguments = append(arguments, string(option))
	}
	err := pglogrepl.StartReplication(ctx, conn, pgx.Identifier{slot}.Sanitize(), start, pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication, PluginArgs: arguments})
	if err != nil {
		closeConn(conn)
		return nil, err
	}
	return &Stream{conn: conn, start: start}, nil
}

// Close must not be called during [Stream.Run].
func (s *Stream) Close() { closeConn(s.conn) }

// Confirm lets the server forget what lies before a position.
func (s *Stream) Confirm(position LSN) { s.confirmed.Store(uint64(position)) }

// Run hands on the pieces in order, until it fails or ctx ends. The first says only where the stream begins, and none follows one with a gap.
// The connection stays alive however long hand takes.
func (s *Stream) Run(ctx context.Context, decoder *changes.Decoder, hand func(context.Context, changes.Piece) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.report(ctx) })
	group.Go(func() error { return s.receive(ctx, decoder, hand) })
	<-ctx.Done()
	_ = s.conn.Conn().Close() // a context for each message would cost more than its decoding
	return group.Wait()
}

// report writes while receive reads, which share nothing but the socket.
func (s *Stream) report(ctx context.Context) error {
	for last := time.Now(); time.Since(last) < silenceLimit; {
		status := pglogrepl.StandbyStatusUpdate{WALWritePosition: LSN(s.confirmed.Load()), ReplyRequested: true}
		if err := pglogrepl.SendStandbyStatusUpdate(ctx, s.conn, status); err != nil {
			return err
		}
		if err := wait.For(ctx, statusEvery); err != nil {
			return err
		}
		heard := s.heard.Swap(false)
		if heard || s.handing.Load() {
			last = time.Now()
		}
	}
	return fmt.Errorf("PostgreSQL has sent nothing for %v", silenceLimit)
}

func (s *Stream) receive(ctx context.Context, decoder *changes.Decoder, hand func(context.Context, changes.Piece) error) (err error) {
	piece, complete := changes.Piece{Reach: s.start, End: s.start}, true
	for position := LSN(0); err == nil; {
		if complete && (piece.End > position || piece.XID != 0) {
			position = max(position, piece.End)
			s.handing.Store(true)
			err = hand(ctx, piece)
			s.handing.Store(false)
		}
		if err == nil && piece.Gap != nil {
			s.handing.Store(true)
			<-ctx.Done()
			return ctx.Err()
		} else if err == nil {
			piece, complete, err = s.next(decoder)
		}
	}
	return err
}

func (s *Stream) next(decoder *changes.Decoder) (_ changes.Piece, complete bool, _ error) {
	message, err := s.conn.ReceiveMessage(context.Background())
	if err != nil {
		return changes.Piece{}, false, err
	}
	s.heard.Store(true)
	switch m := message.(type) {
	case *pgproto3.ErrorResponse:
		err = pgconn.ErrorResponseToPgError(m)
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		err = errors.New("PostgreSQL has ended the stream")
	case *pgproto3.CopyData:
		return decodeFrame(decoder, m.Data)
	}
	return changes.Piece{}, false, err
}

func decodeFrame(decoder *changes.Decoder, frame []byte) (_ changes.Piece, complete bool, _ error) {
	switch {
	case len(frame) > 0 && frame[0] == pglogrepl.XLogDataByteID:
		data, err := pglogrepl.ParseXLogData(frame[1:])
		if err != nil {
			return changes.Piece{}, false, err
		}
		return decoder.Decode(data.WALData)
	case len(frame) > 0 && frame[0] == pglogrepl.PrimaryKeepaliveMessageByteID:
		// It gives how far the server has decoded the log, and so has sent every commit.
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(frame[1:])
		return changes.Piece{Reach: keepalive.ServerWALEnd, End: keepalive.ServerWALEnd}, !decoder.InTransaction(), err
	}
	return changes.Piece{}, false, errors.New("PostgreSQL has sent an unknown kind of message")
}
