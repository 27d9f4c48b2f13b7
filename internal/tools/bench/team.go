package bench

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	joinTimeout  = 5 * time.Minute
	helloTimeout = 5 * time.Second
)

// team connects the workers of one run to worker 0. Every worker goes through the same steps by itself:
// all that passes between them is a number at each barrier, and at the end their records.
type team struct {
	first bool
	peers []*peer // at worker 0 all the others, and elsewhere worker 0
}

type peer struct {
	index int
	conn  net.Conn
	*gob.Encoder
	*gob.Decoder
}

// proof shows that a worker has the same configuration and API key as worker 0, without giving the key away.
func proof(cfg Config, key string, challenge []byte, index int) []byte {
	mac := hmac.New(sha256.New, []byte(key))
	_ = json.NewEncoder(mac).Encode([]any{cfg, challenge, index}) // a valid Config always encodes
	return mac.Sum(nil)
}

// gatherTeam waits at worker 0 for all the others.
func gatherTeam(ctx context.Context, l net.Listener, cfg Config, key string, logf func(string, ...any)) (*team, error) {
	t := &team{first: true}
	if cfg.Workers == 1 {
		return t, nil
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for len(t.peers) < cfg.Workers-1 {
		conn, err := l.Accept()
		if err != nil {
			t.close()
			return nil, fmt.Errorf("%d of %d workers joined: %w", len(t.peers)+1, cfg.Workers, errors.Join(context.Cause(ctx), err))
		}
		if err := t.admit(conn, cfg, key); err != nil {
			logf("Refused a worker at %s: %v", conn.RemoteAddr(), err)
			_ = conn.Close()
		}
	}
	return t, nil
}

// admit checks a worker's proof. It reads only fields of fixed size, so that nothing from an unknown peer reaches a decoder.
func (t *team) admit(conn net.Conn, cfg Config, key string) error {
	_ = conn.SetDeadline(time.Now().Add(helloTimeout))
	challenge, answer := make([]byte, sha256.Size), make([]byte, sha256.Size)
	_, _ = rand.Read(challenge) // it never fails
	if _, err := conn.Write(challenge); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, answer); err != nil {
		return err
	}
	for index := 1; index < cfg.Workers; index++ {
		taken := slices.ContainsFunc(t.peers, func(p *peer) bool { return p.index == index })
		if !taken && hmac.Equal(answer, proof(cfg, key, challenge, index)) {
			if _, err := conn.Write([]byte{1}); err != nil {
				return err
			}
			t.add(index, conn)
			return nil
		}
	}
	return errRefused
}

var errRefused = errors.New("its flags or API key differ from worker 0's, or its number is taken")

// joinTeam connects a worker to worker 0, which may start later.
func joinTeam(ctx context.Context, addr string, index int, cfg Config, key string) (*team, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	var dialer net.Dialer
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	for err != nil {
		if cause := wait.For(ctx, 100*time.Millisecond); cause != nil {
			return nil, fmt.Errorf("reaching worker 0: %w", errors.Join(cause, err))
		}
		conn, err = dialer.DialContext(ctx, "tcp", addr)
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	challenge := make([]byte, sha256.Size)
	if _, err = io.ReadFull(conn, challenge); err == nil {
		_, err = conn.Write(proof(cfg, key, challenge, index))
	}
	if err == nil {
		if _, err = conn.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
			err = errRefused
		}
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("worker %d could not join: %w", index, err)
	}
	t := new(team)
	t.add(0, conn)
	return t, nil
}

func (t *team) add(index int, conn net.Conn) {
	_ = conn.SetDeadline(time.Time{})
	t.peers = append(t.peers, &peer{index, conn, gob.NewEncoder(conn), gob.NewDecoder(conn)})
}

// barrier waits for every worker to get this far, and returns the highest number that any brought.
func (t *team) barrier(n int64) (int64, error) {
	tell := func(p *peer) error { return p.Encode(n) }
	hear := func(p *peer) error {
		var theirs int64
		err := p.Decode(&theirs)
		n = max(n, theirs)
		return err
	}
	if t.first {
		err := t.each(hear, tell)
		return n, err
	}
	err := t.each(tell, hear)
	return n, err
}

// collect merges every other worker's record into worker 0's.
func (t *team) collect(rec *record) error {
	return t.each(func(p *peer) error {
		if !t.first {
			return p.Encode(rec)
		}
		var theirs record
		err := p.Decode(&theirs)
		rec.merge(&theirs)
		return err
	})
}

// each takes every peer through the first step, then through the next.
func (t *team) each(steps ...func(*peer) error) error {
	for _, step := range steps {
		for _, p := range t.peers {
			if err := step(p); err != nil {
				return fmt.Errorf("lost worker %d: %w", p.index, err)
			}
		}
	}
	return nil
}

func (t *team) close() {
	for _, p := range t.peers {
		_ = p.conn.Close()
	}
}
