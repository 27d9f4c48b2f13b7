package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/stream"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func refusalOf(id uint32, code base.Code) stream.Frame {
	w := httptest.NewRecorder()
	fake.Refuse(w, base.Errorf(code, "not now"))
	return stream.Frame{Kind: stream.Answer, ID: id, Head: stream.AppendHead(nil, w.Code, w.Header()), Body: w.Body.Bytes()}
}

func (s *streaming) commitInTenSeconds(t *testing.T) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	return s.commit(ctx)
}

func TestACommitIsWithdrawnFromItsNodeInTimeToLearnItsOutcome(t *testing.T) {
	for _, hasBegun := range []bool{false, true} {
		fake.Simulate(t, func(t *testing.T) {
			s := startStreaming(t)
			var sent atomic.Int32
			cancelled := make(chan struct{}, 2)
			s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
				switch f.Kind {
				case stream.Cancel:
					cancelled <- struct{}{}
					return
				case stream.Commit:
					sent.Add(1)
					<-cancelled
					time.Sleep(time.Second)
					if !hasBegun {
						reply(refusalOf(f.ID, base.Busy))
						return
					}
				}
				reply(run())
			})
			err := s.commitInTenSeconds(t)
			time.Sleep(2 * time.Second)
			must.Equal(t, "the answer", client.CodeOf(err), map[bool]client.Code{false: client.Busy}[hasBegun])
			must.Equal(t, "attempts and doubts", []int{int(sent.Load()), s.client.OpenCommits()}, []int{1, 0})
		})
	}
}

// The node stalls with the first attempt, so the client gives that up. Every repeat is refused.
func TestALateAnswerEndsTheDoubtAboutAnAttemptThatWasGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		late            base.Code
		after           time.Duration
		failed, inDoubt bool
	}{
		"it committed":           {"", 3 * time.Second, false, false},
		"it was refused":         {base.Busy, 3 * time.Second, true, false},
		"it failed a condition":  {base.ConditionFailed, 3 * time.Second, true, false},
		"the node does not know": {base.OutcomeUnknown, 3 * time.Second, true, true},
		"the answer is too late": {"", 11 * time.Second, true, true},
	} {
		fake.Simulate(t, func(t *testing.T) {
			s := startStreaming(t)
			end := time.Now().Add(3 * time.Second)
			var attempts atomic.Int32
			s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
				code := base.Busy
				if f.Kind == stream.Commit && attempts.Add(1) == 1 {
					code = c.late
					time.Sleep(c.after)
				}
				time.Sleep(time.Until(end))
				if f.Kind == stream.Commit && code != "" {
					reply(refusalOf(f.ID, code))
				} else {
					reply(run())
				}
			})
			s.SetFault(stallAndRefuse(end))
			err := s.commitInTenSeconds(t)
			time.Sleep(10 * time.Second)
			must.Equal(t, name+": whether it failed, is reported as unknown, and is remembered",
				[]bool{err != nil, client.CodeOf(err) == client.OutcomeUnknown, s.client.OpenCommits() == 1}, []bool{c.failed, c.inDoubt, c.inDoubt})
		})
	}
}

func TestACommitThatHasMetABacklogIsNotRepeatedJustBeforeItsDeadline(t *testing.T) {
	for refusal, want := range map[base.Code]client.Code{base.Busy: client.Busy, base.Unavailable: ""} {
		fake.Simulate(t, func(t *testing.T) {
			s := startStreaming(t)
			end := time.Now().Add(8100 * time.Millisecond)
			s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
				if f.Kind == stream.Commit && time.Now().Before(end) {
					reply(refusalOf(f.ID, refusal))
				} else {
					reply(run())
				}
			})
			must.Equal(t, "the answer after "+string(refusal), client.CodeOf(s.commitInTenSeconds(t)), want)
		})
	}
}

// The client closes a stream that has been silent for 5 s, and the answers on it are lost.
func TestACommitThatAStalledNodeRefusesIsNotLeftInDoubt(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		s := startStreaming(t)
		end := time.Now().Add(6 * time.Second)
		s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
			time.Sleep(time.Until(end))
			if f.Kind == stream.Commit {
				reply(refusalOf(f.ID, base.Busy))
			} else {
				reply(run())
			}
		})
		s.SetFault(stallAndRefuse(end))
		err := s.commitInTenSeconds(t)
		known.Bug(t, "backlog-after-stall", func() error {
			if client.CodeOf(err) == client.OutcomeUnknown {
				return known.Broken("%v", err)
			}
			return nil
		})
	})
}

// stallAndRefuse refuses every plain commit, and answers no probe until some time.
func stallAndRefuse(end time.Time) fake.Fault {
	return func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.Method == http.MethodPost {
			fake.Refuse(w, base.Errorf(base.Busy, "not now"))
			return
		}
		time.Sleep(time.Until(end))
		serve(w, r)
	}
}
