// Package bucketserver runs a real object store, SeaweedFS, for a test, behind a proxy that can spoil its answers. All of it is on the loopback interface.
package bucketserver

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// The server's one bucket, and the credentials for it.
const (
	Name   = "test"
	KeyID  = "dummy-key"
	Secret = "dummy-secret"
)

const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "` + KeyID + `", "secretKey": "` + Secret + `"}], "actions": ["Admin", "Read", "List", "Write"]}]}`

// Server is a store with one bucket.
type Server struct {
	// Endpoint is the proxy's URL, and Direct the store's own, which no fault touches.
	Endpoint, Direct string

	choose atomic.Pointer[func(*http.Request) Fault]
	ended  chan struct{}
}

// Start starts a server that ends with the test. It skips the test unless TIDEMARK_LONG_TESTS is set, and, except in CI, if the program weed is missing.
func Start(t testing.TB) *Server {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run SeaweedFS")
	}
	weed, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	s := &Server{Direct: startStore(t, weed), ended: make(chan struct{})}
	proxy := httptest.NewServer(s.proxy())
	t.Cleanup(proxy.Close)
	t.Cleanup(func() { close(s.ended) })
	s.Endpoint = proxy.URL
	return s
}

func startStore(t testing.TB, weed string) (endpoint string) {
	dir := must.Get(os.MkdirTemp("", "weed")) // t.TempDir is too long for a socket
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	ports, release, err := localcluster.SparePorts()
	must.Do(err)
	t.Cleanup(release)
	must.Do(os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-volume.max=200", "-volume.minFreeSpace=0", "-master.volumeSizeLimitMB=1024", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock",
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, ports[2*i+1]))
	}
	log := must.Get(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	cmd := exec.Command(weed, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = dir, log, log, localcluster.Sheltered()
	cmd.Env = []string{"WEED_MASTER_VOLUME_GROWTH_COPY_1=1"} // one volume at a time
	must.Do(cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	endpoint = fmt.Sprintf("http://127.0.0.1:%d", ports[0])
	if err := awaitBucket(endpoint); err != nil {
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, must.Get(os.ReadFile(log.Name())))
	}
	return endpoint
}

// awaitBucket makes the bucket, and returns once it takes objects. That is some 15 s after the start, although the very first write is quick.
func awaitBucket(endpoint string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	client := clientOf(endpoint)
	for written := 0; ; time.Sleep(100 * time.Millisecond) {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(Name)}) // the write shows whether it has worked
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(Name), Key: new("ready"), Body: strings.NewReader(strings.Repeat("x", 4096))})
		if err == nil {
			written++
		}
		if written == 3 || ctx.Err() != nil {
			return err
		}
	}
}

// URL returns the location of a folder in the bucket.
func (s *Server) URL(prefix string) string { return "s3://" + Name + "/" + prefix }

// Env returns the variables by which a program reaches the proxy, and nothing else, whatever the user's own settings are.
func (s *Server) Env() []string {
	return []string{
		"AWS_ENDPOINT_URL=" + s.Endpoint, "AWS_ENDPOINT_URL_S3=" + s.Endpoint, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=false", "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + KeyID, "AWS_SECRET_ACCESS_KEY=" + Secret, "AWS_SESSION_TOKEN=", "AWS_PROFILE=", "AWS_DEFAULT_PROFILE=",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
	}
}

// Setenv sets those variables in this process, so the test cannot be parallel.
func (s *Server) Setenv(t testing.TB) {
	for _, variable := range s.Env() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}

// Open calls Setenv, and opens a folder in the bucket through the proxy.
func (s *Server) Open(t testing.TB, prefix string, options ...bucket.Option) *bucket.Bucket {
	s.Setenv(t)
	return must.Get(bucket.Open(t.Context(), s.URL(prefix), options...))
}
