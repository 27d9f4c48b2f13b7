package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quarrytide/tidemark/client"
)

// clientFlags are the flags of every command that talks to a cluster.
type clientFlags struct {
	url      string
	key      string
	caFile   string
	retryFor time.Duration
	json     bool

	retryFlag *pflag.Flag
	stderr    func() io.Writer
	tryingFor string                                 // in words, if retryFor does not say it
	wire      *atomic.Int64                          // optional
	onRetry   func(err error, wait time.Duration)    // optional
	onStall   func(err error, stalled time.Duration) // optional
}

// addClientFlags gives the flags to cmd and its subcommands.
func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{stderr: cmd.ErrOrStderr}
	// The environment is read later, so that --help never prints a key as a default.
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.url, "url", "", "comma-separated node `URLs` (or $TIDEMARK_URL)")
	flags.StringVar(&f.key, "key", "", "API `key` (or $TIDEMARK_KEY)")
	flags.StringVar(&f.caFile, "ca-file", "", "PEM `file` of the certificate authorities to trust (or $TIDEMARK_CA_FILE)")
	flags.DurationVar(&f.retryFor, "retry-for", client.DefaultRetryFor, "give up after this long without progress")
	f.retryFlag = flags.Lookup("retry-for")
	flags.BoolVar(&f.json, "json", false, "print JSON")
	return f
}

func (f *clientFlags) setRetryDefault(cmd *cobra.Command, retryFor time.Duration) {
	f.retryFor = retryFor
	cmd.PersistentFlags().Lookup("retry-for").DefValue = retryFor.String()
}

// connected turns a function that needs a client into a command's RunE.
func (f *clientFlags) connected(do func(cmd *cobra.Command, c *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := f.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		return do(cmd, c, args)
	}
}

// connect returns a client, which the caller closes.
func (f *clientFlags) connect() (*client.Client, error) {
	cfg, err := f.config()
	if err != nil {
		return nil, err
	}
	if cfg.Key == "" {
		return nil, usageErrorf("no API key: pass --key or set TIDEMARK_KEY")
	}
	return newClient(cfg)
}

func newClient(cfg client.Config) (*client.Client, error) {
	c, err := client.New(cfg)
	if err != nil {
		return nil, usageError{err}
	}
	return c, nil
}

// noContactNotice is how long a command tries to reach its first node before it says that it cannot.
const noContactNotice = time.Second

// retryReporter passes failed attempts on to onRetry. It also says, once, if no node has answered at all or a change is pending,
// since either would otherwise look like a hang for the whole of --retry-for.
func (f *clientFlags) retryReporter() func(error, time.Duration) {
	began, onRetry := time.Now(), f.onRetry
	var notice sync.Once
	return func(err error, wait time.Duration) {
		if (errors.Is(err, client.ErrNoContact) || client.CodeOf(err) == client.Pending) && time.Since(began) > noContactNotice {
			notice.Do(func() { f.explainWait(err) })
		}
		if onRetry != nil {
			onRetry(err, wait)
		}
	}
}

// config returns what the flags and the environment say. The key may be empty.
func (f *clientFlags) config() (client.Config, error) {
	cfg := client.Config{
		Key:       strings.TrimSpace(cmp.Or(f.key, os.Getenv("TIDEMARK_KEY"))),
		RetryFor:  f.retryFor,
		OnRetry:   f.retryReporter(),
		OnStall:   f.onStall,
		WireBytes: f.wire,
	}
	if f.retryFor == client.DefaultRetryFor && !f.retryFlag.Changed {
		cfg.RetryFor = 0 // the client's default is longer while the cluster is at work
	}
	for u := range strings.SplitSeq(cmp.Or(f.url, os.Getenv("TIDEMARK_URL")), ",") {
		u = strings.TrimSpace(u)
		if u != "" {
			cfg.URLs = append(cfg.URLs, u)
		}
	}
	if len(cfg.URLs) == 0 {
		return cfg, usageErrorf("no cluster: pass --url or set TIDEMARK_URL")
	}
	if f.retryFor <= 0 {
		return cfg, usageErrorf("--retry-for must be positive")
	}
	if path := cmp.Or(f.caFile, os.Getenv("TIDEMARK_CA_FILE")); path != "" {
		pem, err := os.ReadFile(path)
		if err != nil {
			return cfg, fmt.Errorf("reading the CA file: %w", err)
		}
		cfg.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !cfg.TLS.RootCAs.AppendCertsFromPEM(pem) {
			return cfg, fmt.Errorf("%s holds no PEM certificate", path)
		}
	}
	return cfg, nil
}
