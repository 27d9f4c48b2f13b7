package e2e

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// recipeRig stands in for a cluster of two nodes, of which the first is down, behind a link that does what a test says.
type recipeRig struct {
	*httptest.Server
	home       string
	content    string
	handshakes atomic.Int32
	downloads  atomic.Int32
	keys       sync.Map // the idempotency keys that it has seen
	deleted    atomic.Bool
}

const (
	recipeRow = `{"id":1}` + "\n"
	// recipeFile has words that aria2c also uses when it does not trust a node.
	recipeFile = "authorities_certificates-1.ndjson"
)

// newRecipeRig calls disturb before each download, with its number. That reports whether it has answered.
func newRecipeRig(t *testing.T, disturb func(rig *recipeRig, n int32, w http.ResponseWriter, r *http.Request) bool) *recipeRig {
	const rows, path = 10_000, "/download/" + recipeFile
	rig := &recipeRig{home: t.TempDir(), content: strings.Repeat(recipeRow, rows)}
	var creations atomic.Int32
	rig.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, "/down/"):
			panic(http.ErrAbortHandler)
		case r.Method == http.MethodPost && creations.Add(1) == 1:
			w.Header().Set("Retry-After", "7200")
			w.WriteHeader(http.StatusTooManyRequests)
		case r.Method == http.MethodPost:
			rig.keys.Store(r.Header.Get("Idempotency-Key"), nil)
			_ = json.NewEncoder(w).Encode(map[string]any{
				"url": rig.URL + "/down" + path, "urls": []string{rig.URL + "/down" + path, rig.URL + path},
				"bytes": len(rig.content), "checksum": fmt.Sprintf("%016x", rows*uint64(crc32.ChecksumIEEE([]byte(recipeRow)))),
			})
		case r.Method == http.MethodDelete:
			rig.deleted.Store(true)
			w.WriteHeader(http.StatusNoContent)
		case r.Method == http.MethodHead: // as some proxies do
			w.WriteHeader(http.StatusNotImplemented)
		case disturb(rig, rig.number(r), w, r):
		default:
			w.Header().Set("Tidemark-Checksum", "0")
			offset, _ := strconv.Atoi(r.URL.Query().Get("offset"))
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(rig.content[offset:]))
		}
	}))
	rig.Config.ErrorLog = log.New(io.Discard, "", 0)
	rig.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if n := rig.handshakes.Add(1); n%3 == 2 && n < 30 {
			_ = hello.Conn.Close()
		}
		return nil, nil
	}}
	rig.StartTLS()
	t.Cleanup(rig.Close)
	authority := filepath.Join(rig.home, "ca.pem")
	noError(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: rig.Certificate().Raw}), 0o600))
	noError(t, os.WriteFile(filepath.Join(rig.home, ".wgetrc"), []byte("ca_certificate="+authority+"\n"), 0o600))
	noError(t, os.Mkdir(filepath.Join(rig.home, ".aria2"), 0o700))
	noError(t, os.WriteFile(filepath.Join(rig.home, ".aria2", "aria2.conf"), []byte("ca-certificate="+authority+"\n"), 0o600))
	return rig
}

// number counts the downloads from 1. A request for the file's end, which only asks whether the export is still there, is 0.
func (rig *recipeRig) number(r *http.Request) int32 {
	if r.URL.Query().Get("offset") == strconv.Itoa(len(rig.content)) {
		return 0
	}
	return rig.downloads.Add(1)
}

// cut answers with a part of the file.
func (rig *recipeRig) cut(w http.ResponseWriter) {
	w.Header().Set("Content-Length", strconv.Itoa(len(rig.content)))
	_, _ = io.WriteString(w, rig.content[:len(rig.content)/2])
	w.(http.Flusher).Flush()
	panic(http.ErrAbortHandler)
}

// run runs a recipe, and returns its exit code and what it said.
func (rig *recipeRig) run(t *testing.T, args []string) (code int, said string) {
	for _, name := range []string{"curl", "jq", "python3", "wget", "aria2c"} {
		needTool(t, name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	authority := filepath.Join(rig.home, "ca.pem")
	cmd.Dir, cmd.WaitDelay = rig.home, time.Second
	cmd.Env = append(os.Environ(), "HOME="+rig.home, "TIDEMARK_URL="+rig.URL+"/down,"+rig.URL, "TIDEMARK_KEY=any",
		"CURL_CA_BUNDLE="+authority, "SSL_CERT_FILE="+authority, "https_proxy=", "HTTPS_PROXY=", "no_proxy=*")
	out, _ := cmd.CombinedOutput()
	return cmd.ProcessState.ExitCode(), string(out)
}

func TestPartnersRecipesOutlastADeadNodeBrokenHandshakesAndRefusals(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	for tool, args := range partnersRecipes(t) {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			rig := newRecipeRig(t, func(rig *recipeRig, n int32, w http.ResponseWriter, _ *http.Request) bool {
				switch n {
				case 1:
					rig.cut(w)
				case 2:
					w.WriteHeader(http.StatusTooManyRequests)
				}
				return n == 2
			})
			if code, said := rig.run(t, args); code != 0 || !rig.deleted.Load() {
				t.Fatalf("it exited with %d:\n%s", code, said)
			}
			wantFile(t, filepath.Join(rig.home, recipeFile), []byte(rig.content))
			// A time and a process id are the same in two containers that start together.
			for key := range rig.keys.Range {
				if len(key.(string)) < 32 {
					t.Errorf("the idempotency key %q is not random", key)
				}
			}
		})
	}
}

func TestPartnersRecipesStopOnceTheExportHasEnded(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	for tool, args := range partnersRecipes(t) {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			rig := newRecipeRig(t, func(_ *recipeRig, _ int32, w http.ResponseWriter, _ *http.Request) bool {
				w.WriteHeader(http.StatusGone)
				return true
			})
			if code, said := rig.run(t, args); code != 1 || !strings.Contains(said, "410") {
				t.Errorf("it exited with %d:\n%s", code, said)
			}
		})
	}
}

func TestTheCurlRecipeStopsBehindAProxyThatDropsRanges(t *testing.T) {
	t.Parallel()
	rig := newRecipeRig(t, func(rig *recipeRig, n int32, w http.ResponseWriter, r *http.Request) bool {
		r.Header.Del("Range")
		if n == 1 {
			rig.cut(w)
		}
		return false
	})
	if code, said := rig.run(t, partnersRecipes(t)["curl"]); code != 1 || !strings.Contains(said, "(33)") {
		t.Errorf("it exited with %d:\n%s", code, said)
	}
}

func TestTheAria2cRecipeStopsAtANodeThatItDoesNotTrust(t *testing.T) {
	t.Parallel()
	rig := newRecipeRig(t, func(*recipeRig, int32, http.ResponseWriter, *http.Request) bool { return false })
	noError(t, os.Remove(filepath.Join(rig.home, ".aria2", "aria2.conf")))
	script := strings.Replace(partnersRecipes(t)["aria2c"][2], "$(aria2c", "$(env -u SSL_CERT_FILE aria2c", 1)
	if code, said := rig.run(t, []string{"sh", "-c", script}); code != 1 || !strings.Contains(said, "handshake failure") {
		t.Errorf("it exited with %d:\n%s", code, said)
	}
}

// Before Python 3.10, a socket's timeout was no TimeoutError.
func TestThePythonRecipeRetriesATimeoutOfPython39(t *testing.T) {
	t.Parallel()
	definitions, _, _ := strings.Cut(recipe(t, "With Python's standard library"), "def next_of")
	mustRun(t, exec.CommandContext(t.Context(), needTool(t, "python3"), "-c", definitions+`
import socket
socket.timeout = type("timeout", (OSError,), {})
failures = [socket.timeout()]
def action():
    if failures:
        raise failures.pop()
retrying(action)`))
}
