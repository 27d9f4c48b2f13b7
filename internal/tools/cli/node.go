package cli

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

const minSecretBytes = 16

// zoneName allows no spaces, since a stray one would make a zone of one node.
var zoneName = regexp.MustCompile(`^[\pL\pN._:/-]{0,64}$`)

// nodeFlags are the flags that do not go into a [node.Config] as they are.
type nodeFlags struct {
	listen, advertise, secretFile string
	acceptSecretFile              string
	cert                          certificate
	role                          string
	plaintext                     bool
	settings                      *nodeSettings
}

func newNodeCommand() *cobra.Command {
	f := nodeFlags{settings: newNodeSettings(ownMemory)}
	cfg := node.Config{Die: die, Carryover: os.Getenv(carryoverVariable)}
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Node runs one member of a cluster, on one port for both clients and peers.
It never creates a cluster: start the first nodes, then run init once.

SIGTERM hands its work to other nodes and stops it. SIGHUP reloads its TLS certificate.`,
		Example: `  tidemark node --dir /var/lib/tidemark --listen 0.0.0.0:7400 --advertise db1 \
    --join db1:7400,db2:7400,db3:7400 --secret-file /etc/tidemark/secret \
    --tls-cert /etc/tidemark/cert.pem --tls-key /etc/tidemark/key.pem`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hangups := catchHangups()
			cfg.Logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: f.settings.level}))
			if err := f.complete(&cfg); err != nil {
				return err
			}
			go hangups.each(cmd.Context(), func() { f.cert.reload(cfg.Logger) })
			runtime.MemProfileRate = 8 << 20 // the default's stack traces cost a busy node 1% of its CPU
			go cfg.Memory.Keep(cfg.Logger)
			go threads.KeepSpare(cmd.Context(), cfg.Logger)
			return node.Run(cmd.Context(), cfg)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "`folder` for all of the node's data")
	// Export nodes make a night several times quicker, and keep its work away from live traffic. The role is not the default
	// because a cluster needs storage nodes first, and export nodes hold the rows a fourth time. Add them wherever
	// partners pull beside live traffic. journal/export-nodes.md has the numbers.
	flags.StringVar(&f.role, "role", "", "storage, or export for a node that only serves exports (default: the folder's, or storage if it is new)")
	flags.StringVar(&cfg.Zone, "zone", "", "`name` of the nodes that may fail with this one, such as a rack's (default: it is a zone of its own)")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7400", "`host:port` to listen on")
	flags.StringVar(&f.advertise, "advertise", "", "`host`, or host:port, at which others reach this node (default as --listen)")
	flags.StringSliceVar(&cfg.Join, "join", nil, "`host:port` of the cluster's first nodes, separated by commas")
	flags.StringVar(&f.secretFile, "secret-file", "", "`file` with the secret that all nodes share")
	flags.StringVar(&f.acceptSecretFile, "accept-secret-file", "", "`file` with a second secret that is accepted too, while the secret is being changed")
	flags.StringVar(&f.cert.certFile, "tls-cert", "", "PEM `file` with the certificate for clients")
	flags.StringVar(&f.cert.keyFile, "tls-key", "", "PEM `file` with that certificate's key")
	flags.BoolVar(&f.plaintext, "plaintext", false, "serve clients without TLS, even beyond loopback")
	flags.AddFlagSet(f.settings.flags)
	return cmd
}

func (f *nodeFlags) complete(cfg *node.Config) error {
	if cfg.Dir == "" || f.secretFile == "" {
		return usageErrorf("--dir and --secret-file are required")
	}
	if f.role != "" {
		role, err := meta.ParseNodeRole(f.role)
		if err != nil {
			return usageErrorf("--role must be storage or export, not %q", f.role)
		}
		cfg.Role = &role
	}
	if !zoneName.MatchString(cfg.Zone) {
		return usageErrorf("--zone takes up to 64 letters, digits and any of . _ - : / and not %q", cfg.Zone)
	}
	s := f.settings
	if err := s.check(); err != nil {
		return err
	}
	cfg.SplitBytes, cfg.MaxExports, cfg.DeadAfter, cfg.OneObserver = int64(s.splitBytes), s.maxExports, s.deadAfter, s.observers == 1
	if !s.flags.Changed("dead-after") {
		cfg.ExportDeadAfter = exportDeadAfter
	}
	cfg.CacheBytes, cfg.Memory, cfg.TrustDisks = int64(s.cacheBytes), s.memory, s.trustDisks
	cfg.PublicURL, cfg.ExportDiskBytes = s.publicURL.URL, int64(s.exportDiskBytes)
	var err error
	if cfg.Secret, err = readSecret(f.secretFile); err == nil && f.acceptSecretFile != "" {
		cfg.OtherSecret, err = readSecret(f.acceptSecretFile)
	}
	if err != nil {
		return err
	}
	if cfg.Listener, err = net.Listen("tcp", f.listen); err != nil {
		return err
	}
	local := cfg.Listener.Addr().(*net.TCPAddr)
	if f.advertise == "" && local.IP.IsUnspecified() {
		return usageErrorf("--advertise must say at which host others reach %s", f.listen)
	}
	cfg.Addr = withPort(cmp.Or(f.advertise, f.listen), local.Port)
	for i, addr := range cfg.Join {
		cfg.Join[i] = withPort(strings.TrimSpace(addr), local.Port)
	}
	if cfg.TLS, err = f.clientTLS(local.IP); cfg.TLS != nil {
		cfg.URL = "https://" + cfg.Addr
	} else {
		cfg.URL = "http://" + cfg.Addr
	}
	return err
}

func readSecret(path string) ([]byte, error) {
	secret, err := os.ReadFile(path)
	secret = bytes.TrimSpace(secret)
	if err == nil && len(secret) < minSecretBytes {
		err = usageErrorf("%s must hold at least %d bytes; make one with: head -c 32 /dev/urandom | base64", path, minSecretBytes)
	}
	return secret, err
}

// withPort turns a host, a host:port or a node's URL into a host:port.
func withPort(addr string, port int) string {
	if _, rest, isURL := strings.Cut(addr, "://"); isURL {
		addr = strings.TrimSuffix(rest, "/")
	}
	if _, _, err := net.SplitHostPort(addr); err == nil {
		return addr
	}
	return net.JoinHostPort(addr, strconv.Itoa(port))
}

func (f *nodeFlags) clientTLS(ip net.IP) (*tls.Config, error) {
	switch wanted := f.cert.certFile != "" || f.cert.keyFile != ""; {
	case wanted && f.plaintext:
		return nil, usageErrorf("--plaintext contradicts --tls-cert")
	case !wanted && (f.plaintext || ip.IsLoopback()):
		return nil, nil
	case f.cert.certFile == "" || f.cert.keyFile == "":
		return nil, usageErrorf("listening on %s needs --tls-cert and --tls-key, or --plaintext to send keys and rows unencrypted", f.listen)
	}
	if err := f.cert.load(time.Now()); err != nil {
		return nil, err
	}
	return f.cert.config(), nil
}

// carryoverVariable carries a [node.Config.Carryover] from a process to the one that replaces it.
const carryoverVariable = "TIDEMARK_WILL"

// die ends the process, or replaces it with a fresh one that has the same id and arguments.
func die(restart bool, carryover string) {
	if path, err := os.Executable(); restart && err == nil && os.Setenv(carryoverVariable, carryover) == nil {
		signal.Ignore(syscall.SIGHUP) // which lasts until the next program catches it
		fmt.Fprintln(os.Stderr, "tidemark: could not start again:", syscall.Exec(path, os.Args, os.Environ()))
	}
	os.Exit(exitFailure)
}
