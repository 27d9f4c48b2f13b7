package client_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// siblingErrors are what another goroutine of an errgroup may fail with, and so become the cause of a call's context.
var siblingErrors = []error{
	&net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED},
	&tls.CertificateVerificationError{Err: errors.New("expired")},
	base.Errorf(client.ConditionFailed, "a sibling's condition failed"),
	base.Errorf(client.RowNotFound, "a sibling's row is absent"),
	base.Expired(base.EndLease),
	&client.UnknownOutcomeError{IdempotencyKey: "a sibling's key", Last: io.EOF},
}

func TestACommitThatASiblingCancelsIsUnknown(t *testing.T) {
	t.Parallel()
	for _, cause := range siblingErrors {
		cluster := fake.New(t, 1)
		ctx, cancel := context.WithCancelCause(t.Context())
		onTransactions(cluster, func(_ int, _ http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
			cancel(cause)
			fake.Hang(r)
		})
		_, err := cluster.Client(t, client.Config{}).CommitWithKey(ctx, "mine", client.Delete("ledger", key(1)))
		unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
		if !ok || unknown.IdempotencyKey != "mine" || client.CodeOf(err) != client.OutcomeUnknown {
			t.Errorf("cancelled by %q, the commit returned %v", cause, err)
		}
	}
}

func TestNoCallReturnsASiblingsError(t *testing.T) {
	t.Parallel()
	calls := map[string]func(context.Context, *client.Client, client.Export) error{
		"Get": func(ctx context.Context, c *client.Client, _ client.Export) error {
			_, err := c.Get(ctx, "ledger", key(1))
			return err
		},
		"Export": func(ctx context.Context, c *client.Client, e client.Export) error {
			_, err := c.Export(ctx, e.ID)
			return err
		},
		"Download": func(ctx context.Context, c *client.Client, e client.Export) error {
			return c.Download(ctx, e, io.Discard, client.DownloadOptions{})
		},
		"Checker": func(ctx context.Context, c *client.Client, e client.Export) error {
			checker := c.NewChecker(ctx, e)
			defer checker.Close()
			_, err := checker.Write([]byte("{}\n"))
			return err
		},
	}
	for name, call := range calls {
		for _, cause := range siblingErrors {
			for _, before := range []bool{true, false} {
				cluster := fake.New(t, 1)
				cluster.SetPieces(fake.Pieces(1, 2, 100))
				c := cluster.Client(t, client.Config{})
				export := must.Get(c.CreateExport(t.Context(), client.ExportRequest{Table: "ledger"}))
				ctx, cancel := context.WithCancelCause(t.Context())
				if before {
					cancel(cause)
				}
				cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
					if !strings.HasSuffix(r.URL.Path, "/pieces") && r.URL.Path != "/healthz" {
						cancel(cause)
						fake.Hang(r)
					}
					serve(w, r)
				})
				err := call(ctx, c, export)
				if client.CodeOf(err) != client.Unavailable || !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), cause.Error()) {
					t.Errorf("cancelled by %q, %s returned %v with the code %q", cause, name, err, client.CodeOf(err))
				}
				c.Close()
			}
		}
	}
}

// spoiledConn fails its next read with the error that crypto/tls gives for a damaged record, once armed.
type spoiledConn struct {
	net.Conn
	armed *atomic.Bool
}

func (c spoiledConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.armed.Load() {
		return 0, tls.RecordHeaderError{Msg: "oversized record received"}
	}
	return n, err
}

func TestACommitWhoseAnswerIsGarbledIsUnknown(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		var down atomic.Bool
		onTransactions(cluster, func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			down.Store(true)
			serve(w, r)
		})
		c := cluster.Client(t, client.Config{RetryFor: time.Second, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if down.Load() {
				addr = "nowhere"
			}
			conn, err := cluster.Dial(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return spoiledConn{conn, &down}, nil
		}})
		_, err := c.Commit(t.Context(), client.Delete("ledger", key(1)))
		must.Equal(t, "commits", cluster.Commits(), 1)
		must.Equal(t, "the code", client.CodeOf(err), client.OutcomeUnknown)
	})
}

func TestABlankIdempotencyKeyIsRefused(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	c := cluster.Client(t, client.Config{})
	for _, blank := range []string{"", " ", "\t", " \t "} {
		_, err := c.CommitWithKey(t.Context(), blank, client.Delete("ledger", key(1)))
		must.Equal(t, fmt.Sprintf("a commit with the key %q", blank), client.CodeOf(err), client.BadRequest)
		_, err = c.CreateExportWithKey(t.Context(), blank, client.ExportRequest{Table: "ledger"})
		must.Equal(t, fmt.Sprintf("an export with the key %q", blank), client.CodeOf(err), client.BadRequest)
	}
	must.Get(c.CommitWithKey(t.Context(), "order 7", client.Delete("ledger", key(1))))
	must.Equal(t, "commits", cluster.Commits(), 1)
}

func TestAReadNamesTheSameKeyWhateverDefinitionIsCached(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	cluster.SetTable(client.Table{Name: "ledger", PrimaryKey: []string{"at"}, Columns: []client.Column{{Name: "at", Type: schema.Timestamp}}})
	cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if !strings.HasSuffix(r.URL.Path, "/row") {
			serve(w, r)
			return
		}
		// The table has been made again with a string key, so the node takes the text as it comes.
		must.Do(json.NewEncoder(w).Encode(client.Row{Row: fmt.Appendf(nil, `{"at":%q}`, r.URL.Query().Get("at")), Version: 1}))
	})
	c := cluster.Client(t, client.Config{})
	for _, key := range []string{`{"at":"2027-01-05T09:30:00Z"}`, `{"at":"2027-01-05T09:30:00+01:00"}`} {
		must.Equal(t, "the row", string(must.Get(c.Get(t.Context(), "ledger", []byte(key))).Row), key)
	}
}

func TestAReadDoesNotTakeTheFailureOfALookupThatBeganBeforeIt(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		var created atomic.Bool
		cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if r.URL.Path == "/v1/tables/ledger" && !created.Swap(true) {
				time.Sleep(100 * time.Millisecond) // the answer is on its way while the table is made
				fake.Refuse(w, base.Errorf(client.TableNotFound, "there is no table"))
				return
			}
			serve(w, r)
		})
		c := cluster.Client(t, client.Config{})
		early := make(chan error)
		go func() {
			_, err := c.Get(t.Context(), "ledger", key(1))
			early <- err
		}()
		time.Sleep(50 * time.Millisecond)
		synctest.Wait()
		_, err := c.Get(t.Context(), "ledger", key(1))
		must.Equal(t, "the code of the read that began before the table was made", client.CodeOf(<-early), client.TableNotFound)
		must.Equal(t, "the error of the read that began after", err, nil)
	})
}

func TestOneUntrustedCertificateIsOneNodeDown(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	untrusted := func() string {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		t.Cleanup(server.Close)
		return server.URL
	}
	bad := []string{untrusted(), untrusted(), untrusted()}
	for range 10 { // the first node is picked at random
		_, err := cluster.Client(t, client.Config{URLs: append(bad, cluster.Nodes[0].URL)}).Table(t.Context(), "ledger")
		must.Equal(t, "the error with one good node", err, nil)
	}
	_, err := cluster.Client(t, client.Config{URLs: bad, RetryFor: time.Hour}).Table(t.Context(), "ledger")
	_, named := errors.AsType[*tls.CertificateVerificationError](err)
	must.Equal(t, "whether the certificate is blamed, with no good node", named, true)
}
