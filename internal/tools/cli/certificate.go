package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

// certificate is the TLS certificate that a node shows to clients. It can be replaced while the node runs.
// Peers need none, since they prove themselves with the cluster secret.
type certificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate] // nil if the node serves plain text
}

// load reads the files. If they are no good, the certificate stays as it was.
func (c *certificate) load(now time.Time) error {
	next, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("load the TLS certificate %s and its key %s: %w", c.certFile, c.keyFile, err)
	}
	if old := c.current.Load(); old != nil && now.After(next.Leaf.NotAfter) && old.Leaf.NotAfter.After(next.Leaf.NotAfter) {
		return fmt.Errorf("the TLS certificate %s expired at %s", c.certFile, next.Leaf.NotAfter.Format(time.RFC3339))
	}
	c.current.Store(&next)
	return nil
}

// config returns a configuration in which each new connection gets the latest certificate.
func (c *certificate) config() *tls.Config {
	latest := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil }
	return &tls.Config{GetCertificate: latest, MinVersion: tls.VersionTLS12}
}

// reload loads the files again, and logs the outcome.
func (c *certificate) reload(log *slog.Logger) {
	if c.current.Load() == nil {
		log.Info("there is no TLS certificate to reload")
	} else if err := c.load(time.Now()); err != nil {
		log.Error("keeping the old TLS certificate", "error", err)
	} else {
		log.Info("reloaded the TLS certificate", "expires", c.current.Load().Leaf.NotAfter)
	}
}

// hangups delivers SIGHUP, which from then on no longer ends the process.
type hangups chan os.Signal

func catchHangups() hangups {
	h := make(hangups, 1)
	signal.Notify(h, syscall.SIGHUP)
	return h
}

// each calls do for every signal, including one that came earlier, until ctx ends.
func (h hangups) each(ctx context.Context, do func()) {
	for {
		select {
		case <-h:
			do()
		case <-ctx.Done():
			return
		}
	}
}
