package e2e

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestSIGHUPReloadsTheCertificateAndKeepsItIfTheNewOneIsBad(t *testing.T) {
	t.Parallel()
	own := startWatched(t, localcluster.Config{Nodes: 1, TLS: true})
	other := startWatched(t, localcluster.Config{Nodes: 1, TLS: true})
	own.Kill()
	other.Kill()
	n := own.Nodes()[0]

	dev := exec.CommandContext(t.Context(), binary(t), "dev", "--dir", own.Dir(), "--tls")
	dev.Stderr = t.Output()
	stdout, err := dev.StdoutPipe()
	noError(t, err)
	noError(t, dev.Start())
	if !bufio.NewScanner(stdout).Scan() { // it prints once it is up
		t.Fatal(dev.Wait())
	}
	var m localcluster.Manifest
	noError(t, json.Unmarshal([]byte(readText(t, own.ManifestFile())), &m))

	install := func(name string, pid int, logged string) {
		t.Helper()
		noError(t, os.WriteFile(filepath.Join(own.Dir(), name), []byte(readText(t, filepath.Join(other.Dir(), name))), 0o600))
		noError(t, syscall.Kill(pid, syscall.SIGHUP))
		await(t, logged, func() bool { return strings.Contains(readText(t, n.Log), logged) })
	}
	wantCertificateOf := func(c *localcluster.Cluster) {
		t.Helper()
		conn, err := tls.Dial("tcp", n.Addr, c.ClientTLS())
		noError(t, err)
		_ = conn.Close()
	}
	install("cert.pem", m.Nodes[0].PID, "private key does not match")
	wantCertificateOf(own)
	install("key.pem", dev.Process.Pid, "reloaded the TLS certificate")
	wantCertificateOf(other)

	noError(t, dev.Process.Signal(syscall.SIGTERM))
	noError(t, dev.Wait())
}

func TestSIGHUPLeavesANodeWithoutTLSRunning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.Reload()
	await(t, "the node's remark", func() bool { return strings.Contains(readText(t, c.Nodes()[0].Log), "no TLS certificate to reload") })
	tidemark(t, c, "status")
}
