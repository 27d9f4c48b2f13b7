package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/url"
	"os"
	"os/exec"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// maxFailedRuns is how often a partner's command may fail although its link has not dropped. Each run has another node as its endpoint.
const maxFailedRuns = 3

// runCommand has an outside command copy an export's parts from its S3 endpoint, over the partner's link, and hands them to take in order.
func (p *partner) runCommand(ctx context.Context, c *Copy, access *client.S3Access, take func(sha256 string, data []byte) error) (err error) {
	dir, err := os.MkdirTemp("", "tidemark-partner-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	for failures := 0; ; {
		c.Runs++
		drops := p.link.dropsSoFar()
		err := p.runOnce(ctx, dir, access, access.Endpoints[failures%len(access.Endpoints)])
		if err == nil {
			break
		} else if p.link.dropsSoFar() == drops {
			failures++
		}
		if failures == maxFailedRuns || ctx.Err() != nil {
			return err
		}
	}
	names, err := fs.Glob(os.DirFS(dir), "*.parquet")
	for _, name := range names {
		data, err := fs.ReadFile(os.DirFS(dir), name)
		if err == nil {
			err = take(fmt.Sprintf("%x", sha256.Sum256(data)), data)
		}
		if err != nil {
			return err
		}
	}
	return err
}

func (p *partner) runOnce(ctx context.Context, dir string, access *client.S3Access, endpoint string) error {
	target, err := url.Parse(endpoint)
	if err != nil {
		return err
	}
	entrance, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer entrance.Close()
	go p.link.relay(ctx, entrance, net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme)))
	target.Host = entrance.Addr().String()

	cmd := exec.CommandContext(ctx, "sh", "-c", p.worker.cfg.Partners.S3Command)
	cmd.Dir, cmd.WaitDelay = dir, time.Second
	cmd.Env = append(os.Environ(), "AWS_ENDPOINT_URL="+target.String(), "AWS_REGION="+access.Region, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID="+access.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+access.SecretAccessKey,
		"PARTS="+access.Bucket+"/"+access.Prefix, fmt.Sprint("PARTNER=", p.plan.Partner))
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("its command failed: %w: %s", err, said[max(len(said)-500, 0):])
	}
	return nil
}

// relay carries the connections that a listener takes over the link, until that is closed.
func (l *link) relay(ctx context.Context, entrance net.Listener, addr string) {
	for {
		near, err := entrance.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			far, err := l.dial(ctx, "tcp", addr)
			if err != nil {
				return
			}
			go func() {
				defer far.Close()
				_, _ = io.Copy(far, near) // the command sees any failure as a closed connection
			}()
			_, _ = io.Copy(near, far)
		}()
	}
}

func (l *link) dropsSoFar() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.drops
}
